# Under a read rate, one client's gets starve the others

**Found by** an independent tester: at `--reads-per-second 100`, beside a connection with 256 open gets, a light client got 0 of 1,505 reads. With range reads it got 602.

**Cause.** `GetDispatcher` merges the gets of all connections of a loop into batches with one caller, so `RequestThrottle` has one queue for all of them, and refuses it as a whole.

**Fix.** A group with a read rate refuses each batch, and `GetDispatcher` then sends its gets one by one for a second, so each takes a token in its own connection's turn.

**Cost.** The gets of such a namespace take the general path. That was not measured.

**Test.** `NamespaceLimitsTest.clientsShareTheReadRateWhateverTheirConcurrency`.
