"""The frames of one TCP connection."""

import asyncio
import math
import os
import select
import struct
import weakref
from collections.abc import Callable
from typing import cast

from viewstamp._core import clock

_LENGTH = struct.Struct(">I")

# The protocol's largest frame is a watch response of 511 MiB.
_MAX_FRAME_BYTES = 512 << 20

# The size of a TLS record, and so the least progress that either end can observe.
SEGMENT_BYTES = 16 << 10

_open_connections: "weakref.WeakSet[Connection]" = weakref.WeakSet()


class Connection(asyncio.Protocol):
    """Splits the received bytes into frames, and sends those of one loop iteration in one write."""

    def __init__(
        self,
        on_open: Callable[["Connection", asyncio.Transport], None],
        on_frame: Callable[[bytes], None],
        on_lost: Callable[["Connection", Exception | None], None],
    ) -> None:
        self.last_receive_time = clock.get_time()
        # When the connection has last been seen to carry a backlog or a large frame.
        self.progress_time = -math.inf
        self._on_open = on_open
        self._on_frame = on_frame
        self._on_lost = on_lost
        self._loop = asyncio.get_running_loop()
        self._transport: asyncio.Transport | None = None
        self._input = bytearray()
        self._output: list[bytes] = []

    def send_frame(self, frame: bytes) -> None:
        if not self._output:
            self._loop.call_soon(self.flush_frames)
        self._output += (_LENGTH.pack(len(frame)), frame)

    def flush_frames(self) -> None:
        output, self._output = self._output, []
        if output and self._transport is not None:
            self._transport.write(b"".join(output))

    def has_unread_input(self) -> bool:
        """After a blocked event loop, a response can wait in the socket for another iteration."""
        socket = self._transport and self._transport.get_extra_info("socket")
        if not socket or socket.fileno() < 0:
            return False
        if not hasattr(select, "poll"):
            return bool(select.select([socket], [], [], 0)[0])
        poller = select.poll()
        poller.register(socket, select.POLLIN)
        return bool(poller.poll(0))

    def abort(self) -> None:
        """Closes the connection. No further frame is delivered."""
        transport, self._transport = self._transport, None
        _open_connections.discard(self)
        if transport is not None:
            transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        _open_connections.add(self)
        self._on_open(self, self._transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        _open_connections.discard(self)
        self._on_lost(self, exc)

    def data_received(self, data: bytes) -> None:
        self.last_receive_time = clock.get_time()
        buffer = self._input
        buffer += data
        offset = 0
        while self._transport is not None and len(buffer) - offset >= _LENGTH.size:
            (length,) = _LENGTH.unpack_from(buffer, offset)
            if length > _MAX_FRAME_BYTES:
                self._on_lost(self, OSError(f"the server is no node: it sent length={length}"))
                return
            end_offset = offset + _LENGTH.size + length
            if end_offset > len(buffer):
                if length > SEGMENT_BYTES:
                    self.progress_time = self.last_receive_time
                break
            self._on_frame(bytes(buffer[offset + _LENGTH.size : end_offset]))
            offset = end_offset
        del buffer[:offset]

    def detach_from_parent(self) -> None:
        """Redirects a forked child's descriptor, so that it cannot use the parent's connection."""
        socket = self._transport and self._transport.get_extra_info("socket")
        if socket and socket.fileno() >= 0:
            with open(os.devnull, "r+b") as null_device:
                os.dup2(null_device.fileno(), socket.fileno(), inheritable=False)


def _detach_connections() -> None:
    for connection in _open_connections:
        connection.detach_from_parent()
    _open_connections.clear()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_detach_connections)
