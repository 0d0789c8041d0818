# Thousands of routers overloaded the members of a large set

**Found by** `bench fleet` on 30 machines, and a review (a model).

**Symptom.** Of 5,000 routers of a set with 65,536 shards, 1,499 got a table. In a later run, their updates were 25,000 messages a second while the group refused calls.

**Cause.** While owners kept changing, no two streams had the same revisions, so each encoded its own update. That lengthened the round over all streams, and with it the next updates.
A table completed only if it was the latest. Only the loops' CPU time limited the rate, although the network was slower.

**Fix.**

- A stream sends any recent update that starts at or before its revision and is mostly new to it, also an outdated one. A round over all streams then encodes about 16 updates.
- An update of one part shows one revision, so it completes a table although that is no longer the latest. The first table is never older than its request.
- `TransferPacer` allows 128 MiB a second. During an overload it allows a quarter, and 2,048 small updates a second. A stream that must wait first gets an empty update, so that its client stays.

**Test.** `OwnerStreamTest`: `observersShareTheirEncodingsAndCompleteTablesWhileOwnersKeepChanging`, `largeTablesArePacedAndDelayNoSmallChange` and `overloadedMemberSendsSeveralChangesInOneUpdate`.
With the first two parts and the limit on bytes, the full `fleet` carried its 5,000 routers. The limit on small updates came later.

**A mistake.** After a pass of several parts, the first version could complete the table with an update that was older than the last part, and so mixed two revisions. A tester (a model) found it.
A stream now accepts no update older than one that it has sent (`outdatedUpdateDoesNotCompleteATableWithLaterParts`).

**Cost.** Routers lag during an overload: by about a second with 2,000 per member.

**Remains.** A router completes no table while its changes per round exceed one part. That is 1 MiB, or 256 KiB for a client of 0.3.0. An entire table of 65,536 shards fits if its workers' names and instance ids total 500 KB.
