# Writes that filled the links between nodes starved all other calls

**Found by** the simulator, in seeds with send buffers of 11-20 KB. At three times the capacity, goodput was near zero for as long as the load lasted.

**Cause.** A loop admitted writes by its own CPU time. Their Prepares then waited in the link's queue, and the rounds of reads behind them, until all had timed out.

**Fix.** While the links to its quorum have queued frames, a group keeps one write in flight (`InFlightLimit`). The others wait in its `RequestQueue`, where they take turns and are refused in time. A backup applies the same rule to the
link on which it forwards. Small writes other than puts pass, if no write of their client precedes them.

| Three seeds, 10,800 calls a second offered | Goodput |
|---|---|
| The request scheduler alone | 329; 1; 170 |
| With this rule | 2,902; 2,540; 2,746 |

**Rejected by reasoning.** A window that follows the writes' latency needs no signal from the link, but cannot tell a full link from a slow disk, and would cut the group commits that such a disk needs.

**Limit.** A real link queues frames only once 1 MiB and the kernel's buffer are full, so on a link of 10 Mbit/s calls still wait for a second or more. This was not measured on real processes.

**Test.** `ClusterOverloadTest.overloadThatFillsThePeerLinksStarvesNoClient`.
