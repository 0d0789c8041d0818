# Replaced members were not contacted once their names had other addresses

**Found by** an independent tester (a model). Empty nodes took the names of two dead members at new addresses. After a forced recovery the earlier nodes returned while the survivor was stopped.
After 20 s they still served a stale read, and lost a write.

**Cause.** [The pings to replaced members](removed-members-serve-replaced-group.md) go to names, and gossip kept one address for each name.

**Fix.** A node that sees a name change its address gossips the former one (`FormerAddresses`). The entry has the form of a node intent, because earlier releases reject a new kind.
The former addresses of replaced members receive the descriptors of their deleted groups. A ping would let the returning process take the name back, so this message is
one-way: neither side treats the other as a connected peer. The returning process then has no catalog, and answers `UNAVAILABLE`. An empty node at that address does not join.

**Limits.** The time until the first message stays open, as for a ping. A node of this release must have seen both addresses. A returning process that itself reaches a current node, or runs 0.2.0 or
earlier and connects back, can still supersede its successor, as any second process with one name does. In `DisasterRecoveryTest.returningMembersDoNotSupersedeTheirSuccessors`, which is
expected to fail, two do so, and both groups then report lost state. No fix was tried: a node may also return to an earlier address on purpose.

**Tests.** `DisasterRecoveryTest.replacedMembersWithReusedNamesRefuseClients` failed before, and also checks that the successors keep serving. See also its `emptyNodeAtTheFormerAddressOfAReplacedMemberDoesNotJoin`.

**Cost.** One small permanent record for each former address. After a forced recovery, the cluster keeps making up to two attempts a second to connect to each former address of its members.

**Replaced later** by [disk ids](../decisions/disk-identity.md), which also keep the returning process from taking the name back.
