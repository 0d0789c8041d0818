# Go grants waited for paced preparations

**Found by** an independent tester, with a worker that ran 24 computing goroutines on two processors and had an empty `Prepare`.

**Symptom.** The only other worker left. Its shards were all served after 61.7 s, and after 0.5 s without `Prepare`.

**Cause.** [The pacing](go-release-waits-behind-preparations.md) could not tell the application's load from that of preparations, and started about two per second. A grant waited for its preparation even if that had not started, until the preparation timeout.

**Fix.** A grant skips a preparation that has not started, and one preparation per processor runs without pacing. The shards are served after 0.4 s.

**Cost.** Up to one more computing preparation per processor.

**Tests.** `TestGrantSkipsAPreparationThatWaitsForItsStart`, `TestOnePreparationPerProcessorStartsWithoutPacing`.
