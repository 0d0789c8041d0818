# A list or backup on a full node ends as compacted

**Found by:** A failing run; the limit then entered the manual.

**Symptom.** A paged list failed although it made progress, if over 2% of the heap was written meanwhile.

**Cause.** Nothing slowed the writes, so the compactor had to override the pin.

**Fix.** A list that has read a later page within 2 s is active, on any member. Once it needs half of the group's history limit, the other half is
written over 30 s. The limit remains for slower lists and for watches: a reader that could stop writes without a bound would be an outage.

**Test.** `MemoryPressureTest.pagedListOfAFullNodeCompletesUnderOverwrites`.

**Cost.** A list can slow its namespace's writes for about 30 s.
