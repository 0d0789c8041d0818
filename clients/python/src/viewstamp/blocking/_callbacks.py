"""The threads that run the callbacks of a blocking client."""

import asyncio
import concurrent.futures
import contextvars
import queue
import threading
from collections.abc import Callable

from viewstamp._core.nodes import logger
from viewstamp.aio._executor import Callback
from viewstamp.blocking._switch_interval import switch_interval

_CHECK_INTERVAL_SECONDS = 0.01
_MAX_NEW_THREADS_PER_CHECK = 16
_IDLE_TIMEOUT_SECONDS = 10

# Exceeds the iterations of the event loop from a loss to the queueing of its releases.
_MIN_EXPEDITED_CHECK_COUNT = 12

# Exceeds the time for which a deadline is near. At the thread limit, a blocked release can keep
# the others queued indefinitely.
_MAX_PRIORITY_WAIT_SECONDS = 4

# Exceeds the time between two calls of `prepare_for_loss` for one session.
_PRIORITY_SECONDS = 0.3

# The delay of a timer on an event loop that does not wait for the interpreter lock.
_NORMAL_DELAY_SECONDS = 0.002


class ThreadExecutor:
    """Has separate threads for the releases, and for the calls of `serve`.

    Each step of a renewal or a release waits for every thread that computes. So from shortly before
    a deadline until the releases have started, no other callback starts, and the running ones have
    shorter time slices.
    """

    def __init__(self) -> None:
        self._callbacks_allowed = threading.Event()
        self._callbacks_allowed.set()
        self.releases = CallbackPool()
        self.callbacks = CallbackPool(self._callbacks_allowed)
        self._serves: CallbackPool | None = None
        self._priority_timer: asyncio.TimerHandle | None = None

    async def execute_callback(self, callback: Callback) -> None:
        await self.callbacks.execute_callback(callback)

    async def execute_serve(self, callback: Callback) -> None:
        """No running call returns its thread, so a throttled pool would leave shards unserved."""
        self._serves = self._serves or CallbackPool()
        self._serves.expedite_growth()
        await self._serves.execute_callback(callback)

    async def execute_release(self, callback: Callback) -> None:
        await self.releases.execute_callback(callback)

    def expedite_releases(self) -> None:
        self.prepare_for_loss()
        self.releases.expedite_growth()

    def prepare_for_loss(self) -> None:
        if self._priority_timer is not None:
            self._priority_timer.cancel()
        self._callbacks_allowed.clear()
        switch_interval.shorten(self)
        loop = asyncio.get_running_loop()
        self._priority_timer = loop.call_later(_PRIORITY_SECONDS, self._end_priority)

    def _end_priority(self) -> None:
        if self.releases.is_expedited():
            self.prepare_for_loss()
        else:
            self._allow_callbacks()

    def _allow_callbacks(self) -> None:
        switch_interval.restore(self)
        self._callbacks_allowed.set()

    def close(self) -> None:
        self._allow_callbacks()
        self.callbacks.close()
        self.releases.close()
        if self._serves is not None:
            self._serves.close()


class CallbackPool:
    """Adds threads while callbacks wait, so that one that blocks delays no other for long.

    Each thread that computes adds about 5 ms to the event loop's waits for the interpreter lock,
    and so to each step of a renewal. The growth therefore slows with the square of that delay.

    One thread lasts until `close`, because a process at its thread limit or its exit starts none.

    While `starts_allowed` is clear, it adds no threads, and delays the start of its callbacks.
    """

    def __init__(self, starts_allowed: threading.Event | None = None) -> None:
        self._starts_allowed = starts_allowed
        # None ends a thread.
        self._queue: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self._threads: set[threading.Thread] = set()
        # A moving average of how late the checks run.
        self._delay_seconds = 0.0
        # The fraction of a thread that earlier checks have allowed.
        self._thread_credit = 0.0
        self._is_expedited = False
        self._remaining_check_count = 0
        self._has_start_failed = False
        self._timer: asyncio.TimerHandle | None = None
        self._start_thread(idle_timeout=None)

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
        self._schedule_check()
        await asyncio.wrap_future(future)

    def start_callback(self, name: str, callback: Callback) -> None:
        """Adds a thread for `callback`, which runs even if the event loop stops next."""

        def run_and_log() -> None:
            try:
                callback()
            except BaseException:
                logger.exception("%s has failed", name)

        self._queue.put(run_and_log)
        self._add_threads(1)
        self._schedule_check()

    def expedite_growth(self) -> None:
        """Ignores the delay of the event loop until no callback waits."""
        self._is_expedited = True
        self._remaining_check_count = _MIN_EXPEDITED_CHECK_COUNT
        self._schedule_check()

    def is_expedited(self) -> bool:
        return self._is_expedited

    def close(self) -> None:
        """Ends the threads after the queued callbacks."""
        for _ in range(len(self._threads)):
            self._queue.put(None)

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
            credit = _MAX_NEW_THREADS_PER_CHECK / (1 if self._is_expedited else slowdown)
            if self._starts_allowed is not None and not self._starts_allowed.is_set():
                credit = 0
            allowed_count, self._thread_credit = divmod(self._thread_credit + credit, 1)
            self._add_threads(min(queued_count, int(allowed_count), len(self._threads)))
            self._schedule_check()
        elif self._remaining_check_count:
            self._remaining_check_count -= 1
            self._schedule_check()
        else:
            self._is_expedited = False

    def _add_threads(self, count: int) -> None:
        """After a failure, the existing threads take the callbacks, and the next check retries."""
        try:
            for _ in range(count):
                self._start_thread(_IDLE_TIMEOUT_SECONDS)
                self._has_start_failed = False
        except RuntimeError as error:
            if not self._has_start_failed:
                logger.warning("callbacks share thread_count=%d: %s", len(self._threads), error)
            self._has_start_failed = True

    def _start_thread(self, idle_timeout: float | None) -> None:
        thread = threading.Thread(
            target=self._run_thread, args=[idle_timeout], name="viewstamp-callback", daemon=True
        )
        thread.start()
        self._threads.add(thread)

    def _run_thread(self, idle_timeout: float | None) -> None:
        try:
            while (callback := self._queue.get(timeout=idle_timeout)) is not None:
                if self._starts_allowed is not None:
                    self._starts_allowed.wait(_MAX_PRIORITY_WAIT_SECONDS)
                callback()
                # An idle thread must not retain the callback's shard.
                del callback
        except queue.Empty:
            self._threads.discard(threading.current_thread())
