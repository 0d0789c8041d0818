"""The limit on a client's connection attempts."""

import random

# A handshake counts as slow between these times after its connection was accepted.
_MIN_SLOW_AGE_SECONDS = 0.15
_MAX_SLOW_AGE_SECONDS = 10

_MIN_SLOW_NODE_COUNT = 2
_MIN_INTERVAL_SECONDS = 0.5
_MAX_INTERVAL_SECONDS = 8


class HandshakeBackoff:
    """Spaces all attempts while several nodes accept connections and complete no handshake.

    Those nodes are overloaded, usually by the handshakes of all other clients.
    """

    def __init__(self) -> None:
        # By address, since the last completed handshake.
        self._accept_times: dict[str, float] = {}
        self._last_accept_time = 0.0
        self._jitter = 1.0

    def allows_attempt(self, now: float) -> bool:
        slow_count = sum(
            _MIN_SLOW_AGE_SECONDS <= now - accept_time < _MAX_SLOW_AGE_SECONDS
            for accept_time in self._accept_times.values()
        )
        if slow_count < _MIN_SLOW_NODE_COUNT:
            return True
        interval_seconds = _MIN_INTERVAL_SECONDS * (1 << (slow_count - _MIN_SLOW_NODE_COUNT))
        return now - self._last_accept_time >= self._jitter * min(
            interval_seconds, _MAX_INTERVAL_SECONDS
        )

    def record_accept(self, address: str, now: float) -> None:
        self._accept_times[address] = self._last_accept_time = now
        self._jitter = random.uniform(0.5, 1)

    def record_failure(self, address: str, now: float) -> None:
        """Forgets a prompt failure, as at a proxy whose node is dead."""
        if now - self._accept_times.get(address, now) < _MIN_SLOW_AGE_SECONDS:
            self._accept_times.pop(address, None)

    def record_completion(self) -> None:
        self._accept_times.clear()
