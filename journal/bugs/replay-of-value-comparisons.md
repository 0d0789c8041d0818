# A restart takes a minute after value comparisons over a range

**Found by:** An independent tester (a model).

**Symptom.** After 300-450 transactions that each compared 20,000 values of 1,000 bytes, the namespace served 45-60 s after a restart of all nodes.

**Cause.** Up to 1 KiB of a comparison counted as one small record, so no checkpoint was due.

**Fix.** `ReplayCost` counts the shorter length for every operator and result. The [first attempt](replay-of-shard-entries.md) counted only
equal values, but unequal ones can differ in their last byte.

**Test.** `ReplayCostTest.valueComparisonChargesTheCommonPrefixWhateverItsResult`. With the fix, the tester's script read after 3 s.

**Cost.** Long values that differ early are overcounted, which causes earlier checkpoints.
