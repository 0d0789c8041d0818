# Hundreds of clients with one large write each delay small calls

**Found by** an independent tester (a model), before the release of 0.5.0.

**Symptom.** 500 clients each kept one put of 1 MiB in flight, on nodes of one core. Other clients' small puts took up to 10 s and gets up to 6.4 s, and 8 and 17 calls failed in two runs.
No grant was lost. Release 0.4.0 had 38 failures, and lost 4,484 grants.

**Cause.** Four mechanisms counted clients, and not what they send.

| Mechanism | Fault | Fix |
|---|---|---|
| `RequestQueue` | A client with one request at a time got a whole request in each round. | Requests that exceed a turn have their own round. After each, the small ones may dispatch as much. |
| `RequestLimit` | A client's first request was within its share, whatever its size. Large ones filled the limit, and small ones were refused. | A request that alone exceeds a share has two thirds of the limit. |
| The retry delay | Refusals of large writes drove it to 2 s, also for small calls of other namespaces. | A request with under a sixteenth of the mean refused weight gets 20 ms. |
| `ReadQueue` | A small call waited for one read of each upload. Passes of over 100 ms also caused refusals. | A socket within a frame of over 128 KiB gets the rest of each slice, and at least one read. |

Letting a large request wait for as many rounds as its weight needs was rejected by reasoning: a closed loop stays in lockstep, so all of them would become due in the same round.

The tester's script, one run each on cores that builds also used:

| Build | Failed small calls | Slowest get; put (ms) | In another namespace (ms) | Slowest renewal (ms) | Large puts a second |
|---|---|---|---|---|---|
| Before | 17 | 6,488; 9,990 | 2,846 | 799 | 11 |
| The first three fixes | 0 | 3,893; 4,230 | 996 | 813 | 9 |
| All four | 0 | 2,012; 1,393 | 407 | 424 | 19 |
| The same load again on those nodes | 0 | 459; 436 | 164 | 181 | 76 |

During the first load the heaps grow, and clearing fresh pages took 39% of the nodes' CPU time on this virtual machine.

**Large gets** were not changed. With 500 clients, small calls took at most 539 ms. With 3,000, the tester had measured 3.4 and 6.2 s, and no failure.

**Cost.** A client with a deep pipeline of large writes now gets as much as one with a single write had: one write per round of the small ones. The large writes themselves still time out when there are too many.

**Test.** `RequestQueueTest`: `callerWithOneLargeRequestAtATimeGetsNoLargerShare`, `smallRequestWaitsForAtMostOneOfHundredsOfLargeOnes` and `refusalsOfLargeRequestsDoNotLengthenTheRetryDelayOfSmallOnes`.
`RequestLimitTest.callersWithOneLargeRequestEachLeaveCapacityForSmallRequests` and `ReadQueueTest.uploadsGetTheRestOfEachSliceAndAtLeastOneRead`.
