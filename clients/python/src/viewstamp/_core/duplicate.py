"""The attempt of a late renewal on a second member."""

from collections.abc import Callable

from viewstamp import _proto as proto
from viewstamp._core.calls import Call
from viewstamp._core.members import MemberSelector
from viewstamp._core.nodes import Node

# Gives the part of its timeout after which a renewal is late. The timeout is half of the TTL.
_TIMEOUT_DIVISOR = 4


class Duplicate:
    """The attempt on the first member stays open.

    That member may be slow only for renewals, or answer too slowly for the TTL but too soon for
    the stall timeout.
    """

    def __init__(
        self, call: Call, now: float, on_result: Callable[[Call, proto.Response], None]
    ) -> None:
        self._call = call
        self._on_result = on_result
        self._interval_seconds = (call.deadline - now) / _TIMEOUT_DIVISOR
        self._due_time = now + self._interval_seconds
        # The node and request id of the awaited attempt.
        self._node: Node | None = None
        self._attempt_id = 0

    def send_if_due(self, selector: MemberSelector, now: float) -> None:
        """After a refusal, the next attempt is due at the same interval."""
        if self._node is not None and not self._node.is_ready:
            self.end_attempt()
        if self._node is not None or self._call.node is None or now < self._due_time:
            return
        self._node = selector.select_member(now, excluded=self._call.node)
        if self._node is not None:
            self._due_time = now + self._interval_seconds
            self._call.update_timeout(now)
            self._attempt_id = self._node.send_request(self._call.request, self._on_response)

    def end_attempt(self) -> None:
        if self._node is not None:
            self._node.forget_request(self._attempt_id)
            self._node = None

    def _on_response(self, response: proto.Response) -> None:
        self.end_attempt()
        if not response.HasField("failure"):
            self._on_result(self._call, response)
