# `namespace delete` succeeded while the namespace served

**Found by** an independent tester (a model). A forced recovery during the deletion's wait revived the keys, and the deletion then
reported success. The runbook's "delete and restore" hung for a namespace without a survivor, and `force-recover` called an empty
namespace recovered.

**Cause.** The recovery dropped the record's `deleting` flag but kept the deletion's token, which counted as proof of completion.
A deletion always needed a seal, which a lost group cannot log.

**Fix.** Once the seal is recorded, the deletion ends without the group, and a forced recovery finds no namespace. Before that, a
forced recovery cancels the deletion, which fails. A group with more than f known losses is deleted without a seal, after the wait
of a forced recovery. `force-recover` says when no key has survived.

**Tests.** `NamespaceDeletionTest`.

**Cost.** Deleting a lost group takes at least 63 s, and its successor's tokens rest on the wall clock.

**The first fix waited only 63 s while the lost group's survivor was down,** and an independent tester (a model) got a second holder of
a lock with a TTL of 180 s. The deletion now needs a survivor, or the removal of all absent members, as a forced recovery does
(`lostGroupIsNotDeletedWhileItsOnlySurvivorIsAbsent`).
