"""A shard set membership of the blocking client."""

import inspect
from typing import Self

from viewstamp import aio
from viewstamp.blocking._runner import LoopRunner
from viewstamp.blocking.leadership import Leadership
from viewstamp.errors import InvalidArgumentError
from viewstamp.grants import LossReason
from viewstamp.shards import ShardListener


class ThreadedListener(ShardListener):
    """Runs each callback of a blocking listener on a thread."""

    def __init__(self, runner: LoopRunner, listener: ShardListener) -> None:
        if not isinstance(listener, ShardListener):
            raise InvalidArgumentError(f"listener={listener!r} is not a ShardListener")
        callbacks = (listener.on_acquired, listener.on_released, listener.on_replaced)
        if any(map(inspect.iscoroutinefunction, callbacks)):
            raise InvalidArgumentError(f"listener={listener!r} has coroutines; use viewstamp.aio")
        self._runner = runner
        self._listener = listener

    async def on_acquired(self, shard: int, token: int) -> None:
        await self._runner.callbacks.run_callback(lambda: self._listener.on_acquired(shard, token))

    async def on_released(self, shard: int, reason: LossReason) -> None:
        await self._runner.callbacks.run_callback(lambda: self._listener.on_released(shard, reason))

    async def on_replaced(self) -> None:
        await self._runner.callbacks.run_callback(self._listener.on_replaced)


class ShardMembership:
    """The blocking form of `viewstamp.aio.ShardMembership`."""

    def __init__(self, runner: LoopRunner, delegate: aio.ShardMembership) -> None:
        self._runner = runner
        self._delegate = delegate

    def get_ownership(self, shard: int) -> Leadership | None:
        ownership = self._delegate.get_ownership(shard)
        return Leadership(self._runner, ownership) if ownership else None

    def is_owner(self, shard: int) -> bool:
        return self._delegate.is_owner(shard)

    def get_owned_shards(self) -> list[int]:
        return self._delegate.get_owned_shards()

    def is_replaced(self) -> bool:
        return self._delegate.is_replaced()

    def leave(self) -> None:
        self._runner.run_unless_stopped(self._delegate.leave)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.leave()
