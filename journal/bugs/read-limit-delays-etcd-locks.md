# A read limit delays the grants of etcd locks

**Found by** an independent tester (a model), with `--reads-per-second 10` and 300 pending gets on the same etcd port.

**How it showed.** One of four uncontended Lock calls had no answer after 15 s; without the limit each took at most 0.16 s. `etcdctl lock` took 6.9 s.

**Cause.** A waiter learns of its grant by reading its predecessor, and that read needed a token. The etcd connections of an event loop share one native client, so the read also had no turn of its own.

**A failed attempt.** I exempted reads of the last key before a create revision in `RateLimits`. In the simulator such a read still timed out when its client had 50 refused gets.
My explanation, which I did not confirm, is that the client holds back all its reads after refusals. So the etcd API would also need a queue of its own for these reads, as `WriteClass` gives to writes.
The Go client's mutex ends with a plain get, which only a turn for each etcd connection would help.

**Test.** `NamespaceLimitsTest.exhaustedReadRateDelaysNoWaiterOfAnEtcdLock`, an expected failure.

**Later.** The reads of etcd locks and leases no longer count toward the read rate (`LimitedRequests`), and that test is an ordinary one.
