# A closed Python observation still answered

**Found by** an independent tester (a model), in 0.4.0.

**Symptom and cause.** After `close()`, `current` returned the last table for ever, because it checked only for a failure.

**Fix.** It raises `UnavailableError`, as Go and Node do.

**Cost.** A program must read `current` before the close.

**Test.** `test_blocking.py::test_closed_observation_has_no_current_value`.
