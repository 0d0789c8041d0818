"""The thread that runs a blocking client's event loop."""

import asyncio
import contextlib
import os
import queue
import threading
from collections.abc import Awaitable, Callable
from typing import TypeVar

from viewstamp._core.nodes import check_process
from viewstamp.aio._executor import call_and_await
from viewstamp.blocking._callbacks import ThreadExecutor
from viewstamp.errors import UnavailableError

T = TypeVar("T")
W = TypeVar("W")


class LoopRunner:
    """Renewals run on this thread, so they continue while the application's threads block.

    A caller holds no lock, because a signal handler may interrupt it and call the client itself.
    """

    def __init__(self) -> None:
        self.executor = ThreadExecutor()
        self._pid = os.getpid()
        self._loop = asyncio.new_event_loop()
        # One queue per waiting caller, which gets an item at its result or at the loop's end.
        self._wakeups: set[queue.SimpleQueue[None]] = set()
        self._is_stopped = False
        self._stop_requested = asyncio.Event()
        self._thread = threading.Thread(target=self._run_loop, name="viewstamp", daemon=True)
        self._thread.start()

    def is_running(self) -> bool:
        """Returns False after `stop`, and in a forked child, which does not have the thread."""
        return not self._is_stopped and os.getpid() == self._pid

    def run(
        self,
        function: Callable[[], Awaitable[T]],
        discard: Callable[[T], Awaitable[object] | None] | None = None,
    ) -> T:
        """Runs a coroutine function on the loop, and returns its result.

        If the wait is interrupted, as by KeyboardInterrupt, the coroutine is cancelled. `discard`
        then gets a result that it has already produced.
        """
        check_process(self._pid)
        # These are lists, because an interrupted method of a Future could keep its lock.
        results: list[T] = []
        errors: list[Exception] = []
        tasks: list[asyncio.Task[None]] = []
        wakeup: queue.SimpleQueue[None] = queue.SimpleQueue()

        async def run_function() -> None:
            try:
                results.append(await function())
            except Exception as error:
                errors.append(error)
            finally:
                # The task's finalizer would swallow a KeyboardInterrupt on the caller's thread.
                tasks.clear()
                wakeup.put(None)

        async def abandon_call() -> None:
            self._wakeups.discard(wakeup)
            for task in tasks:
                task.cancel()
            if results and discard is not None:
                await call_and_await(lambda: discard(results[0]))

        try:
            self._wakeups.add(wakeup)
            if not self._is_stopped:
                self._submit(lambda: tasks.append(self._loop.create_task(run_function())))
                wakeup.get()
            self._wakeups.discard(wakeup)
            if results:
                return results[0]
        except BaseException:
            self._submit(lambda: self._loop.create_task(abandon_call()))
            raise
        raise errors.pop() if errors else UnavailableError("the client is closed")

    def open_resource(
        self,
        function: Callable[[], Awaitable[T]],
        wrap: Callable[["LoopRunner", T], W],
        discard: Callable[[T], Awaitable[object] | None],
    ) -> W:
        """As `run`, and calls `wrap` on the loop, where no signal handler can interrupt it."""
        resources: list[T] = []

        async def open_and_wrap() -> W:
            resources.append(await function())
            return wrap(self, resources[0])

        return self.run(open_and_wrap, lambda _: discard(resources[0]))

    def call(self, function: Callable[[], T]) -> T:
        """Runs a function that does not block on the loop, and returns its result."""

        async def call_function() -> T:
            return function()

        return self.run(call_function)

    def run_unless_stopped(self, function: Callable[[], Awaitable[object]]) -> None:
        """For closes, which the client's own close includes, and which a forked child must skip."""
        try:
            self.run(function)
        except UnavailableError:
            if self.is_running():
                raise

    def stop(self) -> None:
        """Refuses further calls, and cancels those that still wait. Must run on the loop."""
        self._is_stopped = True
        self._stop_requested.set()

    def _submit(self, callback: Callable[[], object]) -> None:
        """Drops `callback` after `stop`."""
        # The loop may be closed.
        with contextlib.suppress(RuntimeError):
            self._loop.call_soon_threadsafe(lambda: self._is_stopped or callback())

    def _run_loop(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._stop_requested.wait())
        self.executor.close()
        for wakeup in self._wakeups.copy():
            wakeup.put(None)
