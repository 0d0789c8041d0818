"""The callbacks of one shard's grant, and what a client remembers across memberships."""

import asyncio
import inspect
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from viewstamp import _proto as proto
from viewstamp._core import clock
from viewstamp._core.nodes import logger
from viewstamp.aio._lease import Lease, shard_callback_task
from viewstamp.aio.leadership import Leadership
from viewstamp.errors import NotAppliedError, SessionEndedError
from viewstamp.grants import LossReason
from viewstamp.shards import ShardListener, ShardOptions


@dataclass
class ProcessIdentity:
    """The joins of one client with one instance id. Only the first may displace another process."""

    start_micros: int = 0
    first_namespace: str = ""
    incarnations: dict[str, int] = field(default_factory=dict)
    has_first_join_failed: bool = False
    is_replaced: bool = False
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)

    async def execute_join(
        self, lease: Lease, request: proto.JoinShardSetRequest
    ) -> proto.ShardMembershipInfo | None:
        """Returns None if a later process has taken over the instance id."""
        namespace = lease.channel.namespace
        async with self.lock:
            lease.check_open()
            is_first_join = not self.incarnations
            if is_first_join:
                self.first_namespace, self.start_micros = namespace, time.time_ns() // 1000
            # Namespaces share no order of incarnations, so a replaced process ranks last.
            request.incarnation = self.incarnations.get(namespace, 1 if self.is_replaced else 0)
            request.start_micros = self.start_micros
            request.started_elsewhere = (
                self.has_first_join_failed or namespace != self.first_namespace
            )
            try:
                result = await lease.execute_command(proto.Command(join_shard_set=request))
            except NotAppliedError as error:
                is_replaced = error.code == "ALREADY_EXISTS" and not is_first_join
                # A join that has ended with its session may have executed before.
                if is_replaced or isinstance(error, SessionEndedError):
                    self.incarnations[namespace] = request.incarnation or lease.reference.generation
                    self.has_first_join_failed |= is_first_join
                if not is_replaced:
                    raise
                logger.info("the join of shard set %r was refused: %s", request.shard_set, error)
                return None
            self.incarnations[namespace] = result.membership.incarnation
            self.start_micros = max(self.start_micros, result.membership.start_micros)
            return result.membership


class ShardRegistry:
    """The state that the memberships of all sessions of one client share."""

    def __init__(self) -> None:
        self.identities: dict[str, ProcessIdentity] = {}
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
