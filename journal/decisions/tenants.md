# Tenants: sharing a node, and limits

**Problem.** A bulk writer raised another namespace's p99 from 7 ms to 54-431 ms. One client's leaked watches took 280 MiB, and others could then not watch.
Operators had no limit but stored bytes. The target is a p99 of 20 ms in a quiet namespace beside a saturating one.

## Where a quiet call waits

`bench calls tenants` saturates one namespace in closed loops, and times 500 calls a second in four others with the same primary. The first runs had three
nodes and the generator on four cores of a machine with a load average of 40-50, so only large differences count. Each cell is one run's p50 and p99 in ms.
The probe has 32 threads, so a latency above 64 ms makes it fall behind, and the seconds below exaggerate waits of some hundred ms.

| Saturating load | Java, before | After | etcd, before | After |
|---|---|---|---|---|
| Small puts | 20; 45 | 17; 42 | 3,165; 6,005 | 29; 63 |
| Puts of 1 MB | 81; 362 | 38; 153 | 2,010; 4,051 | 37; 140 |
| Lists of 1,000 keys | 8; 38 | 10; 97 | 2,786; 4,919 | 14; 44 |
| Transactions of 128 puts | 7,454; 13,047 | 14; 50 | 11,334; 17,487 | 17; 33 |
| 1,000 watches | 8; 22 | 7; 19 | 29; 71 | 24; 53 |

Lists and watches were sliced by time already. Three things were not:

| Cause | Change |
|---|---|
| A request's weight was its size. A transaction of 128 puts weighed as much as 13 small puts, and costs about 250. | The queue weight counts operations, and one per written KiB. |
| A quantum per iteration bounds the primary's dispatch, but not what is on its way. Up to 8 MB of one group lay in the links, the WALs and the backups' loops, all of which are FIFO. | `InFlightLimit`: 512 units per group, while another group has had a tick in the last 5 s. |
| All namespaces of an etcd loop share one thread and one connection to the node. Thousands of answers arrived in one burst, and megabytes were queued ahead of a small call. | The embedded client keeps 64 units in flight per namespace and pipeline, under the same condition (`isolateNamespaces`). |

The first two were measured together; the etcd columns have all three.

On an idle machine, one run met the target in six of ten cases; [performance.md](../../docs/reference/performance.md#tenants-and-overload) has the figures. The four misses had one attempt only, and no profile.
Beside puts of 1 MB the p50 is 4 ms and the p99 53-89 ms, while a probe that only reads never waited for over 20 ms. So the tail is probably in the writes: WAL syncs behind checkpoints
are my guess. Lists and watches miss only through the etcd API, which suggests its loop, where no window bounds the fan-out of events.

**Options not built.** Timing each request and charging its group needs two clock reads per request, and sees nothing of the backups' work. Fair queues in the WAL and
on each link would be three more schedulers, and would not bound the size of one sync. A window that adapts to the light groups' latency would let any small namespace
throttle a saturated cluster. One bound at the entrance covers all of these queues, and costs an addition and a comparison per write.

**Cost.** A bulk writer on a shared node loses its pipeline: in the runs above, 1 MB puts fell from 91 to 44 a second, and small etcd puts from 12,600 to 2,800, on a machine whose load varied.
A write stops counting after 20 ms, so that a slow disk or a long link does not set the rate; the bound is weaker there. The embedded client has no such expiry.

## Starved clients

- `RequestQueue` began a new turn each time the dispatcher had declined. If fewer than 128 units passed between two such stops, as behind a full log or backlog, the first
  caller stayed first for as long as it had requests. `RequestQueueTest` shows it. A turn now keeps its remainder.
- A backup's forwarded writes were one caller, against one for each direct connection. They now take turns by client id.
- The collapse in [overload.md](overload.md#a-limit-that-follows-the-loop) leaves some clients without any success while others proceed.

A run with 30 or 60 nodes on one saturated machine had a client without success for 67-75 s. All three causes fit it. That run was not repeated, so which of them it was is not known.

## Limits

| Question | Choice | Why |
|---|---|---|
| Refuse at once, or wait? | Wait up to 250 ms, in turns by client; then `OVERLOADED` | Immediate refusals give the tokens to whoever retries most, and each one pauses a whole pipeline. |
| Where? | Before the queues, in `RateLimits` | `admitsWrite` can only block the head of the group's queue, and with it the resignations behind that. |
| A resignation behind its client's limited writes | It takes them along, with tokens from [a shared reserve](../bugs/new-clients-exceed-write-rate.md) | One client's writes keep their order. Writes that the client has not sent yet still come first, which only a second pipeline in all four clients would change. That is no simple fix either: a resignation that overtakes its holder's fenced writes makes them fail. |
| Reads on several members | Each member reports its count every tick, and all charge the sum | A third of the rate each would punish the usual case, in which all clients use the primary. |
| Watches and sessions per client | A final `QUOTA_EXCEEDED` | A repeated request would hold back the client's later ones, and waiting frees nothing. |
| What is a client behind the etcd API? | A random id per connection, in the request | The node sees only the embedded client. |
| Who owns a session? | Recorded only while the limit exists | Other namespaces pay no memory. Sessions from before the limit do not count. |
| Leaks without any limit | A client leaves a quarter of its own use free | It needs no count of clients, and one large client still gets 80%. |

**Wrong guess.** I exempted renewals in the node and took that for enough. But the embedded client queued etcd's keep-alives and the reads of its locks with all other reads: a tester's `etcdctl lock`
took 6.9 s beside a flood of gets at 10 a second. They now have their own queue. A lock recipe's plain get of its own key still counts.

## A second attempt at the misses

The first attempt bounds what is in flight, but a write stops counting after 20 ms, and the embedded client still has 64 units per namespace. The second raised that time to 200 ms and lowered the units to 8.
All runs had 24 cores of an idle VM and `--no-warm-up`; the second default run had a profiler.

| Quiet p99 (ms) beside | Default, two runs | Tighter bounds, one run |
|---|---|---|
| Puts of 1 MB, Java | 24, 42 | 47 |
| Puts of 1 MB, etcd | 74, 120 | 33 |
| Lists, Java | 20, 22 | 25 |
| Lists, etcd | 20, 20 | 19 |
| Transactions, etcd | 18, 15 | 73 |
| 1,000 watches, etcd | 33, 31 | 30 |

It met no further target, and cut the saturating small puts of etcd from 31,400 to 7,200 a second, so it was not kept.

**Profile,** of the primary in periods of 5 s, matched to the loads by their order. Beside puts of 1 MB no loop is saturated: the replica loop uses 28-58% of a core, the etcd loop 32%, checkpoints 5-9% and the collector up to 12%.
Beside the etcd watches, the etcd loop uses 69%. The collector's pauses had a median of 7 ms, a p90 of 12 and a maximum of 21.

**Roofline.** One put of 1 MB is about 3.5 ms of the replica loop, which cannot be divided, and a quiet put passes that loop twice and a sync that carries megabytes. With one pause of the collector that is about 20 ms,
so the target has no margin there. A put with 1,000 etcd watches is about 1.3 ms of the etcd loop, and eight are in flight: about 10 ms for each of a quiet call's passes, which matches its median of 12 ms. Only a delivery window in that loop would remove it.
