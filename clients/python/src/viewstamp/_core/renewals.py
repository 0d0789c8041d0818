"""The attempts of one session's renewals, which bypass the queues of its channel."""

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import TYPE_CHECKING

from viewstamp import _proto as proto
from viewstamp._core import clock
from viewstamp._core.members import MemberSelector
from viewstamp._core.nodes import Node

if TYPE_CHECKING:
    from viewstamp._core.channel import Channel

# Gives the part of the TTL after which an unanswered renewal is late.
_LATE_DIVISOR = 8
_POLL_SECONDS = 0.02
# Applies to refusals once nothing has been acknowledged for a TTL.
_OUTAGE_RETRY_SECONDS = 1
_MAX_OPEN_ATTEMPTS = 64


@dataclass
class _Renewal:
    request: proto.Request
    on_response: Callable[[proto.Response], None]
    due_time: float
    next_due_time: float = math.inf
    is_hedged: bool = False


@dataclass(eq=False)
class _Attempt:
    renewal: _Renewal
    node: Node
    send_time: float
    request_id: int = 0


class Renewer:
    """Only the latest renewal is sent or repeated. The attempts of earlier ones stay open."""

    def __init__(self, channel: "Channel", ttl: float) -> None:
        self._channel = channel
        self._ttl = ttl
        # None once the latest renewal is acknowledged.
        self._current: _Renewal | None = None
        self._attempts: list[_Attempt] = []
        # The due time of the oldest renewal that follows the last acknowledged one.
        self._unacknowledged_since = math.inf
        self._round_trip_seconds = 0.0
        self._failure_count = 0
        self._retry_time = 0.0
        self._timer: asyncio.TimerHandle | None = None
        channel.renewers.add(self)

    def start_renewal(
        self, request: proto.Request, due_time: float, on_response: Callable[[proto.Response], None]
    ) -> None:
        """`on_response` gets the first acknowledgement, unless a later renewal has had one."""
        if self._current is not None:
            self._current.next_due_time = due_time
        self._current = _Renewal(request, on_response, due_time)
        self._unacknowledged_since = min(self._unacknowledged_since, due_time)
        self._retry_time = 0
        self._poll()

    def close(self) -> None:
        self._channel.renewers.discard(self)
        self._current = None
        for attempt in list(self._attempts):
            self._end_attempt(attempt)
        self._poll()

    def on_node_changed(self, node: Node) -> None:
        if not node.is_ready:
            for attempt in [attempt for attempt in self._attempts if attempt.node is node]:
                self._fail_attempt(attempt)
        self._poll()

    def on_new_view(self) -> None:
        self._failure_count, self._retry_time = 0, 0
        self._poll()

    def _poll(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        selector, now = self._channel.selector, clock.get_time()
        if self._current is None or selector is None:
            return
        attempts = [attempt for attempt in self._attempts if attempt.renewal is self._current]
        if not attempts and now >= self._retry_time:
            self._channel.update_member(now)
            if (node := self._select_node(selector, now)) is not None:
                attempts.append(self._send_attempt(self._current, node, now))
        next_time = self._retry_time
        if attempts:
            delay_seconds = max(self._ttl / _LATE_DIVISOR, 2 * self._round_trip_seconds)
            next_time = attempts[0].send_time + delay_seconds
            if now >= next_time:
                self._hedge_attempt(selector, attempts[0], now)
        self._channel.resolve_if_unserved(self._unacknowledged_since, now)
        self._timer = asyncio.get_running_loop().call_later(
            max(next_time - now, _POLL_SECONDS), self._poll
        )

    def _hedge_attempt(self, selector: MemberSelector, attempt: _Attempt, now: float) -> None:
        """No hedge joins an unanswered renewal, so uniform slowness causes few."""
        renewal, node = attempt.renewal, attempt.node
        node.ping_if_silent(now, self._ttl / _LATE_DIVISOR)
        if renewal.is_hedged:
            return
        other = self._select_node(selector, now, excluded=node)
        if other is None:
            selector.select_member(now, excluded=node)
        if len(selector.members) == 1 or (other or node).is_transferring(now):
            (other or node).open_renewal_connection(now)
        if other is not None and all(earlier.node is not other for earlier in self._attempts):
            renewal.is_hedged = True
            self._send_attempt(renewal, other, now)

    def _select_node(
        self, selector: MemberSelector, now: float, excluded: Node | None = None
    ) -> Node | None:
        """Any ready connection qualifies, so no retry delay or suspicion delays a renewal."""
        unanswered_nodes = {attempt.node for attempt in self._attempts}
        best, best_rank = None, (True, True, True, True)
        for member in selector.list_members(now):
            node = member.get_renewal_node()
            rank = (
                not node.is_ready or node is excluded,
                selector.is_suspected(member, now),
                node in unanswered_nodes,
                node.is_transferring(now),
            )
            if not rank[0] and rank < best_rank:
                best, best_rank = node, rank
        return best

    def _send_attempt(self, renewal: _Renewal, node: Node, now: float) -> _Attempt:
        attempt = _Attempt(renewal, node, now)
        delay_millis = int((now - self._unacknowledged_since) * 1000)
        renewal.request.renew_sessions.delay_millis = max(0, min(delay_millis, 2**31 - 1))
        renewal.request.timeout_millis = min(int(self._ttl * 1000), 2**31 - 1)
        attempt.request_id = node.send_request(
            renewal.request, lambda response: self._on_response(attempt, response)
        )
        node.flush_frames()
        self._attempts.append(attempt)
        if len(self._attempts) > _MAX_OPEN_ATTEMPTS:
            self._end_attempt(self._attempts[0])
        return attempt

    def _end_attempt(self, attempt: _Attempt) -> None:
        attempt.node.forget_request(attempt.request_id)
        self._attempts.remove(attempt)

    def _fail_attempt(self, attempt: _Attempt) -> None:
        self._end_attempt(attempt)
        if attempt.renewal is not self._current:
            return
        now = clock.get_time()
        if now - self._unacknowledged_since > self._ttl:
            self._retry_time = now + _OUTAGE_RETRY_SECONDS
        elif self._failure_count:
            backoff_seconds = _POLL_SECONDS * (1 << min(self._failure_count - 1, 20))
            self._retry_time = now + min(backoff_seconds, self._ttl / _LATE_DIVISOR)
        self._failure_count += 1

    def _on_response(self, attempt: _Attempt, response: proto.Response) -> None:
        if response.HasField("failure"):
            self._fail_attempt(attempt)
            self._channel.record_refusal(attempt.node, response.failure)
            self._poll()
            return
        self._end_attempt(attempt)
        renewal, now = attempt.renewal, clock.get_time()
        if renewal.due_time < self._unacknowledged_since:
            return
        self._unacknowledged_since = renewal.next_due_time
        self._round_trip_seconds = now - attempt.send_time
        self._failure_count = 0
        if renewal is self._current:
            self._current = None
        # A member that has dropped a renewal is preferred again after a TTL.
        for other in list(self._attempts):
            if other.send_time < attempt.send_time - self._ttl:
                self._end_attempt(other)
        self._channel.record_service(now)
        self._poll()
        renewal.on_response(response)
