# Every call failed on some builds of Python

**Found by** an independent tester (a model), in 0.4.0, on conda-forge's 3.11.9 and 3.12.1.

**Symptom and cause.** Those builds lack `time.CLOCK_BOOTTIME`, so the clock raised `AttributeError`.

**Fix.** The client uses the kernel's id of that clock.

**Cost.** None.

**Test.** `test_deadline.py::test_clock_counts_suspension`.
