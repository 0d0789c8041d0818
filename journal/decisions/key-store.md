# The key store: a copy-on-write tree and an undo log

**Problem.** A namespace needs ordered keys, reads at past revisions, watches that resume, atomic transactions, a
snapshot that another thread serializes during writes, and a heap below twice the keys and values.

**Options, reasoned and not built.**

- A version chain per key, as in etcd. Compaction must visit keys and cut chains that a snapshot may be reading,
  deleted keys stay in the tree, and watches need a second index by revision.
- A fully persistent tree with one root per revision. Every put copies a path, several times the size of a value.

**Choice.** `KeyTree` holds only current records, each one byte array. A node is copied on its first change after a
snapshot. `History` is a ring of (record, previous record) that serves watches, past reads and transaction rollback;
compaction drops its front. The cost: a past read scans all changes after its revision, which the history bound limits.
[../experiments/capacity.md](../experiments/capacity.md) describes later changes: a packed history, puts in place and a lookup cache.

**Measurements.** 100,000 keys of 20 B with values of 256 B, on a shared 32-core VM at a load average of about 25.
The first tree read a record in each comparison. The second keeps, per node, a common prefix and the next 8 bytes of
each key. Three alternating runs, in microseconds:

| | first tree | with key heads |
|---|---|---|
| `KeyTree.get`, uniform | 0.97, 0.71, 1.36 | 0.63, 0.63, 0.68 |
| Read from building the request to the response, uniform | 2.41, 2.21, 2.19 | 2.20, 1.83, 1.58 |
| The same, Zipf 0.99 | 1.42, 1.33, 1.50 | 1.68, 1.31, 1.15 |
| Put with log encoding and client table, uniform | 3.53, 2.63, 4.30 | 3.07, 2.80, 2.54 |
| The same, Zipf 0.99 | 2.55, 1.87, 2.55 | 2.34, 1.83, 1.99 |
| Heap per key, in bytes, for 276 stored | 335 | 354 |

The guess that the tree dominates a request was wrong: it is about a third of a uniform read, and under Zipf the gain
of the heads is within the noise. The rest has not been profiled. A put still searches the tree twice.

`takeSnapshot` takes 0.15 to 0.25 ms with a full history, independent of the number of keys. It copies sessions,
shards and clients on the event loop: 6 to 13 ms for 40,000 shards, 9,000 sessions and 9,000 clients in one namespace
(45 ms on the first call).

**History bounds.** One byte limit does not fit 300 namespaces: 2 MiB is about one second of the busiest one, too
little for a watch to fail over, and 16 MiB for each replica is 16 GiB in all. So the last 5 s may use 16 MiB, and
older history, up to 5 minutes, is kept only within 1 MiB. The primary logs each compaction, so replicas need no clock.
