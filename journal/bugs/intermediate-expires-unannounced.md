# An intermediate certificate expires without a warning

**Found by** an independent tester (a model), on real processes.

**Symptom.** With leaves valid for a year and an intermediate for 45 s, the metric showed 364 days until all handshakes
failed.

**Cause.** The warning and the metric used the leaf, and the verification the whole chain.

**Fix.** Both use the earliest expiry in the node's certificate file.

**Tests.** `CertificateExpiryTest`.

**Cost.** None.
