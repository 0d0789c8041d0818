# Session expiry across view changes

From feature level 4, [renewal-records.md](renewal-records.md) keeps deadlines across a view change and shortens the wait after a revocation. The marks
described here remain as the bound when members keep restarting.

**Problem.** A renewal writes no log entry, so a new primary must assume that each session was just renewed. If views
change more often than the TTL, a dead owner then keeps its shards forever. Logged wall-clock deadlines would instead
expire every session after an outage.

**Options, reasoned and not built.**

- Log every renewal: 12,000 more writes a second for 40,000 sessions with a TTL of 10 s.
- Log that a session is overdue after a fraction of its TTL. The fraction must exceed the renewal interval, a third of
  the TTL, and views shorter than that fraction never mark anything.

**Choice.** The first entry of a new primary marks *all* sessions idle at the current value of a replicated serving
clock. The renewal of an idle session is acknowledged only after a log entry clears the mark, so a session that is
still idle at the next view change keeps its deadline. While idle sessions exist, the primary logs the clock after
100 ms and then at intervals of a quarter of its time in service. A view change costs at most one entry per session,
plus those clock entries; steady state costs none. While the log is full, the first renewal after a view change gets
`OVERLOADED`, but it still extends the primary's deadline.

**Bound.** A dead session lives for at most one TTL before the first view change, and one TTL of logged serving time
after it. Each view loses the time since its last clock entry: at most 100 ms or a fifth of the view, plus a tick and
a commit. Views shorter than 100 ms make no progress.

**Outages.** The serving clock advances by at most 200 ms for one pause of the primary or one unanswered confirmation.
The primary probes its quorum every quarter of the shortest TTL, and again before each expiry entry. Without the last
probe, an isolated primary would leave expiry entries in its log that commit when the quorum returns.

**A renewal behind an appended expiry** can neither succeed nor fail, because a view change may keep or drop the
expiry. It is logged after the expiry and answered from the result. Revocations and seals are treated alike.

**The wait after a revocation** is real time, not serving time. Every replica starts a local timer when it applies the
revocation, which is after the commit, so a view change does not restart the wait. Only a replica that was restored
from a snapshot starts again.

**Evidence.** `SessionTest` fails under each of three mutations: acknowledging the renewal of an idle session without
a log entry, ignoring an appended expiry, and restarting deadlines in each view.
