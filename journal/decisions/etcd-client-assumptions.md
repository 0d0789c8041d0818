# What the etcd API must assume of its clients

With [release tickets](release-tickets.md) in place, some ways remained for an etcd client to get a wrong result. The first five below were claimed to be beyond any server. This file checks those claims.
The test is whether two executions give the nodes the same input but need different answers. The results stand as [assumptions](../../docs/reference/guarantees.md#etcd-clients). A [second review](#second-review) fixed parts of them, and `EtcdAssumptionsTest` has an expected failure for each that a test can show.

## A release that is abandoned but not cancelled: the claim holds

A client holds a lock, has an open Unlock on node A, and calls Lock with the same lease on node B. In one execution it sent the Unlock first, stopped waiting, and a pause of A delayed it. In the other it sent the Unlock after the
Lock had returned. Both nodes read the same bytes at the same times, and the client acknowledges the PING, since its gRPC call is open in both. The second execution is ordinary use, so the key is deleted in both.
A key that differs for each acquisition would separate them, but [breaks the documented key and cannot cover client-side recipes](../bugs/etcd-late-unlock.md).

The argument needs two connections. On one connection a node does see which call came first, and could order them. That would not shorten the assumption, because clients spread their calls over their endpoints, so it was not built.

## A proxy that answers PINGs: the claim holds

The proxy may forward the Unlock late and its cancellation later still. The node then reads exactly the bytes of a client that unlocks after its second Lock. A gRPC deadline does not help, because it travels as a duration, from which the time in transit is not subtracted.
A TCP proxy is harmless. The JSON gateway is in the same position: HTTP/1.1 offers no round trip that a client must answer before the response.

## A client library's own retry: the claim holds

npm's `etcd3` 1.1.2 repeats a call up to three times in its own policy, above gRPC, so the repetition has no retry header and no request id. It equals a second put of the same value by an application that saw the first one fail, which must apply.
The node already reports its own timeouts with a code that this client does not repeat. It cannot choose the code of a broken connection.

## A lost lease reported after two TTLs: a defect of the client

`etcd3` emits `lost` when `Date.now() - lastKeepAlive > 2 * 1000 * ttl`. A node cannot tell its client anything during a partition. It could keep every lease for two TTLs, but that would double the failover time of all correct clients,
contradict TimeToLive, and still fail for a client that checks late, as this one does when its event loop is busy.

## A Put that overtakes a later one: the claim does not hold, but the result is not wrong

A server could order a cancelled Put as it orders a release, by a ticket and a PING for every write. So this is a choice. The call has reported an unknown outcome, and a linearizable store may apply such a write at any later time; etcd does.
The price would be a round trip to the primary and one to the client for each put, every overlapping read waiting for it, and a stalled client delaying any key. A comparison on the revision gives the same protection to the writes that need it, and the native clients order all writes by their numbers.
The same holds for the deletion of a key that never had a lease.

The price was measured later, with a build that passes each Put to `OrderedRelease` without its value in the ticket. The load was `etcdctl check perf --load=xl`, counted for 12 s after 20 s.
Three nodes and the client shared four cores of a machine with a load of 44 to 70 on 32 cores, so the figures are only indicative. The order of the variants changed in each round.

| | Writes per second | Server CPU per write, µs |
|---|---|---|
| Puts as they are | 4,568 / 8,259 / 7,776 | 696 / 287 / 307 |
| A ticket and a PING for each | 3,612 / 7,528 / 6,366 | 914 / 328 / 440 |
| etcd 3.4.23 | 6,518 / 5,842 / 6,738 | 416 / 462 / 408 |

Tickets cost 9 to 21% of the rate, less than expected. But this load never writes a key twice, and its client never stalls. Writers of one key would take turns at a client round trip each, which was not measured. The change was not kept, and the limit remains a choice.

A cheaper design was reasoned but not built. A node remembers the revision that it knew before the last PING that the client acknowledged ahead of the Put. Every later call of that client has a higher revision, so a Put that is conditional on its key being
unchanged since then needs no wait, and only one that fails the condition needs a ticket. It needs that condition for absent keys too, and PINGs in the background.

## Relying on a lock without asking

After a failed release, Go's `ResumeElection` sends nothing, and a keepalive must never wait. The release has an unknown outcome, so the client has no evidence that it still holds the lock. Any read of the key now is such evidence, which it was not in 0.3.0.

## Adopting the key of a failed Lock call

A node removes the key of a Lock or Campaign that has failed, or the queue would wait for its lease. That deletion begins after the cancellation, so no ticket can precede it. A repeated call rewrites the key and thereby stops it; a read does not.
In 0.3.0 the transaction of the Go client's recipes stopped it too, through the rewrite that the old guard added. That went with the guard, so an application that follows a failed server-side Lock with a client-side recipe on the same name and lease is now
as exposed as with etcd. This is a choice: never removing a key that leads would close it, but would let each abandoned call block its lock for a lease's lifetime.

## Review

An independent tester (a model) checked these arguments. The first six hold. The last one was wrong about the options: the rewrite of 0.3.0 closes the case of the recipe at no such cost,
and [is back](../bugs/etcd-withdrawal-after-adoption.md). Only the plain read remains an assumption.

HTTP/1.1 does have one round trip before the final response: a redirect to a URL that names the ticket. It is no remedy, because a client that follows no redirects, such as curl by default, could then delete nothing.

## Second review

A developer (a model) who had written none of the above checked it again, and tried what could be fixed.

| Claim | Verdict |
|---|---|
| An abandoned release, on two connections | Holds. The two executions have the same input. |
| The same on one connection | It was a choice, and is [fixed](../bugs/etcd-acquisition-overtakes-open-release.md). Clients with one endpoint, such as python-etcd3, have only this case. |
| A proxy that answers PINGs | Holds. |
| The JSON gateway | Holds for HTTP itself. A node could write an interim response and wait for its TCP acknowledgement, which a closed socket does not send. Any TCP proxy acknowledges it by itself, and it needs the kernel's send queue, so it was not built. |
| Relying on a lock after a failed release | Holds. The release may have applied before the cancellation, with its response still in transit, and `ResumeElection` then sends nothing that a node could refuse. A watch reports the deletion, and a keepalive says nothing about keys. |
| A library's own retry | Holds. The first response can be lost after any round trip, so a repetition equals a new call. jetcd's repeated Unlock is a new release of the key that the caller was releasing anyway, and is ordered like any other. |
| A lost lease after two TTLs | Holds. The comparison with `2 * 1000 * ttl` is in the installed `etcd3`, and needs no message from a node. |
| The withdrawal after a plain read | Did not hold, and is [fixed except for listings of a waiting key](etcd-key-adoption.md). |
| A Put that overtakes a later one | It can be fixed, and remains a choice; see below. |

**Ordered puts, measured again.** The earlier load never wrote a key twice. This build passed each Put to `OrderedRelease`, with a ticket for its key, in one of two namespaces of the same three nodes.
A Put that had timed out on a paused node then left the later value; in the other namespace it overwrote it. Nodes (with the first JIT tier only) and clients shared four cores of a machine with a load near 58.
Each load ran for 3 s, and the order alternated.

| Per second | Puts as they are | Ordered | Ratio |
|---|---|---|---|
| Puts of 1 writer | 546 / 1,029 / 901 | 546 / 664 / 624 | 1.00 / 0.65 / 0.69 |
| Puts of 64 writers on 100,000 keys | 16,343 / 19,656 / 21,086 | 11,600 / 8,812 / 12,807 | 0.71 / 0.45 / 0.61 |
| Puts of 32 writers on one key | 10,552 / 10,878 / 11,353 | 4,520 / 3,935 / 3,390 | 0.43 / 0.36 / 0.30 |
| Gets of 32 readers beside them | 11,803 / 11,869 / 12,401 | 4,683 / 3,918 / 3,485 | 0.40 / 0.33 / 0.28 |

One writer that acknowledged no PING delayed another client's read of its key from 1 ms to 927 ms.

It was not kept. The history without it is linearizable, because a write with an unknown outcome may take effect at any later time, so the change would add a guarantee that etcd does not have. Its price is a third to two thirds of
the rate, and any stalled writer would stop the readers of any key. The cheaper design above would not help the contended key, where its condition nearly always fails.

## Third review

A further developer (a model) built that cheaper design, and [kept it](ordered-etcd-writes.md). The other claims were checked against the new mechanism too.

| Claim | Verdict |
|---|---|
| A write that is abandoned without a cancellation | Holds. A confirmed revision shows that another connection has written the key since, but so does each Lock and Unlock of a client that spreads its calls over its endpoints. Refusing those would fail correct programs at every attempt. |
| A proxy, and the JSON gateway | Holds. The gateway's writes now get the conflict check, which helps only if the closed connection is read before the ticket arrives. |
| A library's own retry | Holds. The broken call can no longer apply *after* its repetition, but can have applied before. Discarding an equal put would discard another client's acknowledged write, and its event. By reading, jetcd's repeated Lock and Unlock give the same holder, a repeated LeaseGrant leaves an unused lease, and a repeated LeaseRevoke fails; only `withAutoRetry` writes a value twice. |
| A lost lease after two TTLs | Holds. Longer leases for the user agent of Node's gRPC would not do: `etcd3` checks only now and then, counts from the response, and shares that user agent with correct clients. |
| Relying on a lock after a failed release | Holds. A keepalive could wait for the tickets of its lease's keys, but the release may have applied before it, and its response has no field for that. `keepAliveDuringAReleaseSucceedsOnlyIfTheKeyStays` is the expected failure. |
| A listing of a waiting key | Stays, for a stronger reason than [was recorded](etcd-key-adoption.md#what-remains). |
