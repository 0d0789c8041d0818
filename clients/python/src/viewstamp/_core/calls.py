"""Calls, and the queues that limit how many are in flight."""

import asyncio
import math
from collections import deque
from collections.abc import Callable

from viewstamp import _proto as proto
from viewstamp._core import clock
from viewstamp._core.byte_window import ByteWindow
from viewstamp._core.nodes import Node
from viewstamp._core.overload import OverloadControl
from viewstamp.errors import ViewstampError

# The time that a member which answers pings gets for a call. It follows recent long waits.
_MIN_STALL_SECONDS = 0.5
_MAX_STALL_SECONDS = 30
_STALL_MEMORY_SECONDS = 30

# A backlog sheds a call that has fewer round trips left, in the last part of its timeout.
_MIN_REMAINING_ROUND_TRIPS = 4
_SHED_TIMEOUT_FRACTION = 0.25


class Call:
    """One operation across all its attempts, of which at most one is awaited at a time."""

    __slots__ = (
        "attempt_id",
        "deadline",
        "group_id",
        "is_unresolved",
        "node",
        "request",
        "send_time",
        "size",
        "start_time",
    )

    is_stream = False

    def __init__(self, request: proto.Request, deadline: float, group_id: int) -> None:
        self.request = request
        self.deadline = deadline
        # If not 0, no other group may get the call. After a response, the group that has sent it.
        self.group_id = group_id
        self.size = 0
        self.start_time = 0.0
        # The node, request id and start of the awaited attempt.
        self.node: Node | None = None
        self.attempt_id = 0
        self.send_time = 0.0
        # An earlier attempt of this write may have executed.
        self.is_unresolved = False

    def update_timeout(self, now: float) -> None:
        self.request.timeout_millis = (
            0
            if self.deadline == math.inf
            else max(1, min(int((self.deadline - now) * 1000), 2**31 - 1))
        )

    def is_abandoned(self) -> bool:
        return False

    def handle_response(self, response: proto.Response) -> None:
        raise NotImplementedError

    def handle_error(self, error: ViewstampError) -> None:
        raise NotImplementedError


class UnaryCall(Call):
    """A call with one response. Whoever completes or cancels `future` abandons the call."""

    __slots__ = ("future",)

    def __init__(self, request: proto.Request, deadline: float, group_id: int = 0) -> None:
        super().__init__(request, deadline, group_id)
        self.future: asyncio.Future[proto.Response] = asyncio.get_running_loop().create_future()

    def is_abandoned(self) -> bool:
        return self.future.done()

    def handle_response(self, response: proto.Response) -> None:
        if not self.future.done():
            self.future.set_result(response)

    def handle_error(self, error: ViewstampError) -> None:
        if not self.future.done():
            self.future.set_exception(error)


class StreamCall(Call):
    """A call with many responses. Each attempt sends `request` as it is then.

    `on_response` also gets whether the response is the first of its attempt.
    """

    __slots__ = ("_answered_attempt", "_on_error", "_on_response")

    is_stream = True

    def __init__(
        self,
        request: proto.Request,
        on_response: Callable[[proto.Response, bool], None],
        on_error: Callable[[ViewstampError], None],
        group_id: int = 0,
    ) -> None:
        super().__init__(request, math.inf, group_id)
        self._on_response = on_response
        self._on_error = on_error
        self._answered_attempt: tuple[Node | None, int] | None = None

    def handle_response(self, response: proto.Response) -> None:
        previous_attempt, self._answered_attempt = self._answered_attempt, (self.node, response.id)
        self._on_response(response, previous_attempt != self._answered_attempt)

    def handle_error(self, error: ViewstampError) -> None:
        self._on_error(error)


class CallQueue:
    """The unfinished calls of one kind, in the order of their start."""

    def __init__(self, first_response_bytes: int = 0) -> None:
        self.calls: dict[Call, None] = {}
        self.in_flight_count = 0
        # Of requests.
        self.in_flight_bytes = 0
        # The calls that `take_sendable` has shed. Its caller must fail them.
        self.shed_calls: list[Call] = []
        self._round_trip_seconds = 0.0
        self.overload = OverloadControl()
        # Since when the current member has owed this queue a response. The wait continues across
        # abandoned calls, but it excludes the time without an attempt in flight.
        self._waiting_since = math.inf
        self._idle_since = 0.0
        # May still contain calls that have been removed.
        self._unsent: deque[Call] = deque()
        self._byte_window = ByteWindow(first_response_bytes)
        self._stall_seconds = _MIN_STALL_SECONDS
        self._stall_expiry = 0.0

    def add_call(self, call: Call) -> None:
        call.start_time = clock.get_time()
        self.calls[call] = None
        self._unsent.append(call)

    def remove_call(self, call: Call) -> None:
        del self.calls[call]
        # Without a usable member, nothing else frees the requests of removed calls.
        if len(self._unsent) > 2 * len(self.calls):
            self._unsent = deque(dict.fromkeys(filter(self.calls.__contains__, self._unsent)))

    def retry_call(self, call: Call) -> None:
        self._unsent.appendleft(call)

    def take_sendable(self, now: float) -> Call | None:
        """Returns the next call if it may be sent now. The caller must then send it."""
        while self._unsent:
            call = self._unsent[0]
            if call not in self.calls or call.node is not None:
                self._unsent.popleft()
            elif call.is_abandoned():
                self.remove_call(call)
            elif not self._has_capacity(call, now):
                break
            elif self._should_shed(call, now):
                self.remove_call(call)
                self.shed_calls.append(call)
            else:
                if not self.in_flight_count:
                    self._waiting_since += max(0, now - self._idle_since)
                self.in_flight_count += 1
                self.in_flight_bytes += call.size
                call.send_time = now
                self._waiting_since = min(self._waiting_since, now)
                return self._unsent.popleft()
        return None

    def record_attempt_end(self, call: Call) -> None:
        self.in_flight_count -= 1
        self.in_flight_bytes -= call.size
        if not self.in_flight_count:
            self._idle_since = clock.get_time()

    def get_wait_seconds(self, now: float) -> float:
        return now - self._waiting_since if self.in_flight_count else 0

    def is_stalled(self, now: float, get_progress_time: Callable[[], float]) -> bool:
        """Returns True if the member has answered no call of this queue for too long.

        The time up to the latest progress of a transfer, which can delay the calls, is excluded.
        """
        stall_seconds = self._get_stall_seconds(now)
        return (
            self.get_wait_seconds(now) > stall_seconds and now - get_progress_time() > stall_seconds
        )

    def restart_wait(self, now: float) -> None:
        """Ends the wait at a response or a move. After a long wait, the next may be longer."""
        # A pause of this process at most doubles the time.
        wait_seconds = min(
            now - self._waiting_since, self._get_stall_seconds(now), _MAX_STALL_SECONDS / 2
        )
        if wait_seconds > _MIN_STALL_SECONDS / 2:
            self._stall_seconds = max(2 * wait_seconds, self._get_stall_seconds(now) / 2)
            self._stall_expiry = now + _STALL_MEMORY_SECONDS
        self._waiting_since = now if self.in_flight_count else math.inf

    def record_result(self, call: Call, response_bytes: int, now: float) -> None:
        self._byte_window.record_result(now, call.size, response_bytes)
        self.overload.record_result(now)
        self._round_trip_seconds = now - call.send_time

    def record_overload(self, call: Call, now: float, delay_seconds: float) -> None:
        """Follows the end of the refused attempt of `call`."""
        self.overload.record_refusal(now, call.send_time, delay_seconds, self.in_flight_count + 1)

    def _get_stall_seconds(self, now: float) -> float:
        return self._stall_seconds if now < self._stall_expiry else _MIN_STALL_SECONDS

    def _should_shed(self, call: Call, now: float) -> bool:
        """A backlog that outlasts the timeout would send every call too late for its response."""
        return (
            call.deadline - now < _MIN_REMAINING_ROUND_TRIPS * self._round_trip_seconds
            and call.deadline - now < _SHED_TIMEOUT_FRACTION * (call.deadline - call.start_time)
            and len(self.calls) > 3 * (self.in_flight_count + 1)
        )

    def _has_capacity(self, call: Call, now: float) -> bool:
        if not self.overload.allows_attempt(now, self.in_flight_count):
            return False
        response_bytes = self.in_flight_count * self._byte_window.estimate_response_bytes(now)
        return self._byte_window.has_capacity(now, self.in_flight_bytes + response_bytes)
