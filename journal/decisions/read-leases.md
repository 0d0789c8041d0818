# Read leases as a logged setting

**Problem.** Each read waits for a round trip from the primary to a backup. A prototype with a 40 ms lease had gained 30% of `capacity` and halved the median read.
It took the duration from a system property, so a new primary with another value would not have waited for its predecessor. Removing its wait altogether
caused no new failure in 100 simulator seeds, and four seeds failed with and without the wait.

**Decision.** The duration is a field of the logged `NamespaceConfiguration`, and 0 by default. A frozen clock makes a leased read stale, and by default no pause may cost a
right answer. Each primary commits nothing until 1.1 times the longest lease that an earlier one may hold has passed, counted from its own start.

## Who waits, and for how long

| Option | Verdict |
|---|---|
| Each backup promises not to vote during the lease | The failure detector's 100 ms would overlap the wait. But the promise must survive a restart and a wiped disk, so it needs a sync or a wait at each start, and new fields in two messages. Not built. |
| The duration is part of the replication `Configuration` | Each replica would know it without its state, but each change would be a new epoch, and gossip would carry it. Not built. |
| The service delays only its own requests | Wrong. The new primary would commit inherited entries, a backup would show them, and the old primary would then answer without them. |
| **The new primary delays its first commit** | Chosen. Backups promise only their view, which is durable already. No message or stored format changes. |

A confirmed round began before any later view had a primary, because its quorum and that view's votes share a member. So a wait from the new primary's start outlasts the lease.

- **A change of the setting.** The holder uses the duration at its commit number, so a shorter one applies at once. The first later primary that commits has that entry in its state or among
  its uncommitted entries, and waits for the longest of those. It decodes the uncommitted entries once for that.
- **A state that lags the commit number**, while it loads or executes a long entry, does not know the duration. Such a holder uses no lease. Such a new primary assumes the limit of 2 s until its state
  has caught up. It could not serve before that anyway, so namespaces without a lease lose no time.
- **A new epoch** begins with a commit, so it needs no rule of its own. Its first primary waits as any other does, and so does the target of a planned transfer. Both could skip the wait,
  since the holder has given up its lease. That exception would save 44 ms and need its own proof.
- **A forced recovery** has no commit in the old group. It already probed that group for 3 s; now it also waits that long if the probe fails early.
- **Renewals** use `confirmNote` and `confirmPrimary`, which never consult the lease.

**Gain.** It more than halves the median read on loopback, and saves about 7% of the nodes' CPU time beyond [shared batches](shared-reads.md). [read-path.md](../experiments/read-path.md) has the runs.

## The tests, without the wait

| Test | Result with the wait removed |
|---|---|
| `ReadLeaseTest` | 7 of 13 tests fail, five of them with a stale read |
| The simulator, in which 30% of the seeds change leases among 0, 40, 300 and 600 ms | 3 of 100 seeds fail `ReadLeaseInvariant` |
| `check-promises`, which isolates and pauses a lease holder, writes elsewhere, resumes it and reads from it | `leased-reads` reports the stale read |

The clients' history rarely shows the defect: the old primary must be cut off, not yet have stepped down, and get a read after its successor's first write. The invariant needs no client. It
fails when a member executes an entry that a lease holder has not committed.

## The prototype's four failing seeds

They ended with "answered a read after more than f losses". That phase wipes f+1 members, starts reads in the same instant, and requires that none succeeds. If the primary survives, it still has its lease,
and answers. Those answers are right, as no other primary can commit. So the check was wrong for leases.

The prototype's seeds mean other runs today, so they were not replayed. The same failure ended 7 of 300 new seeds, and no other did. With reads that start only after the longest lease, all 300 pass. Seeds without leases still start
their reads at once.
