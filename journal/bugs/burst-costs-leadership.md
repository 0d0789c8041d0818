# A burst on a slow link cost a live client its leadership

**Found by.** An independent tester (a model).

**Symptom.** 1,000 puts of 10 KB at 400 KB/s ended a leadership after 8 s, and the session after 10 s. Of 100 seeds of `OverloadTest`, 10 failed at the packet limit and 5 at the CPU limit.

**Cause.** There were three. A renewal waited behind all bytes of its connection, and its member was not late while it answered those. The connection's window started at 32 MB.
And at the CPU limit, writes kept the node's queue at its target, which held the window of reads at its minimum: in seed 2, writes were 20% of the load and 78% of the responses.

**Fix.** A renewal also goes to another member after a quarter of its TTL. A connection that carries only expired calls for 3 s is replaced. The window starts at
256 KiB, and grows only to twice what was used without delay. At most 16 writes overtake a waiting read. A queue with no call in flight skips an
uncongested window; without that, writes that waited in the node blocked all reads.

| Variant | Failed seeds, packet limit | CPU limit |
|---|---|---|
| Before | 10 of 100 | 5 of 100 |
| A primary's `AppendWindow` that starts at 512 KiB | 3 of 30, as before | |
| All windows start at 64, 128 or 256 calls | 22 of 40, 0 of 30, 1 of 40 | Not run, 5 of 24, 3 of 24 |
| The fix | 0 of 100 | 0 of 100 |

**Test.** `SlowLinkTest.renewalBehindABacklogUsesAnotherConnection` and `backlogOfExpiredCallsIsDiscarded`; the last three cases of `CongestionTest`; `OverloadTest`, unchanged.

**Cost.** The first burst of 4,096 calls on a connection takes six round trips instead of one. The median goodput at the packet limit fell from 5,866 to 4,901 calls a second; at the CPU limit it rose from 5,726 to 6,481.
