# A copy of a WAL segment dropped an acknowledged transaction

**Found by** an independent tester (a model).

**How it showed.** After `cp wal-1-0 wal-1-0.bak`, the node resumed without an error and without a transaction of 1.4 MB.

**Cause.** Replay selected files by prefix, so frames appeared twice. The reader took each duplicate for a gap and dropped the record
that spanned it, while every sequence number still counted as intact. The start also deleted the operator's copy.

**Fix.** Only exact names are segments or checkpoints; other files are ignored and kept. A sequence that occurs twice is damage, so a
copy under a valid name makes the node recover from the others. Choosing one of the duplicates was rejected: a copy may be torn.

**Test.** `LogCompletenessTest`, which failed before.

**Cost.** None.
