# Clients accept a revoked node certificate

**Found by** a model that compared the documentation with the promises, and shown by a test on real processes.

**Symptom.** A client sends its token to a server that presents a revoked node certificate.

**Cause.** Revocations are in the access file, which only nodes read. A client has the CA file alone.

**Why it is open.** A new client must decide before it has talked to any node, and the first server that it reaches can be the
impostor. Its only inputs are then the CA file and a certificate that the CA has signed, and a revocation changes neither. So no change
of the nodes can fix it: clients need a revocation list of their own, which is a new feature. Replacing the CA removes the certificate's
validity for all clients.

**Tests.** `UntrustedCallerTest.clientSendsNoTokenToAServerWithARevokedNodeCertificate` is expected to fail.
