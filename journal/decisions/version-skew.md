# One release of version skew

## Problem

Release 0.3.0 could run beside 0.1.0 and 0.2.0. Each of its safety fixes therefore needed a second mechanism for the peers that lacked the fix:
an upgraded member confirmed the seal of an older primary, an upgraded survivor refused an older catalog, a suspended backup withheld its acknowledgements,
and the client slept through a restore. Five known issues remained, four of them with wrong answers, because no code in a new node changes what two old nodes do with each other.

## Options

| Option | Verdict |
|---|---|
| Keep all releases compatible | Each further fix needs a guard for each earlier release, and the issues among old nodes stay open. |
| Refuse older peers in the handshake only | Not enough. Refused nodes still serve each other, and nodes of 0.3.0 relay their gossip. A forced recovery could replace a group whose old majority then returns and serves. |
| Also refuse deletion, restore and forced recovery while such a node is neither upgraded nor removed | Chosen. No group is replaced while an old node may still serve it. |
| Refuse older clients too | Rejected: programs are upgraded later than clusters, and two branches keep them working. |

`FeatureLevel.getMinNodeLevel` is the node's own level less one. The simulator needs no filter on its sockets any more: a node that announces level 3
accepts level 2, as 0.3.0 does, so three releases can be scripted together (`VersionSkewTest`).

The catalog's primary applies the rule after it has recognized a repeated request, so a deletion that has begun is never reported as refused.
If that primary runs 0.3.0, the node that forwards the request applies it. A request that meets only nodes of 0.3.0 behaves as in that release.

The stated wait for locks has since made the rule stricter for namespaces: they are replaced only once all nodes have level 4. The recovery of the catalog still needs only level 3.

The Java client refuses nodes below level 3 too. Its checks before `restore` and `force-recover` protected old clusters, and without them a new command would have been less safe there than the old one.

## What stays

- A client below level 2 gets no route notices, and only the primary serves it. Its gets take the general request path, since the second set of get dispatchers is deleted.
- A client below level 3 gets no notices of an upload's progress.
- A removed node that is started with an old release and its old disk can still serve a replaced group. No new node can reach it, so the guarantees list this outside the fault model, and the refusal says to erase the disk first.

## Logging level 3 without handshakes

A group used to stay at its level until all nodes supported the next one, and its primary had a handshake with each member. After a full stop, one absent old node would thus keep every group at level 1 or 2, with the bugs of those levels.
The plan was to log level 3 unconditionally, since the handshake refuses anything lower. A backup of 0.3.0 can still relay that entry to an older member, so we read what the old releases do with it:

| Release | Active namespace | Before the activation |
|---|---|---|
| 0.2.0 | Stops the replica | Stops the replica |
| 0.1.0 | Stops the replica | **Skips the entry**, and then executes the log differently |

Our first guess was that any old member is unsafe, and the second that none is. The rule is now: a primary logs level 3 at once, except in an inactive namespace while gossip knows a node of level 1. That namespace follows directly after its activation.
Level 4 still needs all nodes and the handshakes. The two answers are separate methods of `ServiceContext`, because a request that needs level 4 must get the temporary `UNAVAILABLE`, not `UNSUPPORTED`, while a member is merely unreachable.

## Cost

- A cluster of 0.1.0 or 0.2.0 needs two rolling upgrades, or one full stop.
- A member of 0.1.0 or 0.2.0 that still runs beside 0.3.0 stops its replica once that group has had an upgraded primary.
- A forgotten dead node of such a release blocks three commands until it is removed. The refusal names it.
- The main code lost 703 lines and gained 218.

## What went wrong

- Tests of groups at level 1 or 2 had used nodes of that level, which the client now refuses. Such groups still exist under a primary of 0.3.0 while an old node is absent, and `ScriptedCluster.startWithGroupLevel` builds exactly that.
- Two checks of "level above 1" also meant "the state is loaded", because an absent state reports level 1. Their first replacement, `!isLoading()`, missed the stopped replica, which has neither a state nor a loader. We noticed it in the next refactoring, not by a test.
