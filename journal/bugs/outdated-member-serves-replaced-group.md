# A member of an earlier release served a replaced group with an upgraded member's help

**Found by** a model in a review, as an open case of [the replaced majority](replaced-majority-serves.md). A developer (a model) reproduced it with real
processes. One member of 0.2.0 and one upgraded member returned behind a partition. As the primary, the first served a stale read and acknowledged a write.
As a backup it served a stale read too, which was not known.

**Cause.** A suspended replica refused only its own clients. It still acknowledged a primary's entries and read rounds, and answered a backup's read rounds.

**Fix.** It drops its `PrepareOk`, `ConfirmViewOk` and `CommitNumber` to a node whose handshake announced a level below 3. The protocol tolerates any message loss.
Such a primary steps down, so the control plane can still use the group through an upgraded one. When the suspension ends, the replica contacts those nodes as after a reconnection.

**Still open, and no fix is possible:** the returning members of earlier releases are a majority of their group. They then need no message from a node of this release.

**Tests.** `ForcedRecoveryTest.unconfirmedBackupKeepsAPrimaryOfAnEarlierReleaseFromServingAReplacedGroup` failed before. It now imitates the earlier handshake, and not only
the gossiped level, and also checks reads. `PeerLevelsTest` covers level 2 and a backup's reads. `majorityOfAnEarlierReleaseRefusesClientsOfAReplacedGroup` is expected to fail.

**Cost.** In an upgrade while half of the nodes are dead, a group [waits](restart-waits-for-replaced-nodes.md) once a majority of its members is upgraded, even if its primary is not.
