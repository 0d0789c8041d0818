"""A grant of the blocking client."""

import threading
from collections.abc import Callable
from typing import Self

from viewstamp import aio
from viewstamp.aio._lease import wait_for_event
from viewstamp.blocking._runner import LoopRunner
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
        """Runs `callback` on a new thread at the loss, or at once if that has happened."""

        def start_thread(reason: LossReason) -> None:
            threading.Thread(target=callback, args=[reason], daemon=True).start()

        self._runner.call(lambda: self._delegate.on_lost(start_thread))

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
