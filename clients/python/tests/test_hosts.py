"""Connections to host names."""

import asyncio
import contextlib
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import wait_until_async

from viewstamp import aio
from viewstamp._core import nodes
from viewstamp._core.hosts import HostResolver


def define_host(monkeypatch, *addresses):
    monkeypatch.setattr(
        socket,
        "getaddrinfo",
        lambda _host, port, *_, **__: [
            (socket.AF_INET, socket.SOCK_STREAM, 0, "", (address, port)) for address in addresses
        ],
    )


def test_name_is_resolved_without_the_default_executor(endpoints, name, monkeypatch):
    host, port = endpoints.split(",")[0].split(":")
    # The second address refuses connections.
    define_host(monkeypatch, host, "127.0.0.254")

    async def get_key():
        executor = ThreadPoolExecutor()
        executor.shutdown()
        asyncio.get_running_loop().set_default_executor(executor)
        async with aio.connect(f"node.test:{port}", timeout=60) as client:
            return await client.get_namespace("default").get(name)

    assert asyncio.run(get_key()) is None


def test_previous_addresses_apply_while_no_thread_can_start(monkeypatch):
    def refuse_start(_thread):
        raise RuntimeError("can't start new thread")

    define_host(monkeypatch, "127.0.0.2")
    resolver = HostResolver("node.test")
    assert asyncio.run(resolver.list_addresses()) == ["127.0.0.2"]
    monkeypatch.setattr(threading.Thread, "start", refuse_start)
    assert asyncio.run(resolver.list_addresses()) == ["127.0.0.2"]
    with pytest.raises(RuntimeError):
        asyncio.run(HostResolver("node.test").list_addresses())


def test_each_address_gets_an_attempt_although_the_first_accepts(monkeypatch):
    monkeypatch.setattr(nodes, "_FIRST_ROUND_TIMEOUT_SECONDS", 0.1)
    addresses, accepting_addresses = ["127.0.0.1", "127.0.0.2"], set()

    async def read_without_reply(reader, writer):
        accepting_addresses.add(writer.get_extra_info("sockname")[0])
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            await reader.read()

    async def run_client():
        port = 0
        with contextlib.ExitStack() as servers:
            for address in addresses:
                server = await asyncio.start_server(read_without_reply, address, port)
                servers.callback(server.close)
                port = server.sockets[0].getsockname()[1]
            define_host(monkeypatch, *addresses)
            async with aio.connect(f"node.test:{port}", timeout=600) as client:
                call = asyncio.create_task(client.get_namespace("default").get("key"))
                await wait_until_async(lambda: len(accepting_addresses) == 2)
                call.cancel()

    asyncio.run(run_client())
