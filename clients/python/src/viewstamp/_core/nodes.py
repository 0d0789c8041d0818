"""The client's connections to nodes: handshakes, request ids, pings and reconnection."""

import asyncio
import logging
import math
import os
import random
import re
import ssl
from collections.abc import Callable
from typing import Protocol

from google.protobuf.message import DecodeError

from viewstamp import _proto as proto
from viewstamp._core import clock
from viewstamp._core.connection import SEGMENT_BYTES, Connection
from viewstamp._core.credentials import Credentials
from viewstamp._core.handshakes import HandshakeBackoff
from viewstamp._core.hosts import HostResolver
from viewstamp._core.tasks import InternalTask
from viewstamp.errors import InvalidArgumentError, UnavailableError

PROTOCOL_VERSION = 1
FEATURE_LEVEL = 5

_HANDSHAKE_TIMEOUT_SECONDS = 10
# Applies until each of a host's several addresses has had an attempt.
_FIRST_ROUND_TIMEOUT_SECONDS = 3
_IDLE_PING_SECONDS = 1
# After the first the streams move to another member, and after the second the connection is closed.
_STREAM_PING_TIMEOUT_SECONDS = 0.4
_PING_TIMEOUT_SECONDS = 3
# Exceeds the usual pause of a healthy node, and its backlog after a failover.
_MIN_LATE_SECONDS = 0.04
# The usual latency of results lengthens that time. A longer one is a stall, and is ignored.
_MAX_USUAL_LATENCY_SECONDS = 0.15
_PEAK_DECAY = 0.98
# A connection counts as transferring for this time after its progress.
_TRANSFER_MEMORY_SECONDS = 1
# The time of one segment on the slowest link on which a transfer is not taken for silence.
_SEGMENT_SECONDS = 0.25
# A result after this time shows a backlog, behind which the connection's other calls wait too.
_BACKLOG_SECONDS = 0.25
# A connection that has delivered only abandoned responses beyond both limits is replaced.
_MAX_ABANDONED_BYTES = 256 << 10
_MAX_ABANDONED_SECONDS = 1
_STOPPING_POLL_SECONDS = 0.01
# The least time before a connection to a node that has stopped.
_RESTART_DELAY_SECONDS = 1
_UNUSED_TIMEOUT_SECONDS = 60
_ADDRESS = re.compile(r"(?:([\w.-]+)|\[([\w:.%-]+)\]):([0-9]{1,5})", re.ASCII)

logger = logging.getLogger("viewstamp")


def parse_address(address: str) -> tuple[str, int]:
    match = _ADDRESS.fullmatch(address)
    if match is None or not 1 <= int(match[3]) <= 65535:
        raise InvalidArgumentError(
            f"address {address!r} is not HOST:PORT with a port from 1 to 65535"
        )
    return match[1] or match[2], int(match[3])


def check_process(owner_pid: int) -> None:
    if os.getpid() != owner_pid:
        raise UnavailableError(
            f"the client belongs to the process with pid={owner_pid}; connect again after a fork"
        )


def compute_backoff(failure_count: int, first_seconds: float, max_seconds: float) -> float:
    """Returns a jittered delay that doubles with each failure."""
    return min(max_seconds, first_seconds * (1 << min(failure_count, 20))) * random.uniform(0.5, 1)


class NodeListener(Protocol):
    def on_node_changed(self, node: "Node") -> None:
        """The node's connection has become ready, or has failed."""

    def on_notice(self, sender: "Node", response: proto.Response) -> None:
        """A node has sent a response with id 0."""

    def uses_node(self, node: "Node") -> bool:
        """Returns True if the listener has chosen the node for its calls."""

    def leave_node(self, node: "Node", now: float) -> None:
        """Moves the calls and streams away from a stopping or silent node, if another is usable."""

    def maintain_standby(self, node: "Node", now: float) -> None:
        """Called twice a second for each node that works."""


class NodePool:
    """The nodes of one client by address, and the settings of their connections."""

    def __init__(self, endpoints: list[str], credentials: Credentials | None) -> None:
        self.credentials = credentials
        self.cluster_id = 0
        self.handshakes = HandshakeBackoff()
        self.listeners: list[NodeListener] = []
        # Offsets the due times of renewals, in intervals. All sessions of the client share it.
        self.renewal_phase = random.random()
        self.pid = os.getpid()
        self.is_closed = False
        self._loop: asyncio.AbstractEventLoop | None = None
        self._nodes: dict[str, Node] = {}
        self.endpoints = [self.get_node(address) for address in endpoints]
        random.shuffle(self.endpoints)

    def create_copy(self) -> "NodePool":
        """Returns a pool without connections for the same cluster, for another event loop."""
        credentials = self.credentials and self.credentials.create_copy()
        other = NodePool([node.address for node in self.endpoints], credentials)
        other.cluster_id = self.cluster_id
        return other

    def get_node(self, address: str) -> "Node":
        if address not in self._nodes:
            self._nodes[address] = Node(self, address)
        return self._nodes[address]

    def list_responsive_nodes(self) -> list["Node"]:
        now = clock.get_time()
        return [node for node in self._nodes.values() if node.is_responsive(now)]

    def is_inherited(self) -> bool:
        """Returns True in a forked child of the process that created the client."""
        return os.getpid() != self.pid

    def check_usable(self) -> None:
        check_process(self.pid)
        if self.is_closed:
            raise UnavailableError("the client is closed")
        self._loop = self._loop or asyncio.get_running_loop()
        if self._loop is not asyncio.get_running_loop():
            raise RuntimeError("the client belongs to the event loop of its first call")

    def close(self) -> None:
        self.is_closed = True
        for node in self._nodes.values():
            node.close()
            if node.renewal_node is not None:
                node.renewal_node.close()


class Node:
    """One address, and the client's current connection to it.

    When the connection fails, the handlers of its requests are dropped without a call. Their owners
    learn of that as listeners of the pool.
    """

    def __init__(self, pool: NodePool, address: str, owner: "Node | None" = None) -> None:
        self.address = address
        # A second connection to the address, which carries only renewals. Its `owner` is this node.
        self.renewal_node: Node | None = None
        self.owner = owner or self
        # The size of the response that a handler is given.
        self.response_bytes = 0
        self.is_ready = False
        # The node has sent `node_stopping` on the current connection.
        self.is_stopping = False
        # That of the latest handshake.
        self.feature_level = 0
        # Why the last connection ended; None while it works, and before the first has ended.
        self.failure: proto.Failure | None = None
        self.connect_start_time = 0.0
        self._host, self._port = parse_address(address)
        self._resolver = HostResolver(self._host)
        self._handshake_seconds = _HANDSHAKE_TIMEOUT_SECONDS
        self._handshake_deadline = 0.0
        self._pool = pool
        self._connection: Connection | None = None
        self._task: asyncio.Task[None] | None = None
        # The TLS session of the connection, and the `trust_version` that has accepted its peer.
        self._tls_session: ssl.SSLObject | None = None
        self._trust_version = 0
        self._handlers: dict[int, Callable[[proto.Response], None]] = {}
        self._last_request_id = 0
        self._abandoned_bytes = 0
        self._abandoned_since = 0.0
        self._ping_time = 0.0
        self._round_trip_seconds = 0.0
        self._peak_seconds = 0.0
        self._failure_count = 0
        self._next_connect_time = 0.0

    def is_connecting(self) -> bool:
        return self._connection is not None and not self.is_ready

    def connect(self, now: float) -> None:
        """Starts to connect, unless the node has a connection or is in its backoff."""
        if (
            self._connection is None
            and now >= self._next_connect_time
            and not self._pool.is_inherited()
            and self._pool.handshakes.allows_attempt(now)
        ):
            self.connect_start_time = now
            self._connection = Connection(self._on_open, self._on_frame, self._on_connection_lost)
            self._task = InternalTask(self._run_connection(self._connection))

    def send_request(
        self, request: proto.Request, handler: Callable[[proto.Response], None]
    ) -> int:
        """Returns the request's id. `handler` gets its responses until `forget_request`."""
        self._last_request_id += 1
        request.id = self._last_request_id
        self._handlers[self._last_request_id] = handler
        self.send_message(request)
        return self._last_request_id

    def send_message(self, request: proto.Request) -> None:
        if self._connection is not None and self.is_ready:
            self._connection.send_frame(request.SerializeToString())

    def flush_frames(self) -> None:
        if self._connection is not None:
            self._connection.flush_frames()

    def open_renewal_connection(self, now: float) -> None:
        if self.owner is self:
            self.renewal_node = self.renewal_node or Node(self._pool, self.address, self)
            self.renewal_node.connect(now)

    def get_renewal_node(self) -> "Node":
        node = self.renewal_node
        return node if node is not None and node.is_ready and not node.is_stopping else self

    def get_progress_time(self) -> float:
        return self._connection.progress_time if self._connection else -math.inf

    def is_transferring(self, now: float) -> bool:
        return now - self.get_progress_time() < _TRANSFER_MEMORY_SECONDS

    def record_result(self, send_time: float, now: float) -> None:
        if now - send_time < _MAX_USUAL_LATENCY_SECONDS:
            self._peak_seconds = max(now - send_time, self._peak_seconds * _PEAK_DECAY)
        elif self._connection is not None and now - send_time > _BACKLOG_SECONDS:
            self._connection.progress_time = now

    def get_transfer_seconds(self, in_flight_bytes: int, now: float) -> float:
        """Returns the silence that a slow link explains."""
        if self.is_transferring(now):
            return _SEGMENT_SECONDS
        return _SEGMENT_SECONDS * min(1, in_flight_bytes / SEGMENT_BYTES)

    def close_unused_transfer(self) -> None:
        """Ends the connection unless a channel has chosen it. Nothing else stops a transfer."""
        if not any(listener.uses_node(self) for listener in self._pool.listeners):
            self._fail(proto.UNAVAILABLE, "the connection carries an abandoned transfer")

    def is_silent(self, now: float) -> bool:
        connection = self._connection
        return connection is None or now - connection.last_receive_time > self.get_late_seconds()

    def forget_request(self, request_id: int) -> None:
        self._handlers.pop(request_id, None)

    def get_late_seconds(self) -> float:
        """Returns the time after which a response counts as late."""
        return max(_MIN_LATE_SECONDS, 3 * self._round_trip_seconds, 1.5 * self._peak_seconds)

    def ping_if_silent(self, now: float, silence_seconds: float) -> None:
        connection = self._connection
        if (
            connection is not None
            and self.is_ready
            and self._ping_time <= connection.last_receive_time <= now - silence_seconds
        ):
            self._ping_time = now
            request_id = self.send_request(
                proto.Request(ping=proto.Empty()), lambda _: self._on_pong(request_id, now)
            )
            connection.flush_frames()

    def get_ping_age(self, now: float) -> float:
        """Returns the time since a ping after which no byte has arrived, or 0."""
        connection = self._connection
        if connection is None or self._ping_time <= connection.last_receive_time:
            return 0
        age_seconds = now - self._ping_time
        if age_seconds >= _MIN_LATE_SECONDS and connection.has_unread_input():
            connection.last_receive_time = now
            return 0
        return age_seconds

    def is_responsive(self, now: float) -> bool:
        return self.is_ready and self.get_ping_age(now) < self.get_late_seconds()

    def close(self) -> None:
        connection, self._connection = self._connection, None
        self.is_ready = self.is_stopping = False
        self._tls_session = None
        self._handlers.clear()
        self._abandoned_bytes = 0
        if self._task is not None:
            self._task.cancel()
        if connection is not None:
            connection.flush_frames()
            connection.abort()

    def _on_pong(self, request_id: int, send_time: float) -> None:
        self.forget_request(request_id)
        # The limit keeps a pause of either process from hiding the node's next failure.
        sample_seconds = min(clock.get_time() - send_time, self.get_late_seconds())
        self._round_trip_seconds += (sample_seconds - self._round_trip_seconds) / 4

    async def _open_socket(self, connection: Connection, addresses: list[str]) -> None:
        is_accepted = False

        def on_accepted() -> Connection:
            nonlocal is_accepted
            is_accepted = True
            self._pool.handshakes.record_accept(self.address, clock.get_time())
            return connection

        context = self._pool.credentials.reload_files() if self._pool.credentials else None
        for address in addresses:
            try:
                await asyncio.get_running_loop().create_connection(
                    on_accepted,
                    address,
                    self._port,
                    ssl=context,
                    server_hostname=self._host if context else None,
                )
                return
            except OSError:
                if is_accepted or address == addresses[-1]:
                    raise

    async def _run_connection(self, connection: Connection) -> None:
        self._handshake_seconds = _HANDSHAKE_TIMEOUT_SECONDS
        try:
            async with asyncio.timeout(self._handshake_seconds) as timeout:
                addresses = await self._resolver.list_addresses()
                if len(addresses) > max(1, self._failure_count):
                    self._handshake_seconds = _FIRST_ROUND_TIMEOUT_SECONDS
                    timeout.reschedule(asyncio.get_running_loop().time() + self._handshake_seconds)
                self._handshake_deadline = clock.get_time() + self._handshake_seconds
                await self._open_socket(connection, addresses)
        except TimeoutError:
            self._fail(proto.UNAVAILABLE, f"no connection within {self._handshake_seconds} s")
        except Exception as error:
            self._on_connection_lost(connection, error)
        while self._connection is connection:
            await asyncio.sleep(_IDLE_PING_SECONDS / 2)
            now = clock.get_time()
            self._check_liveness(now)
            self._recheck_certificate()
            for listener in list(self._pool.listeners) if self.is_ready else []:
                if self.get_ping_age(now) > _STREAM_PING_TIMEOUT_SECONDS:
                    listener.leave_node(self, now)
                else:
                    listener.maintain_standby(self, now)

    def _leave_stopping_node(self, connection: Connection | None) -> None:
        """Closes `connection` once nothing needs it, because the node waits for that."""
        if connection is not self._connection:
            return
        now = clock.get_time()
        for listener in list(self._pool.listeners):
            listener.leave_node(self, now)
        if self._handlers or any(listener.uses_node(self) for listener in self._pool.listeners):
            loop = asyncio.get_running_loop()
            loop.call_later(_STOPPING_POLL_SECONDS, self._leave_stopping_node, connection)
        else:
            self.close()
            self._next_connect_time = now + _RESTART_DELAY_SECONDS

    def _on_open(self, connection: Connection, transport: asyncio.Transport) -> None:
        if connection is not self._connection:
            connection.abort()
            return
        credentials = self._pool.credentials
        if credentials is not None:
            self._tls_session = transport.get_extra_info("ssl_object")
            self._trust_version = credentials.trust_version
            try:
                credentials.check_certificate(self._tls_session)
            except ssl.SSLError as error:
                self._on_connection_lost(connection, error)
                return
        hello = proto.Hello(
            protocol_version=PROTOCOL_VERSION,
            cluster_id=self._pool.cluster_id,
            access_token=credentials.access_token if credentials else "",
            feature_level=FEATURE_LEVEL,
        )
        connection.send_frame(hello.SerializeToString())

    def _recheck_certificate(self) -> None:
        """Closes the connection once the CA file or the revocation list rejects the node."""
        credentials = self._pool.credentials
        if credentials is None or self._tls_session is None:
            return
        credentials.poll_files()
        if credentials.trust_version != self._trust_version:
            self._trust_version = credentials.trust_version
            try:
                credentials.check_certificate(self._tls_session)
            except ssl.SSLError as error:
                # Calls are retried, because the node may have a new certificate by now.
                self._fail(proto.UNAVAILABLE, f"the certificate is no longer trusted: {error}")

    def _check_liveness(self, now: float) -> None:
        if not self.is_ready:
            if now > self._handshake_deadline:
                self._fail(proto.UNAVAILABLE, f"no handshake within {self._handshake_seconds} s")
        elif self.get_ping_age(now) > _PING_TIMEOUT_SECONDS:
            self._fail(proto.UNAVAILABLE, f"no response within {_PING_TIMEOUT_SECONDS} s")
        elif self._handlers:
            self.ping_if_silent(now, _IDLE_PING_SECONDS)
        elif (
            self._connection and now - self._connection.last_receive_time > _UNUSED_TIMEOUT_SECONDS
        ):
            self.close()

    def _on_frame(self, frame: bytes) -> None:
        try:
            if not self.is_ready:
                self._complete_handshake(proto.HelloReply.FromString(frame))
                return
            response = proto.Response.FromString(frame)
        except DecodeError as error:
            self._fail(proto.UNAVAILABLE, f"invalid frame: {error}")
            return
        self._failure_count = 0
        handler = self._handlers.get(response.id)
        if handler is not None:
            self.response_bytes, self._abandoned_bytes = len(frame), 0
            handler(response)
        elif response.id:
            self._record_abandoned_response(len(frame))
        elif response.HasField("upload_progress") and self._connection is not None:
            self._connection.progress_time = self._connection.last_receive_time
        elif response.HasField("node_stopping") and not self.is_stopping:
            self.is_stopping = True
            self._leave_stopping_node(self._connection)
        elif self.owner is self:
            for listener in list(self._pool.listeners):
                listener.on_notice(self, response)

    def _record_abandoned_response(self, response_bytes: int) -> None:
        """Only the end of the connection stops the responses to calls that have timed out."""
        now = clock.get_time()
        if not self._abandoned_bytes:
            self._abandoned_since = now
        self._abandoned_bytes += response_bytes
        if (
            self._abandoned_bytes > _MAX_ABANDONED_BYTES
            and now - self._abandoned_since > _MAX_ABANDONED_SECONDS
        ):
            self._fail(proto.UNAVAILABLE, "the connection carries only abandoned responses")

    def _complete_handshake(self, reply: proto.HelloReply) -> None:
        pool = self._pool
        if reply.HasField("failure"):
            self._fail(reply.failure.code, reply.failure.message)
        elif reply.protocol_version != PROTOCOL_VERSION:
            self._fail(proto.HANDSHAKE_MISMATCH, f"protocol_version={reply.protocol_version}")
        elif pool.cluster_id and reply.cluster_id not in (0, pool.cluster_id):
            self._fail(
                proto.HANDSHAKE_MISMATCH,
                f"cluster_id={reply.cluster_id:016x}, expected {pool.cluster_id:016x}",
            )
        else:
            pool.cluster_id = pool.cluster_id or reply.cluster_id
            pool.handshakes.record_completion()
            self.is_ready = True
            self.feature_level = reply.feature_level
            self.failure = None
            self._notify_listeners()

    def _on_connection_lost(self, connection: Connection, error: Exception | None) -> None:
        if connection is not self._connection:
            return
        if isinstance(error, ssl.SSLError) and not self.is_ready:
            self._fail(proto.UNAUTHENTICATED, f"TLS or a certificate was rejected: {error}")
        elif self.is_ready or not isinstance(error, ConnectionResetError | None):
            self._fail(proto.UNAVAILABLE, str(error or "the connection was closed"))
        else:
            self._fail(
                proto.UNAVAILABLE,
                "the connection was closed during the handshake; "
                "check that both ends use TLS, or neither",
            )

    def _fail(self, code: proto.FailureCode, message: str) -> None:
        logger.debug("connection to %s failed: %s", self.address, message)
        self.close()
        self.failure = proto.Failure(code=code, message=f"node {self.address}: {message}")
        self._next_connect_time = clock.get_time() + compute_backoff(self._failure_count, 0.05, 2)
        self._failure_count += 1
        self._pool.handshakes.record_failure(self.address, clock.get_time())
        self._notify_listeners()

    def _notify_listeners(self) -> None:
        for listener in list(self._pool.listeners):
            listener.on_node_changed(self)
