"""Watches and observations as blocking iterators."""

from collections import deque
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
        # An item stays here until a reader returns it, so an interrupted wait loses none.
        self._items: deque[T] = deque()

    def close(self) -> None:
        self._runner.run_unless_stopped(self._delegate.__aexit__)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> T:
        while True:
            try:
                self._runner.run(self._fetch_item)
            except StopAsyncIteration:
                raise StopIteration from None
            try:
                # Signal handlers run after each call, but not after a step of an iterator.
                for item in map(deque.popleft, [self._items]):
                    return item
            except IndexError:
                # Another reader has taken the item.
                pass

    async def _fetch_item(self) -> None:
        if not self._items or self._delegate._is_closed:
            self._items.append(await anext(self._delegate))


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
