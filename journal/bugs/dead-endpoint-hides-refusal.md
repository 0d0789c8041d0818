# A command's timeout named a dead endpoint instead of the cause

**Found by** an independent tester (a model). `force-recover _catalog` lacked a third live node, but 6 of 14 calls ended with only `Connection refused`.

**Cause.** The client reported the failure of its last attempt, whichever endpoint that went to.

**Fix.** The timeout names the latest refusal by a node first, and then the last attempt's failure.

**Test.** `RoutingTest.adminTimeoutNamesTheLatestRefusalAfterAConnectionFailure`.

**Cost.** The message is longer. The command still retries until its timeout, because a dead node may return.
