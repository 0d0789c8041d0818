"""A worker that serves each of its shards with one call of a function."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING

from viewstamp._core.nodes import logger
from viewstamp.aio._holders import GrantListener, ShardHolder
from viewstamp.aio._lease import wait_for_event
from viewstamp.errors import OutcomeUnknownError, SessionEndedError, UnavailableError
from viewstamp.grants import LossReason
from viewstamp.shards import ShardOptions

if TYPE_CHECKING:
    from viewstamp.aio.namespace import Namespace

ShardFunction = Callable[[int], Awaitable[None] | None]

_REJOIN_DELAY_SECONDS = 0.5


class OwnedShard:
    """One grant of a shard. The methods that are not coroutines are callable from any thread."""

    def __init__(self, holder: ShardHolder, namespace: "Namespace") -> None:
        self.index = holder.shard
        self.fencing_token = holder.ownership.fencing_token
        self.token = self.fencing_token.token
        self.namespace = namespace.with_fence(self.fencing_token)
        """Fences its writes with this grant. In a handoff they succeed until `serve` returns."""
        self._holder = holder

    def is_owner(self) -> bool:
        """As `Leadership.is_leader`."""
        return self._holder.ownership.is_leader()

    def get_loss_reason(self) -> LossReason | None:
        """Returns None while the grant is valid."""
        reason = None if self.is_owner() else self._holder.ownership._loss_reason
        return reason and self._holder.get_reported_reason(reason)

    def report_load(self, load: float) -> None:
        """As `ShardMembership.report_load`."""
        if self.is_owner():
            self._holder.report_load(self.index, load)

    async def wait_until_lost(self, timeout: float | None = None) -> bool:
        """Returns False if the grant is still valid after `timeout` seconds."""
        if self.is_owner():
            await wait_for_event(self._holder.ownership._lost, timeout)
        return not self.is_owner()


class WorkerRunner(GrantListener):
    """Implements `run_worker` of both forms, and is the listener of all its memberships."""

    def __init__(
        self,
        namespace: "Namespace",
        serve: Callable[[OwnedShard], Awaitable[None] | None],
        prepare: ShardFunction | None,
        discard: ShardFunction | None,
    ) -> None:
        self._namespace = namespace
        self._serve = serve
        self._task: asyncio.Task[object] | None = None
        # A worker prepares only if its listener overrides `on_prepare`.
        for name, function in (("on_prepare", prepare), ("on_discard", discard)):
            if function is not None:
                setattr(self, name, function)

    def serve_grant(self, holder: ShardHolder) -> Awaitable[None] | None:
        return self._serve(OwnedShard(holder, self._namespace))

    async def run_worker(
        self, shard_set: str, shard_count: int, worker_name: str, ttl: float, options: ShardOptions
    ) -> None:
        self._task = asyncio.current_task()
        has_joined = False
        while not self._is_client_closing():
            try:
                async with await self._namespace.open_session(ttl) as session:
                    membership = await session.join_shard_set(
                        shard_set, shard_count, worker_name, self, options
                    )
                    has_joined = True
                    await membership._left.wait()
                    if membership.is_replaced():
                        return
            except (UnavailableError, OutcomeUnknownError, SessionEndedError) as error:
                if self._is_client_closing():
                    return
                if not has_joined or self._namespace._channel.pool.is_inherited():
                    raise
                logger.warning("cannot rejoin shard set %r: %s", shard_set, error)
                await asyncio.sleep(_REJOIN_DELAY_SECONDS)

    async def wait_until_stopped(self) -> None:
        """Waits for the end of the task that has called `run_worker`, if one has."""
        if self._task is not None:
            await asyncio.wait([self._task])

    def _is_client_closing(self) -> bool:
        return self._namespace._registry.is_client_closing
