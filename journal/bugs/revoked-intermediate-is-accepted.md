# A revoked intermediate or an expired root was accepted

**Found by** an independent tester (a model), in 0.4.0. Python's gap was a recorded limit. The test for the fix found Go's.

| Program | Accepted | Cause |
|---|---|---|
| Nodes, Java | A revoked intermediate of the CA file, if the peer did not present it | Only the presented chain was checked. |
| Nodes, Java | An expired root | PKIX ignores the validity of a trust anchor. |
| Python | Each revoked intermediate | Only the leaf was checked. |
| Node | A revoked intermediate that followed an expired one with the same key | `issuerCertificate` is the first with a matching name, not the verified one. |
| Go | A revoked root above an intermediate of the CA file | The chain ended at the intermediate. |

**Fix.** Each program checks all presented certificates, and each CA of its file above them. Java passes only the valid CAs to PKIX, and includes them in the expiry that closes a connection and that a node warns of.
Python uses the private `get_verified_chain`, which 3.10 and later have. It can check no signature, so above that chain it refuses a name only if all CAs with that name are revoked.

**Cost.** A cluster whose CA has expired stops working, and its nodes do not start. With several CAs in the file, a connection can take one more check of a signature.

**Tests.** The conformance case `certificate-chains`; `RevocationTest.revocationOfACaAppliesToHoldersThatDoNotPresentIt`.
