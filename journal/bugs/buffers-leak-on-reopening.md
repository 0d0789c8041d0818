# A reopened node keeps some of its buffers charged

**Found by** an independent tester (a model), once, on real processes.

**Symptom.** After a failed sync under load, a node reported 12,275 `buffer_bytes` although all clients had exited.

**Cause,** by reading; the run itself was not repeated. Between the stop of a loop and the closing of its connections, frames are
still reserved but no longer handled. `RequestBuffer` remembered only the last reservation.

**Fix.** A reservation first releases that of the previous frame.

**Tests.** `RequestBufferTest`.

**Cost.** None.
