# An invalid access file leaves revoked rights in force

**Found by** a model that compared the documentation with the promises, and shown by a test on real processes.

**Symptom.** An operator revoked a certificate and misspelled a key elsewhere in the same file. The nodes logged the error and kept
accepting the certificate.

**Cause.** A reload was all or nothing.

**Fix.** `AccessFileRevocations` parses each table of an invalid file alone. The previous policy loses the listed serial numbers, the
clients that the file no longer names, and the rights and tokens that a valid table omits. It gains nothing.

**Failed attempts and alternatives.** A first draft parsed the whole file, so any syntax error still cancelled every revocation. It also
kept the reduced policy after the earlier file was restored. A second version spared every client whose name occurred anywhere in an invalid table,
and an independent tester (a model) showed that the key `admin` then spared the client `admin`. Now only a table's header counts.
Refusing all clients would turn each typing error into an outage.
A client whose own table is invalid keeps its rights, because the intended ones are unknown.

**Tests.** `UntrustedCallerTest.revocationAppliesDespiteAnErrorElsewhereInTheAccessFile`, `AccessFileRevocationsTest` and
`ReloadableFilesTest`.

**Cost.** An invalid file is no longer without effect: a client that it omits by mistake, or after a truncation, is refused until the file is corrected.
