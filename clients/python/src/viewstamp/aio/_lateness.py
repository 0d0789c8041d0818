"""Whether the renewals of a session are acknowledged in time to own shards."""

# A worker whose renewals have been acknowledged late for this long gives its shards to others.
_MAX_LATE_SECONDS = 15


class Lateness:
    """Lasts from a passed deadline until an acknowledgement leaves over a third of the TTL."""

    def __init__(self, ttl: float) -> None:
        self.is_late = False
        self._ttl = ttl
        self._late_seconds = 0.0
        self._last_time: float | None = None

    def is_excessive(self) -> bool:
        return self._late_seconds >= _MAX_LATE_SECONDS

    def record_acknowledgement(self, now: float, deadline: float) -> None:
        """Call this while the session is late, with its new deadline."""
        self.is_late = deadline - now <= self._ttl / 3
        if not self.is_late:
            self._late_seconds, self._last_time = 0, None
            return
        # An outage, in which no other worker could get the shards, adds at most one TTL.
        if self._last_time is not None:
            self._late_seconds += min(now - self._last_time, self._ttl)
        self._last_time = now
