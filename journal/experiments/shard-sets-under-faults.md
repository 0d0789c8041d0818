# An independent test of handoffs, standbys, loads and deadlines

A tester (a model) that had written none of this code ran three nodes in network namespaces, on four cores of a shared machine. The workers were Go and Java programs and `shards join --prepare`.
Each logged its callbacks with the host's clock. The checker looked for two owners, falling tokens, callbacks out of order, and grants that a live worker lost. It found none of these.
The faults of the primary were a kill, a pause, a cut from everyone, and a cut from its peers only.

| Run | Result |
|---|---|
| 20 sets at a TTL of 2 s, for about a minute: random starts, stops, kills, takeovers, resizes, pins, drains and settings; preparations that fail, hang or are slow; 11 faults | Every set settled, and its workers' state matched its status. |
| A deploy of 6 workers with 4,000 shards and one standby, half by instance id, with a fault in each step | 4,000 moves, all prepared. The longest gap was 521 ms. |
| 8 workers at a TTL of 2 s beside about 50,000 pipelined puts per second, with 8 faults | No grant was lost. |
| Loads of 0, of 10³⁰⁸, of 10⁻⁶⁰, on one shard only, on every second shard, and exponential noise | No move, or only those that the loads required. |

Three bugs came from directed cases: [a drained standby](../bugs/drained-worker-stays-standby.md), [a repeated probation shard](../bugs/probation-repeats-failing-shard.md) and
[an evicted successor](../bugs/eviction-ends-predecessor.md).

## Where the manual promised too much

- **A silent worker, at a TTL of 2 s.** In 10 of 12 faults its shards moved within 2,265 ms. In the other two, the primary was paused or cut off 1.6 s after the worker. One Go successor then had its grants
  in time, and the other 0.9 to 1 s later, probably because it checks an idle stream only once a second. The guarantee had named this delay only for a primary that still reaches its clients.
  An earlier run, beside another cluster under faults and at a load of about 50, took 3,070 ms after a kill. A late event loop postpones expiry, but that cause was not confirmed.
- **Bursts.** One of 40 equal shards on 4 workers had a burst of 3 s, at two phases of the averaging window. Factors of 10 and 30 moved nothing. Factors of 100 and 1,000 moved 6 and 18 shards at one phase, and none at the other.
  A burst stays in the average for 15 to 30 s, and an overload needs 20 s.
- **A hung preparation.** A shard that loses its owner can be granted to a worker whose `OnPrepare` for it hangs. The Go client then waits for a whole preparation timeout, while the status says `owned`.
  Cancelling the preparation at the grant would discard the work of every slow one, so this stays, and the guide says it.
  Since then the Go client counts the timeout as the set does, from the start of the preparation or the worker's latest completed one. A hang that began 20 s before the grant now costs 40 s instead of 60 s.

## Other observations

- With sparse loads, in which each of 40 shards had one request in 2% of the seconds, the moves per minute were 89, 18, 26, 7, 0, 1 and 0. The doubling delay ends them, but only after more than three moves per shard.
- A successor's maximum applies from its join. One with a maximum of 4, whose preparations all failed, left 20 of its only predecessor's 24 shards unowned.
- With several standbys, a drained worker's shards all go to the first one, and balancing then moves others. A drain and a resume of 8 shards took 24 moves instead of 16.
