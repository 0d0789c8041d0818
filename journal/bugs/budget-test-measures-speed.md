# A test of the etcd API's budgets measured speed

**Found by** CI on a machine that ran at half its speed: `EtcdBudgetTest.concurrentLargeReadsAndWritesAreAnsweredOrRefused` got `etcdserver: no leader` from a single node.

**Cause.** The test queues 80 reads of 3 to 4.5 MB on a node with a 128 MiB heap and only the C1 compiler, and accepted only a result or a refusal for a budget. On a busy machine the last
read ends after 3.7 to 5.0 s. After 7 s the node gives the documented error for a namespace that is too overloaded to answer in time. With that timeout set to 2 s, 6 of 6 runs failed in the same way.

A first guess was that the calls had been refused for buffers, and that the client forgot this reason at its next success. Keeping the reason changed nothing, so that change was undone.

**Fix.** The test repeats a call that has timed out, unless that error came within half of the timeout. Every call must still end with a result or a refusal that names a budget, and some must be refused.
