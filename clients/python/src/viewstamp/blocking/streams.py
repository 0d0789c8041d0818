"""Watches and observations as blocking iterators."""

from typing import Generic, Self, TypeVar

from viewstamp import aio
from viewstamp.aio import streams
from viewstamp.blocking._runner import LoopRunner
from viewstamp.grants import Leader
from viewstamp.keys import WatchEvent
from viewstamp.shards import ShardOwners

T = TypeVar("T")


class Subscription(Generic[T]):
    """Yields items until `close`, which any thread may call."""

    def __init__(self, runner: LoopRunner, delegate: streams.Subscription[T]) -> None:
        self._runner = runner
        self._delegate = delegate

    def close(self) -> None:
        self._runner.run_unless_stopped(self._delegate.__aexit__)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> T:
        try:
            return self._runner.run(self._delegate.__anext__)
        except StopAsyncIteration:
            raise StopIteration from None


class Watch(Subscription[WatchEvent]):
    """The blocking form of `viewstamp.aio.Watch`."""


class LeaderObservation(Subscription[Leader | None]):
    """The blocking form of `viewstamp.aio.LeaderObservation`."""

    _delegate: aio.LeaderObservation

    @property
    def current(self) -> Leader | None:
        return self._delegate.current


class ShardSetObservation(Subscription[ShardOwners]):
    """The blocking form of `viewstamp.aio.ShardSetObservation`."""

    _delegate: aio.ShardSetObservation

    @property
    def current(self) -> ShardOwners:
        return self._delegate.current
