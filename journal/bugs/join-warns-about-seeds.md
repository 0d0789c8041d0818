# Every new node warned that it had the wrong seeds

**Found by** an independent tester (a model), in the logs of real processes. Each of four nodes that joined a cluster of one logged that it joins `only through its own seeds`, which the runbook explains as a wrong configuration.

**Cause.** The seed calls the new node back at once, before it has that node's [seeds hash](../decisions/disk-identity.md), and before the node has a cluster id. The refusal is harmless, since the join continues on the node's own connection.

**Fix.** The node warns only once such refusals have lasted 2 s. A cluster that it really refuses keeps calling.

**Test.** `PeerIdentitiesTest.refusedInvitationsAreReportedOnlyOnceTheyOutlastAJoin`.
