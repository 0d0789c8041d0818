# Ordering the processes of an instance id

## Problem

A join with an instance id displaces the member that holds it. Only a successor may do that, and all sets must choose the same process, or both exit.
Release 0.3.0 decided with three mechanisms: a "first join" that displaced anyone, a number per namespace, and wall clocks across namespaces.
The client needed about 250 lines to decide which join was the first, and at least six bugs came from them ([one](../bugs/failed-first-joins-replace-both-processes.md),
[another](../bugs/takeover-across-namespaces.md)). Three expected failures remained: a clock that is behind, twice, and a delayed first join.

Two requirements conflict. A predecessor must never displace its successor, and a worker must be able to start while the catalog is down.

## Options

| Option | Result |
|---|---|
| Only a number from the catalog | Correct, but no worker with an instance id starts during an outage of the catalog. |
| A timestamp from the catalog, and the client's clock as the fallback | The least code, and it fits the field of 0.3.0. A wrong clock during an outage still replaces the successor. |
| Ask for the number again after the outage | A predecessor that asks late outranks its successor. |
| No shared order | Impossible: "P holds a set in B; S joins A, then B" and "S joins A; P joins B; S joins B" look the same to B. |
| **A number if there is one, otherwise evidence, otherwise wait** | Chosen. |

## Design

A client requests one number per instance id, at its first join, and waits at most 1 s. The number is the revision of a write in the catalog, prefixed by
the catalog's generation, so it also grows across a forced recovery. Every join carries the same `ProcessIdentity`, and none displaces unconditionally.
A delayed join is therefore harmless. `IdentityOrder` compares the joining process with the one that the set has recorded:

1. Both have numbers: the higher one stays.
2. Both joined first in this namespace: the one with the later session stays.
3. One opened its first session here after the other had joined here, or has replaced it in another set: it stays.
4. Otherwise the set knows nothing. A free id is granted. A held one fails with `INSTANCE_IN_USE`, and the client repeats the join every 250 ms.

So an ordinary deploy works during an outage, also across namespaces: the first namespace decides by rule 2, and the others follow by rule 3.

## What failed

The first version had no rule 2, because a standby may have an older session than the process that it is meant to replace. The simulator refuted it:
7 of 100 seeds ended with two live processes of one id. Both had started at about the same time without numbers, so one waited for ever. No shard was unserved,
but nobody told the second process to exit. Refusing the joining process instead would stop both if each held one set. With rule 2, such a standby loses if either process has no number;
it is then the older process by the only evidence there is.

The first version also kept one identity for the life of a client. `ShardsTest` failed, as it [had once before](../bugs/predecessor-wins-second-set.md): a long-lived client could not take over an id
that it had used in an unrelated set, which the manual of 0.3.0 allows. So an identity ends when its client has left all its sets in order, except for a return to one of those sets.

## Cost

- One write in the catalog per process and instance id, before its first join. During an outage of the catalog that join waits 1 s.
- Four numbers per worker in the state.
- A successor waits for its predecessor to leave if one of them has no number and the predecessor has no set in the successor's first namespace. The guarantees list this limit.
- Three processes, of which exactly one has no number, can be ordered in a cycle if one is a standby. Feature level 5 [narrows this limit and the one above](../bugs/process-order-after-catalog-outage.md).
- A refused join now counts as the first one.

## Nodes and clients of 0.3.0

`StartTimeOrder` keeps the rules of feature level 3, for stored entries and for a client without an identity. The new client still fills their fields, with one rule: only its
very first join is a first join. One repair of 0.3.0 is gone. It rewrote a pending first join once its process had been replaced elsewhere, which helped only if that report arrived first.
Until level 4, such a join displaces the holder.

At level 3, a replacement and a name that collides with an election both fail with `ALREADY_EXISTS`, and the client compared the message. A collision only prevents the creation of a set,
so the client now asks whether the set exists. From level 4 the code is `INSTANCE_REPLACED`.
