"""The clock of all deadlines."""

import sys
import time

if sys.platform == "linux":
    # The kernel's id. Some builds of Python lack the constant.
    _CLOCK_BOOTTIME = 7

    def get_time() -> float:
        """Returns monotonic seconds that include the time for which the host was suspended."""
        return time.clock_gettime(_CLOCK_BOOTTIME)

elif sys.platform == "darwin":

    def get_time() -> float:
        """Unlike time.monotonic(), this clock continues while macOS sleeps."""
        return time.clock_gettime(time.CLOCK_MONOTONIC)

else:
    get_time = time.monotonic
