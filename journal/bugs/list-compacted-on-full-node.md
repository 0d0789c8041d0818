# A list or backup on a full node ends as compacted

**Found by:** A failing run; the limit then entered the manual.

**Symptom.** A paged list failed although it made progress, if over 2% of the heap was written meanwhile.

**Cause.** Nothing slowed the writes, so the compactor had to override the pin.

**Fix.** A list that has read a later page within 2 s is active, on any member. Once it needs half of the group's history limit, the other half is
written over 30 s. The limit remains for slower lists and for watches: a reader that could stop writes without a bound would be an outage.

That was not enough. A window admits a write of any size once a second, the limit shrinks when other groups write, and a list did not count before its
second page. `ListingThrottle` now delays a large write that does not fit, and the compactor spares the list up to twice the limit. A first page counts if it
is large, and a large page gives its reader more time.

**Open.** A list that pauses after a small first page cannot be told from a reader that needs only that page. Delaying writes for 30 s after each such read
would be an outage, so that list still fails beyond `history_bytes`.

**Test.** `MemoryPressureTest.pagedListOfAFullNode...`, `backupOfAFullNode...` and `listOfSingleKeys...`; `slowPagedList...` is an expected failure.

**Cost.** A list can slow its namespace's writes for 30 s plus 1 s per MiB of state, and large writes can time out meanwhile.
This now applies [only to nearly full nodes](list-delays-writes-on-node-with-free-memory.md).

**Later.** [Logged allocations](../decisions/memory-allocations.md) replaced this mechanism, and the expected failures above are now ordinary tests.
