# An overloaded loop refused its own catalog operations

**Found by** a developer (a model), in the log of a simulated [overload with values of 6 KB](overload-with-larger-values.md).

**Symptom.** A catalog task failed once a second until the overload ended, 11 s later, with "the event loop is behind its sockets".

**Cause.** A loop that reads late refuses new requests, and a refused client goes first when it returns. Each call of the control plane is a new caller, so it never did.

**Fix.** That refusal spares the control plane, which has no socket to relieve. Its calls still take turns, and are still refused after a long wait. This was not run on real processes.

**Test.** `RequestQueueTest.loopThatIsBehindItsSocketsServesItsOwnControlPlane`.
