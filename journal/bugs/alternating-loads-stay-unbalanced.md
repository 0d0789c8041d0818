# Alternating loads left the placement unbalanced for their mean

**Found by.** `LoadBalancingPropertyTest`.

**Symptom.** With two distributions that alternate every 3 to 30 s, the moves stopped, but the busiest worker stayed at up to 3.3 times the mean.

**Cause.** The moving average covers 15 to 30 s, so it swings with the phases. The growing delay of `ImbalanceTimer` then froze whichever placement the last phase had caused.

**Fix.** `LoadCycles` keeps a long mean per shard, which replaces the average once that has crossed it three times. A swing of over 50 s, or of twice the earlier amplitude, is a shift and ends this.

The counts are the seeds, of 40, that end above 1.15 times the mean. The last column is the busiest of 300 workers with three shards each and 50% of noise; without noise it is 1.09.

| Variant | Alternating, after 10 min | 60 s after a shift, with 10% and 50% of noise | Three noisy shards, after 90 s and 10 min |
|---|---|---|---|
| Before | 15 | 1, 6 | 1.23, 1.18 |
| **Swings of the moving average** | 0 | 1, 6 | 1.22, 1.18 |
| Swings of the single reports | 0 | 1, 23 | 1.23, 1.10 |
| The same, and a swing of twice the earlier length is a shift | 0 | 1, 10 | 1.34, 1.14 |

The last two balance noisy loads in the end, but take a shift for noise.

**Still open.** Three noisy shards per worker miss 1.15. After 90 s even the mean of all reports is off by 5% per shard, in addition to the threshold of 1.10.
A burst of several shares still moves shards, because the average remembers it for longer than the delay of 20 s. Ignoring the first seconds of a rise was not tried: in a shift, the mean would then fall and [freeze the loads](zero-loads-unbalance-set.md).

**Cost.** 19 more bytes per shard on the primary, in sets with loads.

**Test.** `LoadBalancingPropertyTest.meanOfAlternatingLoadsIsBalanced`.
