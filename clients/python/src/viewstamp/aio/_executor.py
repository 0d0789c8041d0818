"""Where and when shard callbacks run."""

import asyncio
import inspect
import math
from collections.abc import Awaitable, Callable
from typing import NoReturn, Protocol

from viewstamp._core import clock
from viewstamp._core.nodes import logger

Callback = Callable[[], object]

_TIME_SLICE_SECONDS = 0.005
_MAX_POLLING_CALLBACK_COUNT = 64

# Exceeds the iterations of the event loop from a loss to its release, and those of a renewal.
_PAUSE_ITERATION_COUNT = 12


class CallbackExecutor(Protocol):
    async def execute_callback(self, callback: Callback) -> None:
        """Calls `callback`, possibly later and on another thread, and waits for its end."""

    async def execute_serve(self, callback: Callback) -> None:
        """As `execute_callback`, for a callback that lasts as long as its grant."""

    async def execute_release(self, callback: Callback) -> None:
        """As `execute_callback`, but never waits behind the callbacks of other methods."""

    def expedite_releases(self) -> None:
        """Stops throttling the present releases, because their shards can have other owners."""

    def prepare_for_loss(self) -> None:
        """Reports that a deadline is near. The call is repeated while that lasts."""


class LoopExecutor:
    """Starts callbacks for one time slice per iteration of the event loop.

    Thousands of short callbacks in one iteration would delay the renewals beyond the TTL. After
    a full slice or a release, only releases start for some iterations. The pause after a slice
    lasts at most as long as that slice, because the application's tasks can make iterations slow.
    """

    def __init__(self) -> None:
        self._callback_slots = asyncio.Semaphore(_MAX_POLLING_CALLBACK_COUNT)
        self._release_slots = asyncio.Semaphore(_MAX_POLLING_CALLBACK_COUNT)
        self._slice_start_time: float | None = None
        self._remaining_pause_count = 0
        self._pause_end_time = math.inf
        self._resumed = asyncio.Event()
        self._is_expedited = False

    async def execute_callback(self, callback: Callback) -> None:
        async with self._callback_slots:
            while self._remaining_pause_count or not self._enter_slice():
                if not self._remaining_pause_count:
                    self._pause_callbacks(self._get_slice_seconds())
                await self._resumed.wait()
        await call_and_await(callback)

    execute_serve = execute_callback

    async def execute_release(self, callback: Callback) -> None:
        self._pause_callbacks()
        if not self._is_expedited:
            async with self._release_slots:
                while not (self._is_expedited or self._enter_slice()):
                    self._pause_callbacks()
                    await asyncio.sleep(0)
        await call_and_await(callback)

    def expedite_releases(self) -> None:
        self._is_expedited = True
        self._pause_callbacks()

    def prepare_for_loss(self) -> None:
        """No callback is running when a timer of the event loop does."""

    def _enter_slice(self) -> bool:
        return self._get_slice_seconds() < _TIME_SLICE_SECONDS

    def _get_slice_seconds(self) -> float:
        """Starts a slice if none runs, and returns the time since its start."""
        now = clock.get_time()
        if self._slice_start_time is None:
            self._slice_start_time = now
            asyncio.get_running_loop().call_soon(self._reset_slice)
        return now - self._slice_start_time

    def _reset_slice(self) -> None:
        self._slice_start_time = None

    def _pause_callbacks(self, max_seconds: float = math.inf) -> None:
        if not self._remaining_pause_count:
            self._resumed.clear()
            asyncio.get_running_loop().call_soon(self._count_iteration)
        self._remaining_pause_count = _PAUSE_ITERATION_COUNT
        self._pause_end_time = clock.get_time() + max_seconds

    def _count_iteration(self) -> None:
        self._remaining_pause_count -= 1
        if self._remaining_pause_count and clock.get_time() < self._pause_end_time:
            asyncio.get_running_loop().call_soon(self._count_iteration)
        else:
            self._remaining_pause_count = 0
            self._is_expedited = False
            self._resumed.set()


async def call_and_await(callback: Callback) -> None:
    result = callback()
    if inspect.isawaitable(result):
        await result


async def await_callback(name: str, execution: Awaitable[object]) -> bool:
    """Returns False if the callback has raised an exception.

    The client never cancels a callback, so a CancelledError is a failure like any other.
    """
    try:
        await execution
    except GeneratorExit:
        raise
    except BaseException as error:
        report_failure(name, error)
        return False
    return True


def report_failure(name: str, error: BaseException) -> None:
    """Logs `error`. One that stops the event loop does so outside the client's own tasks."""

    def raise_error() -> NoReturn:
        raise error

    if isinstance(error, SystemExit | KeyboardInterrupt):
        asyncio.get_running_loop().call_soon(raise_error)
    else:
        logger.error("%s has failed", name, exc_info=error)
