# One refusal of the stream of grants ended a Go, Python or Node session

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** The access file lacked a client's right for 2 s, and its session with a TTL of 10 s ended after 1 s. A member at its limit of streams had the same effect.

**Cause.** Every failure of that stream ended the session.

**Fix.** The client opens it again ten times, a tenth of the TTL apart. The end of the session or the namespace still applies at once.

**Cost.** A new grant or a release request can stay unreported for one TTL.

**Test.** The conformance case `refused-grant-stream`.
