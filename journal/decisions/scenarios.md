# Fault scenarios on real processes

**Problem.** The failures at scale need checks that can fail, in runs short enough to repeat, and a form for 2 cores.

**Choices.**

- One scenario class serves both sizes. The small size only logs a missed time limit, so no test depends on speed.
- A failed check or a timed-out wait does not end the run: the faults are removed and the history is still checked.
- The load bypasses the fault proxy. Clients then reach both sides of a split, and the proxy carries peer traffic only.
- "Votes on nothing" is checked from outside: links are cut, or the source is killed, so that a quorum needs the recovering
  replica, and the history must show no answer in that time. Its status alone would be the node's own claim.
- The 5 s recovery limit counts from the launch of the process, the stricter reading. The time from the first accepted
  connection is reported beside it.
- A status lists one group per name, so it cannot show a second one. `split-heal` also compares each node's replica count
  with its memberships, and each contested group stores its own id.

## Runs

All ran on a shared 32-core VM at load averages of 55-270, so **no time below describes the product on an idle machine**.

| Commit | Scenario, size, seed | Result |
|---|---|---|
| bcd0c78 | `mass-view-change`, full, 101 | **Failed** 7 checks, in 639 s. 58,439,586 operations, no history violation. The run got about 19 cores and achieved 36,854 of 145,000 ops/s. Both failover p99 infinite; time to serve 14.9 s (kill) and 10.2 s (pause); 299 and 57 other groups changed view or epoch; 6,967 sessions expired. |
| 5e6de2a | `recovery-under-load` with the full-size namespace, rates, links and limits, but 6 nodes and `forlane-minimal`, 201 | **Failed** the 5 s limit twice: 8.2 s (reboot) and 6.9 s (wipe) from the launch, of which 2.9 s and 4.3 s after the first connection. Group p99 154 ms before, 94 and 48 ms during. Converged at 40 Mbit/s in 17.6 s (10.7 s is the link's minimum), with a restarted source in 27.8 s, with a dead one in 28.2 s. No history violation. |
| e4e433c and its successor | `mass-view-change`, `recovery-under-load`, `catalog-down`, `node-faults`, small on 2 cores, 1 | Passed in 95, 194, 42 and 59 s. The first two started their JVMs 3-5 times more slowly than the others. |
| the same | `rebalance`, small on 2 cores, 1 | **Failed**: 5-14 replicas per node after the drain. See below. |
| the same | `split-heal`, small on 2 cores, 1 | **Did not end** within 200 s. See below. |
| before 570ccda | `rebalance` and `split-heal`, small, 1 | Passed in 131 and 88 s; agreement 1.85 s |
| 570ccda | `split-heal`, small on 2 cores, 2 | Passed in 111 s; agreement 2.73 s |
| 5e6de2a | All six, small, 1, as JUnit tests | 243 s in all. Five passed; `split-heal` **failed**. See below. |
| d519ee8 | `split-heal`, small on 2 cores, 1 and 3 | Passed in 98 s (with a 59.5 s re-creation, see below) and 47 s; agreement 1.33 and 1.94 s. Twelve more runs of seed 1, with debug output and cut short, found the cause. |
| a5db3a3 | All six, small on 2 cores, 1 | Passed in 29-94 s, 365 s in all. Failover p99 438 ms (kill) and 416 ms (pause), one view change per group, none elsewhere; agreement 1.70 s. |
| a5db3a3 | `split-heal`, small on 2 cores, 4 | **Failed** in the scenario's set-up: no second node could lose its state within f. One node now takes both disk faults in that case. |
| a2af500 | `split-heal`, small on 2 cores, 4 | Passed in 61 s; agreement 1.60 s |

### At full size on an idle machine

`forlane` saturates this machine (`../experiments/forlane.md`). No run had a history violation. Builds at idle priority ran beside some of the later ones.
`../experiments/failover.md` and `../experiments/recovery-time.md` have further runs of their scenarios.

| Commit | Scenario, seed | Result |
|---|---|---|
| fcc98fd | `split-heal`, 201 | **Failed**: agreement and the end of stale replicas took 3,193 ms, and all nodes were alive after 3,502 ms, against 3,000. All other checks passed: 183 groups reconfigured, 20 of them twice and 38 on the small side, with two old and two empty disks. 36.0 million operations, no expired session. The read p50 of the whole run was 2.6 s, and 46 watches ended with a compaction error. |
| fcc98fd | `recovery-under-load`, 202 | **Failed**: normal 6,458 ms (reboot) and 7,921 ms (wipe) after the launch of the process, against 5,000. No other check had failed, and 53.5 million operations had no violation, when the run was ended before it printed its figures. |
| 6dd82c5 | `rebalance`, 303 | **Failed**: 122 of 57 million operations ended with UNAVAILABLE; the cause is unknown. Balanced 54 s after the growth and 12 s after the drain, with 20-21 replicas per node; the rolling restart took 283 s. No expired session; 701 watches ended with an error. |
| 6dd82c5 | `catalog-down`, 305 | Passed. 29 namespaces were repaired in 23 s. |
| 6dd82c5 | `split-heal`, 304 | **Failed**: agreement after 9.1 s, all nodes alive after 85 s, and half the load not served. |
| 09df24e | `split-heal`, 304 | **Failed**: all nodes were alive after 3,063 ms. Agreement and the end of stale replicas took 2,683 ms; 189 groups reconfigured. |
| ee3fc9d and the next two | `split-heal`, 304 | **Failed**: 4,384 ms, of which gossip took about 3,100. The rest was the polling: a local status explained the outage of every group, and the observer formatted every difference. |
| 00f2047, nodes at a third of the CPU weight (not kept) | `split-heal`, 304 | **Failed**: 3,732 ms. With the nodes on C1 as well, it passed in 2,298 ms. |
| fb430b7, with C2 stopped (not kept) | `split-heal`, 304 | Passed in 2,820 ms. After this run, a ping began to carry its target's suspicion. |
| 34318a1, with C2 stopped and a build beside it | `rebalance`, 303 | **Failed**: 223,808 of 116 million operations, and 52,300 watches. See `../experiments/failover.md`. |
| 531f346 | `split-heal`, 602 and 612 | Both passed: agreement after 2,785 and 2,797 ms. 8,988 and 15,447 operations failed in the whole run, which the scenario permits. |
| 531f346, e492bc6 | `mass-view-change`, 603, 613 and 623 | All passed. |
| 701ceff, e492bc6 | `recovery-under-load`, 601 and 611 | One passed, and one **failed** with 5,738 ms after the wipe. |
| e492bc6 | `overload`, 631 | Passed: 96% of the peak goodput at 3.45 times the load. |
| e492bc6 | `rebalance`, 633 | **Failed**: 242,335 of 87 million operations, 388 shards lost by live workers and 9,759 watches. It ended balanced, and no session expired. The first watches failed during the growth. This is far worse than at 6dd82c5, which ran on another VM; the suspects are `LossDetector` and deferred loading. |
| The changes of [overload.md](overload.md#thousands-of-connections-with-few-requests-each) | `rebalance`, 633 | Passed: none of 85 million operations failed. |
| 8f21524 | `split-heal`, 802 | Passed in 2,894 ms. The nodes' logs showed agreement about 1 s before the observer did, so it now sorts member lists only if their order differs. |
| c04b989 | `split-heal`, 812, 822 and 832 | All passed, in 2,192, 2,497 and 2,149 ms. 163-185 groups reconfigured, 17-23 of them twice. 17, 0 and 6 operations failed. |
| c04b989 | `mass-view-change`, 803, 813 and 823 | All passed, with no failed operation or watch. |
| c04b989 | `recovery-under-load`, 801, 811 and 821 | All passed. The slow transfers took 20-35 s. 0, 20,421 and 102 operations failed and 16-67 shards were lost, which the scenario permits; its later steps take two nodes down at once. |
| c04b989 | `catalog-down`, 805 | Passed. 19 namespaces were repaired in 22 s. |
| c04b989 | `rebalance`, 833 | **Failed**: 5 of 80 million operations ended with UNAVAILABLE. Two watches failed. |
| 295b6e2 | `rebalance`, 833 | Passed: none of 93 million operations failed. The run was slower than the last, with a read p99 of 1,098 ms against 420, and 20 watches failed. |

`node-faults` has not run at full size.

Between the two `split-heal` runs, the proxies got CPU shares of their own. When nodes and generators moved to one scheduling group each,
the proxies had stayed in the scenario's, so all peer traffic had the share of one node; their 12 loops ran for 2 cores and waited for 8-10.
Each is now a process with its own group. A second reader found no fault, limit or check changed.

## What failed

- **Stall reports under overload (product).** The full-size run logged 26,410 verdicts of a stalled disk or loop, and each
  moved primaries. `failure-detector.md` has the fix, whose effect at full size has not been measured. The same run's
  generators were late with 27 million operations, so the fix alone would not have passed it.
- **Draining without regard to zones (scenario).** It left one zone with one node, which then held a replica of all 14
  groups, as zone spreading requires. The scenario now drains from the largest zones; the balance limit is unchanged.
  A second reader found it as strict, with the same node count and checks, but a drain that leaves unequal zones is not covered.
- **A write through a stale route (scenario).** After a re-creation, the client's first write went to the predecessor's
  cut-off primary, and correctly ended with an unknown outcome. The scenario now reads first, and requires that this read
  finds the empty successor. A second reader found it as strict: the read adds a check and the write must still succeed,
  although this scenario no longer sends a write through the stale route.
- **Requests sent to the wrong side (scenario, and a limit of the product).** Twice a re-creation took 59.5 s, and once a wait
  for repair made no progress. I first blamed the 60 s keep-alive of a cached thread pool, wrongly. A client with one endpoint
  also sends administrative requests to the members of groups that it has created, and one of those was across the split. The
  scenario's clients now dial one node only. The product kept such a request until 0.5 s before its timeout; a node that
  cannot reach the catalog within 2 s now refuses, so that the client asks another one. A second reader found it as strict:
  each request now provably reaches its intended side, and no check changed.
- **No second node could lose its state (scenario).** One node then takes both disk faults. A second reader found this
  **less strict**: the old disk is wiped right after its start, without the 2-5 s of running, and at full size a side
  without an eligible node is now skipped instead of failing the run. Both are restored: the old disk
  runs first, and the scenario requires one old and one empty disk on each side.
- **The timeout of the scenarios' waits** rose from 2 to 3 minutes in 13ac47b. A second reader found this **less strict**
  for waits that have no time limit of their own, such as repair and balance. It is 2 minutes again.
