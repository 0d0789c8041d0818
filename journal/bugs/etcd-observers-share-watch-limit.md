# etcd observers share one watch limit, and then skip leaders

**Found by** an independent tester (a model), on real processes.

**Symptom.** With `--watches-per-client 10`, each of 40 connections with one Observe stream saw about half of 30 leaders, and none got an error.

**Cause.** Their watches had no `gateway_client_id`, so all counted as one client. After any refusal or outage the handler read the current leader instead of continuing at its revision.

**Fix.** An Observe counts for its connection, fails if its first watch exceeds the limit, and after a transient failure continues at its revision. Its later watches, those of waiting locks, and an etcd watch that the node reopens have `is_continuation`, which the limit does not refuse. A lowered limit used to cancel such a reopened watch.

**Tests.** `EtcdLimitsTest.observersCountForTheirOwnConnectionAndSkipNoLeader` and `observationBeyondTheLimitOfItsConnectionFails`; `EtcdWatchTest.onlyAReopenedWatchIsAContinuation`.

**Cost.** None known.
