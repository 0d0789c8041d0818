"""The limit of a queue's bytes in flight."""

import math

_MIN_BYTES = 1 << 20
_MAX_BYTES = 8 << 20

# How long a call or a ping may wait behind the bytes beyond the minimum.
_TARGET_DELAY_SECONDS = 0.05

# After this time without a result, the sizes of earlier responses predict nothing.
_ESTIMATE_LIFETIME_SECONDS = 1


class ByteWindow:
    """Allows the bytes that have recently had their results within the target delay.

    It counts requests and their expected responses.
    """

    def __init__(self, first_response_bytes: int = 0) -> None:
        self._first_response_bytes = first_response_bytes
        self._response_bytes = 0
        self._interval_start = -math.inf
        # The bytes of the results since the interval's start.
        self._result_bytes = 0
        self._limit = _MIN_BYTES

    def estimate_response_bytes(self, now: float) -> int:
        if now - self._interval_start > _ESTIMATE_LIFETIME_SECONDS:
            return max(self._response_bytes, self._first_response_bytes)
        return self._response_bytes

    def has_capacity(self, now: float, in_flight_bytes: int) -> bool:
        return in_flight_bytes < _MIN_BYTES or (
            in_flight_bytes < self._limit
            and now - self._interval_start <= 2 * _TARGET_DELAY_SECONDS
        )

    def record_result(self, now: float, request_bytes: int, response_bytes: int = 0) -> None:
        self._response_bytes = (3 * self.estimate_response_bytes(now) + response_bytes) // 4
        self._result_bytes += request_bytes + response_bytes
        elapsed_seconds = now - self._interval_start
        if elapsed_seconds >= _TARGET_DELAY_SECONDS:
            measured_bytes = self._result_bytes * _TARGET_DELAY_SECONDS / elapsed_seconds
            self._limit = min(round(measured_bytes), _MAX_BYTES)
            self._interval_start, self._result_bytes = now, 0
