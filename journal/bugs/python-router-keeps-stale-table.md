# A Python router kept a stale table without an error

**Found by** an independent tester (a model). No release had the bug.

**Symptom.** The guide's router reads only `routes.current`. After its namespace was deleted and created again, that table never showed the new owner. In a forked child it named a departed owner for ever.

**Cause.** The stream had ended, but only the iteration reported its error.

**Fix.** `current` raises that error, and `UnavailableError` in a forked child. So does the observation of a leader. The Java router's table belongs to the application, and its listener gets `onError`;
the guide now says when to subscribe again.

**Tests.** `test_observation_that_has_failed_has_no_current_value` and `test_fork.py`.
