"""The callbacks of one shard's grant."""

import abc
import asyncio
import threading
from collections.abc import Awaitable, Callable

from viewstamp import _proto as proto
from viewstamp._core import clock
from viewstamp._core.nodes import logger
from viewstamp.aio._lease import Lease
from viewstamp.aio._preparations import Preparation
from viewstamp.aio._registry import ShardRegistry, Worker
from viewstamp.aio.leadership import Leadership
from viewstamp.grants import LossReason
from viewstamp.shards import ShardListener


class GrantListener(ShardListener):
    """A listener with one callback, which lasts as long as the grant."""

    @abc.abstractmethod
    def serve_grant(self, holder: "ShardHolder") -> Awaitable[None] | None:
        """Replaces `on_acquired`. A return before the loss counts as a failure."""

    def on_acquired(self, shard: int, token: int) -> None:
        pass

    def on_released(self, shard: int, reason: LossReason) -> None:
        pass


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
        registry: ShardRegistry,
        preparation: Preparation | None,
        preparation_deadline: float,
        report_load: Callable[[int, float], None],
    ) -> None:
        self.shard = shard
        self.ownership = ownership
        self.worker = worker
        self.report_load = report_load
        # True from the start of `on_acquired`.
        self.is_started = False
        # None until the application reports one.
        self.load: float | None = None
        # Done when both callbacks have returned, or have been skipped.
        self.finished, predecessors = registry.add_sequence(lease, worker, shard, ownership)
        self._lease = lease
        self._executor = registry.executor
        self._preparation_deadline = preparation_deadline
        self._has_failed = False
        # Orders the start of a callback on a thread and the loop's decision to resign the shard.
        self._lock = threading.Lock()
        self._is_overdue = False
        # None while no callback runs.
        self._callback_start_time: float | None = None
        self._acquisition = lease.start_task(self._acquire_shard(predecessors, preparation))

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

    def get_reported_reason(self, reason: LossReason) -> LossReason:
        """A handoff that has waited for `on_acquired` or its turn may have become a loss."""
        if reason.is_handoff() and self._lease.ended.is_set():
            return LossReason.SESSION_ENDED
        if reason.is_handoff() and (self._is_overdue or self._lease.deadline <= clock.get_time()):
            return LossReason.DEADLINE_PASSED
        return reason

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

    async def _acquire_shard(
        self, predecessors: list[asyncio.Future[None]], preparation: Preparation | None
    ) -> None:
        options = self.worker.options
        if preparation is not None:
            preparation.end_unless_started()
            # A grant can precede the end of `on_prepare`, whose state `on_acquired` then gets.
            predecessors = [future for future in predecessors if future is not preparation.finished]
            remaining_seconds = max(0, self._preparation_deadline - clock.get_time())
            await self._wait_for_callbacks([preparation.settled], remaining_seconds)
        await self._wait_for_callbacks(predecessors, options.release_timeout)
        if not self._has_failed:
            name = f"on_acquired of {self.ownership.fencing_token}"
            is_serve = isinstance(self.worker.listener, GrantListener)
            execute = self._executor.execute_serve if is_serve else self._executor.execute_callback
            is_success = await self._lease.run_callback(name, execute(self._call_on_acquired))
            self._callback_start_time = None
            is_owner = self.ownership.is_leader()
            if is_success and is_owner and is_serve:
                logger.error(
                    "serve has returned before the loss of %s", self.ownership.fencing_token
                )
                is_success = False
            self._has_failed = is_owner and not is_success
        if preparation is not None:
            preparation.end(is_acquired=self.is_started)
        if self._has_failed:
            self.ownership._lose(LossReason.RESIGNED)

    async def _wait_for_callbacks(
        self, futures: list[asyncio.Future[None]], seconds: float
    ) -> None:
        """Sets `_has_failed` if one of `futures` is not done within `seconds`."""
        if self._has_failed or all(future.done() for future in futures):
            return
        _, pending = await asyncio.wait(futures, timeout=seconds)
        if pending:
            self._has_failed = True
            token = self.ownership.fencing_token
            logger.warning("a callback that precedes %s still runs after %.3f s", token, seconds)

    async def _release_shard(self, reason: LossReason) -> None:
        if not self._acquisition.done():
            await asyncio.wait([self._acquisition])
        if self.is_started:
            if not self.get_reported_reason(reason).is_handoff():
                self._executor.expedite_releases()
            name = f"on_released of {self.ownership.fencing_token}"
            execution = self._executor.execute_release(lambda: self._call_on_released(reason))
            await self._lease.run_callback(name, execution)
        self.finished.set_result(None)

    # The executor calls these two.

    def _call_on_acquired(self) -> Awaitable[None] | None:
        with self._lock:
            if not self.ownership.is_leader():
                return None
            self.is_started = True
            self._callback_start_time = clock.get_time()
        if isinstance(self.worker.listener, GrantListener):
            return self.worker.listener.serve_grant(self)
        return self.worker.listener.on_acquired(self.shard, self.ownership.token)

    def _call_on_released(self, reason: LossReason) -> Awaitable[None] | None:
        with self._lock:
            self._callback_start_time = clock.get_time()
            reason = self.get_reported_reason(reason)
        return self.worker.listener.on_released(self.shard, reason)
