# A blocked standard output ended the command of `shards join`

**Found by** an independent tester (a model).

**Symptom.** While nobody read its output, `shards join` killed a command that had answered a release, and then ignored SIGTERM.

**Cause.** One thread parsed the answers and copied the other output. Blocked, it also held the lock that the final flush needs.

**Fix.** A second thread copies the output from a queue of 16 MiB. Beyond that the command blocks, as it would on a pipe, and no output is dropped.
At the end `shards join` waits for its reader, but after a stop signal for only one release timeout. It then exits with 143, because
output was lost; the tester's script expects 0, and so still fails on that point.

**Test.** `ShardsTest.blockedOutputPreventsNeitherAHandoffNorTheExit` failed without the fix.

**Cost.** Up to 16 MiB of heap.
