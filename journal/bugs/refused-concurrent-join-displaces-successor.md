# A predecessor whose concurrent first join was refused displaced its successor

**Found by** an independent tester (a model).

**Symptom.** A process joined sets in two namespaces at once. The first join was refused and the second succeeded. After a pause it joined both again, and replaced its successor in both.

**Cause.** The [fix for refused joins](refused-join-consumes-first-join.md) removed the first join's records although a join in another namespace shared its `ProcessStart`.
The next join in the first namespace was therefore sent as a first join. So was a join of any new set there.

**Fix.** If another namespace shares the `ProcessStart`, the records stay, and later joins in the first namespace send `started_elsewhere`.

**Cost.** The clocks order such a process, like any that joins sets in several namespaces.

**Test.** `ShardOptionsTest.joinInAnotherNamespacePrecludesAFirstJoinAfterARefusal` failed without the fix.
