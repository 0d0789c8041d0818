# What the etcd API must assume of its clients

With [release tickets](release-tickets.md) in place, some ways remained for an etcd client to get a wrong result. The first five below were claimed to be beyond any server. This file checks those claims.
The test is whether two executions give the nodes the same input but need different answers. The results stand as [assumptions](../../docs/reference/guarantees.md#etcd-clients), and `EtcdAssumptionsTest` pins the first three.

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
