# Puts that keep their value exhaust the heap

**Found by:** Independent testers (models).

**Symptom.** 60 KB of puts with `keep_value` on a value of 1 MiB ended all replicas, and again after each restart.

**Cause.** The window counted the bytes of a request. Each put copies the stored value into the history, and all of them were in the log before the
next compaction.

**Fix.** `WriteCost` estimates the copies, the result and the growth of a write, including values that unapplied writes will store. That cost is
charged to the members' windows, and `WriteBacklog` limits its sum over the unapplied writes. A single write that cannot fit gets the logged refusal.
A window is now a rate, with debt: a report that preceded a large write used to renew it in full. Admission also missed the growth of a put that keeps
a value or a session.

**Test.** `WriteBacklogTest`, `MemoryPressureTest.transactionWhoseCopiesDoNotFitIsRefused`.

**Cost.** One more key lookup per put on each member. A nearly full node refuses a transaction that copies over 4 MiB with `keep_value`.
