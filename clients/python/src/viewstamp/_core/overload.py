"""The reaction of a queue to refusals: a pause, and fewer calls in flight."""

import math

from viewstamp._core.nodes import compute_backoff

_FIRST_WINDOW = 128
_MAX_WINDOW = 1024

_FIRST_BACKOFF_SECONDS = 0.005
_MAX_BACKOFF_SECONDS = 0.5
_MAX_BACKOFF_LEVEL = 7
# Each of these halves the backoff. So a lasting overload refuses one attempt in nine.
_RESULTS_PER_LEVEL = 8
_SECONDS_PER_LEVEL = 2

# For this time after a refusal, a result adds only this part of a call to the window.
_SLOW_GROWTH_SECONDS = 2
_SLOW_GROWTH = 1 / 16


class OverloadControl:
    def __init__(self) -> None:
        self._window: float = _FIRST_WINDOW
        self._pause_start_time = -math.inf
        self._paused_until = 0.0
        self._backoff_level = 0.0

    def allows_attempt(self, now: float, in_flight_count: int) -> bool:
        return now >= self._paused_until and in_flight_count + 1 <= self._window

    def record_result(self, now: float) -> None:
        self._backoff_level = max(0, self._backoff_level - 1 / _RESULTS_PER_LEVEL)
        is_recent = now - self._pause_start_time < _SLOW_GROWTH_SECONDS
        self._window = min(_MAX_WINDOW, self._window + (_SLOW_GROWTH if is_recent else 1))

    def record_refusal(
        self, now: float, send_time: float, delay_seconds: float, in_flight_count: int
    ) -> None:
        """Ignores attempts from before the last pause. A node draws each delay at random."""
        if send_time > self._pause_start_time:
            quiet_seconds = max(0, now - self._paused_until)
            level = max(0, self._backoff_level - quiet_seconds // _SECONDS_PER_LEVEL)
            self._paused_until = (
                now
                + delay_seconds
                + compute_backoff(int(level), _FIRST_BACKOFF_SECONDS, _MAX_BACKOFF_SECONDS)
            )
            self._pause_start_time = now
            self._backoff_level = min(level + 1, _MAX_BACKOFF_LEVEL)
            self._window = max(1, min(self._window, in_flight_count) / 2)
