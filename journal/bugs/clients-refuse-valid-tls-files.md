# Python, Node and Go refused valid TLS files

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** Python and Node could not connect if the CA file held only an intermediate. Go refused a file with a byte order mark.

**Cause.** By default OpenSSL needs a self-signed anchor. Go's `encoding/pem` skips a block that follows a mark.

**Fix.** `VERIFY_X509_PARTIAL_CHAIN` and `allowPartialTrustChain`; Go removes the marks.

**Cost.** None. Node.js ignores the option before 20.18 and 22.9.

**Tests.** The conformance cases `certificate-chains` and `credential-files`.
