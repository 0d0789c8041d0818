# Views change without a fault

**Found by** an independent tester (a model), in `scenario mass-view-change` beside a build, and in `bench capacity`. Version 0.1.0 had no such changes.

**Cause.** Version 0.2.0 added two sources of view changes.

- The balancer transfers primaries by their request rates, and searches again whenever a rate changes by a quarter, as between the steps of `bench capacity`.
  In two runs, all view changes (2 and 6) were logged as `TRANSFER_PRIMARY ... for BALANCE`, and no node was reported unreachable. They are [intended](../decisions/primary-placement.md).
- The traffic probe declares a primary's node failed after 50 ms, or three times the recent delays of *other* nodes. Those do not predict a single pause of a busy node.
  In the simulator, isolated pauses of 120 ms change the view. In one full-size run of `recovery-under-load`, the probe reported three nodes on which no fault acted.

**Failed attempt.** The probe tolerated at least the failure timeout, 400 ms. That was undone for these reasons:

- Two tests of `DetectionTest` require a view change within 250 ms of a pause, and had to be relaxed to 450 and 500 ms.
- In three alternating runs on an idle machine, the failover p99 of `forlane-third` after a pause rose from 111-139 to 404-464 ms.
- `bench capacity` kept its view changes: 8, 1 and 5 in its last step, against 1, 10 and 2.
- On a machine with a load average of 130-320, `mass-view-change --seed 1511` still changed views before its first fault.

A pause and a failure look the same until the pause ends, so any detector trades these view changes against the failover time. A needless view change gives no wrong answer.

**Now a stated limit.** Until the pause ends, the backups of a paused primary and of a crashed one have received the same messages. A failover within 200 ms must therefore also happen after a pause of 200 ms.

**Test.** `DetectionTest.isolatedPauseOfABusyPrimaryCostsOneViewChange`, at first an expected failure. Its pause of 200 ms is below the limit of 250 ms.
