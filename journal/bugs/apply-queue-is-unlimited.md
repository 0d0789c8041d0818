# Writes are admitted regardless of the apply queue

**Found by:** Independent testers (models).

**Symptom.** Large puts behind a long deletion blocked other namespaces for 13 s. An overload of range comparisons outlasted its load by over a
minute.

**Cause.** The primary limited uncommitted bytes, but committed entries could wait without a limit. Beyond 64 MiB the queue stops yielding. No
compaction ran while an entry was suspended.

**Fix.** `WriteBacklog` keeps a write in the request queue while the unapplied writes cost 8 MiB or process a million records. Small and short writes
have their own limit. The queue counts as `heap_bytes`, and a compaction that was due runs after the entry.

**Test.** `WriteBacklogTest`.

**Cost.** Large writes behind a long entry get `OVERLOADED` after 500 ms, and are retried.
