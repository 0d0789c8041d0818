# Load generator

**Problem.** The generator shares a machine with 60 nodes, needs about 40,000 connections under a limit of 20,000 file
descriptors per process, and must not hide latency when it or the cluster falls behind.

**Choices.** None of the alternatives was built; `../experiments/baseline.md` has the measured CPU cost.

- A worker's client, sessions and history file belong to one event loop, and operations are issued there. A separate pacing
  thread would wake an idle core per operation, which costs about 38 µs on this VM.
- Each loop draws Poisson arrival times and sends what is due at most every 250 µs. The wait counts as latency.
- An operation that cannot be sent (200,000 pending, or later than its timeout) is recorded as failed, not skipped.
- A value's size and bytes follow from its 8-byte id, so the history stores the id and readers still compare every byte.
- Shards are plain elections with three candidates, not shard sets, because ZooKeeper and etcd can run the same recipe.
  The load therefore does not exercise shard sets.
- Watch prefixes partition the keys. If every worker watched its whole namespace, each write would produce about 100
  events, and the run would measure fan-out instead of the stated rates.
- A leader's recorded interval always extends to its current deadline and is shortened when it stops. A killed worker thus
  counts as leading until its deadline, which tests that the successor waits.
- Generators use the parallel collector with a fixed young generation: the history is off the heap, so little survives.
