"""A grant of the blocking client."""

import inspect
from collections.abc import Callable
from typing import Self

from viewstamp import aio
from viewstamp.aio._lease import wait_for_event
from viewstamp.blocking._runner import LoopRunner
from viewstamp.errors import InvalidArgumentError, UnavailableError
from viewstamp.grants import FencingToken, LossReason


class Leadership:
    """The blocking form of `viewstamp.aio.Leadership`."""

    def __init__(self, runner: LoopRunner, delegate: aio.Leadership) -> None:
        self._runner = runner
        self._delegate = delegate

    @property
    def fencing_token(self) -> FencingToken:
        return self._delegate.fencing_token

    @property
    def token(self) -> int:
        return self._delegate.token

    def is_leader(self) -> bool:
        return self._delegate.is_leader()

    def on_lost(self, callback: Callable[[LossReason], object]) -> None:
        """Runs `callback` on another thread at the loss, or at once if that has happened.

        After the close of the client it runs on the calling thread.
        """
        if inspect.iscoroutinefunction(callback):
            raise InvalidArgumentError(f"callback={callback!r} is a coroutine; use viewstamp.aio")

        def start_callback(reason: LossReason) -> None:
            name = f"on_lost of {self.fencing_token}"
            self._runner.executor.releases.start_callback(name, lambda: callback(reason))

        try:
            self._runner.call(lambda: self._delegate.on_lost(start_callback))
        except UnavailableError:
            callback(self._delegate._loss_reason or LossReason.SESSION_ENDED)

    def wait_until_lost(self, timeout: float | None = None) -> LossReason | None:
        """Returns None if the grant is still valid after `timeout` seconds."""
        self._runner.run_unless_stopped(lambda: wait_for_event(self._delegate._lost, timeout))
        return None if self.is_leader() else self._delegate._loss_reason

    def proclaim(self, value: str | bytes) -> int:
        return self._runner.run(lambda: self._delegate.proclaim(value))

    def resign(self) -> None:
        self._runner.run_unless_stopped(self._delegate.resign)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.resign()
