# Logged allocations, receive windows and unloaded members

This replaces the admission of [budgets.md](budgets.md) and of about fifty fixes to it. The division of the heap stays.
[The limits of a load](load-limits.md) have changed since.

## The problem

A primary admitted each write against the last heartbeat of each member, so every member had to protect itself against primaries that
could not know. It decoded each received entry twice, estimated its effect with a key lookup, and cut entries out of Prepare, NewState and StartView
from outside `replication`. Five kinds of token bucket applied to a put, with two node-wide monitors per member. Every group measured itself every 20 ms.

- A profile of `capacity` gained 13% without that accounting, and the estimate of the stored log took 8% of a restart.
- Ten tests were expected to fail. The worst: a member that lacked the memory for committed entries could not enter a view, so one crash stopped its group.
- Each fix added an exception to an exception, such as an allowance for deletions that was then divided into four.

## The design

Three things take memory, and each now has one owner.

| Memory | Bound | Owner |
|---|---|---|
| State, a function of the log | The logged `Allocation` | `Allocator` raises and lowers it; `AllocationLimit` enforces it in execution |
| Logs, queues and snapshots, which are local | The node's `ReceiveWindow` | `Backup` advertises it in PrepareOk; `WriteWindow` combines it on the primary |
| History, a function of the log but expendable | The smallest share among the members | `Compactor`, as before |

**Allocation.** The primary adds the length of a put to a counter, and compares state plus backlog with the allocation. It looks up no key.
At half a step from the limit it reserves the next step (16 KiB and a 64th) in the background, and logs it. A member with sixteen times that room in its last heartbeat is not
asked, so a cluster with room sends no message for it. If a member refuses, the entry names that member, and execution refuses growth. Execution knows
the real growth, so overwrites pass without any estimate, and a read is refused only if its branch runs. The entry has a second, higher limit for sessions, elections and locks.

**Writes that the primary cannot foresee**, such as a large result or a join behind a resize, used to need most of the estimator. Now execution answers `OVERLOADED`
*without consuming the request number*, as it does for a write that is out of order. The primary remembers the shortfall, and reserves it at the next attempt, which
then either fits or is refused for good. Clients needed no change.

**Receive window.** It has four values, not a byte credit: the room belongs to the node, so the credits of a thousand groups would each promise all of it. The ledger's
sums change with each 8 KiB of log, so the value is current to one message per loop. An open window has the old wire format. Clients wait 2 s for any backup, and then only for
those that a quorum needs. A backup with a narrower window than the group's is sent nothing, so it keeps its room for the day on which it is needed. A write that is not a put overtakes
the puts of other clients that wait.

**Unloaded members.** A member executes the allocation *before* the writes that use it. If it cannot take it, it drops the state and keeps its checkpoint and log, as
a restarted replica does before it has loaded. It votes and acknowledges, hands over the primary role, and asks for the primary's checkpoints to shorten its log. Placement replaces it.
This one condition replaces the filter, the estimate of the stored log, the ratios of heap to file size and the admission of downloads: loading is simply tried, and abandoned at the limit.

**No periodic visit.** Accounts change with their replica's own events. The history limit comes from a histogram. Only under pressure does the ledger list the groups with large logs or histories, to wake them.

**With 0.3.0.** Below feature level 4 nothing is logged or enforced. The new primary reserves in the same way, takes an old member's heartbeat as its answer and its window, and after a refusal refuses the
writes that enlarge a key or read a value. A new backup reports in the old format, drops entries at a closed window, and unloads once it has measured too much.

## What no server can fix

| Case | Argument |
|---|---|
| A list whose changed keys exceed the memory for history | The list must return the former value of each changed key, and may or may not ask for another page. Keeping them needs unbounded memory; stopping the writes makes any reader an outage. So the list fails. |
| A retry whose result was discarded on a full node | A deletion needs a registration and has a result, and must work on a full node. The client of an older result may be slow or dead. Keeping all results needs unbounded memory, so the oldest go. The write never executes twice. |
| Deletions after the last reserve of a log that no checkpoint can free | A registration for a deletion looks like any other, and each is a log entry. Only deletions that find a key, releases and registrations use that reserve, which is 3% of the heap and two WAL segments. Its size in registrations was not measured; the former allowance held 680. |

The first argument had been used for more than it proves. All four failing tests of lists overwrote *one* key, whose former value takes no more memory however often it changes.
`ListedRevisions` keeps just the first compacted change of each key after a listed revision, on each member that knows the pin. That fixed all four, and `ListingThrottle` is gone.
The cost: a list on a full node under writes to many *different* keys used to finish by slowing those writes for 30 s, and now fails.

## Options

| Option | Why not |
|---|---|
| Reserve whole quotas | 3.75 GiB per node for 100 MB of data |
| Log allocations from heartbeats alone | Three primaries spend the same room, and each node ends up unloaded for the groups of the other two. Heartbeats are used only far from the limit. |
| Log a flag "full", as etcd's alarm does | Keeps the heap estimates out of execution, but bounds nothing before the flag: one join adds 28 MB. |
| Put history into the allocation | It must yield to state, which needs a protocol that revokes allocations of idle groups. |
| Compact in execution | Bounds history deterministically, but a large deletion would end every watch before it is sent. |
| Drop the history of an unavailable group locally | A logged transaction can read a past revision, so replicas would diverge. The replica is unloaded instead, and only while it narrows the window. |
| A tree snapshot per list | Readers that want only a first page would take one each, and a backup lists an explicit, earlier revision. |

## Results

**Size.** The count covers `server.budget`, `server.capacity`, `statemachine.admission`, `statemachine.cost`, and the classes of either design outside them. Constants are the numeric `static final` fields.

| | Files | Lines | Constants | Expected failures |
|---|---|---|---|---|
| Before | 33 | 3,727 | 86 | 10 |
| After | 32 | 3,027 | 62 | 0 |
| New beside it: `ListedRevisions`, `PageRead`, `ReliefPlanner` | 3 | 374 | 5 | |

The estimate was 1,800 lines fewer. That is missed: with the new features and the edits elsewhere, all main code grew by 167 lines. The division of the heap, the disk budget and the history limits stay, and unloaded members are new.

**Throughput.** `bench capacity --duration 6s --warm-up 16s`, the saturated step only, alternately on an otherwise idle VM with 32 AMD EPYC cores. The two commits differ only in this change, and both have sleeping groups.

| Thousand ops/s | Pair 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Before | 574 | 834 | 878 | 927 |
| After | 738 | 888 | 921 | 1,104 |
| Gain | 29% | 6% | 5% | 19% |
| Stolen cores, before and after | 0.5, 1.8 | 0.6, 0.1 | 0, 0 | 0, 0 |

The new code won each pair, but the rate of both rose from run to run, and the new code always ran second. The medians differ by 6%, which is inside the range of the old code, so these runs do not establish the gain.
The profile's 13% was an upper bound that also removed `RequestQueue`. The estimate of the stored log is gone from a restart; the restart was not timed again.

**Heap and upgrade.** Three processes of 0.3.0 with 256 MiB were filled with values of 1,000 bytes until they refused, and upgraded one at a time. All 108,000 overwrites between the steps succeeded, every new key was refused, and no node exited.
After a full collection each node then held 168 MB for 133 MB of keys and values, or 1.26 times as much.

## Costs

- The figures of `HeapSizes` are now part of execution. A release that changes one needs a feature level.
- Below level 4, the results of the writes in flight are bounded only by the limit of 64 MiB per namespace, until the first refusal.
- An unloaded member downloads each checkpoint of its primary.
- A node gives up an idle group's primary only at that group's next write.
- If every member of a group is unloaded, it waits for memory, and `status` says so. A restart with the same heap can cause that only if all members stop between a deletion and its checkpoint, while other groups refill a nearly full node.

## Wrong guesses

- A window that closes at the last WAL segment seemed enough for the disk. One NewState has 4 MiB, and filled a small disk at once. A window that is not open now takes 128 KiB of a reply, and closes at two segments, as the WAL prepares one ahead.
- The first `WriteWindow` waited for any backup whose window had just narrowed, and so kept sending a backup that was megabytes behind until its window closed. It now waits only for one that is caught up.
- Requests for headroom were first limited to one per 20 ms. A burst into an idle group would then have passed one step per commit. The limit now applies only after a partial grant.
- The window counted the log since the last measurement of the disk, and so forgot what was still queued for the WAL at that moment. It now counts two intervals.
- Counting history toward the closed window would have kept out the compaction that frees it.

## Tests that changed

Tests that asserted the old mechanism now assert the new one: an undersized member is `unloaded` instead of behind, a list completes instead of ending after 30 s, and puts beside an unavailable
namespace succeed instead of being refused. Writes are no longer paced per 100 ms, so two bounds on history and log are checked 200 ms after a burst, with a bound on the whole heap before.
An independent reviewer (a model) judged two of the remaining limits merely hard, so they are known issues: a list could be served from a checkpoint on disk, and a deletion needs no logged registration.
At level 3 it found four of the checks of result bounds failing, one with 54 MB against 9.8 MB; those tests now run only at level 4.

The test of nodes that 0.2.0 has filled now ends its unlimited fill with a checkpoint: its log had a history that the later heap could never hold, which the old code loaded regardless.
The test of a full node beside larger ones ran with the balancer paused, so no balancer could have passed it; it now resumes the balancer. A test of the WAL's reclamation sampled one
random point of a sawtooth between 9 and 17 segments, and now requires the same bound at some point of the last cycle.

## The reviewer's four findings, closed

**Lists** [slow the puts again](../bugs/list-compacted-under-scattered-writes.md), but only where `ListedRevisions` is not enough.

**Registrations.** The argument above was wrong: a registration need not be logged before the write that uses it. While the window admits only releases, the primary answers it from memory with a random id
(`DeferredRegistrations`), and the entry of that client's first admitted write registers the id. A client whose write waits has logged nothing. Only one primary knows an id and it logs it once, so a delayed write cannot revive an evicted client.
A lost id gives `CLIENT_EVICTED`, which every released client handles. In `deletionFreesAnOvercommittedGroupAfterManyRegistrations`, 720 registrations now must add fewer than 20 entries.

| Option | Why not |
|---|---|
| The client marks a registration that is for a deletion | Released clients could no longer delete, and a deletion of an absent key would still register. |
| Deletions without a client id | A retry could execute twice, and delete a later key. |
| Defer every registration | Each failover would evict the clients that are between their registration and their first write, and report unknown outcomes for those writes. |

Below level 4 a registration is logged as before, because 0.3.0 cannot execute the new entry.

**Results below level 4.** Execution cannot refuse a result there, so `ResultEstimator` adds the values that a write may return to its reservation, if they exceed 8 KiB. It measures up to 256 records and bounds a larger range by the stored bytes.
The estimate is coarse: during an upgrade, a full node refuses a write whose large read is in the branch that does not run. The class goes when level 3 does.

**Logs of 0.2.0.** The load limit counted the history that a replay passes through. The release that wrote such a log held that history in the same heap and logged its compaction, so below level 3 only the state counts during a replay.
Later levels keep the limit, because a member that was absent replays history that it has never held. The test of those nodes has lost the checkpoint that it had been given, except for ephemeral keys: their unlimited fill leaves a history of over a quarter of the heap, which 0.2.0 would have compacted.
Exempting the history in a checkpoint too was tried and reverted, because it would also admit the download of one from a larger node.

**48 KiB per replica** stays, although an empty one has 18 KB: the first chunks and pages of a log grow to their full size with the first writes, which was measured as 31 KB, and accounts report changes only from 8 KiB on.
