"""Registers sessions with `viewstamp agent`, which ends them as soon as this process has exited."""

import asyncio
import contextlib
import os
import socket

from viewstamp import _proto as proto
from viewstamp._core.nodes import logger
from viewstamp._core.tasks import InternalTask

SECRET_BYTES = 32

_RECONNECT_SECONDS = 0.25
_REFUSAL_SECONDS = 5
_MAX_ANSWER_BYTES = 512


class _RefusedError(Exception):
    pass


class AgentRegistrar:
    """Keeps a client's sessions registered, also across restarts of the agent. No method waits.

    A forked child keeps the socket open on purpose: that delays the proof until its own exit.
    """

    def __init__(self, path: str) -> None:
        self._path = path
        self._owner_pid = os.getpid()
        # Each session is the arguments of its register line.
        self._sessions: set[str] = set()
        self._changed = asyncio.Event()
        self._task: asyncio.Task[None] | None = None
        self._logged_problem = ""

    def register_session(
        self, namespace: str, group_id: int, reference: proto.SessionRef, secret: bytes
    ) -> str:
        """Returns the argument for `unregister_session`."""
        session = (
            f"{namespace} {group_id} {reference.session_id} {reference.generation} {secret.hex()}"
        )
        self._sessions.add(session)
        self._changed.set()
        if self._task is None or self._task.done():
            self._task = InternalTask(self._run_connections())
        return session

    def unregister_session(self, session: str) -> None:
        self._sessions.discard(session)
        self._changed.set()

    def close(self) -> None:
        if self._task is not None:
            self._task.cancel()

    async def _run_connections(self) -> None:
        while self._sessions and os.getpid() == self._owner_pid:
            try:
                await self._run_connection()
            except _RefusedError as error:
                self._log_problem(f"it has refused this process: {error}")
                await asyncio.sleep(_REFUSAL_SECONDS)
            except OSError as error:
                self._log_problem(self._logged_problem or str(error))
                await asyncio.sleep(_RECONNECT_SECONDS)

    async def _run_connection(self) -> None:
        """Returns once the last session is unregistered."""
        with socket.socket(socket.AF_UNIX) as connection:
            connection.setblocking(False)
            # A Unix socket connects or fails at once.
            connection.connect(self._path)
            tasks = [
                InternalTask(self._read_answers(connection)),
                InternalTask(self._send_changes(connection)),
            ]
            try:
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            except asyncio.CancelledError:
                await _cancel_tasks(tasks)
                raise
            await _cancel_tasks(tasks)
            for task in tasks:
                with contextlib.suppress(asyncio.CancelledError):
                    task.result()

    async def _send_changes(self, connection: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        await loop.sock_sendall(connection, _create_hello().encode())
        registered: set[str] = set()
        while (registered or self._sessions) and os.getpid() == self._owner_pid:
            self._changed.clear()
            lines = [f"register {session}\n" for session in self._sessions - registered]
            lines += [f"unregister {session}\n" for session in registered - self._sessions]
            registered = set(self._sessions)
            await loop.sock_sendall(connection, "".join(lines).encode())
            if registered:
                await self._changed.wait()

    async def _read_answers(self, connection: socket.socket) -> None:
        answers = b""
        while len(answers) < _MAX_ANSWER_BYTES:
            received = await asyncio.get_running_loop().sock_recv(connection, _MAX_ANSWER_BYTES)
            if not received:
                break
            answers += received
            for line in answers.decode(errors="replace").split("\n")[:-1]:
                if line.startswith("refused "):
                    raise _RefusedError(line.removeprefix("refused "))
            if answers == b"ok\n":
                self._logged_problem = ""
        raise ConnectionError("the agent has closed the connection, or sent too much")

    def _log_problem(self, problem: str) -> None:
        if problem != self._logged_problem:
            self._logged_problem = problem
            logger.warning(
                "cannot use the agent at %s, so a crash leaves grants until their TTL: %s",
                self._path,
                problem,
            )


async def _cancel_tasks(tasks: list[InternalTask[None]]) -> None:
    """Waits for their end, because the event loop must forget a descriptor before its close."""
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


def _create_hello() -> str:
    with open("/proc/sys/kernel/random/boot_id", encoding="ascii") as file:
        boot_id = file.read().strip()
    return f"hello 1 {boot_id} {os.readlink('/proc/self/ns/pid')} {os.getpid()}\n"
