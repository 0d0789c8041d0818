# A failed Node worker waited for its successors

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** `leave({ failed: true })` during an earlier leave released the shards after 19 s. Go and Python took 0.04 s.

**Cause.** Only the first `startLeave` had an effect.

**Fix.** A later call with a timeout of 0 ends the wait, as in Go.

**Cost.** None.

**Test.** `time-slices.test.mjs`: "a failed leave ends an earlier leave's wait for successors".
