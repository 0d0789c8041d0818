"""Streams that resume after a failover, as asynchronous iterators."""

import abc
import asyncio
import copy
from collections import deque
from typing import Generic, Self, TypeVar

from viewstamp import _proto as proto
from viewstamp._core import clock
from viewstamp._core.calls import StreamCall
from viewstamp._core.channel import Channel
from viewstamp._core.nodes import check_process
from viewstamp.errors import UnavailableError, ViewstampError
from viewstamp.grants import Leader, decode_leader
from viewstamp.keys import WatchEvent, decode_entry

T = TypeVar("T")

_MAX_BACKLOG_BYTES = 4 << 20

# An estimate of a queued event's memory beyond its key and value.
_EVENT_OVERHEAD_BYTES = 256


class Subscription(abc.ABC, Generic[T]):
    """Yields items until `close`. If the stream fails, raises its error after the earlier items."""

    def __init__(self, channel: Channel, request: proto.Request) -> None:
        self._channel = channel
        self._call = StreamCall(request, self._handle_response, self._handle_error)
        self._items: deque[T] = deque()
        self._changed = asyncio.Event()
        self._error: ViewstampError | None = None
        self._is_open = False
        self._is_closed = False

    def close(self) -> None:
        """Ends the iteration, and discards the items that it has not returned."""
        self._is_closed = True
        self._items.clear()
        self._channel.cancel_call(self._call)
        self._changed.set()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> T:
        while not self._items:
            if self._is_closed:
                raise StopAsyncIteration
            await self._wait_for_change()
        return self._take_item()

    async def _open(self, timeout: float) -> Self:
        self._call.deadline = clock.get_time() + timeout
        self._channel.start_call(self._call)
        try:
            while not self._is_open:
                await self._wait_for_change()
        except BaseException:
            self.close()
            raise
        return self

    async def _wait_for_change(self) -> None:
        if self._error is not None:
            raise self._error
        self._channel.pool.check_usable()
        self._changed.clear()
        await self._changed.wait()

    def _check_running(self) -> None:
        """Raises an error if the stream can get no further update. Callable from any thread."""
        check_process(self._channel.pool.pid)
        if self._error is not None:
            # Each raise of one instance would lengthen its traceback.
            raise copy.copy(self._error)
        if self._is_closed:
            raise UnavailableError("the stream is closed")

    def _take_item(self) -> T:
        return self._items.popleft()

    def _notify_reader(self) -> None:
        self._is_open = True
        self._changed.set()

    def _handle_error(self, error: ViewstampError) -> None:
        self._error = error
        self._changed.set()

    @abc.abstractmethod
    def _handle_response(self, response: proto.Response, is_first: bool) -> None:
        """`is_first` marks the first response after each opening of the stream on a member."""


class Watch(Subscription[WatchEvent]):
    """Yields every change of a range once and in order, also across failovers.

    While 4 MiB of events wait for the reader, the watch is suspended. It raises CompactedError if
    its position has left the namespace's history by the time it resumes.
    """

    def __init__(self, channel: Channel, request: proto.Request) -> None:
        super().__init__(channel, request)
        self._backlog_bytes = 0
        self._is_suspended = False

    def _handle_response(self, response: proto.Response, is_first: bool) -> None:
        update, request = response.watch, self._call.request.watch
        # The request always holds the position at which to resume.
        request.start_revision, request.start_change_index = max(
            (request.start_revision, request.start_change_index),
            (update.complete_revision + 1, update.next_change_index),
        )
        for message in update.events:
            event = WatchEvent(message.deleted, decode_entry(message.key_value))
            self._items.append(event)
            self._backlog_bytes += _estimate_bytes(event)
        if self._backlog_bytes > _MAX_BACKLOG_BYTES:
            self._is_suspended = True
            self._channel.cancel_call(self._call)
        self._notify_reader()

    def _take_item(self) -> WatchEvent:
        event = self._items.popleft()
        self._backlog_bytes -= _estimate_bytes(event)
        if self._is_suspended and self._backlog_bytes < _MAX_BACKLOG_BYTES // 4:
            self._is_suspended = False
            try:
                self._channel.start_call(self._call)
            except ViewstampError as error:
                self._handle_error(error)
        return event


class LeaderObservation(Subscription[Leader | None]):
    """Yields the leader, or None, and then each change. A slow reader gets only the latest."""

    _leader: Leader | None = None

    @property
    def current(self) -> Leader | None:
        """The latest leader, which may lag. Raises the error that has ended the stream."""
        self._check_running()
        return self._leader

    def _handle_response(self, response: proto.Response, is_first: bool) -> None:
        leader = decode_leader(response.leader)
        if not self._is_open or leader != self._leader:
            self._leader = leader
            self._items = deque([leader])
            self._notify_reader()


def _estimate_bytes(event: WatchEvent) -> int:
    return len(event.entry.key) + len(event.entry.value) + _EVENT_OVERHEAD_BYTES
