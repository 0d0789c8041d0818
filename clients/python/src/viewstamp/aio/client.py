"""The entry point of the asyncio client."""

import asyncio
import os
from collections.abc import Sequence
from typing import Self

from viewstamp._core.agent import AgentRegistrar
from viewstamp._core.arguments import check_name, check_seconds
from viewstamp._core.channel import Channel
from viewstamp._core.credentials import Credentials
from viewstamp._core.nodes import NodePool
from viewstamp._core.tasks import InternalTask
from viewstamp.aio._lease import is_in_shard_callback
from viewstamp.aio._registry import ShardRegistry
from viewstamp.aio._stall_guard import StallGuard
from viewstamp.aio.namespace import Namespace
from viewstamp.aio.session import Session
from viewstamp.errors import InvalidArgumentError
from viewstamp.tls import Tls

DEFAULT_ENDPOINT = "127.0.0.1:7401"


class Client:
    """The connections to one cluster. Create it with `connect`, once per process."""

    def __init__(
        self, pool: NodePool, timeout: float, registrar: AgentRegistrar | None = None
    ) -> None:
        self._pool = pool
        self._registrar = registrar
        self._timeout = timeout
        self._channels: dict[str, Channel] = {}
        self._sessions: set[Session] = set()
        self._registry = ShardRegistry(StallGuard(pool))
        self._close_task: asyncio.Task[None] | None = None

    def get_namespace(self, name: str) -> Namespace:
        """Returns a handle without contacting the cluster."""
        if check_name("namespace", name) not in self._channels:
            self._channels[name] = Channel(self._pool, name)
        return Namespace(
            self._channels[name], self._sessions, self._registry, self._registrar, self._timeout
        )

    async def close(self) -> None:
        """Closes all sessions, which releases their shards, and then fails the pending calls."""
        if not self._pool.is_inherited():
            task = self._start_close()
            if not is_in_shard_callback(self._pool):
                await asyncio.shield(task)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _start_close(self) -> asyncio.Task[None]:
        self._registry.is_client_closing = True
        self._close_task = self._close_task or InternalTask(self._run_close())
        return self._close_task

    async def _run_close(self) -> None:
        while self._sessions:
            await asyncio.wait([session._start_close() for session in list(self._sessions)])
        for channel in self._channels.values():
            channel.close()
        self._pool.close()
        if self._registry.stall_guard is not None:
            self._registry.stall_guard.close()
        if self._registrar is not None:
            self._registrar.close()


def connect(
    endpoints: str | Sequence[str] | None = None,
    *,
    tls: Tls | None = None,
    access_token: str | None = None,
    timeout: float = 10,
    agent_socket: str | None = None,
) -> Client:
    """Returns a client, which connects at its first call.

    `endpoints` are HOST:PORT addresses, as a list or separated by commas. Without them, the client
    takes the endpoints and any missing credentials from the variables of the `viewstamp` command.
    `timeout` limits each operation with all its retries, in seconds.
    `agent_socket` names the `viewstamp agent` that ends the sessions once this process has exited.
    The default is VIEWSTAMP_AGENT. Pass "" if subprocesses can outlive it and use its grants.
    """
    token_file = None
    if endpoints is None:
        endpoints = os.environ.get("VIEWSTAMP_ENDPOINTS") or DEFAULT_ENDPOINT
        tls = tls or _read_tls_variables()
        if not access_token:
            token_file = os.environ.get("VIEWSTAMP_ACCESS_TOKEN_FILE")
            access_token = None if token_file else os.environ.get("VIEWSTAMP_ACCESS_TOKEN")
    if isinstance(endpoints, str):
        endpoints = endpoints.split(",")
    addresses = [check_name("endpoint", endpoint).strip() for endpoint in endpoints]
    if not addresses:
        raise InvalidArgumentError("endpoints is empty")
    if (access_token or token_file) and tls is None:
        raise InvalidArgumentError("access_token needs tls, because it would be sent in plain text")
    credentials = Credentials(tls, access_token or "", token_file) if tls else None
    pool = NodePool(list(dict.fromkeys(addresses)), credentials)
    if agent_socket is None:
        agent_socket = os.environ.get("VIEWSTAMP_AGENT", "")
    registrar = AgentRegistrar(agent_socket) if agent_socket else None
    return Client(pool, check_seconds("timeout", timeout), registrar)


def _read_tls_variables() -> Tls | None:
    names = ("CA", "CERTIFICATE", "KEY", "REVOCATION_LIST")
    ca_file, *other_files = (os.environ.get(f"VIEWSTAMP_TLS_{name}") or None for name in names)
    if ca_file is None and any(other_files):
        raise InvalidArgumentError("the other VIEWSTAMP_TLS_ variables need VIEWSTAMP_TLS_CA")
    return None if ca_file is None else Tls(ca_file, *other_files)
