# Clients accept a revoked node certificate

**Found by** a model that compared the documentation with the promises, and shown by a test on real processes.

**Symptom.** A client sends its token to a server that presents a revoked node certificate.

**Cause.** Revocations are in the access file, which only nodes read. A client has the CA file alone.

**Why it is open.** A new client must decide before it has talked to any node, and the first server that it reaches can be the
impostor. Its only inputs are then the CA file and a certificate that the CA has signed, and a revocation changes neither. So no change
of the nodes can fix it: clients need a revocation list of their own, which is a new feature. Replacing the CA removes the certificate's
validity for all clients.

**Attempt with the JDK's settings.** The client validates through the JDK's PKIX trust manager, so its standard revocation check applies. With `com.sun.net.ssl.checkRevocation`,
`ocsp.enable` and `ocsp.responderURL`, and `openssl ocsp` signing with the cluster's CA, `viewstamp status` of 0.2.0 accepted a valid node and refused the same node once it was revoked.
The manual now gives these settings. They cannot be the default: they affect the whole JVM, and without a responder every handshake would fail.

**Tests.** `UntrustedCallerTest.clientSendsNoTokenToAServerWithARevokedNodeCertificate` is expected to fail.
