"""Where and when shard callbacks run."""

import asyncio
import inspect
from collections.abc import Awaitable, Callable
from typing import Protocol

from viewstamp._core import clock
from viewstamp._core.nodes import logger
from viewstamp.aio._lease import shard_callback_task

Callback = Callable[[], Awaitable[None] | None]

_TIME_SLICE_SECONDS = 0.005
_MAX_POLLING_CALLBACK_COUNT = 64


class CallbackExecutor(Protocol):
    async def execute_callback(self, callback: Callback) -> None:
        """Calls `callback`, possibly later and on another thread, and waits for its end."""


class LoopExecutor:
    """Starts callbacks for one time slice per iteration of the event loop.

    Thousands of short callbacks in one iteration would delay the renewals beyond the TTL.
    """

    def __init__(self) -> None:
        self._polling_slots = asyncio.Semaphore(_MAX_POLLING_CALLBACK_COUNT)
        self._slice_end_time: float | None = None

    async def execute_callback(self, callback: Callback) -> None:
        async with self._polling_slots:
            while not self._enter_slice():  # noqa: ASYNC110
                await asyncio.sleep(0)
        result = callback()
        if inspect.isawaitable(result):
            await result

    def _enter_slice(self) -> bool:
        now = clock.get_time()
        if self._slice_end_time is None:
            self._slice_end_time = now + _TIME_SLICE_SECONDS
            asyncio.get_running_loop().call_soon(self._reset_slice)
        return now < self._slice_end_time

    def _reset_slice(self) -> None:
        self._slice_end_time = None


async def run_callback(executor: CallbackExecutor, name: str, callback: Callback) -> bool:
    """Returns False if the callback has raised an exception, which is logged."""
    task = asyncio.current_task()
    shard_callback_task.set(task)
    try:
        await executor.execute_callback(callback)
    except (Exception, asyncio.CancelledError):
        # A callback that awaits a task which it has cancelled raises CancelledError too.
        if task is not None and task.cancelling():
            raise
        logger.exception("%s has failed", name)
        return False
    return True
