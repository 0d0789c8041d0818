# Clients miss a revocation beside a CA of the same name, or after a carriage return

**Found by** a review of the previous fix of revocations, with each client as a process against a mock server and certificates from `openssl`.

**Symptom.** The CA file had an intermediate, its revoked root, and another root of that name. The Python client sent its token; also if the other root was a renewal with the same key.
Go and Node sent theirs if a list's lines ended with a carriage return alone, and a comment came first. Java refused to start with U+0085 or U+2028 in a comment.

**Cause.** Python found the CAs above the verified chain by name, and preferred one that was not revoked. Go and Node took the whole file for one comment. In Java's pattern, `.` matched no line separator.

**Fix.** Python compares key identifiers, and counts every CA that matches. Without identifiers, the name alone makes a CA's revocation apply. All four clients end a line at CR, LF or both.
Refusing at any revoked CA of the name was rejected: it would break the replacement of a CA by one with the same name.

**Tests.** The conformance cases `certificate-chains` and `credential-files`.

**Cost.** Python searches the DER for two extensions, because its `ssl` module does not decode them.
