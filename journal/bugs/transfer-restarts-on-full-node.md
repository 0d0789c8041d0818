# A state transfer from a nearly full node never ends

**Found by:** An independent tester (a model).

**Symptom.** Under 8 MB/s of overwrites, a wiped backup had started 23 downloads after two minutes.

**Cause.** The source dropped the pinned log whenever it had no spare memory.

**Fix.** While its node is short of memory and a transfer advances (`TransferMonitor`), only that group is limited to about 100 KB/s. The pin ends
when the transfer stalls or completes, or when the node's window has been closed for 2 s.

**Test.** `MemoryPressureTest.transferFromANearlyFullNodeCompletesUnderOverwrites`.

**Cost.** The namespace's writes are slow during such a transfer.
