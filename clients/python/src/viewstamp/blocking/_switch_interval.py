"""Shortens the time for which a thread that computes keeps the interpreter lock."""

import os
import sys
import threading

SHORT_INTERVAL_SECONDS = 0.0002


class SwitchInterval:
    """The setting belongs to the process, so all its clients share one instance."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._requesters: set[object] = set()
        self._original_seconds = 0.0
        # As the interpreter has rounded it.
        self._short_seconds = 0.0

    def shorten(self, requester: object) -> None:
        with self._lock:
            if not self._requesters:
                self._original_seconds = sys.getswitchinterval()
                if self._original_seconds > SHORT_INTERVAL_SECONDS:
                    sys.setswitchinterval(SHORT_INTERVAL_SECONDS)
                self._short_seconds = sys.getswitchinterval()
            self._requesters.add(requester)

    def restore(self, requester: object) -> None:
        """Keeps an interval that the application has set since `shorten`."""
        with self._lock:
            if self._requesters == {requester}:
                self._restore_original()
            self._requesters.discard(requester)

    def reset_after_fork(self) -> None:
        self._lock = threading.Lock()
        if self._requesters:
            self._requesters.clear()
            self._restore_original()

    def _restore_original(self) -> None:
        if sys.getswitchinterval() == self._short_seconds != self._original_seconds:
            # The interpreter truncates to microseconds.
            sys.setswitchinterval(self._original_seconds + 1e-7)


switch_interval = SwitchInterval()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=switch_interval.reset_after_fork)
