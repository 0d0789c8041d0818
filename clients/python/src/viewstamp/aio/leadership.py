"""One grant of an election or a shard."""

import asyncio
import contextlib
import inspect
from collections.abc import Callable
from typing import Self

from viewstamp import _proto as proto
from viewstamp._core import clock
from viewstamp._core.arguments import encode_bytes
from viewstamp._core.calls import UnaryCall
from viewstamp.aio._executor import await_callback, report_failure
from viewstamp.aio._lease import Lease, is_in_shard_callback, wait_for_event
from viewstamp.errors import OutcomeUnknownError
from viewstamp.grants import FencingToken, LossReason, encode_fence


class Leadership:
    """A grant. Once `is_leader` has returned False, it never returns True again."""

    def __init__(self, lease: Lease, fencing_token: FencingToken, timeout: float) -> None:
        self.fencing_token = fencing_token
        self._lease = lease
        self._timeout = timeout
        self._loop = asyncio.get_running_loop()
        self._loss_reason: LossReason | None = None
        self._callbacks: list[Callable[[LossReason], object]] = []
        self._lost = asyncio.Event()
        self._resign_requested = asyncio.Event()
        # Set by the grant's holder once the cluster has ended it, or the session has ended.
        self._released = asyncio.Event()
        lease.loss_listeners[self._lose] = None

    @property
    def token(self) -> int:
        return self.fencing_token.token

    def is_leader(self) -> bool:
        """Compares the clock with the session's deadline. Callable from any thread.

        The process can pause right after this check, so fence each effect with the token.
        """
        reason = self._lease.find_loss_reason()
        # This is read after the deadline, because a loss is recorded before a later extension.
        if reason is not None and self._loss_reason is None:
            self._loss_reason = reason
            if not self._lease.channel.pool.is_inherited():
                # The event loop may be closed.
                with contextlib.suppress(RuntimeError):
                    self._loop.call_soon_threadsafe(self._lose, reason)
        return self._loss_reason is None

    def on_lost(self, callback: Callable[[LossReason], object]) -> None:
        """Runs `callback` on the event loop at the loss, or at once if that has happened.

        A coroutine runs as a task, for which no resignation waits.
        """
        self._callbacks.append(callback)
        if self._lost.is_set():
            self._run_callbacks()

    async def wait_until_lost(self) -> LossReason:
        if not self._lease.channel.pool.is_inherited():
            await self._lost.wait()
        return self._loss_reason or LossReason.SESSION_ENDED

    async def proclaim(self, value: str | bytes) -> int:
        """Changes the value that observers see, and returns the revision."""
        request = proto.Request()
        proclamation = request.write.command.proclaim
        proclamation.fence.CopyFrom(encode_fence(self.fencing_token))
        proclamation.value = encode_bytes("value", value)
        call = UnaryCall(request, clock.get_time() + self._timeout, self._lease.group_id)
        self._lease.channel.start_call(call)
        return (await call.future).write.revision

    async def resign(self) -> None:
        """Ends the grant at once, and waits until the cluster has confirmed that.

        After OutcomeUnknownError the client goes on sending the resignation.
        """
        if self._lease.channel.pool.is_inherited():
            return
        self._lose(LossReason.RESIGNED)
        self._resign_requested.set()
        is_waiting = not is_in_shard_callback(self._lease.channel.pool)
        if is_waiting and not await wait_for_event(self._released, self._timeout):
            raise OutcomeUnknownError(
                f"the resignation of {self.fencing_token} is unconfirmed after "
                f"{self._timeout} s: {self._lease.channel.describe_problem()}"
            )
        self._lease.check_release_confirmed(f"the resignation of {self.fencing_token}")

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.resign()

    def _lose(self, reason: LossReason) -> None:
        if not self._lost.is_set():
            self._loss_reason = self._loss_reason or self._lease.find_loss_reason() or reason
            self._lost.set()
            del self._lease.loss_listeners[self._lose]
            self._run_callbacks()

    def _run_callbacks(self) -> None:
        callbacks, self._callbacks = self._callbacks, []
        for callback in callbacks:
            name = f"on_lost of {self.fencing_token}"
            try:
                result = callback(self._loss_reason or LossReason.SESSION_ENDED)
            except BaseException as error:
                report_failure(name, error)
            else:
                if inspect.isawaitable(result):
                    self._lease.start_task(await_callback(name, result))
