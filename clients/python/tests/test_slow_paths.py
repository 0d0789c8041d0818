"""Slow links, refusals and busy event loops, against fake nodes in virtual time."""

import asyncio
import collections
import contextlib
import selectors
import socket
import struct

import pytest

from viewstamp import _proto as proto
from viewstamp import aio
from viewstamp._core import clock

LINK_BYTES_PER_SECOND = 1_250_000
SEGMENT_BYTES = 16_384
HELLO_REPLY = proto.HelloReply(protocol_version=1, feature_level=4)


def encode_frame(message):
    return struct.pack(">I", message.ByteSize()) + message.SerializeToString()


class VirtualTimeSelector(selectors.DefaultSelector):
    """Skips to the next timer if no socket is ready."""

    now = 0.0

    def select(self, timeout=None):
        events = super().select(0 if timeout is not None else None)
        if not events and timeout:
            self.now += timeout
        return events


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        self.selector = VirtualTimeSelector()
        self.nodes = []
        self.responds_immediately = False
        super().__init__(self.selector)

    def time(self):
        return self.selector.now

    async def create_connection(self, protocol_factory, host=None, port=None, **options):
        """Connects to `nodes[port - 1]` through a socket pair, which delivers without a delay."""
        if port is None:
            return await super().create_connection(protocol_factory, **options)
        client_socket, node_socket = socket.socketpair()
        node = self.nodes[port - 1]
        if self.responds_immediately:
            await self.connect_accepted_socket(lambda: ImmediateResponder(node), node_socket)
        else:
            streams = await asyncio.open_connection(sock=node_socket)
            node.tasks.add(self.create_task(node.serve_connection(*streams)))
        return await super().create_connection(protocol_factory, sock=client_socket)

    def block(self, seconds):
        self.selector.now += seconds


@pytest.fixture
def loop(monkeypatch):
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        monkeypatch.setattr(clock, "get_time", runner.get_loop().time)
        yield runner.get_loop()


class Link:
    """One direction between the client and all nodes. Connections take turns by segment."""

    def __init__(self, bytes_per_second):
        self.bytes_per_second = bytes_per_second
        self._lock = asyncio.Lock()

    async def transmit(self, data):
        """Yields each segment of `data` when it has arrived."""
        for offset in range(0, len(data), SEGMENT_BYTES):
            segment = data[offset : offset + SEGMENT_BYTES]
            async with self._lock:
                await asyncio.sleep(len(segment) / self.bytes_per_second)
            yield segment


class FakeNode:
    """Answers each request in its turn on the links."""

    def __init__(self, route, uplink, downlink):
        self.route = route
        self.uplink = uplink
        self.downlink = downlink
        self.value = b""
        self.tasks = set()
        self.connection_count = 0
        self.read_count = 0
        # Before the first response to a read, as after a lost packet.
        self.silence_seconds = 0
        # Returns True for a put that gets OVERLOADED.
        self.is_refused = lambda request: False

    async def serve_connection(self, reader, writer):
        self.connection_count += 1
        responses = asyncio.Queue()
        self.tasks.add(asyncio.create_task(self._send_responses(responses, writer)))
        with contextlib.closing(writer), contextlib.suppress(EOFError, ConnectionError):
            await self._read_frame(reader, responses)
            responses.put_nowait(HELLO_REPLY)
            while True:
                request = proto.Request.FromString(await self._read_frame(reader, responses))
                responses.put_nowait(self.create_response(request))

    async def _read_frame(self, reader, responses):
        (length,) = struct.unpack(">I", await reader.readexactly(4))
        frame = await reader.readexactly(length)
        async for segment in self.uplink.transmit(frame):
            if len(segment) == SEGMENT_BYTES:
                responses.put_nowait(proto.Response(upload_progress=proto.Empty()))
        return frame

    async def _send_responses(self, responses, writer):
        while True:
            message = await responses.get()
            if isinstance(message, proto.Response) and message.HasField("range"):
                silence_seconds, self.silence_seconds = self.silence_seconds, 0
                await asyncio.sleep(silence_seconds)
            async for segment in self.downlink.transmit(encode_frame(message)):
                if writer.is_closing():
                    return
                writer.write(segment)

    def create_response(self, request):
        response = proto.Response(id=request.id)
        command = request.write.command
        if request.HasField("resolve") or request.HasField("locate_primary"):
            response.route.CopyFrom(self.route)
        elif request.HasField("renew_sessions"):
            response.renew_sessions.ttl_millis.append(60_000)
        elif request.HasField("range"):
            self.read_count += 1
            response.range.key_values.add(key=b"key", value=self.value)
        elif command.HasField("put") and self.is_refused(request):
            response.failure.code = proto.OVERLOADED
            response.failure.retry_delay_millis = 20
        elif command.HasField("register_client"):
            response.write.client_id = 1
        elif command.HasField("open_session"):
            response.write.session.ttl_millis = command.open_session.ttl_millis
        return response


class ImmediateResponder(asyncio.Protocol):
    """Answers for `node` in one iteration of the loop. The node's own tasks need about ten."""

    def __init__(self, node):
        self.node = node
        self.buffer = b""
        self.has_hello = False

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.buffer += data
        while len(self.buffer) >= (end := 4 + int.from_bytes(self.buffer[:4])):
            frame, self.buffer = self.buffer[4:end], self.buffer[end:]
            if self.has_hello:
                message = self.node.create_response(proto.Request.FromString(frame))
            else:
                message, self.has_hello = HELLO_REPLY, True
            self.transport.write(encode_frame(message))


@contextlib.asynccontextmanager
async def start_group(bytes_per_second=LINK_BYTES_PER_SECOND, node_count=3):
    """Yields a namespace with the default timeout of 10 s, and its nodes, the primary first."""
    route = proto.Route(namespace="default", group_id=1, primary="n0")
    links = Link(bytes_per_second), Link(bytes_per_second)
    nodes = [FakeNode(route, *links) for _ in range(node_count)]
    asyncio.get_running_loop().nodes = nodes
    for index in range(len(nodes)):
        route.members.add(node=f"n{index}", address=f"127.0.0.1:{index + 1}")
    async with aio.connect(route.members[0].address) as client:
        # Its thread has neither the virtual time nor the fake nodes.
        client._registry.stall_guard = None
        yield client.get_namespace("default"), nodes


async def record_losses(namespace, ttl=10):
    """Opens a session, and returns the list of its loss reasons."""
    losses = []
    session = await namespace.open_session(ttl)
    session._lease.loss_listeners[losses.append] = None
    await asyncio.sleep(1)
    return losses


async def count_successes(calls):
    results = await asyncio.gather(*calls, return_exceptions=True)
    return sum(not isinstance(result, Exception) for result in results)


def test_burst_of_puts_that_fits_the_timeout_succeeds_and_costs_no_grant(loop):
    put_count = 80

    async def run_client():
        async with start_group(bytes_per_second=100_000) as (namespace, _):
            losses = await record_losses(namespace)
            puts = (namespace.put("key", bytes(10_000)) for _ in range(put_count))
            return await count_successes(puts), list(losses)

    assert loop.run_until_complete(run_client()) == (put_count, [])


def test_burst_of_gets_costs_no_grant_and_blocks_no_later_call(loop):
    async def run_client():
        async with start_group() as (namespace, nodes):
            losses = await record_losses(namespace)
            for node in nodes:
                node.value = bytes(100_000)
            await count_successes(namespace.get("key") for _ in range(200))
            return await count_successes([namespace.put("key", "v")]), list(losses)

    assert loop.run_until_complete(run_client()) == (1, [])


def test_large_responses_limit_the_reads_in_flight(loop):
    async def run_client():
        async with start_group(node_count=1) as (namespace, nodes):
            nodes[0].value = bytes(100_000)
            success_count = await count_successes(namespace.get("key") for _ in range(1000))
            return nodes[0].read_count - success_count

    assert loop.run_until_complete(run_client()) <= (1 << 20) // 100_000 + 1


def test_large_put_succeeds_on_a_slow_link(loop):
    async def run_client():
        async with start_group(bytes_per_second=200_000) as (namespace, _):
            await asyncio.sleep(1)
            return await count_successes([namespace.put("key", bytes(1 << 20))])

    assert loop.run_until_complete(run_client()) == 1


def test_event_loop_steps_far_below_half_the_ttl_cost_no_grant(loop):
    loop.responds_immediately = True

    async def run_client():
        async with start_group() as (namespace, _):
            losses = await record_losses(namespace)
            for _ in range(60):
                loop.block(1)
                await asyncio.sleep(0)
            return list(losses)

    assert loop.run_until_complete(run_client()) == []


def test_large_get_succeeds_on_a_slow_link_after_its_member_was_silent(loop):
    async def run_client():
        async with start_group(bytes_per_second=250_000) as (namespace, nodes):
            await namespace.put("key", "v")
            await asyncio.sleep(1)
            for node in nodes:
                node.value = bytes(1_500_000)
            nodes[0].silence_seconds = 0.5
            return await count_successes([namespace.get("key")])

    assert loop.run_until_complete(run_client()) == 1


def test_renewals_to_a_single_node_get_one_connection_beside_a_transfer(loop):
    async def run_client():
        async with start_group(bytes_per_second=200_000, node_count=1) as (namespace, nodes):
            losses = await record_losses(namespace, ttl=2)
            puts = (namespace.put("key", bytes(10_000)) for _ in range(150))
            return await count_successes(puts), list(losses), nodes[0].connection_count

    assert loop.run_until_complete(run_client()) == (150, [], 2)


def test_responses_to_timed_out_reads_of_unexpected_size_block_no_later_call(loop):
    async def run_client():
        async with start_group(node_count=1) as (namespace, nodes):
            await count_successes(namespace.get("key") for _ in range(100))
            nodes[0].value = bytes(100_000)
            await count_successes(namespace.get("key") for _ in range(1000))
            return await count_successes([namespace.put("key", "v")])

    assert loop.run_until_complete(run_client()) == 1


def test_lasting_overload_adds_less_than_a_fifth_of_attempts(loop):
    """Closed-loop callers offer many times the 100 puts per second that the group accepts."""
    counts = {"attempts": 0, "calls": 0}
    accepted_times = collections.deque([-1] * 10, maxlen=10)

    def is_refused(request):
        counts["attempts"] += 1
        if loop.time() - accepted_times[0] < 0.1:
            return True
        accepted_times.append(loop.time())
        return False

    async def put_repeatedly(namespace):
        while loop.time() < 60:
            await namespace.put("key", "v")
            counts["calls"] += 1

    async def run_client():
        async with start_group() as (namespace, nodes):
            for node in nodes:
                node.is_refused = is_refused
            await asyncio.gather(*(put_repeatedly(namespace) for _ in range(100)))

    loop.run_until_complete(run_client())
    assert counts["calls"] > 100 * 60 / 2
    assert counts["attempts"] < 1.2 * counts["calls"]


def test_open_loop_beyond_the_link_keeps_its_goodput(loop):
    """The link carries 10 puts per second, and the application starts 30."""

    async def run_client():
        async with start_group(bytes_per_second=1_000_000, node_count=1) as (namespace, _):
            puts = []
            while loop.time() < 60:
                puts.append(asyncio.ensure_future(namespace.put("key", bytes(100_000))))
                await asyncio.sleep(1 / 30)
            return await count_successes(puts)

    assert loop.run_until_complete(run_client()) > 0.8 * 10 * 60
