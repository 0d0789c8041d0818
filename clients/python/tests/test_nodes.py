"""The client against two fake nodes, which answer resolve, ping, writes and watch."""

import asyncio
import contextlib
import struct

import pytest
from support import TIMEOUT_SECONDS, RecordingListener, wait_until_async

import viewstamp
from viewstamp import _proto as proto
from viewstamp import aio


async def read_frame(reader):
    (length,) = struct.unpack(">I", await reader.readexactly(4))
    return await reader.readexactly(length)


def write_frame(writer, message):
    writer.write(struct.pack(">I", message.ByteSize()) + message.SerializeToString())


class FakeNode:
    def __init__(self, route, feature_level):
        self.route = route
        self.feature_level = feature_level
        self.is_silent = False
        self.writers = set()
        self.watches = []
        self.commands = []

    async def serve_connection(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(EOFError, ConnectionError):
            await read_frame(reader)
            reply = proto.HelloReply(protocol_version=1, feature_level=self.feature_level)
            write_frame(writer, reply)
            self.writers.add(writer)
            while True:
                request = proto.Request.FromString(await read_frame(reader))
                if not self.is_silent and not request.HasField("cancel_stream"):
                    write_frame(writer, self.create_response(request))
        self.writers.discard(writer)

    def create_response(self, request):
        response = proto.Response(id=request.id)
        command = request.write.command.WhichOneof("body")
        self.commands.append(command)
        if request.HasField("resolve"):
            response.route.CopyFrom(self.route)
        elif request.HasField("watch"):
            self.watches.append(request.watch)
            response.watch.complete_revision = 41
        elif request.HasField("renew_sessions"):
            response.renew_sessions.ttl_millis.append(60_000)
        elif command == "register_client":
            response.write.client_id = 1
        elif command == "open_session":
            response.write.session.ttl_millis = 60_000
        return response


@contextlib.asynccontextmanager
async def start_group(feature_level=4):
    """Yields a namespace, whose only endpoint is the first node, and the nodes."""
    route = proto.Route(namespace="default", group_id=1, primary="n0")
    nodes = [FakeNode(route, feature_level) for _ in range(2)]
    with contextlib.ExitStack() as servers:
        for index, node in enumerate(nodes):
            server = await asyncio.start_server(node.serve_connection, "127.0.0.1", 0)
            servers.callback(server.close)
            address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
            route.members.add(node=f"n{index}", address=address)
        async with aio.connect(route.members[0].address, timeout=TIMEOUT_SECONDS) as client:
            yield client.get_namespace("default"), nodes


async def open_watch(namespace, nodes):
    """Returns the node that has the watch, and the one that has the standby connection."""
    await namespace.watch("key")
    await wait_until_async(lambda: all(node.writers for node in nodes))
    (call,) = namespace._channel._established_streams
    # After a stall of this process, the watch may have gone to the backup.
    return nodes if call.node.address == nodes[0].route.members[0].address else nodes[::-1]


def test_stream_moves_from_a_stopping_node_and_the_connection_closes():
    async def run_client():
        async with start_group() as (namespace, nodes):
            current, standby = await open_watch(namespace, nodes)
            for writer in current.writers:
                write_frame(writer, proto.Response(node_stopping=proto.Empty()))
            await wait_until_async(lambda: not current.writers)
            await wait_until_async(lambda: any(w.start_revision == 42 for w in standby.watches))

    asyncio.run(run_client())


def test_stream_moves_from_a_silent_node_before_its_connection_times_out(monkeypatch):
    monkeypatch.setattr("viewstamp._core.nodes._PING_TIMEOUT_SECONDS", 3600)

    async def run_client():
        async with start_group() as (namespace, nodes):
            current, standby = await open_watch(namespace, nodes)
            current.is_silent = True
            await wait_until_async(lambda: any(w.start_revision == 42 for w in standby.watches))

    asyncio.run(run_client())


def test_key_hashing_is_not_sent_to_a_node_that_would_ignore_it():
    async def run_client():
        async with start_group(feature_level=3) as (namespace, nodes):
            session = await namespace.open_session(60)
            options = viewstamp.ShardOptions(key_hashing=True)
            with pytest.raises(viewstamp.NotAppliedError, match="needs feature_level=4"):
                await session.join_shard_set("set", 1, "w", RecordingListener(), options)
            await namespace.put("key", "value")
            return {command for node in nodes for command in node.commands}

    commands = asyncio.run(run_client())
    assert "put" in commands
    assert "join_shard_set" not in commands
