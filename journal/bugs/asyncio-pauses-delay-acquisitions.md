# Pauses of the asyncio callbacks left shards unserved on a busy event loop

**Found by** an independent tester, with one task that computed for 20 ms between its awaits, and 200 calls of `serve` that began with 6 ms of computation.

**Symptom.** The last shard was served after 53.6 s. Before [the pauses](../decisions/release-start.md) it took 6.5 s.

**Cause.** Each full slice was followed by twelve iterations without callbacks, however long the application made them.

**Fix.** That pause also ends once it has lasted as long as the slice. The last shard is served after 10.2 s. A pause for a release keeps its twelve iterations.

**Cost.** On a busy loop, slices can fall between a loss and its release. Each is followed by a pause of its own length, or of twelve iterations.

**Test.** `test_slow_iterations_of_the_event_loop_shorten_the_pause_after_a_slice`.
