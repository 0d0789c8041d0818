# Release tickets

## The problem

An etcd lock is a key `NAME/LEASE`, which is the same for each acquisition with one lease. A release that is delayed beyond its client's deadline can
therefore delete a later acquisition, and give a second holder. etcd does that too. 0.3.0 guarded against it optimistically: read the revision, confirm with
an HTTP/2 PING that the client still waits, and delete only what was not acquired since.

That guard starves, because any acquisition during the round trip fails it, and each fix for liveness weakened it. After one conflict it ignored plain puts, after two
it exempted ranges, and after three it ignored evicted detachments and made the primary refuse acquisitions. It also had to define an acquisition, and a read could never be one.
Three known issues with a wrong result and one with starvation remained. [The late Unlock](../bugs/etcd-late-unlock.md) and the files that it links have the history.

## The rule

A release first gets a *ticket* from the primary for what it deletes, then sends the PING, and then submits its command with the ticket.
The primary appends it only while it holds that ticket unused. Each etcd call has a `release_barrier`, is served by the primary, and is refused while
an overlapping ticket exists that was granted before the call's first attempt. The node repeats it.

Let release R be cancelled before call C begins. If R is submitted at all, its client acknowledged the PING before it cancelled, so R's ticket was granted before C began.

- C reaches the same primary. It waits until the ticket has ended. R is then dead, or in the log ahead of a write C, or executed before a read C.
- C reaches a later primary. That one accepts no earlier ticket, and has executed whatever survived of the earlier log before it serves.
- C reaches an earlier primary. A write cannot commit there, and a read cannot be confirmed.

No clock is involved: a ticket is valid for exactly as long as it delays others. Nothing is replicated, and nothing decides which call is an acquisition.

A deletion of keys that never had a lease needs no ticket. Its first attempt has `max_acquisition_revision`, which from feature level 4 fails for any key that has or may have had a session.
One number, the revision of the namespace's last detachment, replaces the two tables of 512 keys and three fields per session. After a detachment, each older key that was ever
rewritten therefore takes the slow path. Keys that look like those of the common recipes skip the first attempt; that guess affects only time.

## What changed from the first design

The first design was a FIFO lock on key ranges, with the waiting calls queued on the primary. Reading the client's code refuted parts of it before they were built.

| Part | Why it went |
|---|---|
| Waiting calls are parked on the primary | A parked write blocks its pipeline, which all etcd clients of an event loop share. A parked read fills the congestion window and marks its member as late, and a forwarded one would end all forwarded requests after 5 s. A refusal costs a poll of 1 to 50 ms, half the ticket's age, and a log entry for a write. |
| Calls wait in order | A call needs to wait only for the tickets that existed when it began: a later ticket has a later PING, so that release is concurrent with it. With a fixed barrier nobody starves, and all releases that arrive during one ticket are granted together. An exclusive lock would admit one release per PING. |
| A ticket delays everything until its release has executed | Only reads need that. A write can follow the release into the log. |
| Native calls wait too | A native write keeps its client's call order, so it would delay that client's resignations and campaigns. Instead a native put with a session ends the tickets for its key, and the release starts again. Native clients that keep doing so can make an etcd release fail without effect. |
| A ticket is identified by epoch and view | A random base for the numbers of each period as primary needs no argument that two periods never share a view, and keeps a ticket in one integer. |

Other options:

- **A logged intent before the PING.** Backups could then serve etcd reads, but each release would need two syncs, and expiry another entry.
- **Telling backups about tickets in the read round.** That couples replication to keys, for reads that go to the primary anyway unless a namespace has many clients.
- **A ticket chosen by the node.** The client hedges requests, and a late duplicate could revive an expired ticket. The node chooses only a request id, which lets duplicates share one ticket.

A confirmation of a read outlasts view changes. The ticket check therefore runs after the confirmation, and only on a serving primary. A check on arrival would let a primary that
has become a backup answer without knowing its successor's tickets.

## Stalled clients

A first ticket lasts 1 s, and that of a repeated attempt 4 s, so a client with a round trip of up to 3 s can release. A connection gets no ticket while its PING
is more than 1 s old, or after one that took over 3 s, until it has answered a PING without a ticket. A client that never answers thus delays its keys for at most 2 s per connection. A cancelled call returns its ticket at once.

## The upgrade from 0.3.0

Tickets begin at feature level 4, because the calls through a node of 0.3.0 have no barrier. Until then the log executes as in 0.3.0.

| Combination | Behaviour |
|---|---|
| A new node with an old primary, or with a new one below level 4 | The ticket request is refused, and `LevelThreeRelease` applies the guard of 0.3.0. It needs none of the enclosing comparisons and rewrites, which served levels 1 and 2. |
| An old node with a new primary | Its guard executes unchanged. |
| A guard that reaches level 4 late | It fails for every leased key, whatever its limit. |

Nobody delays acquisitions any more, so during the upgrade a release under constant conflicts can fail after 7 s without effect. One gap remains: a primary of 0.3.0 keeps a new
namespace at level 1 until it has heard from all nodes. A new node then lets recipe releases wait, but protects no short lease id, and does not rewrite a reacquired key. That gap was [closed later](../bugs/etcd-short-lease-below-level-three.md).

A cluster of real processes with both releases ran 30 late releases under an old primary, 30 under a new one at level 3 and 30 at level 4: five kinds, through each node, with the
acquisition through an old and a new node. None deleted the later acquisition, and each repeated release succeeded. Four clients made 5,701 acquisitions and releases without an error while the last two nodes were upgraded.

## Tests

Each rule was removed in turn, to see which tests notice.

| Defect | Scripted test that fails | The simulator finds it within 60 seeds |
|---|---|---|
| The PING precedes the ticket | `EtcdLateReleaseTest.pendingReleaseKeepsALaterAcquisition` | It has no etcd front end. |
| An expired ticket is accepted | `TicketTableTest.expiredTicketReleasesNothing` | Yes |
| A ticket of an earlier view is accepted | `TicketTableTest.ticketOfAnEarlierViewReleasesNothing` | Yes |
| A backup serves the read | `ReleaseTicketTest.readThroughABackupWaitsForATicket`, `TicketTableTest.readThatIsConfirmedOnAFormerPrimaryIsRefused` | Yes |
| A ticket ends at the append for reads too | `TicketTableTest.readWaitsUntilTheReleaseHasExecutedAlsoAfterTheLifetime` | Yes |

Without a defect, those 60 seeds and 400 others pass. The 400 had 6,579 executed releases, 3,034 refused ones and 21,038 refusals of later calls.

`frequentWritesOfALockKeyHoldUpNoCall` required a release to succeed although a put of its key was acknowledged during each PING, which is the bug itself.
`EtcdReleaseProgressTest` replaces it and the other tests of the conflict counts with concurrent writers, none of whose calls may fail.

## Cost

Three nodes and the load generator shared four cores of a busy 32-core machine, whose load average varied from 26 to 103. Each load ran for 2.5 s after a warm-up of 2 s, so the JVMs were far from warm.
The versions alternated three times. The control, whose path has barely changed, varied by 15% in both directions, so only larger differences mean anything. No call failed in either version.

| Rounds per second | 0.3.0 | Tickets | Ratio of each pair |
|---|---|---|---|
| Put, 64 clients (the control) | 3,929 / 3,745 / 3,982 | 3,319 / 3,696 / 4,474 | 0.84 / 0.99 / 1.12 |
| Get, 64 clients | 5,951 / 6,395 / 5,076 | 4,330 / 5,845 / 6,893 | 0.73 / 0.91 / 1.36 |
| Put and deletion without a lease, 64 clients | 2,517 / 2,459 / 2,399 | 1,938 / 2,699 / 3,951 | 0.77 / 1.10 / 1.65 |
| Lock and Unlock, 1 client | 146 / 162 / 166 | 138 / 223 / 238 | 0.95 / 1.38 / 1.43 |
| The same, 64 clients with a lock each | 1,533 / 1,335 / 1,199 | 1,181 / 1,666 / 1,402 | 0.77 / 1.25 / 1.17 |
| The same, 32 clients on one lock | 190 / 176 / 159 | 173 / 202 / 338 | 0.91 / 1.15 / 2.13 |
| Put and deletion with a lease, 1 client | 172 / 163 / 161 | 140 / 211 / 273 | 0.81 / 1.29 / 1.70 |
| The same, 64 clients | 1,549 / 1,562 / 1,604 | 1,303 / 1,933 / 3,289 | 0.84 / 1.24 / 2.05 |
| 32 clients create or delete four keys with one lease | 340 / 319 / 337 | 1,189 / 1,276 / 1,895 | 3.50 / 4.00 / 5.62 |
| 400 clients replace one range | 3,145 / 3,127 / 3,958 | 2,903 / 3,273 / 5,480 | 0.92 / 1.05 / 1.38 |

The contended transactions gain clearly. The 400 clients are about as fast as with the unguarded third attempt of 0.3.0, and are now protected.
By count, an Unlock replaces a confirmed read with an unconfirmed request to the primary, and a leased key of another name still costs a failed first attempt in the log.

`etcdctl check perf --load=l` asks for 8,000 writes per second, and both versions fail it on these cores. 0.3.0 reached 3,236, 3,335 and 3,103. The new build reached 3,354, 3,353 and 3,354, which is where
the test fills the default quota of 256 MiB, so each of its runs ended with refused writes.

kube-apiserver ran on one node, with 8 clients that each created, read and deleted objects for 5 s after a warm-up. In the first three pairs 0.3.0 ran first, and in the others second.

| Rounds per second | 0.3.0 | Tickets | Median ratio |
|---|---|---|---|
| ConfigMaps, which need no ticket | 356 / 261 / 220 / 411 / 348 / 364 | 317 / 237 / 181 / 376 / 275 / 394 | 0.90 |
| Events, which have a lease | 266 / 223 / 190 / 363 / 272 / 292 | 246 / 200 / 188 / 271 / 270 / 319 | 0.96 |

The new build was slower in five of six pairs for both kinds. That is within the noise of single runs, but may be a real cost of up to a tenth. Its cause is unknown: the build has other changes since 0.3.0 too,
and the load without tickets lost more. It needs a run on an idle machine.

A namespace without tickets pays one emptiness check per write and per etcd read. The lasting cost is that backups no longer serve etcd reads: one that receives such a read forwards it. These runs had too few clients to spread, so they do not measure that.
