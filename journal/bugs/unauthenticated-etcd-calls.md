# A client without a credential blocks the etcd API and floods the log

**Found by** an independent tester (a model), on real processes.

**Symptom.** Three connections with 16,000 empty Authenticate calls each made most puts of an administrator fail. 1,000
malformed messages logged 7 MB.

**Cause.** Authenticate had the priority of short calls, which may fill the budget. gRPC logged each exception of a
marshaller.

**Fix.** Connections without a credential use only their own sixteenth of the budget, and `UnauthenticatedConnections`
closes the one that holds the most. While buffers are short, any connection may have only 128 calls without a message.
Requests are parsed outside gRPC, and a malformed one gets `INVALID_ARGUMENT`. gRPC's own log is limited to one record
in 10 s.

**Failed attempts and alternatives.** A separate budget with refusals alone would let the same client block everyone who
uses a password.

**Tests.** `UntrustedCallerTest` and `EtcdBudgetTest.malformedAndOversizedRequestsGetErrorsAndDoNotFloodTheLog`.

**Cost.** None.
