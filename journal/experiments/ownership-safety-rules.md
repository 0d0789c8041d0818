# Which checks fail without each safety rule of ownership

Each rule was removed from a build by an environment variable. The simulator ran up to 150 seeds per rule, which all pass with every rule in place.
`check-promises --nodes 5 --duration 40s` ran once without the first three rules together, and once with all rules, where its 62 checks passed.

| Removed rule | Random seeds that fail | `check-promises` | Scripted test |
|---|---|---|---|
| A report of an exit needs the secret | [16 of 20](agent-kills.md#checks), earlier | `live-sessions-survive-agents` | |
| Members record the renewals that they confirm | 27 of 49 | `one-leader`, `one-shard-owner`, `current-leader-reads` and `sessions-survive-outages`; the first rule may have caused these too | |
| A set that hashes keys keeps its count | **None:** the trace is identical, so no simulated worker hashes keys | `shard-key-hashing` | |
| A session's opening counts as a renewal | 2 of 150 | Not run | |
| A new primary takes the youngest age of a quorum, not its own | **None** | Not run | `SilentWorkerTest.renewalThatOneBackupMissedIsNotShortened`, added for this, fails with two leaders |
| A record restarts when its member may have missed notes | **None** | Not run | Not run; see `RenewalRecordTest` |
| A decision needs the shard's current token | **None** | Not run | Not run; see `ShardDecisionTest` |

The quorum's rule needs a backup that misses one renewal, the primary's failure and the owner's silence within a third of a TTL, which random faults did not combine. A restarted member executes each opening again, which
hides the restart of its record. A stale decision can cause a needless move but no second owner, because a grant still needs a free shard.

[Warm handoffs](../decisions/warm-handoffs.md#checks-that-fail-without-their-rule) and [renewal records](../decisions/renewal-records.md#evidence) have further planted defects. The rules for forks and descendants depend on
the kernel, so `AgentTest`, `SupervisorExitTest` and Python's `test_fork.py` check them on real processes.

## Workloads for the rules that random seeds had missed

The same builds without one rule each, after three additions to the simulator. All of these seeds pass with every rule in place.

| Removed rule | Addition | Seeds that fail |
|---|---|---|
| A new primary takes the youngest age of a quorum | The phase `DEADLINES`, in 6% of the seeds | 13 of 13 with that phase |
| A session's opening counts as a renewal | The same | 5 of 20 with that phase |
| A record restarts when its member may have missed notes | The same | 5 of 20 with that phase |
| A set that hashes keys keeps its count | `KeyHashingWorkload`, in 30% of the seeds without a node of the earlier release | 4 of 40 |
| A decision needs the shard's current token | `DecisionInvariant`, and bursts of moves of one shard | 2 of 40 |

**Deadlines.** A client falls silent right after its opening, or after a renewal that a minority has missed. The primary then fails, and the session must be listed until the client's deadline.
Restarts of the other backups did not expose the missing restart of a record, because a new process starts its record's clock at zero anyway. Nor does swapping a member, whose successor has a new record.
Only a group of five that shrinks to its primary and the two backups that missed the renewal has a quorum of old records. The first version shrank three members to one, and found nothing in 20 seeds.

**Decisions.** The planner reads a shard again after each decision, and corrects a stale one's effect with the next. No client can tell that from a needless move. So the invariant executes the committed log on a state of its own,
and compares the shard before and after a decision with an earlier token. Such decisions occurred once in 60 seeds, and about once in 10 with the bursts.

**A predecessor that keeps shards.** The check of convergence accepts a replaced process that keeps shards for which no worker has capacity. A review found that it then also accepted one whose successor is drained,
and did not bound the number of listed workers. It now checks both.

## A repetition before the release

The simulator ran the first seeds from 1 on, without one rule each. `check-promises` was not repeated without a rule. With all rules it passed its 64 checks.

| Removed rule | Result |
|---|---|
| A report of an exit needs the secret | Fails within 4 seeds |
| A new primary takes the youngest age of a quorum | Fails within 4 seeds with the phase `DEADLINES` |
| A record restarts when its member may have missed notes | Fails within 12 such seeds |
| A session's opening counts as a renewal | 9 of 52 such seeds fail, none of them among the first 12 |
| A set that hashes keys keeps its count | 2 of 60 seeds fail |
| A decision needs the shard's current token | 11 of 96 seeds fail |
