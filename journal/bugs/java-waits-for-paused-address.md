# A paused node failed the first calls of a Java client whose endpoint was a name for several nodes

**Found by** the developers (models), who compared the clients with [the fix of the other three](paused-node-blocks-shared-name.md).

**Symptom.** A name had two addresses, one of which accepted connections and did not answer. 4 of 12 `viewstamp put` commands failed, and none of 12 after the fix.

**Cause.** The client chose a random address, and waited for its handshake for longer than a call's default timeout.

**Fix.** If the first address sends nothing for 3 s, the connection repeats its handshake at the next. It does so once, so slow handshakes still complete.

**Cost.** With such a name, a node that needs over 3 s per handshake causes one more.

**Test.** `SilentAddressTest`.
