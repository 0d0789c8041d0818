"""The renewals, the leadership deadline and the commands of one session."""

import asyncio
import contextvars
import math
import threading
from collections.abc import Awaitable, Callable, Coroutine
from functools import partial
from typing import Any, TypeVar

from viewstamp import _proto as proto
from viewstamp._core import clock
from viewstamp._core.calls import UnaryCall
from viewstamp._core.channel import Channel
from viewstamp._core.nodes import NodePool, logger
from viewstamp._core.renewals import Renewer
from viewstamp._core.tasks import InternalTask
from viewstamp.aio._executor import await_callback
from viewstamp.aio._lateness import Lateness
from viewstamp.aio._loads import LoadCursor
from viewstamp.errors import (
    NamespaceNotFoundError,
    NotAppliedError,
    OutcomeUnknownError,
    SessionEndedError,
    UnavailableError,
    ViewstampError,
)
from viewstamp.grants import LossReason

T = TypeVar("T")

# The part of the TTL that is reserved for clock drift and for stopping work.
DRIFT_MARGIN_FRACTION = 0.1

# The event loop's timers do not count a suspension of the host, so no sleep is longer than this.
MAX_SLEEP_SECONDS = 0.25

# A deadline is near within this part of the TTL, up to the limit. Timely renewals keep it further.
_NEAR_DEADLINE_FRACTION = 1 / 3
_MAX_NEAR_DEADLINE_SECONDS = 3

# Between the renewals of a session whose shard loads do not fit into one.
_LOAD_REPORT_DELAY_SECONDS = 0.1

# The client and the task of a shard's callback. Tasks and processes that it creates inherit them.
_shard_callback: contextvars.ContextVar[tuple[NodePool, asyncio.Task[Any] | None] | None] = (
    contextvars.ContextVar("shard_callback", default=None)
)


def is_in_shard_callback(pool: NodePool) -> bool:
    """Returns True if a wait for the shards of `pool` could be a wait for the caller itself."""
    callback_pool, task = _shard_callback.get() or (None, None)
    return callback_pool is pool and task is not None and not task.done()


class Lease:
    """A session's grants are valid until `deadline`, which each acknowledged renewal extends."""

    def __init__(
        self, channel: Channel, group_id: int, info: proto.SessionInfo, first_send_time: float
    ) -> None:
        self.channel = channel
        self.group_id = group_id
        self.reference = proto.SessionRef(session_id=info.session_id, generation=info.generation)
        self.ttl = info.ttl_millis / 1000
        self.deadline = self._compute_deadline(first_send_time)
        # True from the start of a close, which may keep shards until their successors are prepared.
        self.is_closing = False
        # Set once no grant may be valid: before `close_session`, or when the session has ended.
        self.stop_reason: LossReason | None = None
        self.ended = asyncio.Event()
        # Called with the reason when all present grants become invalid.
        self.loss_listeners: dict[Callable[[LossReason], None], None] = {}
        self.lateness = Lateness(self.ttl)
        # Called at each acknowledgement from a passed deadline up to the first timely one.
        self.recovery_listeners: set[Callable[[], None]] = set()
        # Shard tokens up to this revision belong to memberships that have left.
        self.last_leave_revision = 0
        # According to the latest update of the stream of grants.
        self.accepts_resign_shards = False
        self.loads = LoadCursor(info.session_id)
        self.end_listeners: list[Callable[[], None]] = []
        # When the event loop has last run the timer. A gap of `stall_seconds` is a stall.
        self.timer_time = clock.get_time()
        self.stall_seconds = self.ttl / 6
        # Called at the end of a stall.
        self.stall_listener: Callable[[], None] | None = None
        # Called at each run of the timer while the deadline is near.
        self.near_deadline_listener: Callable[[], None] | None = None
        self._deadline_lock = threading.Lock()
        self._end_message = "it was closed"
        # Set if the session has ended locally while the cluster may still have it.
        self._abandon_message: str | None = None
        self._calls: set[UnaryCall] = set()
        self._tasks: set[asyncio.Task[Any]] = set()
        self._renewer = Renewer(channel, self.ttl)
        self._due_time = self._find_due_time(first_send_time)
        self._load_report_time = math.inf
        self._timer = asyncio.get_running_loop().call_later(0, self._run_timer)
        channel.group_end_listeners.add(self.end)

    def find_loss_reason(self) -> LossReason | None:
        """Returns why no grant is valid now, or None. Callable from any thread."""
        if self.channel.pool.is_inherited():
            return LossReason.SESSION_ENDED
        if self.stop_reason is None and self.deadline <= clock.get_time():
            return LossReason.DEADLINE_PASSED
        return self.stop_reason

    def is_late(self) -> bool:
        return self.lateness.is_late or self.deadline <= clock.get_time()

    def is_open(self) -> bool:
        return self.stop_reason is None and not self.is_closing

    def check_open(self) -> None:
        if not self.is_open():
            raise self.create_ended_error()
        self.channel.pool.check_usable()

    def create_ended_error(self) -> SessionEndedError:
        return SessionEndedError(
            f"session {self.reference.session_id} has ended: {self._end_message}"
        )

    def start_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """Keeps a reference to the task, which the event loop does not."""
        task = InternalTask(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._on_task_done)
        return task

    def _on_task_done(self, task: asyncio.Task[Any]) -> None:
        """A signal handler can raise inside any task, whose shard nothing would then release."""
        self._tasks.discard(task)
        error = None if task.cancelled() else task.exception()
        if error is not None and not isinstance(error, ViewstampError):
            logger.error("a task of the client has failed", exc_info=error)
            self.end_after_failure(f"a task of the client has raised {error!r}", error)

    async def run_callback(self, name: str, execution: Awaitable[None]) -> bool:
        """Returns False if the shard callback fails. It must be the last wait of its task."""
        _shard_callback.set((self.channel.pool, asyncio.current_task()))
        return await await_callback(name, execution)

    async def execute_command(self, command: proto.Command) -> proto.CommandResult:
        """Executes an idempotent command without a timeout. After an error it holds no grant."""
        is_repetition = False
        while True:
            try:
                request = proto.Request(write=proto.Write(command=command))
                return (await self.send_request(request, math.inf)).write
            except OutcomeUnknownError:
                is_repetition = True
            except NotAppliedError as error:
                if is_repetition or isinstance(error, SessionEndedError | NamespaceNotFoundError):
                    self.end_after_failure(str(error), error)
                    raise self.create_ended_error() from None
                raise

    async def release_grants(self, command: proto.Command) -> int:
        """Returns the command's revision, or 0 if the session has ended instead."""
        try:
            return (await self.execute_command(command)).revision
        except NotAppliedError as error:
            # Further renewals would keep grants that nobody uses.
            self.end_after_failure(f"a release was refused: {error}", error)
            return 0

    async def send_request(self, request: proto.Request, deadline: float) -> proto.Response:
        """Raises SessionEndedError as soon as the session ends."""
        if self.ended.is_set():
            raise self.create_ended_error()
        call = UnaryCall(request, deadline, self.group_id)
        self.channel.start_call(call)
        self._calls.add(call)
        try:
            return await call.future
        finally:
            self._calls.remove(call)
            self.channel.cancel_call(call)

    def create_renewal(self) -> proto.Request:
        request = proto.Request(group_id=self.group_id)
        request.renew_sessions.sessions.append(self.reference)
        return request

    def try_extend_deadline(self, send_time: float) -> bool:
        """Returns False if the deadline has passed. Callable from any thread."""
        with self._deadline_lock:
            if self.deadline <= clock.get_time():
                return False
            self.deadline = max(self.deadline, self._compute_deadline(send_time))
            return True

    def stop_leading(self, reason: LossReason) -> None:
        self.stop_reason = self.stop_reason or reason
        self._report_loss(self.stop_reason)

    def end(self, message: str) -> None:
        """Ends the session locally, and stops its renewals."""
        if self.ended.is_set():
            return
        if self.stop_reason is None:
            self._end_message = message
            logger.warning("%s", self.create_ended_error())
        self.ended.set()
        self.stop_leading(LossReason.SESSION_ENDED)
        self.channel.group_end_listeners.discard(self.end)
        for listener in self.end_listeners:
            listener()
        self._timer.cancel()
        self._renewer.close()
        for call in self._calls:
            call.handle_error(self.create_ended_error())

    def end_after_failure(self, message: str, error: BaseException) -> None:
        """As `end`, but the cluster may keep the grants until the session expires."""
        is_session_gone = isinstance(error, SessionEndedError | NamespaceNotFoundError)
        if not self.ended.is_set() and not is_session_gone:
            self._abandon_message = message
        self.end(message)

    def check_release_confirmed(self, action: str) -> None:
        """Call this after an event that the local end of the session also sets."""
        if self._abandon_message is not None:
            raise OutcomeUnknownError(
                f"{action} is unconfirmed until the session expires: {self._abandon_message}"
            )

    def _report_loss(self, reason: LossReason) -> None:
        for listener in list(self.loss_listeners):
            listener(reason)

    def _run_timer(self) -> None:
        """A task would need another iteration of the event loop, which can take seconds."""
        # The next run must not depend on the end of this one, in which a signal handler can raise.
        self._timer = asyncio.get_running_loop().call_later(MAX_SLEEP_SECONDS, self._run_timer)
        if self.channel.pool.is_closed or self.channel.pool.is_inherited():
            error = UnavailableError("the client is closed, or belongs to another process")
            self.end_after_failure(str(error), error)
            return
        if self.channel.group_id != self.group_id:
            self.end(self.channel.describe_group_end())
            return
        now = clock.get_time()
        if now - self.timer_time >= self.stall_seconds and self.stall_listener is not None:
            self.stall_listener()
        self.timer_time = now
        if now >= min(self._due_time, self._load_report_time):
            self._renew_session(now)
        self._schedule_timer(now)
        near_seconds = min(self.ttl * _NEAR_DEADLINE_FRACTION, _MAX_NEAR_DEADLINE_SECONDS)
        if self.deadline <= now:
            self._report_loss(LossReason.DEADLINE_PASSED)
        elif self.deadline - now < near_seconds and self.near_deadline_listener is not None:
            self.near_deadline_listener()

    def _schedule_timer(self, now: float) -> None:
        sleep_seconds = min(MAX_SLEEP_SECONDS, self.stall_seconds / 2)
        end_time = min(self._due_time, self._load_report_time, self.timer_time + sleep_seconds)
        if self.deadline > now:
            end_time = min(end_time, self.deadline)
        self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_later(end_time - now, self._run_timer)

    def _find_due_time(self, now: float) -> float:
        """Returns the first due time after `now`."""
        interval_seconds, phase = self.ttl / 3, self.channel.pool.renewal_phase
        return (math.floor(now / interval_seconds - phase + 1e-6) + 1 + phase) * interval_seconds

    def _renew_session(self, now: float) -> None:
        due_time = min(self._due_time, now)
        if now >= self._due_time:
            # A late timer sends one renewal, not the missed ones.
            self._due_time = self._find_due_time(now)
        self._load_report_time = math.inf
        request = self.create_renewal()
        request.renew_sessions.shard_loads.extend(self.loads.take_reports())
        self._renewer.start_renewal(request, due_time, partial(self._on_renewed, now))

    def _on_renewed(self, send_time: float, response: proto.Response) -> None:
        if not response.renew_sessions.ttl_millis[0]:
            self.end("it has expired or was revoked")
            return
        if self.loads.has_unsent_loads():
            self._load_report_time = clock.get_time() + _LOAD_REPORT_DELAY_SECONDS
            self._schedule_timer(clock.get_time())
        self._extend_deadline(send_time)

    def _compute_deadline(self, send_time: float) -> float:
        return send_time + self.ttl * (1 - DRIFT_MARGIN_FRACTION)

    def _extend_deadline(self, send_time: float) -> None:
        # A deadline that has passed unnoticed, as in a blocked event loop, still ends its grants.
        has_passed = not self.try_extend_deadline(send_time)
        if has_passed:
            self._report_loss(LossReason.DEADLINE_PASSED)
            self.deadline = max(self.deadline, self._compute_deadline(send_time))
        if has_passed or self.lateness.is_late:
            self.lateness.record_acknowledgement(clock.get_time(), self.deadline)
            for listener in list(self.recovery_listeners):
                listener()


async def wait_for_event(event: asyncio.Event, timeout: float | None) -> bool:
    """Returns False if `timeout` seconds have elapsed first."""
    try:
        async with asyncio.timeout(timeout):
            return await event.wait()
    except TimeoutError:
        return event.is_set()
