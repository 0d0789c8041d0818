# A client that also deleted keys exceeded the write rate, and starved the others

**Found by** an independent tester. At `--writes-per-second 50`, a client whose 32 threads each put and deleted a key made 454 to 1,027 puts a second, and every put of four quiet clients timed out.

**Cause.** An unlimited write must follow its client's waiting writes, so it admitted them without tokens. Their debt went to the namespace's bucket, where it was capped at 5 s.
The bypass was therefore unbounded, and clients without deletions never got a token.

**Fix.** The debt belongs to the client, which pays it with its next turns. While it owes tokens, its unlimited writes wait behind its limited ones.

**Cost.** The second resignation of a client that exceeds the rate waits for that client's earlier puts.

**Replaced** by [a shared reserve](new-clients-exceed-write-rate.md).

**Test.** `NamespaceLimitsTest.deletionsLetNoPutsOfTheirClientBypassTheWriteRate`.
