# Deadlines that survive a view change

**Problem.** A renewal writes no log entry, so a new primary started every TTL again ([session-expiry.md](session-expiry.md)).
A paused primary was worse: it returned as a backup, reported its own pause as a backlog of renewals, and so stopped the expiries
of its successor. With real processes and a TTL of 3 s, a silent worker's shards moved after 2.7 s without a fault, after 4.8 s
if the primary was killed meanwhile, and after 8.6 s if it was paused for 2 s. The target is the TTL and 500 ms. A revocation also waited a whole
TTL, so evicting a crashed worker made its shards move later: after 30.7 s instead of 16.9 s at a TTL of 20 s.

## Mechanism

1. The round that confirms a renewal carries a *note* with its session ids. Replication treats the note as bytes. A backup passes it to
   its state machine before it confirms. The primary's probes carry an empty note.
2. Each member keeps a *renewal record* in memory: for each session, its own clock at the last note that named it.
3. Once a new primary serves, it asks the backups for a *summary*: the age of each session's record. With f summaries it takes the
   youngest age of these and its own record, and moves each deadline back to that. Until then, the TTL counts from the start of the view.
4. The primary that applies a revocation limits the hold to the session's remaining TTL, and logs that limit for the other members.

## Safety

**Claim.** If a renewal r was sent at time t and acknowledged, then every quorum of summaries for a later view contains an age
of at most the time since t. The same holds for the request that opened a session.

r was noted after t by f+1 members while they were normal in r's view v. A summary for view w > v comes from a member that has
promised w, and so confirms nothing in v afterwards. The two quorums share a member, which noted r before it made its summary.
That member has either kept the note, or has restarted its record since, which counts as a renewal of every session. Nothing is
passed on from one view to the next, so any number of views may lie between v and w.

| Case | Why the claim holds |
|---|---|
| A renewal is sent to a backup | The backup forwards it, and only the primary acknowledges it. In a group of three, [these two are its quorum](renewal-connections.md#one-round-trip-for-a-forwarded-renewal). |
| Five members | Both quorums have three members. Each confirmation and summary counts once per member. |
| A round is lost, and a later one arrives | Read rounds are cumulative; note rounds are not. Each needs its own f confirmations. |
| The session is unknown to the member, or its id still names an earlier session | The later execution of its opening counts as a renewal. Until then it is absent from the summary, and an absent session has age 0. So no note for an unknown session is stored. |
| A session was never renewed | The new primary has executed the opening, after it was sent. |
| A member's state is being loaded, or comes from a snapshot | It drops notes and sends an empty summary. Its record restarts when the load ends. |
| Restart, recovery | The record restarts when the replica takes part in views again. The start of the process is too early: the process that it supersedes can confirm notes until then. |
| Reconfiguration | The record restarts with the epoch. Every renewal that the earlier epoch acknowledges was sent before the reconfiguration committed. |
| 0.3.0 members, and groups below feature level 4 | A primary sends notes from the moment at which it appends level 4, which all members then decode. So a renewal without a note was sent before that entry committed. A member's record restarts when it executes the entry, and its summary is empty until then. |
| A summary arrives late | Its ages count from its arrival. The primary's own record has the renewals of the new view, and the youngest age wins. |
| Clock drift | Only durations travel, rounded down, and the record's clock never runs faster than the monotonic one. A TTL is now measured in two parts, on two members, so the assumption on clock rates covers every member instead of the primary. |
| A revocation | The primary's deadline covers every acknowledged renewal, and none is acknowledged behind the revocation. Each member counts the limit from its own execution, which is later. |

## Live sessions

Safety alone would allow a mass expiry after every outage. Three rules prevent that.

- **The gap between two signs of a serving primary counts as at most a third of the shortest TTL.** A note is such a sign, and probes come every
  quarter of that TTL. A client that renews after a third of its TTL therefore has another third left after any failover. At a TTL of 2 s, the clock
  omits nothing of a failover of 167 ms, and at most 333 ms of one of 500 ms. A gap that is over 1 s longer is an outage, and counts as nothing.
  The grace after an outage stays. From feature level 5, only [the gaps that the whole quorum has](../bugs/record-mistakes-gap-for-outage.md) are omitted.
- **A note says whether its primary postpones expiry.** If the last one did, old ages may belong to renewals that waited in that primary's queues. The ages
  then [exclude that postponement](../bugs/postponement-restarts-ttl.md), and restart if it lasted over 1 s.
- **Evidence of a backlog counts only from the start of the member's view.** A deposed primary's pause is none, and neither is a late renewal in the view's first 3 s.

## Options

| Option | Verdict |
|---|---|
| Put the ids into the read rounds | Unsafe as it stands: a backup that confirms round 7 also confirms the lost round 6. Repeating all unconfirmed ids in each round grows with the round trip times the rate. |
| Send notes beside the rounds, outside replication | Unsafe: a note can arrive after the summary although its round was confirmed before. |
| Ask a quorum for the ages only before each expiry | Needs no large summary, but a member that restarts within the TTL then resets the deadline, and a revocation does not know the remaining time. |
| Real-time ages, ignored after an outage | Each member judges outages for itself, and a second view change just after one would expire every session. |
| Log the remaining TTL with the revocation | The primary must predict which sessions an eviction will select. The separate entry needs no prediction. |
| Delete the idle marks | They stay. If members restart more often than the TTL, every quorum has a new record, and only the marks bound a dead session's life. Groups at level 3 need them too. Both bounds are safe, so the earlier one applies. |

A summary lists at most 131,072 sessions, the late ones first, which keeps it below 2 MB. The others start their TTL again.

## What failed

- **A primary that was cut off from its backups, but not from its clients, still delayed the grant by 2 s** in the simulator. Two guesses came first: that
  its streams waited for a read timeout, and that it parked renewals after stepping down. Ending both at once on a member that reaches no quorum is right, but
  did not fix it. A trace showed why: a primary's node watches its backups only with slow heartbeats, so it serves on for 2 s. That had two effects.
  - Each live worker's renewal waited there for 500 ms before the client sent it elsewhere, which is exactly the delay that counts as evidence of a backlog.
    Capping the delay by the age of the view was not enough, because clients kept sending to the former primary. Late renewals now count from 3 s after the view's start.
    Late loops and handshakes count before that, and so does a backlog that the former primary had reported.
  - The successor's stream of grants stayed on that member, which answered every ping. The Java client now reopens that stream when another member reports the
    new view. Other streams stay, because a table of owners is expensive to move after a mere transfer of the primary.
  - Stepping down after 400 ms without a confirmation would fix both, but would turn every stall of the backups under overload into a view change.
- **The outage meter sampled every 500 ms,** so a failover of 500 to 1,000 ms counted as an outage at random. That was cheap while every TTL started again. It now samples each tick.
- **Evidence recorded just after the view's start.** A resumed process may read the new view before the tick that measures its pause. Evidence
  therefore needs 100 ms of the view before it, the shortest delay that counts.

## Evidence

**Real processes.** `bench ownership --small --ttl 3s --outage 2s`, without a warm-up, one run each on four shared cores. The figure is the p99 of the time
for which a silent worker's shards were unserved. It includes the phase of the worker's renewals, which varies by 1 s between runs. No run had a violation.

| Fault of the primary, half a TTL later | 0.3.0 | With records |
|---|---|---|
| None | 2,619 ms | 3,154 ms |
| Killed | 4,645 ms | 2,281 ms |
| Paused for 2 s | 8,446 ms | 2,439 ms |
| All packets dropped | 4,841 ms | 2,417 ms |

**Cost.** One namespace on three nodes, with a TTL of 2 s and a renewal every 667 ms. The primary was killed 1 s after one more session was opened and
left silent. These are single runs on the same four cores as the client, on a loaded machine. No renewed session ended.

| Sessions; per request | Version | Cores of the primary; of the backups | The silent session expired after | Slowest renewal in the failover |
|---|---|---|---|---|
| 100,000; 20 | 0.3.0 | 0.45; 0.05 and 0.14 | 3,316 ms | 428 ms |
| | With records | 0.41; 0.15 and 0.14 | 2,293 ms | 681 ms |
| 10,000; 1 | 0.3.0 | 0.24; 0.13 and 0.07 | 3,173 ms | 206 ms |
| | With records | 0.23; 0.10 and 0.11 | 2,191 ms | 271 ms |

Every backup now gets every renewal, and a renewal no longer shares a round with reads. The slowest renewal suggests that the summary and the reordering of
100,000 timers stall the new primary, on code that has not been compiled yet. That was not profiled; doing both in slices is the next step.

**Simulator.** With a TTL of 2 s and six seeds, `SilentWorkerTest` saw the successor's grant less than 100 ms after the TTL, unless the fault came 50 ms before
the deadline. Then the failover itself added 149 to 382 ms.

**Removed rules.** Each of 21 mutations fails a scripted test. One survived at first, the opening that counts as a renewal, because the test's
long gap counted as an outage. With backups that confirm notes without recording them, 6 of 200 random seeds fail, three of them on the invariant that no session ends before its deadline.

## Not solved

- A client without a standby connection learns of a new view only through its next late renewal. If the
  former primary is cut off from its backups but not from that client, its grant arrives up to 2.5 s after the fault. The Python client at first did not move its stream of grants either.
  [What remains of this](../bugs/new-worker-has-no-standby.md) is a client's first second, and 20 s after a failover in Java.
- A member that restarts or a reconfiguration shortly before a view change still starts the TTL again.
