# The etcd API

## Problem

Workers in other languages should use their etcd client, without a second implementation of transactions, leases or
watches, and without any cost to nodes that do not enable the API.

## Design

Each call is translated into native requests of an embedded client. That client already finds the primary, executes a
write exactly once across failovers, and resumes watches, so the layer has no retry logic for writes. Calling into the
local replica would save one loopback hop for a third of the calls on 3 nodes, and almost none on 60; it was not built.

The transport uses the same Netty as the node, so each gRPC event loop owns one embedded client and a call never changes
threads. The schema is one small `.proto` file and the method descriptors are written out, which avoids the gRPC code
generator, its stubs and jetcd's Vert.x dependency in the product. The state machine needed one addition,
`require_complete`: a range inside a transaction cannot be continued with a second page, and a cut result would have
been a wrong answer.

## The transport

Until 0.3.0, grpc-netty served the connections. Under `etcdctl check perf` its layers and Netty's HTTP/2 connection took about a third of
the etcd loops' time, and had to be compiled in each node; [the experiment](../experiments/etcd-throughput.md) has the figures.

| Option | Result |
|---|---|
| Keep grpc-netty | Each response passes a write queue as three commands, each with its promises. The server acknowledges each PING with a system call of its own. |
| Replace only gRPC's layer, on `Http2ConnectionHandler` | Not built. It keeps the flow controllers, the promises and the immediate acknowledgement. |
| Own streams, flow control and frame output, on Netty's frame reader and HPACK decoder | Chosen. The library still parses all input. The JSON gateway had already shown that a `ServerCall` is all that the handlers need. |

The package `grpc` has about 1,350 lines. It also removed three workarounds: the exchange of gRPC's channel initializer, the look-up of a connection by its
addresses, and the decoration of its frame listener for PINGs. Its costs:

- The project maintains HTTP/2's stream states and flow control. `GrpcConnectionTest` checks them with raw frames, and the tests with the Go, Java, C-core and Node clients passed unchanged.
  No conformance suite for HTTP/2 was run.
- The inbound window is always 1 MiB. grpc-netty enlarged it on a long link, so one connection now uploads at most 10 MiB/s at a round trip of 100 ms.
- The connection's window is restored on receipt. At first it was not, and [one stream could stop the keepalives](../bugs/etcd-stream-takes-connection-window.md).
- A malformed frame of one stream closes the connection. A status description and each trailer are cut at 3,000 bytes.
- grpc-go's bandwidth PING is acknowledged with the next frame, or with the keepalive PING after 30 s. It is recognized by its constant payload; if that changes, only the saving is lost.
- The rate of a client's PINGs is not limited. A client that leaves 1 MiB of acknowledgements unread is disconnected.

## Decisions

- **Requested progress is a barrier.** It addresses all watches of a stream, and clients resume every watch from it.
  Reporting the minimum over the watches would make a client repeat events that a faster watch had delivered, so faster
  watches hold their events until the others arrive.
- **A cancelled Lock call deletes its key, conditionally.** With an unconditional deletion, a client that times out on
  one node and acquires the lock on another loses it to the first node's late cleanup. A repeated call therefore
  rewrites the key, and cleanup requires the modification revision that its own call wrote. If the call adopted an
  existing key, cleanup also requires that its predecessor is still queued.
- **Lease ids are random.** The namespace's own ids are a counter that a re-created namespace repeats, and etcd clients
  send no generation.
- **`raft_term` is constant.** Views restart in a new epoch, and clients only require that the term never decreases.
- **MemberList has every node's URLs.** With only the answering node's, a client that syncs its endpoints was left with
  one. Gossip carries the addresses in an optional field, so a node of an older release is listed without URLs.

## What failed

- The load driver first took the header revision of a Campaign response for the revision of the grant. Against etcd
  3.4.23 the checker then reported a stale token, because a successor's header had a revision from before its
  predecessor's last fenced write. The driver now reads the key after the campaign.
- The differential test's mismatches were all cases in which etcd's behavior was not worth copying: a put inside an
  unbounded deletion that etcd accepts, the id of a compacted watch, and the order of two errors in one transaction.

## kube-apiserver

kube-apiserver 1.34.3 from conda-forge ran on a namespace of 3 node processes, each with
`--etcd-listen kube=127.0.0.1:PORT`, all three in `--etcd-servers`. It became ready. With `kubectl get --watch` running
and a Lease patched about every 0.4 s, the namespace's primary was killed with SIGKILL.

| Check | Result |
|---|---|
| ConfigMaps created before and after the kill, deleted after it, listed in pages of 3 | 5 and 5, 2, the remaining 8 |
| Watch events | All 12, in order, none repeated |
| Lease renewals | 30 of 30; the interval across the kill was 0.62 s, the others 0.36 to 0.48 s |
| Consistent reads from the watch cache, which need requested progress | 3 succeeded, none fell back |

The run lasted about 20 s, and the log shows no compaction by the API server.

## Faults and capacity

`scenario random-faults --etcd-api` found no violation with seed 1 (60 s, 102 faults, 159,030 operations) and seed 2
(3 minutes, 218 faults, 350,544 operations). The load's keys, watches, leases and campaigns use this API; the scenario's
own shard workers and probes stay on the native client. The proxy does not sit between a client and the etcd listener.

The first capacity figures, in `../experiments/peers.md`, come from a shared machine. Saturated, the API cost 62 to 72 microseconds of
server CPU per operation and four etcd clusters 186 to 262. The layer was [profiled later](../experiments/etcd-throughput.md). An earlier measurement of
etcd on a quieter machine, with another client, reached 93,000 ops/s, which is more than half of our best run, so the
comparison was repeated on an idle machine; see `../experiments/peers.md`.
