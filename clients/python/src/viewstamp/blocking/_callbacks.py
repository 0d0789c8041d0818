"""The threads that run the shard callbacks of a blocking client."""

import asyncio
import concurrent.futures
import contextvars
import queue
import threading
from collections.abc import Callable

from viewstamp.aio._executor import Callback

_CHECK_INTERVAL_SECONDS = 0.01
_MAX_NEW_THREADS_PER_CHECK = 16
_IDLE_TIMEOUT_SECONDS = 10

# The delay of a timer on an event loop that does not wait for the interpreter lock.
_NORMAL_DELAY_SECONDS = 0.002


class CallbackPool:
    """Adds threads while callbacks wait, so that one that blocks delays no other for long.

    Each thread that computes adds about 5 ms to the event loop's waits for the interpreter lock,
    and so to each step of a renewal. The growth therefore slows with the square of that delay.
    """

    def __init__(self) -> None:
        self._queue: queue.SimpleQueue[Callable[[], None]] = queue.SimpleQueue()
        self._threads: set[threading.Thread] = set()
        # A moving average of how late the checks run.
        self._delay_seconds = 0.0
        # The fraction of a thread that earlier checks have allowed.
        self._thread_credit = 0.0
        self._timer: asyncio.TimerHandle | None = None

    async def execute_callback(self, callback: Callback) -> None:
        future: concurrent.futures.Future[None] = concurrent.futures.Future()
        future.set_running_or_notify_cancel()
        context = contextvars.copy_context()

        def run_in_context() -> None:
            try:
                context.run(callback)
                future.set_result(None)
            except BaseException as cause:
                # SystemExit would stop the event loop, and a future refuses StopIteration.
                error = RuntimeError(f"the callback has raised {cause!r}")
                error.__cause__ = cause
                future.set_exception(error)

        self._queue.put(run_in_context)
        if not self._threads:
            self._start_thread()
        self._schedule_check()
        await asyncio.wrap_future(future)

    def _schedule_check(self) -> None:
        if self._timer is None:
            loop = asyncio.get_running_loop()
            due_time = loop.time() + _CHECK_INTERVAL_SECONDS
            self._timer = loop.call_at(due_time, self._check_queue, due_time)

    def _check_queue(self, due_time: float) -> None:
        self._timer = None
        delay_seconds = asyncio.get_running_loop().time() - due_time
        self._delay_seconds = (self._delay_seconds + delay_seconds) / 2
        if queued_count := self._queue.qsize():
            slowdown = max(1, self._delay_seconds / _NORMAL_DELAY_SECONDS) ** 2
            allowed_count, self._thread_credit = divmod(
                self._thread_credit + _MAX_NEW_THREADS_PER_CHECK / slowdown, 1
            )
            for _ in range(min(queued_count, int(allowed_count), max(1, len(self._threads)))):
                self._start_thread()
            self._schedule_check()

    def _start_thread(self) -> None:
        thread = threading.Thread(target=self._run_thread, name="viewstamp-callback", daemon=True)
        self._threads.add(thread)
        thread.start()

    def _run_thread(self) -> None:
        try:
            while True:
                self._queue.get(timeout=_IDLE_TIMEOUT_SECONDS)()
        except queue.Empty:
            self._threads.discard(threading.current_thread())
