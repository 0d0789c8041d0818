# An etcd call that reaches its deadline can end as CANCELLED

**Found by** an independent tester (a model), who gave it as a lead.

**Symptom.** Some gRPC calls ended with `CANCELLED` at their deadline, where the guide promises `DEADLINE_EXCEEDED`.

**Cause.** At the deadline the node reset the stream with `CANCEL`. A client whose own timer had not fired yet reported that reset.

**Fix.** The node sends trailers with `DEADLINE_EXCEEDED`. It still resets a stream whose client has received only a part of a message, because trailers cannot follow that.

**Tests.** `GrpcConnectionTest.deadlineEndsTheCallWithItsStatus`, which replaces a test that expected the reset.

**Cost.** None known.
