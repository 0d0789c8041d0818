# Large responses on a slow link cost a live client its leadership

**Found by.** A developer (a model), as the rest of [the same bug with large requests](burst-costs-leadership.md).

**Symptom.** The link of a leader with a TTL of 10 s slowed to 400 KB/s. It lost its leadership after 6 to 23 s with reads of 500 KB or 20 KB, with lists,
with watches, and with a mix of them. Three watches sufficed when only one node was reachable.

**Cause.** A client cannot know the size of a response in advance, so no window bounds the backlog of a connection. A late renewal went to a second member,
but so did the late reads, and then both connections had a backlog.

**Fix.** A renewal that has waited for an eighth of the TTL is also sent on a connection that carries only renewals. The client opens one only if a
member's connection has meanwhile moved a large frame or a batch of calls, so a paused or slow node gets no additional handshakes.

Reserving one member for renewals was rejected: it fails when one node is reachable, and several namespaces could reserve all nodes. Replacing the
connection for each renewal was rejected too, because a frame that takes longer than a third of the TTL would never arrive.

**A second cause,** found by reading: a member at its limit of streams refused the stream of grants, as after a failover, and the client then ended the session.
A session that only leads now continues without the stream. One that awaits grants reopens it with each renewal, and ends at the fourth
refusal in a row, since it would otherwise keep grants that it does not know of. Refusals within a quarter of the TTL count as one, because a tester saw that each
campaign opens the stream too.

**Test.** `SlowLinkTest.renewalBehindABacklogGetsAConnectionOfItsOwn` and the three cases after it; `GrantDeliveryTest.streamLimitAfterAFailoverDoesNotEndALeadership` and the three after it.

**Cost.** A client used to have at most one connection per node. It now has a second one for as long as its renewals are late behind a backlog.
A link whose own queue delays all connections by about half a TTL still ends a leadership.
