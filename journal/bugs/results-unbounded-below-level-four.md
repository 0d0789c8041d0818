# Small results and registrations had no bound below feature level 4

**Found by** a review of the tests: `SurplusResultsTest` had been restricted to the current level when execution began to enforce allocations.

**Symptom.** During an upgrade from 0.3.0, the results of deletions and the registrations of a full node grew up to the client table's own limit of 64 MiB per namespace.

**Cause.** Only execution displaced them, and only from level 4 on. Level 4 also displaced a small result as readily as a large one, which 0.3.0 did not.

**Fix.** Below level 4, `SurplusClientEvictor` logs the removal of the least recent clients, first those with large results. From level 5 on, a new result displaces large results first.

**Test.** `SurplusResultsTest` runs at levels 1 to 5 again, with its former assertions. Level 4 is exempt from that of the small result, since its execution is frozen.

**Cost.** A retry of an evicted client has an unknown outcome, as at the later levels.
