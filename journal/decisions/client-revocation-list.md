# Revoked nodes and clients

## Problem

A client accepted a revoked node certificate, and sent its token to whoever held that key.

## Why no server can fix it

A client that starts sees only the CA and the certificate. An impostor with a stolen key presents the same bytes before and after the revocation, and can keep the client from reaching any honest node.
A list that nodes push would help only clients that have met an honest node since. So the client needs a source of its own.

## Options

| Option | Result |
|---|---|
| OCSP | Already possible, but it needs a responder, affects the whole JVM, and makes each handshake depend on it. |
| An X.509 CRL | Standard, but signed and expiring. The built-in CA would need a new command and a periodic job, and a local file needs no signature. |
| **A file of serial numbers** | Chosen. They are the numbers of the access file, and `openssl x509 -serial` writes a valid line. |

The file is reloaded with the CA file. A change creates a new TLS context, because a resumed session skips the trust manager. Numbers accumulate, so a file that is empty while it is rewritten trusts nobody again.

## Cost

One more file read per connection, if the option is used. Without a list a client trusts a revoked node until its CA leaves the CA file; the guarantees state that limit.

## Open connections

| Option | Result |
|---|---|
| Close all connections at each change of the files | Needs no second verification. But one new serial number would make every worker of a fleet repeat its handshakes within a second. |
| Also close at the certificate's expiry | Not done. After a renewal, all connections from before it would end in the same second. |
| **Check the stored chain after each change** | Chosen. Only the connections to the revoked node end. |

Java and Go verify the chain again. Python and Node cannot run the verification outside a handshake, so they look for a revoked serial number and for a removed CA.
Go, Python and Node poll the files' metadata, not their contents: in Python each system call can cost the event loop a wait for the interpreter lock.
