# The JSON gateway stored other bytes for invalid base64

**Found by** an independent tester of 0.4.0: `{"key": "foo", "value": "42"}` got 200, and stored the key `7e 8a` with the value `e3`. etcd answers 400.

**Cause.** Jackson's decoder made the padding optional and skipped spaces, so most plain text decoded.

**Fix.** The gateway removes line breaks, as Go's decoder does, requires a multiple of four characters, and uses the JDK's strict decoder.

**Cost.** A client that omits the padding is refused, as by etcd 3.4. A value is held as text while it is decoded.

**Tests.** Four rows of `EtcdGatewayTest.invalidRequestNamesItsCauseAndChangesNothing`; the comparison with etcd has a key with line breaks.
