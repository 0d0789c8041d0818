# Views changed without a fault

**Found by** an independent tester (a model), in `scenario mass-view-change` beside a build, and in `bench capacity`. Version 0.1.0 had no such changes.

**Cause.** Version 0.2.0 added two sources of view changes.

- The traffic probe declared a primary's node failed after 50 ms, or three times the recent delays of *other* nodes. A single pause of a busy node is not
  predicted by those. In the simulator, isolated pauses of 120 ms changed the view. In one full-size run of `recovery-under-load`, the probe reported three nodes
  on which no fault acted, and no heartbeat timed out.
- The balancer transfers primaries by their request rates. One run of `bench capacity --rate 400000 --warm-up 20s --duration 20s` counted two view changes.
  Its logs show two such transfers and no verdict of failure. They are [intended](primary-placement.md), and remain.

**Fix.** The probe tolerates at least the failure timeout, 400 ms. Successive stalls still add up, so a starved primary is still replaced.

**Test.** `DetectionTest.isolatedPausesOfABusyPrimaryCauseNoViewChange`, which failed before. Two tests there required the removed optimization, a view change
within 250 ms of a pause. That excludes tolerating a pause of 280 ms, so they now require 450 and 500 ms.

**Cost.** A paused or partitioned primary is detected after 300-400 ms, as in 0.1.0, instead of about 100 ms on a quiet machine. A killed process is still
detected at once.
