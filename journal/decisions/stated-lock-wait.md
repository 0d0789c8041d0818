# The operator states the wait for locks

This replaces the inferred waits of [locks-across-replacement.md](locks-across-replacement.md).

## Problem

Release 0.3.0 inferred how long a successor must refuse locks: from key names, from the values of Kubernetes objects, from the TTLs
that a backup or survivor knew, from uncommitted entries, and from two delays in gossip. It had limits of 60 s, 5 minutes, 24 hours
and 100 years. Six tests still showed a second holder, and two more a name that could not be deleted or used.

No further patch can help. A backup is the same whether or not a lease of one hour was granted after it, so any inferred wait is either
too short for that lease or too long for every cluster without one. Only the operator knows the clients.

*Checked by a second developer:* a stated wait that is too short cannot be detected. The restoring cluster may have nothing but the file, which is the same with and without a later lease. For a forced recovery,
the catalog could know a bound if each longer lease waited for a write there. But leases must work while the catalog is down, and a recovery of the catalog loses the bound.
`LockReplacementTest.lockThatWasTakenAfterTheBackupHasOneHolderDespiteATooShortWait` is an expected failure.
A third developer agrees: the default already refuses every lease, and only a false statement gives a second holder.

## Options

| Option | Verdict |
|---|---|
| Grant a shorter TTL than the client asks for | npm's `etcd3` and Kubernetes ignore the granted TTL. |
| A maximum TTL | Kubernetes would not start with a default that is useful. |
| A default wait, with an option to lengthen it | The default is the guess again, and a wrong answer needs no mistake by the operator. |
| **Refuse every leased key until a stated wait has passed** | Chosen. A forgotten statement is an outage with its remedy in each error. |

## The mechanism

Every replacement is now: fence the old group, compute one `Waits` value, and commit it with the activation. `SuccessorWaits` has the rules.
A wait is none, unstated or running, and moves from a group to its seal, to the record of the free name, and to the next activation.

| Question | Decision | Reason |
|---|---|---|
| Does LeaseGrant work during the wait? | No, unlike other writes | Clients that count a TTL from their lock call, as python-etcd3's users do, would get a lock whose lease has nearly expired. A former holder could also renew a chosen lease id that another client is granted. |
| Do etcd calls block while no wait is stated? | No, they fail at once; they block only during a running wait | `etcdctl lock` has no deadline, and would hang without showing the remedy. |
| Does `namespace delete --lock-wait 1h` block the name? | No; only waits of up to 5 minutes do | That was the unusable name of 0.3.0. The catalog's primary counts the wait in memory and clears it once. A new primary counts it anew, which costs time and no writes. |
| A long lease is granted between the check and the seal | The seal reports it, and the next group inherits its TTL | A conditional seal would need a way back from "deleting". |
| A delayed statement | It names the group and the version of the wait | The group alone would let a delayed `0` undo a later `1h`. |
| A lost catalog had left a wait with a free name | Any name with a tombstone from an earlier catalog needs a statement | This replaces both gossiped delays. |
| The exemption of a restore after a sealed deletion | Names the group, works once, and never covers a group of an earlier catalog | A resumed deletion could otherwise give it out twice. |
| A wait that 0.3.0 began | At feature level 4 it becomes a running wait for all leased keys | Then one mechanism exists, and `set-lock-wait` can end a delay of years. |
| A rolling upgrade | Upgraded nodes refuse all three commands until every node is upgraded or removed | A catalog's primary of 0.3.0 ignores the statement and the wait in a record. Allowing the deletion of namespaces without sessions was rejected, because a lock can race the check. |
| A new group below level 4, as behind a broken link | Refused after 5 s | 0.3.0 kept the whole namespace down for the wait instead. |

The client checks the nodes' levels too when it sends a statement, because a node of 0.3.0 would drop the unknown field silently.

## Cost

- A restore or recovery script without `--lock-wait` leaves leases refused. So does a second restore from one file, a restore of an
  older release's backup, and the creation of a name that was deleted before a recovery of the catalog. In 0.3.0 these went on by themselves.
- Kubernetes writes no events or master leases during the wait, because nothing tells them from locks any more. Deleting its namespace needs a statement.
- Deletion, restore and forced recovery do not work during a rolling upgrade. Commands that reach only nodes of 0.3.0 keep that release's waits.
- A restart of all members starts a running wait again.
- A put of a leased key no longer matches key names and value prefixes. That gain was not measured.

| Lines | Added | Deleted |
|---|---|---|
| Catalog, state machine, gossip and shared rules | 886 | 816 |
| `legacy`, to replay levels 1 to 3 | 130 | 21 |
| Schemas | 90 | 28 |
| Command, client and monitoring | 486 | 48 |
| Tests and test tools | 1,302 | 870 |

The design was expected to save several hundred lines, and saved none. The inference went, but the statement, its inheritance through
free names, the exemption and the refusals during an upgrade took its place. What shrank is the number of rules.

## What failed

- The wait for the new group's level first ended as UNAVAILABLE. The forwarding node repeated it until its deadline, so the operator got
  an unknown outcome instead of the reason. A group that answers at a lower level now fails the command for good.
- The first draft checked the catalog's level only when a deletion began. A deletion that 0.3.0 had accepted could then be finished by
  an upgraded primary, which leaves a long wait in the record, for a primary of 0.3.0 to ignore. The seal now waits for the level too.
- The simulator's phase `REPLACEMENTS` first drew TTLs of up to 15 s. Most locks had expired before a lost group was recovered, so
  a build that ignores running waits failed only 2 of 20 seeds, and one that ignores unstated waits 1. With TTLs of up to 45 s they fail 8 and 3.
