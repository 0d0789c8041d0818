# Ordering every etcd write

## The problem

An etcd Put that has timed out can still be in a socket, in a paused node or in the node's embedded client. It then overwrites the client's next write. etcd does that too, and the history is linearizable, but no application wants it.
A [prototype](etcd-client-assumptions.md#second-review) gave each Put a [release ticket](release-tickets.md). It lost 29 to 55% of the rate on distinct keys, made readers wait for writers, and was dropped.

## What cannot be free

A design that pays only after a failure does not exist. Node A reads write W, and the primary has just executed write C of the same key from another connection. Either W's client gave up and sent C, with its cancellation
still in transit to A, or C came from somebody else. The nodes have the same input until that client answers a PING. So a write needs a round trip to its client whenever another connection has written its key since the last one.
It needs none otherwise, which is the common case.

## The rule

A revision is *confirmed* for an open call if the namespace had reached it before that call could have been cancelled. Any write that starts after the cancellation then executes at that revision or later.
A write carries its confirmed revision, and the primary refuses it if another write of its keys may have executed since. Only then does it take a ticket. The ticket of a put delays other writes, and no reads.

| Source of a confirmed revision | Why it is one |
|---|---|
| The node knew the revision before a PING, and has read the acknowledgement and no cancellation | The client's frames are in order. A connection's first write waits for a read and such a PING, and each conflict sends another. |
| For one key, the result of the connection's own last ordered write P of it | If P had a confirmed revision, C did not precede P, or P would have been refused. If P had a ticket, C waited for it. |

The primary (`RecentWrites`) finds a conflict as follows. Nothing is replicated, and execution is unchanged.

| State of the key | Conflict if |
|---|---|
| An unapplied entry writes it, or deletes any range | Always |
| It exists | Its mod revision is above the confirmed one |
| It is absent | Its hash slot, one of 4,096, has had a deletion or a put with a session since; or there was a range deletion or a view change |

The slots are needed because the deletion of an absent key leaves no trace in the state, and cleaning up after a timed-out put is exactly that. A transaction that compares the mod revision of each key that it writes needs no order.
A range deletion always takes a ticket. Lock and Campaign use the same check, so the delayed write of a failed call no longer follows its repetition and Unlock.

## Options

| Option | Verdict |
|---|---|
| A ticket for each write | Built earlier: 0.45 to 0.71 of the rate on 100,000 keys, 0.65 to 1.00 for one writer, and 0.28 to 0.40 for readers of a contended key. |
| A PING with each response | Not built. It keeps the revision fresh without the table of own writes, but adds a packet to every write. |
| The check at execution, by mod revision | Not built. It misses deletions of absent keys, needs a feature level, and takes puts off the flat encoding. |
| Trust the gRPC deadline | Not built. It misses cancellations and broken connections, and needs a clock. |
| **A confirmed revision, and a ticket after a conflict** | Chosen. |

My first version put the keys of a transaction's puts into the same index as its deletions, so reads of them waited. `TicketTableTest` caught that. I also expected no test to notice the first write's PING; three did, because their proxies withhold PINGs or their group has no quorum.

The benchmark of tenants then failed with `no leader`: 256 concurrent transactions put the same 128 keys, and each requested a ticket at once. By reading, their polls against each other's tickets saturate the primary.
A connection's conflicting writes now request tickets for 128 keys at a time (`TicketLimit`), and the others wait in their node. That load has 80 and 78 transactions a second on four busy cores, against 330 and 303 without any order, and no call fails. The rates below precede that limit, which their loads do not reach.
A limit for each connection [was not enough](../bugs/etcd-conflicting-writes-fail.md), and the connections of an event loop now share it.

## Cost

Two clusters of three nodes and the load generator shared eight cores that nothing else used. Each writer had its own connection and one call in flight. Each load ran for 2.5 s after a warm-up, and the versions alternated. No call failed.

| Per second | Before | Ordered | Ratio |
|---|---|---|---|
| Puts of 1 writer on one key | 576 / 901 / 977 | 764 / 786 / 1,091 | 1.33 / 0.87 / 1.12 |
| Puts of 64 writers on 100,000 shared keys | 8,028 / 13,263 / 10,286 | 6,717 / 11,400 / 10,046 | 0.84 / 0.86 / 0.98 |
| The same on 1,000 shared keys | 9,782 / 10,405 / 10,520 | 5,970 / 7,038 / 9,212 | 0.61 / 0.68 / 0.88 |
| Puts of 32 writers on one key | 5,044 / 4,966 / 4,445 | 1,998 / 1,548 / 1,501 | 0.40 / 0.31 / 0.34 |
| Gets of 32 readers beside them | 6,652 / 5,941 / 5,132 | 6,828 / 5,200 / 4,986 | 1.03 / 0.88 / 0.97 |
| Put and deletion of new keys, 64 writers | 5,944 / 4,492 / 5,870 | 5,276 / 4,507 / 4,843 | 0.89 / 1.00 / 0.83 |
| Lock and Unlock, 1 client | 221 / 185 / 278 | 249 / 229 / 318 | 1.13 / 1.24 / 1.14 |
| The same, 64 clients with a lock each | 2,894 / 2,420 / 2,751 | 2,710 / 2,287 / 1,816 | 0.94 / 0.94 / 0.66 |

Single runs varied by up to a third, so only the losses on shared keys are clear. Beyond the rates:

- A writer that stalls with a ticket delays other writers of that key by up to 1 s, or 4 s after a repetition. A range deletion delays readers of its range too.
- A client that answers no PING can no longer write, except with a comparison of the mod revision.
- A namespace with etcd writers has 32 KiB more on its primary, and each such connection about 0.5 KiB.

## Limits

The JSON gateway has no PING, and a proxy answers PINGs itself. There the check only gives the node time to read the closed connection. A native write does not wait for a ticket, so it is not ordered.
