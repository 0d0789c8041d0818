# Three open bugs beside the etcd write queue and the disk reserve

**Found by** an independent tester (a model), on node processes. **Open,** and without tests. No fix has been tried.

| Bug | Runs | Cause, by reading |
|---|---|---|
| A paused etcd client with 100 open transactions of 100 keys delays other clients' writes of other shared keys by 40 to 50 s; with 1,000 open puts, by 6.6 s. | 2 of 2 | Each of its queued writes holds a slot of `TicketLimit` for 1 s, although its connection is known to be stalled. The queue of conflicting writes introduced it. |
| Under `--writes-per-second 50`, one etcd client with 1,000 conflicting puts delays other clients' puts of another shared key by over 10 s. | 2 of 2 | That queue is first in, first out across connections. |
| A backup's first download of a checkpoint leaves 3 MiB free, so that deletions fail in other namespaces once the quorum needs it. | 3 of 3 | `GroupCheckpoints.canReceive` keeps no reserve, and no earlier checkpoint becomes obsolete. |
