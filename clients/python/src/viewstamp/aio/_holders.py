"""The callbacks of one shard's grant, and what a client remembers across memberships."""

import asyncio
import inspect
from collections.abc import Awaitable, Callable

from viewstamp import _proto as proto
from viewstamp._core import clock
from viewstamp._core.nodes import logger
from viewstamp.aio._lease import Lease, shard_callback_task
from viewstamp.aio._process import ProcessRecord
from viewstamp.aio.leadership import Leadership
from viewstamp.grants import LossReason
from viewstamp.shards import ShardListener, ShardOptions


class ShardRegistry:
    """The state that the memberships of all sessions of one client share."""

    def __init__(self) -> None:
        # By instance id.
        self.processes: dict[str, ProcessRecord] = {}
        # By namespace, shard's election and worker name: the latest holder with unfinished work.
        self.holders: dict[tuple[str, str, bytes], ShardHolder] = {}


async def run_callback(name: str, callback: Callable[[], Awaitable[None] | None]) -> bool:
    """Returns False if the callback has raised an exception, which is logged."""
    task = asyncio.current_task()
    shard_callback_task.set(task)
    try:
        result = callback()
        if inspect.isawaitable(result):
            await result
    except (Exception, asyncio.CancelledError):
        # A callback that awaits a task which it has cancelled raises CancelledError too.
        if task is not None and task.cancelling():
            raise
        logger.exception("%s has failed", name)
        return False
    return True


class ShardHolder:
    """Runs `on_acquired` and `on_released` for one grant, after those of its predecessor."""

    def __init__(
        self,
        lease: Lease,
        shard: int,
        ownership: Leadership,
        listener: ShardListener,
        options: ShardOptions,
        predecessor: "ShardHolder | None",
    ) -> None:
        self.shard = shard
        self.ownership = ownership
        # True from the start of `on_acquired`.
        self.is_started = False
        # Done when both callbacks have returned, or have been skipped.
        self.finished: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._lease = lease
        self._listener = listener
        self._options = options
        self._predecessor_finished = predecessor.finished if predecessor else None
        self._has_failed = False
        self._is_overdue = False
        self._acquisition = lease.start_task(self._acquire_shard())

    async def stop_work(self, reason: LossReason) -> proto.ShardResignReason:
        """Returns why to resign the shard, once the callbacks have returned or timed out."""
        release = self._lease.start_task(self._release_shard(reason))
        if self.is_started:
            timeout = self._options.release_timeout if self._options.forced_release else None
            await asyncio.wait([release], timeout=timeout)
            self._is_overdue = not release.done()
        if self._is_overdue:
            logger.warning("the release of %s has timed out", self.ownership.fencing_token)
            return proto.SHARD_RESIGN_REASON_RELEASE_TIMED_OUT
        if self._has_failed:
            return proto.SHARD_RESIGN_REASON_ACQUIRE_FAILED
        if reason is LossReason.DEADLINE_PASSED:
            return proto.SHARD_RESIGN_REASON_DEADLINE_PASSED
        if reason is LossReason.RESIGNED and self.ownership._resign_requested.is_set():
            return proto.SHARD_RESIGN_REASON_DECLINED
        return proto.SHARD_RESIGN_REASON_UNSPECIFIED

    async def _acquire_shard(self) -> None:
        predecessor, ownership = self._predecessor_finished, self.ownership
        if predecessor is not None:
            await asyncio.wait([predecessor], timeout=self._options.release_timeout)
            self._has_failed = not predecessor.done()
        if not self._has_failed and ownership.is_leader():
            self.is_started = True
            self._has_failed = not await run_callback(
                f"on_acquired of {ownership.fencing_token}",
                lambda: self._listener.on_acquired(self.shard, ownership.token),
            )
        if self._has_failed:
            ownership._lose(LossReason.RESIGNED)

    async def _release_shard(self, reason: LossReason) -> None:
        await self._acquisition
        if self._predecessor_finished is not None:
            await asyncio.wait([self._predecessor_finished])
        # A handoff that has waited for `on_acquired` may have become a loss.
        if reason.is_handoff() and self._lease.ended.is_set():
            reason = LossReason.SESSION_ENDED
        elif reason.is_handoff() and (self._is_overdue or self._lease.deadline <= clock.get_time()):
            reason = LossReason.DEADLINE_PASSED
        if self.is_started:
            await run_callback(
                f"on_released of {self.ownership.fencing_token}",
                lambda: self._listener.on_released(self.shard, reason),
            )
        self.finished.set_result(None)
