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

## Uncommitted entries

A deposed primary logs a compare-and-set. The client's retry fails on the new primary, and the client is told so. Then only the deposed primary survives, and the forced recovery applies the write.
Its log is the same as that of a backup whose primary acknowledged the write and died before the next commit message.

| Option | Verdict |
|---|---|
| Always drop | Loses acknowledged writes in the common case, since a backup's commit number lags. |
| Always keep | Silently applies failed writes. |
| List the keys in the commands | Shows writes that would fail, and no keys of a range deletion. |
| **Execute the entries on a copy, list the difference, and let the operator decide** | Chosen (`RecoveryPreviews`, `KeyDifferences`). The default stayed "keep" [at first](#refusing-by-default). |

"Uncommitted" means above the highest commit number of *any* reachable replica. The survivor's own can be lower, and dropping from there would lose entries that are known to be committed.
The decision is bound to the survivor and its two numbers, so it never applies to another log. Revisions and waits for locks still follow the whole log.
The preview is a request of its own, because 0.3.0 would ignore a flag and run the recovery.

**Cost.** One more survey, and with uncommitted entries one more transient copy of the state on the survivor.

## Set-aside replicas

After the loss of the catalog, a namespace may have moved to nodes that joined while every survivor was down. The survivors' disks are the same whether or not it has, so a recovery from
the former member cannot be refused in one case and allowed in the other. Waiting for nodes is no help, since these have no known name. That argument holds. What was avoidable is the
deletion of the intact replicas when they returned.

| Option | Verdict |
|---|---|
| Keep the replicas running, suspended | They keep all their memory, and go on changing views and members. |
| Copy each into a file | Needs as much free disk space again, and a full disk would fail the storage at each attempt. |
| Keep every deleted replica that lacks the seal | A backup that was down during an ordinary deletion would keep deleted data. |
| **Keep the checkpoint and the log in the storage, under metadata that marks them** | Chosen (`SetAsideGroup`): one small WAL record. |

The descriptor that deletes the group says that it was replaced, because a returning node may receive that before anything else. The catalog commits this fact with the replacement, so its next primary
announces it too. A removed node that still runs 0.3.0 deletes its replica as before.

**Cost.** The checkpoint stays on disk. The log stays in memory too, since the WAL rewrites it when it reclaims segments. It is at most about the size of the checkpoint, or 1 MiB, and counts as `memory_bytes`.

An export first reserved the usage that the replica had reported. On real processes, one that was set aside while it loaded reported 57 MB for a state of 96 MB, so it now records the upper bound of an unloaded state.

## Refusing by default

The arguments above show that the survivors cannot tell two histories apart. They do not show that the command must choose. It can refuse both, and let the operator, who knows the nodes and the clients, decide.
But a refusal of every recovery would teach operators to always pass the option, so it needs evidence for the ordinary cases.

**Uncommitted entries.** A log that a majority has received in one view survives every later view, so none of its writes has failed. In a group of three that is any backup's log, since its primary had it too.
Other uncommitted entries that change a key or a setting need `--keep-uncommitted` or `--drop-uncommitted`. A restarted primary is refused, because its stored commit number lags.

One case stays open, with a test that is expected to fail. A primary sends an entry before it has stored it. If only one backup gets it, the primary crashes within that time, and that backup is absent from then
until it is the last survivor, the others can have dropped the entry. Its disk is then the same as after the ordinary loss of a primary. Closing this means either refusing nearly every recovery under load,
or a sync on the primary before each Prepare, which doubles the disk latency of every write.

**A move to unknown nodes.** It needs a majority of the members and a lost catalog, and the survivor must have missed it.

| Rule for a group of a lost catalog | Result |
|---|---|
| Always refuse | Refuses the commonest disaster, two lost disks of three, which always loses the catalog too. |
| Refuse if the survivor has restarted, or a member is absent | Refused 24 cases of the existing tests, about half of them only because dead members had new names. It also accepts a partition after which the members return empty. |
| **Refuse unless a survivor has been active since its start, and has seen enough members stop** | Chosen (`ContactHistory`). A node that refuses a connection before it counts as dead has stopped; one that falls silent may have run on. |

A group that has served under the new catalog needs no such evidence. Machines that lose their power fall silent, so their recovery needs `--allow-stale-survivor`.
The evidence is not a proof: a member that was seen to stop [can start again unseen](../bugs/stale-survivor-after-unseen-restart.md).

**Logs that cannot be compared.** If a checkpoint has replaced the entries to compare, and the other log would win, the recovery needs the same option.

## Without evidence

Both kinds of evidence above let a wrong result through, and are gone. [An absent primary no longer counts](../bugs/forced-recovery-applies-unstored-write.md) as a holder of its entries, and
[each group of a lost catalog needs the option](../bugs/stale-survivor-after-unseen-restart.md). The objection stands that operators learn to pass it. But the command can then be wrong only after a statement of its operator,
and the refusal gives the list of nodes or keys to check. Of the simulator's scripted cases, 27 now pass a decision that they did not need before.
