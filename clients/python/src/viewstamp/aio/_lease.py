"""The renewals, the leadership deadline and the commands of one session."""

import asyncio
import contextvars
import math
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar

from viewstamp import _proto as proto
from viewstamp._core import clock
from viewstamp._core.calls import UnaryCall
from viewstamp._core.channel import Channel
from viewstamp._core.nodes import NodePool, logger
from viewstamp._core.tasks import InternalTask
from viewstamp.aio._executor import await_callback
from viewstamp.aio._loads import LoadCursor
from viewstamp.errors import (
    NamespaceNotFoundError,
    NotAppliedError,
    OutcomeUnknownError,
    SessionEndedError,
    ViewstampError,
)
from viewstamp.grants import LossReason

T = TypeVar("T")

# The part of the TTL that is reserved for clock drift and for stopping work.
DRIFT_MARGIN_FRACTION = 0.1

# The event loop's timers do not count a suspension of the host, so no sleep is longer than this.
_MAX_SLEEP_SECONDS = 0.25

_RENEWAL_RETRY_SECONDS = 0.05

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
        self.deadline = first_send_time + self.ttl * (1 - DRIFT_MARGIN_FRACTION)
        # True from the start of a close, which may keep shards until their successors are prepared.
        self.is_closing = False
        # Set once no grant may be valid: before `close_session`, or when the session has ended.
        self.stop_reason: LossReason | None = None
        self.ended = asyncio.Event()
        # Called with the reason when all present grants become invalid.
        self.loss_listeners: dict[Callable[[LossReason], None], None] = {}
        # Called when a renewal has made grants usable again.
        self.recovery_listeners: set[Callable[[], None]] = set()
        # Shard tokens up to this revision belong to memberships that have left.
        self.last_leave_revision = 0
        self.loads = LoadCursor(info.session_id)
        self.end_listeners: list[Callable[[], None]] = []
        self._end_message = "it was closed"
        # Set if the session has ended locally while the cluster may still have it.
        self._abandon_message: str | None = None
        self._calls: set[UnaryCall] = set()
        self._tasks: set[asyncio.Task[Any]] = set()
        self._background_tasks = [
            self.start_task(self._renew_periodically(first_send_time)),
            self.start_task(self._watch_deadline()),
        ]
        channel.group_end_listeners.add(self.end)

    def find_loss_reason(self) -> LossReason | None:
        """Returns why no grant is valid now, or None. Callable from any thread."""
        if self.channel.pool.is_inherited():
            return LossReason.SESSION_ENDED
        if self.stop_reason is None and self.deadline <= clock.get_time():
            return LossReason.DEADLINE_PASSED
        return self.stop_reason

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
        task.add_done_callback(self._tasks.discard)
        return task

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
        for task in self._background_tasks:
            task.cancel()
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

    async def _watch_deadline(self) -> None:
        while True:
            await _sleep_until(self.deadline)
            if self.deadline <= clock.get_time():
                self._report_loss(LossReason.DEADLINE_PASSED)
                await asyncio.sleep(_MAX_SLEEP_SECONDS)

    async def _renew_periodically(self, last_send_time: float) -> None:
        while True:
            due_time = last_send_time + self.ttl / 3
            if self.loads.has_unsent_loads():
                due_time = min(due_time, clock.get_time() + _LOAD_REPORT_DELAY_SECONDS)
            await _sleep_until(due_time)
            last_send_time = await self._renew_session()

    async def _renew_session(self) -> float:
        """Returns the time before the first send of the renewal that was acknowledged."""
        start_time = clock.get_time()
        load_reports = self.loads.take_reports()
        while True:
            send_time = clock.get_time()
            request = proto.Request()
            request.renew_sessions.sessions.append(self.reference)
            request.renew_sessions.shard_loads.extend(load_reports)
            request.renew_sessions.delay_millis = min(int((send_time - start_time) * 1000), 2**31)
            try:
                # An acknowledgement is worth less the older its send, so a late one is replaced.
                response = await self.send_request(request, send_time + self.ttl / 2)
            except NamespaceNotFoundError as error:
                self.end(str(error))
            except ViewstampError as error:
                if self.channel.pool.is_closed or self.channel.pool.is_inherited():
                    self.end_after_failure(str(error), error)
                logger.debug("cannot renew session %d: %s", self.reference.session_id, error)
            else:
                if response.renew_sessions.ttl_millis[0] > 0:
                    self._extend_deadline(send_time)
                    return send_time
                self.end("it has expired or was revoked")
            await asyncio.sleep(_RENEWAL_RETRY_SECONDS)

    def _extend_deadline(self, send_time: float) -> None:
        # A deadline that has passed unnoticed, as in a blocked event loop, still ends its grants.
        has_passed = self.deadline <= clock.get_time()
        if has_passed:
            self._report_loss(LossReason.DEADLINE_PASSED)
        self.deadline = send_time + self.ttl * (1 - DRIFT_MARGIN_FRACTION)
        if has_passed:
            for listener in list(self.recovery_listeners):
                listener()


async def _sleep_until(end_time: float) -> None:
    while (remaining_seconds := end_time - clock.get_time()) > 0:  # noqa: ASYNC110
        await asyncio.sleep(min(remaining_seconds, _MAX_SLEEP_SECONDS))


async def wait_for_event(event: asyncio.Event, timeout: float | None) -> bool:
    """Returns False if `timeout` seconds have elapsed first."""
    try:
        async with asyncio.timeout(timeout):
            return await event.wait()
    except TimeoutError:
        return event.is_set()
