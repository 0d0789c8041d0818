# Go preparations that computed delayed the releases

**Found by** the fix of [Python's bug](python-release-waits-behind-preparations.md): its scenario was run with Go workers on four cores.

**Symptom.** 500 preparations computed for about 200 ms each, and the worker was cut off. `OnReleased` of 323 shards started up to 1.5 s after the successor's `OnAcquired`.

**Cause.** All preparations became runnable together. Each step from the deadline to a release then waited for a round of the scheduler, which gives each of them 10 ms.

**Fix.** A preparation first yields, at most one per processor at a time, and then waits for the square of that delay in time slices, at most 1 s.

| Version | Shards with two owners, 200 ms | 2 s per preparation |
|---|---|---|
| Before | 323 | Not run |
| Only the yield | 0 | 19, for 0.3 s |
| The yield and the wait | 0 | 0 in two runs |

A fixed limit on concurrent preparations was rejected, because those that wait for I/O should overlap.

**Cost.** While the application keeps all processors busy, preparations start more slowly.

**Limit.** Acquisitions and `Serve` are not paced, because their shards would be unserved. Hundreds of goroutines that compute delay a release, whoever has started them; the checks of a grant stay correct.
With 500 goroutines that spin, four processors and a busy machine, the last `OnReleased` started 1.4 to 3.0 s after the deadline in eight of eight runs.
In three of them even the first was over 1 s late, because the goroutine that watches the deadline waits for the scheduler too. Go has no priorities, so the order in which the client starts its goroutines seemed unable to remove that. [It can](go-release-waits-for-scheduler.md).

**Test.** `TestPreparationsThatComputeStartGradually`.
