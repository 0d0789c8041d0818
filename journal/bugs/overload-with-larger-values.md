# An overload with values of 6 KB costs grants and starves clients (open)

**Found by** the [runs of the request scheduler](../decisions/request-scheduler.md#real-processes): three nodes share one core, and 2,100 clients with a TTL of 2 s offer 70,000 calls a second, ten times what the nodes serve.

**Symptom.** Two further runs lost 55 and 0 grants, and single clients had no success for 8.0 and 9.0 s.

**Cause.** The loss followed collections of 190-205 ms on two nodes at once. A pass over the sockets then took up to 840 ms, and a forwarded renewal 1,154. During such a pass the node refuses nearly everything,
and a refusal costs a read and a send. A refused client pauses for up to 2.5 s, so a few refusals in a row starve it.

## Attempts

The simulator had 90 clients, and 18 more that only renew. The nodes serve about 900 calls a second. Each cell has the lost grants of three seeds.

| Variant | 10,800 calls/s: busy; idle workers | 32,400 calls/s |
|---|---|---|
| Unchanged | 4, 0, 6; 5, 0, 4 | 22, 19, 77; 15, 15, 18 |
| Sockets whose last four requests were renewals or pings are read first | 11, 1, 9; none | 64, 56, 55; none |

That protects idle workers, but the busy ones lost as many more. Their hedges take connections that also carry calls. On real processes, one request instead of four lost 9 grants.
With four, the run lost over 3,000 while the generators' own loops were 5 s late; whether the change caused that is not known. It was not kept. It might pay if a client's hedge always had a connection without calls.

Giving a returning client the short delay also when its call was late in the socket halved the goodput, and over 100 of 270 loads had no success at all.

The table's runs also corrected the simulator, which charges an event's CPU time at its start. An event of 200 ms therefore looks like starvation, and changed views under this load. That correction was not kept either.

**Test.** `ClusterOverloadTest.suddenOverloadWithValuesOfSixKilobytesCostsNoGrant`, an expected failure.
