"""A session of the blocking client."""

import inspect
from typing import Self

from viewstamp import aio
from viewstamp.aio._lease import wait_for_event
from viewstamp.aio.session import DEFAULT_SHARD_OPTIONS
from viewstamp.blocking._runner import LoopRunner
from viewstamp.blocking.leadership import Leadership
from viewstamp.blocking.membership import ShardMembership
from viewstamp.errors import InvalidArgumentError
from viewstamp.shards import ShardListener, ShardOptions


class Session:
    """The blocking form of `viewstamp.aio.Session`."""

    def __init__(self, runner: LoopRunner, delegate: aio.Session) -> None:
        self._runner = runner
        self._delegate = delegate

    @property
    def id(self) -> int:
        return self._delegate.id

    @property
    def ttl(self) -> float:
        return self._delegate.ttl

    def is_open(self) -> bool:
        return self._delegate.is_open()

    def wait_until_ended(self, timeout: float | None = None) -> bool:
        """Returns False if the session has not ended after `timeout` seconds."""
        ended = self._delegate._lease.ended
        self._runner.run_unless_stopped(lambda: wait_for_event(ended, timeout))
        return ended.is_set() or not self._runner.is_running()

    def campaign(self, election: str, value: str | bytes = b"") -> Leadership:
        """Waits until this session leads. An interruption of the wait withdraws the candidacy."""
        return self._runner.open_resource(
            lambda: self._delegate.campaign(election, value), Leadership, aio.Leadership.resign
        )

    def try_campaign(
        self, election: str, value: str | bytes = b"", *, timeout: float
    ) -> Leadership | None:
        return self._runner.open_resource(
            lambda: self._delegate.try_campaign(election, value, timeout=timeout),
            lambda runner, result: Leadership(runner, result) if result else None,
            lambda result: result.resign() if result else None,
        )

    def join_shard_set(
        self,
        shard_set: str,
        shard_count: int,
        worker_name: str,
        listener: ShardListener,
        options: ShardOptions = DEFAULT_SHARD_OPTIONS,
    ) -> ShardMembership:
        names = ("on_acquired", "on_released", "on_prepare", "on_discard", "on_replaced")
        if any(inspect.iscoroutinefunction(getattr(listener, name, None)) for name in names):
            raise InvalidArgumentError(f"listener={listener!r} has coroutines; use viewstamp.aio")
        return self._runner.open_resource(
            lambda: self._delegate.join_shard_set(
                shard_set, shard_count, worker_name, listener, options
            ),
            ShardMembership,
            aio.ShardMembership.leave,
        )

    def close(self) -> None:
        self._runner.run_unless_stopped(self._delegate.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
