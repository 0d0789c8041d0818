# Which nodes confirm a restarted member

## Problem

A restarted replica [refuses clients](../bugs/replaced-majority-serves.md) until it knows that no forced recovery has replaced its group. Replies from a majority of the known
nodes sufficed, but that set could change after the restart. Three of six nodes that returned behind a partition served their replaced group as soon as an empty node joined them, and
the manual even recommended that. Conversely, [nodes that had been dead for months](../bugs/restart-waits-for-replaced-nodes.md) counted against the majority.

## Rules

1. At the first restart after its last confirmation, a replica durably freezes the known nodes with their [disk ids](disk-identity.md) (`ConfirmationQuorums`). Later joins, removals and restarts do not change them.
2. [All of them](#a-majority-is-not-enough) must reply, each with its disk or at its address, and so must every node that has become known since. `node remove --lost` replaces a reply if a majority has replied with the same disks.
3. A replica that was never confirmed, or has lost its state, freezes no nodes. It [adopts](#no-member-has-frozen-nodes) those of an unconfirmed member.
4. `confirm-restart` overrides the wait. It is bound to the processes that run when it begins.
5. The catalog's primary removes a node that has been dead for 72 hours and is a member of no group, while a majority replies (`DeadNodeRemover`).

## Options

| Option | Verdict |
|---|---|
| Freeze names only | An empty node with the name of an absent one counts, and has forgotten the recovery (`replacedGroupRefusesClientsAfterAnEmptyNodeTakesAKnownName`). |
| Count only the same disks | If half of the nodes are wiped while the others restart, no group has lost more than f members, all nodes run, and yet an operator is needed. Hence "all of them", as in a group recovery. |
| Drop a wiped node from the frozen set | Three of six become three of five. |
| A gossiped flag for nodes that have joined a confirmed cluster | A node that kept running on the wrong side sets it for any number of empty ones. |
| Let a new member freeze the nodes that it knows | The replaced group repairs itself onto an empty node, which knows the enlarged set, confirms itself, and then confirms the others (`newMemberOfAReplacedGroupDoesNotConfirmItAfterItsOwnRestart`). Hence rule 3. |
| Store the unconfirmed groups instead of the confirmed ones | A replica can be durable before its record, and would count as confirmed after a crash. |
| One frozen set for the whole node | A group that was confirmed meanwhile would later be judged by an older, smaller cluster. |
| Any node removes dead ones | A rebuilt catalog takes a removal to mean that the node's groups are gone, and would free their names (`nodeThatARebuiltCatalogAwaitsIsNotRemoved`). |
| Store how long a node has been dead | Needs the wall clock or a periodic write. Without it, a restart of the catalog's primary only postpones a removal, so it was not built. |

## A majority is not enough

Take nodes A, B and C, where A and B are down. In one execution C dies too. In the other, C force-recovers the group on new nodes, and is then cut off. A and B restart with the same disks and
receive the same messages, which is none from anybody else. If they serve, they are wrong in the second execution. If they wait, they are unavailable in the first.

Release 0.4.0 let them serve, called the bug an assumption, and inverted its tests. That was the wrong side: the argument shows only that one must choose, and a fault may cost time but never a right answer.
They now [wait](../bugs/majority-of-nodes-serves-replaced-group.md). Any one node can recover the catalog together with new ones, so no smaller set than all intersects every forced recovery.

`ReplacedMajorityTest.majorityServesWithoutAnOperatorAfterARestartWithoutTheThirdNode` states the first execution as an expected failure. It can pass only if the test of the second fails, or if forced recovery changes as below.

| Option | Verdict |
|---|---|
| A forced recovery needs half of the old nodes | A cluster of three that has lost two could never be recovered, which is the case that the command exists for. |
| A majority of the nodes, and all members of the group | A recovery needs no survivor (`completeGroupOnAMajorityOfTheNodesRefusesClientsAfterARecoveryWithoutASurvivor`). |
| A majority suffices after a downtime that is shorter than any forced recovery | Not built. A recovery takes a few seconds, like the start of a node, so each would have to be slowed to about 30 s. It also needs a periodic write, a clock across reboots, and upgraded nodes on the recovering side. It would not help after a power loss, where an absent member needs the operator anyway. |
| All frozen nodes | Nodes that joined through C while A and B were down can recover without C, which then returns without a record (`allFormerNodesRefuseClientsAfterARecoveryByNodesThatOnlyOneOfThemKnows`). |
| **All frozen nodes, and all that are known now** | Chosen. |
| A plain `node remove`, or one `--without-majority`, ends the wait | It says nothing about forced recoveries (`replacedMajorityRefusesClientsAfterItRemovesTheSurvivor`). |
| `node remove --lost` does not end the wait | The remedy for a power loss with one dead member would need two commands, and scripts for 0.4.0 would stop after the first. |

## What no server can decide

| Case | The execution that looks the same, and must serve | Expected failure in `ReplacedMajorityTest` |
|---|---|---|
| C is wiped after the recovery, and the new nodes are cut off | All nodes reboot, and one has lost its disk. That is within the fault model, and needs no operator. | `replacedMajorityRefusesClientsAfterTheSurvivorIsWiped` |
| The operator runs `confirm-restart` or `node remove --lost` on the replaced side | C is dead. Without the command, intact data would never be available again. | `replacedMajorityRefusesClientsAfterAFalseConfirmation` |
| A and B keep running behind a partition | C is dead, and A and B must tolerate that. | `majorityThatRunsDuringAForcedRecoveryRefusesClients` |

The guarantees state the first two as the assumption "Recovery record". When the partition heals, the replaced replicas are [set aside](forced-recovery.md#set-aside-replicas), so their writes can still be exported.

**Second reader** (a model). The last two cases hold. The first is a choice, so I tried the other side: a node that replies with another disk counts as absent. That one condition makes the first test pass.
But 41 of the 200 simulator seeds from 90,100,000 then never served again, against none before: one wiped disk during a restart of the other members is an ordinary fault, and would need an operator each time.
That breaks the promise `automatic-recovery`, to guard against an operator who has not erased the replaced members, after a wipe, behind a partition. It was not kept.

## Checks

`RandomReplacementTest` joins, removes, moves and restarts nodes at random on the side of a replaced group. It passed 250 seeds from 1,000. Each seeded defect ran the first 40 of them:

| Seeded defect | Failing seeds | Failing scripted tests |
|---|---|---|
| Disk ids are ignored | 14 | 2 |
| Each restart freezes the nodes again | 19 | None at first: the test rebooted the members, so the group could not have served anyway. It now restarts their processes. |
| A replica that was never confirmed freezes nodes at its restart | 14 | 1 |

In 30% of the simulator's seeds the removal timeout is at most 30 s. In 5%, a superseded disk starts on another host and must exit.

## No member has frozen nodes

At first, rule 3 gave such a replica no nodes at all. That left a group without any way to a quorum if each member had lost its state since it was last confirmed. A namespace was then confirmed by the catalog, but the catalog only by `confirm-restart`.
Seed 31400254 at 060e5351 appears to be this case: within 3 s, two members of the catalog were wiped and the third was rolled back. One of about 6,000 seeds had failed.

| Option | Verdict |
|---|---|
| Such a replica accepts replies from all nodes that it knows | Unsafe: the side of a replaced group can remove the absent nodes, or give their names to empty ones. |
| A replica with an old but intact disk keeps its own frozen nodes | Does nothing for wiped disks, and an old copy may know a much smaller cluster. |
| **It adopts the frozen nodes of an unconfirmed member** | Chosen. The replies that confirm it would confirm that member too, which would then confirm it, so no new execution serves. |

That argument needs two details. The adopter counts itself only with its real disk id, since it may be an empty node with a known name
(`emptyNodeWithAKnownNameDoesNotCountItselfAsANewMemberOfAReplacedGroup`). And replies from before the adoption do not count, since a node that kept running
may have collected them before the forced recovery (`nodeThatKeptRunningDoesNotConfirmAReplacedGroupByJoiningIt`).

A replica that asked for the nodes only beside its recovery could recover without them, so an empty node now [polls first](../bugs/catalog-waits-after-wiped-members.md). The wait remains possible with old copies.

Three fixes were considered once all nodes had to reply:

| Option | Verdict |
|---|---|
| Accept replies from all nodes in gossip, also the removed ones | Unsafe if the survivor's name was given to an empty node at another address, and never reached in a cluster that has retired a node. |
| Nodes that are not members freeze nodes for the catalog too | Unsafe: one that kept running on the replaced side freezes them after that side's removals. |
| **Create a wiped replica only after a poll** | Chosen. It is safe, but delays each recovery by a call, and does not cover old copies, which recover before the control plane starts. |

## Cost

| Item | Cost |
|---|---|
| The record | One WAL record at each start, and one when replicas are created, confirmed or retired: about 3 bytes for each replica, and 45 for each frozen node |
| Availability | If all running members of the catalog restart together while any node is absent, the groups in the same state wait for that node or for `confirm-restart`. So does such a namespace while the catalog is down. With a serving catalog it waits about 0.5 s. A full restart waits for its slowest node. |
| Removal | A scan of the member list every 5 s |
