"""The callbacks of one shard's grant, and what a client remembers across memberships."""

import asyncio
import threading
from collections.abc import Awaitable
from dataclasses import dataclass

from viewstamp import _proto as proto
from viewstamp._core import clock
from viewstamp._core.nodes import logger
from viewstamp.aio._executor import CallbackExecutor, LoopExecutor, run_callback
from viewstamp.aio._lease import Lease
from viewstamp.aio._process import ProcessRecord
from viewstamp.aio.leadership import Leadership
from viewstamp.grants import LossReason
from viewstamp.shards import ShardListener, ShardOptions


@dataclass(frozen=True)
class Worker:
    """The application's side of one membership."""

    name: bytes
    listener: ShardListener
    options: ShardOptions

    def shares_state(self, other: "Worker") -> bool:
        return self.listener is other.listener or self.name == other.name


class ShardRegistry:
    """The state that the memberships of all sessions of one client share."""

    def __init__(self) -> None:
        # The blocking client replaces it before the first join.
        self.executor: CallbackExecutor = LoopExecutor()
        # By instance id.
        self.processes: dict[str, ProcessRecord] = {}
        # By namespace and shard's election: the holders with unfinished work.
        self._holders: dict[tuple[str, str], list[ShardHolder]] = {}

    def start_holder(
        self, lease: Lease, shard: int, ownership: Leadership, worker: Worker
    ) -> "ShardHolder":
        key = (lease.channel.namespace, ownership.fencing_token.election)
        holders = self._holders.setdefault(key, [])
        predecessors = [other.finished for other in holders if worker.shares_state(other.worker)]
        holder = ShardHolder(lease, shard, ownership, worker, self.executor, predecessors)
        holders.append(holder)
        holder.finished.add_done_callback(lambda _: self._remove_holder(key, holder))
        return holder

    def _remove_holder(self, key: tuple[str, str], holder: "ShardHolder") -> None:
        self._holders[key].remove(holder)
        if not self._holders[key]:
            del self._holders[key]


class ShardHolder:
    """Runs `on_acquired` and `on_released` for one grant, after those of its predecessors.

    The time for which a callback waits in the executor never counts towards the release timeout.
    """

    def __init__(
        self,
        lease: Lease,
        shard: int,
        ownership: Leadership,
        worker: Worker,
        executor: CallbackExecutor,
        predecessors: list[asyncio.Future[None]],
    ) -> None:
        self.shard = shard
        self.ownership = ownership
        self.worker = worker
        # True from the start of `on_acquired`.
        self.is_started = False
        # None until the application reports one.
        self.load: float | None = None
        # Done when both callbacks have returned, or have been skipped.
        self.finished: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._lease = lease
        self._executor = executor
        self._has_failed = False
        # Orders the start of a callback on a thread and the loop's decision to resign the shard.
        self._lock = threading.Lock()
        self._is_overdue = False
        # None while no callback runs.
        self._callback_start_time: float | None = None
        self._acquisition = lease.start_task(self._acquire_shard(predecessors))

    async def stop_work(self, reason: LossReason) -> proto.ShardResignReason:
        """Returns why to resign the shard, once the callbacks have returned or timed out."""
        release = self._lease.start_task(self._release_shard(reason))
        with self._lock:
            is_started = self.is_started
        request_time = clock.get_time()
        while is_started and not release.done():
            timeout = self._check_release_timeout(request_time)
            if self._is_overdue:
                logger.warning("the release of %s has timed out", self.ownership.fencing_token)
                return proto.SHARD_RESIGN_REASON_RELEASE_TIMED_OUT
            await asyncio.wait([release], timeout=timeout)
        if self._has_failed:
            return proto.SHARD_RESIGN_REASON_ACQUIRE_FAILED
        if reason is LossReason.DEADLINE_PASSED:
            return proto.SHARD_RESIGN_REASON_DEADLINE_PASSED
        if reason is LossReason.RESIGNED and self.ownership._resign_requested.is_set():
            return proto.SHARD_RESIGN_REASON_DECLINED
        return proto.SHARD_RESIGN_REASON_UNSPECIFIED

    def _check_release_timeout(self, request_time: float) -> float | None:
        """Updates `_is_overdue`, and returns the seconds until the next check."""
        options = self.worker.options
        if not options.forced_release:
            return None
        with self._lock:
            if self._callback_start_time is None:
                return options.release_timeout
            elapsed_seconds = clock.get_time() - max(request_time, self._callback_start_time)
            self._is_overdue = elapsed_seconds >= options.release_timeout
        return options.release_timeout - elapsed_seconds

    async def _acquire_shard(self, predecessors: list[asyncio.Future[None]]) -> None:
        if predecessors:
            timeout = self.worker.options.release_timeout
            _, pending = await asyncio.wait(predecessors, timeout=timeout)
            self._has_failed = bool(pending)
        if not self._has_failed:
            name = f"on_acquired of {self.ownership.fencing_token}"
            self._has_failed = not await run_callback(self._executor, name, self._call_on_acquired)
            self._callback_start_time = None
        if self._has_failed:
            self.ownership._lose(LossReason.RESIGNED)

    async def _release_shard(self, reason: LossReason) -> None:
        await self._acquisition
        if self.is_started:
            name = f"on_released of {self.ownership.fencing_token}"
            await run_callback(self._executor, name, lambda: self._call_on_released(reason))
        self.finished.set_result(None)

    # The executor calls these two.

    def _call_on_acquired(self) -> Awaitable[None] | None:
        with self._lock:
            if not self.ownership.is_leader():
                return None
            self.is_started = True
            self._callback_start_time = clock.get_time()
        return self.worker.listener.on_acquired(self.shard, self.ownership.token)

    def _call_on_released(self, reason: LossReason) -> Awaitable[None] | None:
        with self._lock:
            self._callback_start_time = now = clock.get_time()
            # A handoff that has waited for `on_acquired` or its turn may have become a loss.
            if reason.is_handoff() and self._lease.ended.is_set():
                reason = LossReason.SESSION_ENDED
            elif reason.is_handoff() and (self._is_overdue or self._lease.deadline <= now):
                reason = LossReason.DEADLINE_PASSED
        return self.worker.listener.on_released(self.shard, reason)
