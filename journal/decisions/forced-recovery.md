# Which log a forced recovery continues from

## Problem

Forced recovery ranked the surviving logs as a view change does, by last normal view and then by length, after it had excluded those
shorter than the highest commit number. That order is right only for a quorum, which includes a member that was normal in the view of
each commit. A learner is never normal, and a member can fetch a view's committed entries without entering it. A deposed primary with
50 uncommitted entries therefore beat a learner with later committed ones, and the new group held writes that had never committed
in place of writes that had (`DisasterRecoveryTest`).

## Options

| Option | Verdict |
|---|---|
| The highest commit number wins | Loses acknowledged writes in a common case: a backup's commit number lags its log, so a learner with 20 entries would beat a backup with 22. |
| Compare the entries of the logs | Exact, but needs a new call that nodes of the previous release cannot answer, and fails once a checkpoint has replaced the entries. |
| **Keep the logs that provably contain the most committed one, and rank those as before** | Chosen (`SurvivingLogs`). |

A log of last normal view v contains every entry that committed in a view up to v, as far as it reaches. A replica's view bounds the
views of its commits ([replication-protocol.md](replication-protocol.md#sources-of-committed-entries)); learners now store their
source's view for this purpose.

## Limits

- Without a proof, the most committed log wins, although the other may have been its continuation.
  [Comparing the entries](../bugs/forced-recovery-drops-survivor-writes.md) was added later for this case.
- A learner of the previous release reports view 0, so it is ranked as before until its node is upgraded and it fetches again.
