# The test of `top` failed at random

**Found by** CI: `CommandsTest.topNamesTheBusiestNamespaceAndClient` read a client rate of 0.

**Cause.** The test sent requests until `top` named its namespace, stopped, and then required a positive rate of the namespace and of a client.
A node publishes its clients' rates at the end of a window of 10 s, independently of the namespace's rate. The namespace could thus appear first.
This comes from reading; the failure was not reproduced.

**Fix.** The test sends requests until one result has the name and both rates. It still fails if any of them is absent for a minute.
`MonitoringTest.reportsAnOutageAndItsEnd` had the same form: it waited for one metric and then sampled others. It waits for each.

**Review** by a developer (a model) who wrote neither change. The test of `top` is stricter: it now requires the namespace to be the first row. `MonitoringTest`
is as strict: no promise orders those metrics, and each must still become positive. It kept two single samples of the status page, [since fixed](races-in-process-tests.md).

**Cost.** The test can take one window longer. The product is unchanged.
