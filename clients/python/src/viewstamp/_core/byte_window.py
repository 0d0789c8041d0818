"""The limit of a queue's bytes in flight."""

import math

_MIN_BYTES = 1 << 20
_MAX_BYTES = 8 << 20

# How long a renewal or a ping may wait behind the bytes beyond the minimum.
_TARGET_DELAY_SECONDS = 0.05


class ByteWindow:
    """Allows the bytes that have recently had their results within the target delay."""

    def __init__(self) -> None:
        self._interval_start = -math.inf
        # The bytes of the results since the interval's start.
        self._result_bytes = 0
        self._limit = _MIN_BYTES

    def has_capacity(self, now: float, in_flight_bytes: int) -> bool:
        return in_flight_bytes < _MIN_BYTES or (
            in_flight_bytes < self._limit
            and now - self._interval_start <= 2 * _TARGET_DELAY_SECONDS
        )

    def record_result(self, now: float, request_bytes: int) -> None:
        self._result_bytes += request_bytes
        elapsed_seconds = now - self._interval_start
        if elapsed_seconds >= _TARGET_DELAY_SECONDS:
            measured_bytes = self._result_bytes * _TARGET_DELAY_SECONDS / elapsed_seconds
            self._limit = min(round(measured_bytes), _MAX_BYTES)
            self._interval_start, self._result_bytes = now, 0
