# A burst of long entries or grant streams ran in one task

**Found by** `TaskWorkTest`, when it was written. It loads copies of the classes that count method calls and loop iterations, sends 16 of the largest request of each kind, and records the longest task. A million counts take about 4 ms.
A count of allocated bytes would miss scans, and a count of `WorkBudget` charges would miss exactly the code that forgets to charge.

**Cause.** Only a request that needs several steps yielded the loop. One commit or confirmation ran any number of requests that finish in one long step.

**Fix.** `ApplyQueue` yields after each entry or read that has taken 2 ms. That costs two clock reads per entry.

| Millions of counts; a write includes two replicas | One request | 16, before | 16, after |
|---|---|---|---|
| `watch_grants` of a session with 65,536 shards | 7.7 | 122.5 | 7.7 |
| `report_preparations` of 65,536 shards | 4.6 | 73.9 | 7.6 |
| `import_keys` of 65,536 keys | 26.2 | 47.2 | 26.2 |
| `seal` | 1.2 | 19.5 | 1.2 |
| `renew_sessions` of 100,000 sessions | 5.9 | 93.7 | 93.7 |

**What remains.** Renewals wait for nothing, so the work of their burst follows the bytes that the loop has read in one round trip. Single steps that visit all 65,536 shards take 5 to 8 million counts per replica: reading a set,
ending or evicting their only owner, and a step of the planner. The test lists each with its own bound. It has 262,144 keys and 100,000 sessions, below the maxima of six million and one million, and does not cover the control plane's requests.

**Test.** `TaskWorkTest`.
