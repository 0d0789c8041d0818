"""Request numbers, which make each write execute once and in order."""

from collections import deque

from viewstamp import _proto as proto
from viewstamp._core.calls import Call, CallQueue

MAX_PENDING_WRITES = 4096


class WriteQueue(CallQueue):
    """Numbers the writes to one group.

    After a refusal, the later writes in flight can only fail as out of order. So the queue sends
    nothing until they have ended, and then sends all pending writes again in order.
    """

    def __init__(self) -> None:
        super().__init__()
        # 0 while unregistered.
        self.client_id = 0
        # Sends nothing while set.
        self.is_held = False
        self._next_number = 1
        self._is_draining = False
        # The calls from the lowest pending number on, including later ones that have been removed.
        self._numbered: deque[Call] = deque()

    def retry_call(self, call: Call) -> None:
        self._is_draining = True

    def take_sendable(self, now: float) -> Call | None:
        if self.is_held or not self.client_id or (self._is_draining and self.in_flight_count):
            return None
        if self._is_draining:
            self._is_draining = False
            self._unsent = deque(self.calls)
        call = super().take_sendable(now)
        if call is not None:
            write = call.request.write
            # A write that is never sent leaves no gap, because it is numbered only here.
            if not write.request_number:
                write.client_id = self.client_id
                write.request_number = self._next_number
                self._next_number += 1
                self._numbered.append(call)
            write.lowest_pending_number = self._get_lowest_pending_number()
        return call

    def create_unregistration(self) -> proto.Request:
        """Returns the request that abandons all numbers so far, and frees the client id."""
        write = proto.Write(
            client_id=self.client_id,
            request_number=self._next_number,
            lowest_pending_number=self._next_number,
            command=proto.Command(unregister_client=proto.Empty()),
        )
        return proto.Request(write=write)

    def discard_client_id(self) -> list[Call]:
        """Returns the writes that may have executed under the id. The others get new numbers."""
        uncertain_calls = []
        # No write executes before a lower pending one, so a refused write covers all later ones.
        follows_refused_write = False
        for call in self.calls:
            follows_refused_write |= not call.is_unresolved and call.node is None
            if call.is_unresolved or not follows_refused_write:
                uncertain_calls.append(call)
            call.request.write.request_number = 0
        self.client_id = 0
        self._next_number = 1
        self._numbered.clear()
        self._is_draining = True
        return uncertain_calls

    def remove_call(self, call: Call) -> None:
        super().remove_call(call)
        while self._numbered and self._numbered[0] not in self.calls:
            self._numbered.popleft()

    def _get_lowest_pending_number(self) -> int:
        if not self._numbered:
            return self._next_number
        return self._numbered[0].request.write.request_number

    def _should_shed(self, call: Call, now: float) -> bool:
        # A numbered write other than the first would leave a gap.
        return super()._should_shed(call, now) and (
            not call.request.write.request_number or call is self._numbered[0]
        )

    def _has_capacity(self, call: Call, now: float) -> bool:
        # The numbers in `_numbered` are consecutive, and end before the next one.
        is_within_limit = (
            len(self._numbered) < MAX_PENDING_WRITES or call.request.write.request_number != 0
        )
        return is_within_limit and super()._has_capacity(call, now)
