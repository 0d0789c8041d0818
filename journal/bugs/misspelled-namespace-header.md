# A misspelled header selects the namespace `default`

**Found by** an independent tester (a model), on real processes.

**Symptom.** Calls with the header `viewstamp-namespce` or `viewstmp-namespace` read and wrote `default`.

**Cause.** A header counted as misspelled only if it contained both `viewstamp` and `space`.

**Fix.** A header within an edit distance of 4, or one such as `viewstamp-ns`, is refused too.

**Tests.** `NamespaceSelectorTest`.

**Cost.** None.
