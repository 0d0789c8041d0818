# Simulator tests of overload and detection that failed on other seeds (partly open)

**Found by** runs with `-Dfailures.firstSeed` and `-Dfailures.seedCount`. CI runs seeds 1 and 2.

| Test | Failed | Cause | Now |
|---|---|---|---|
| `SickNodeTest`, busy loops | 6 of 60 | [Prompt probes of a starved node](starved-node-answers-probes.md) | 0 of 60 |
| `StarvedNodeTest` | 1 of 20, earlier | Not reproduced: both tests passed 40 seeds before any change | The first passed 60 more |
| `MemoryBudgetTest` | 1 of 80, earlier | [Already fixed](full-node-checkpoints-late.md) | 0 of 280 |
| `DetectionTest.earlierPausesOfAllNodes…` | 3 of 150 | See below | 1 of 150 |
| `DetectionTest.isolatedPauseOfABusyPrimaryCostsOneViewChange` | 1 of 100 | One backup suspected after 168 ms, and the other not within the pause of 200 ms. Not traced further. | |
| `OverloadTest`, packet rate | 5 of 96 | See below | Unchanged |

## The time of a detection

The earlier pauses are not the cause: in both traced seeds the tolerance had decayed to its floor of 37 ms. These seeds have round trips of 8 ms, and a link with gaps is polled every 25 ms instead of 12.5.
The slower backup then needs up to two polls, two round trips and the tolerance, which is 104 ms. The test allows 85.

**Fix.** A probe waited for two round trips and the tolerance, although the tolerance already covers the delays beyond one. It now waits for one round trip and the larger of the two.
The longest detection of 150 seeds fell from 105 to 95 ms, and the next longest from 90 to 80. `TrafficProbeTest.responseMayBeLateByTheToleratedStallOrByOneRoundTrip` tests it.

Polling every link each 12.5 ms would save up to that much more. It was not built, because it sends more probes on links with gaps.

## An exhausted packet rate (open)

- **Two seeds changed the view.** In the traced one, the primary's packet queue grew from 20 to 90 ms between two probes, in the first 0.3 s of the load. The backups cannot tell that from a pause.
- **Three had a goodput of 2,991 to 3,352, against a limit of 3,500.** In the traced one, the nodes refused nothing after 2 s, and reported delays of at most 20 ms. The namespace's windows had grown to 200 or 300 calls.
  A connection's window follows the network's delay, but its target is 150 ms, and the simulated queue drops packets at 100. Presumably the connections then wait for retransmission timeouts.

A lower target in the clients was not tried. At ten times the capacity, one of eight seeds was below the limit and none changed the view,
so no load was found that fails reliably enough for an expected failure.
