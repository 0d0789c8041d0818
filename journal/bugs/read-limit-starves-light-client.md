# Under a read rate, one client's gets starve the others

**Open.** **Found by** an independent tester: at `--reads-per-second 100`, beside a connection with 256 open gets, a light client got 0 of 1,505 reads. With range reads it got 602.

**Cause.** `GetDispatcher` merges the gets of all connections of a loop into batches with one caller, so `RequestThrottle` has one queue for all of them, and refuses it as a whole.

**Left to try.** A group with a read rate can take its gets unbatched.

**Test.** `NamespaceLimitsTest.clientsShareTheReadRateWhateverTheirConcurrency`, an expected failure.
