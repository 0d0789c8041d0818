"""The threads that run the shard callbacks of a blocking client."""

import asyncio
import concurrent.futures
import contextvars
import queue
import threading
from collections.abc import Callable

_CHECK_INTERVAL_SECONDS = 0.01
_MAX_NEW_THREADS_PER_CHECK = 16
_IDLE_TIMEOUT_SECONDS = 10


class CallbackPool:
    """Adds threads while callbacks block, so that one that hangs delays no other for long.

    A fixed pool would let a shard's release time out before its callback has started.
    """

    def __init__(self) -> None:
        self._queue: queue.SimpleQueue[Callable[[], None]] = queue.SimpleQueue()
        self._threads: set[threading.Thread] = set()
        self._submitted_count = 0
        # The callbacks that had left the queue at the last check.
        self._started_count = 0
        self._timer: asyncio.TimerHandle | None = None

    async def run_callback(self, callback: Callable[[], object]) -> None:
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
        self._submitted_count += 1
        if not self._threads:
            self._start_thread()
        self._schedule_check()
        await asyncio.wrap_future(future)

    def _schedule_check(self) -> None:
        if self._timer is None:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(_CHECK_INTERVAL_SECONDS, self._check_progress)

    def _check_progress(self) -> None:
        self._timer = None
        queued_count = self._queue.qsize()
        previous_count, self._started_count = (
            self._started_count,
            self._submitted_count - queued_count,
        )
        if queued_count:
            self._schedule_check()
            # Further threads would not help callbacks that are short.
            if self._started_count - previous_count <= 2 * len(self._threads):
                for _ in range(min(queued_count, _MAX_NEW_THREADS_PER_CHECK)):
                    self._start_thread()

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
