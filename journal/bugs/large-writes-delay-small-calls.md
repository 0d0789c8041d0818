# Hundreds of clients with one large write each delay small calls (open)

**Found by** an independent tester (a model), before the release of 0.5.0.

**Symptom.** 500 clients each kept one put of 1 MiB in flight, on nodes of one core. Other clients' small puts took up to 10 s and gets up to 6.4 s, and 8 and 17 calls failed in two runs.
No grant was lost. Release 0.4.0 had 38 failures, and lost 4,484 grants.

**Cause.** `RequestQueue` removes an emptied backlog together with its deficit, so a client with one request at a time gets a whole request in each round, whatever its weight.
In a unit test such a client got 15 times the weight of a client with small requests. The tester also saw `RequestLimit` refuse the small calls.

**No fix was tried.** It was found minutes before the release's last changes, and a change of the scheduler needs the overload runs again.
A request could wait for as many rounds as its weight needs, before its dispatch.

**Test.** `RequestQueueTest.callerWithOneLargeRequestAtATimeGetsNoLargerShare`, an expected failure.
