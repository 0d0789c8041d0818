# A few clients on slow links postponed every expiry

**Found by** an independent tester (a model), before the release of 0.5.0.

**Symptom.** On idle nodes, six clients with a round trip of 800 ms and a TTL of 2 s only held sessions. A killed worker's shards moved after 62 s instead of 2 s, also with 0.4.0.

**Cause.** Each renewal with a `delay_millis` of 500 counted as evidence that other renewals wait for the service. With a round trip above a third of the TTL, every renewal reports such a delay.
But it is the delay of the acknowledgement. The renewals leave at a fixed rate, so they arrive at their usual intervals, and no session is near its expiry.

**Fix.** The delay counts only if a renewal of one of its sessions has arrived 500 ms late within it. Only the primary sees all renewals of a session, so backups no longer judge them; they still report their loops and handshakes.
The condition covers the whole delay because TCP delivers held renewals in a burst: the first has the long gap and reports no delay, and the later ones report it without a gap.

| Attempt | `manyClientsOnSlowLinksDoNotPostponeExpiry` |
|---|---|
| Only the excess over a connection's recent peak delay counts | Failed for 2 of 6 seeds. A slow client moves from member to member, and each new connection has no peak. |
| A peak per session with a long half-life. Not built. | It would ignore the second of two overloads. |
| **The gap between arrivals** | Passed for 6 of 6 seeds, with ten clusters each |

In the tester's script, on real processes, the shards moved after 2 s.

**Cost.** 8 bytes per session on the primary. Late renewals at a backup no longer postpone expiry in that node's other groups. Clients whose links stall again and again still postpone expiry, as documented.

**Test.** `LateRenewalTest.manyClientsOnSlowLinksDoNotPostponeExpiry`. `renewalsThatArriveInBurstsPostponeTheExpiryOfAnotherWorker` fails if renewals are no evidence at all.
