# A refused etcd watch is silent, or ends its whole stream

**Found by** an independent tester (a model), on real processes.

**Symptom.** (1) A python-etcd3 watch that the budget refused looked established, and delivered nothing. (2) Watch 16,385
of a stream ended all the others.

**Cause.** (1) The refusal was one response with `created` and `canceled`. python-etcd3 ignores `canceled`, and by its source
npm's `etcd3` creates no further watch after it. (2) A native connection had a limit of 16,384 streams, which all etcd clients of
an event loop shared, and its refusal failed the call.

**Fix.** (1) A valid watch without room is created, and then cancelled as compacted at its own start revision, with the reason.
(2) The limit per connection is gone; the namespace's limit and the memory budget remain, and refuse only the one watch.

**Failed attempts and alternatives.** By their sources, `compact_revision` in the `created` response makes python-etcd3 wait
forever, and a second response for the id -1 throws in npm's client.

**Tests.** `EtcdBudgetTest.watchesAndStreamsBeyondTheBudgetAreRefused` and `StreamLimitTest`.

**Cost.** The Go client and jetcd report such a watch as compacted, without the reason.
