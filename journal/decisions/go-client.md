# The Go client

## Problem

A Go worker of 12 MB needed a JVM of 113 MB beside it for shard sets. The [Python client](python-client.md) had shown that the protocol page suffices for a small client, so its routing and retry rules were
the starting point. The open questions were Go's own: concurrency, contexts, and a module that `go get` can install.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Concurrency of the core | One mutex per client. Callers encode their command before they take it, and a connection's reader decodes all buffered responses before it takes it once. Each attempt encodes only its ids and numbers. | An event-loop goroutine adds a handoff to each call. The mutex is 6% of the client's CPU time at 130,000 reads per second. |
| Checking a grant | The grant's context reads `CLOCK_BOOTTIME` in `Err` and `Done`, without a lock. Grants belong to a validity period, and a late renewal starts a new one, so nothing can revive a lost grant. | A plain context that a timer cancels says "valid" directly after a pause, and `for ctx.Err() == nil` is what Go programs write. A lock in the check would deadlock: package `context` calls a parent's `Done` when a child is removed, which the core does under its mutex. |
| Shard callbacks | `OnAcquired` gets the grant's context, and may block until it is done. The shard moves when it and `OnReleased` have returned. | With Java's rule that it must return, a program starts a goroutine, and has two owners if it forgets to wait for it. One goroutine per shard for its whole life costs a stack each; `context.AfterFunc` starts the release instead. |
| Ordered pipelining | `PutAsync` and the like return a future. | Goroutines alone start in no order. |
| Timeouts | A context's deadline replaces the client's timeout. An error matches both the context's error and "not applied" or "outcome unknown". | Returning `ctx.Err()` alone hides whether a write was applied. |
| Owner tables | Immutable, in chunks of 256 that an update copies only if it changes them | Copying the table for each change moves 3 MB with 65,536 shards, under the client's mutex. |
| Module path | `viewstamp.io/viewstamp.git/clients/go`. With `.git` the go command clones without an HTTP look-up, so Git's `insteadOf` can name any copy. A test runs `go get` that way. | `viewstamp.io/viewstamp` needs a web server with a `go-import` tag, or a `replace` line in every program. |
| Generated code | Committed, from a descriptor set without comments. `check` compares it with the `.proto` files. | With comments, each change of wording would make it stale. |
| Other systems than Linux | The monotonic clock plus each gap by which the wall clock has gained on it | Their clocks that count suspension need cgo or `golang.org/x/sys`. |

## Measurements

Servers and client shared 4 cores of a busy machine of 32. The figures show ratios, and support no absolute claim.

**Pipelined rate.** 256 goroutines made blocking calls, each with its own deadline, on 1,000 keys with a Zipf distribution and values of 100 bytes. Every read was checked. The peer is Debian's `clientv3` 3.4.23,
connected to the leader of etcd 3.4.23. Neither side had TLS. Each row has three alternating runs of 3 or 4 s, in thousands per second.

| Servers | Load average | Puts | etcd | Ratio | Gets | etcd | Ratio |
|---|---|---|---|---|---|---|---|
| Three processes each | 20-23 | 73, 64, 69 | 16, 20, 14 | 3.2-5.1 | 119, 135, 38 | 15, 16, 13 | 3.0-8.5 |
| The same | 65-70 | 25, 20, 18 | 14, 13, 13 | 1.4-1.8 | 16, 12, 13 | 14, 9, 12 | 1.1-1.4 |
| The same, with an earlier build | 68-76 | 16, 16, 17 | 15, 12, 11 | 1.1-1.5 | 13, 12, 13 | 9, 9, 7 | 1.4-1.8 |
| Three nodes in one process; one etcd member | 45-53 | 29, 43, 66 | 17, 21, 24 | 1.8-2.8 | 36, 68, 88 | 11, 9, 8 | 3.2-11 |

The target of twice etcd's rate is met on the less loaded machine, and missed on the overloaded one. The client used 13 to 27 µs of CPU per call, and `clientv3` 41 to 82 µs.

Other loads were measured only at load averages of 46 to 78. One sequential caller made 0.9 to 1.6 times etcd's puts and 1.1 to 2.5 times its gets. With values of 10 KB and 64 callers, three nodes made 0.5 to 1.2 times the puts
of three etcd members, and 0.4 to 3.3 times the gets. Against one etcd member, which writes a third of the bytes, the puts were 0.2 to 0.5 times.

**A wrong guess.** On the overloaded machine the median read took 20 ms with 64 to 1,024 calls in flight. That is the delay before a ping, so I suspected a lost wake-up in the client. A trace of its system calls showed that
it sent at once, and that the node answered every 10 ms. That is the limit of the server's `LoopPacer` for a loop that waits for a core, and a read seems to need two iterations. A build without that sleep made 67,000 to 70,000 puts
and 119,000 to 133,000 gets, but the load had fallen to 30 by then, so it confirms nothing. Whether the sleep costs a single pipelining client most of its rate under contention remains to be measured.

**No gain.** The trace also showed many writes of a single request. A `runtime.Gosched` before each write gave 80, 76 and 57 thousand puts against 74, 68 and 60, and 116, 119 and 105 thousand gets against 135, 113 and 82. It was removed.

**Failover.** Both adapters ran at the same time against three node processes with TLS, each with 200 open-loop operations per second, at load averages of 55 to 72. The figure is the p99 of the 5 s after the primary's fault, in ms.
No operation failed. The Go client had no standby connection yet.

| Fault | Java | Go |
|---|---|---|
| SIGKILL | 98, 37, 46, 70, 36 | 89, 34, 48, 64, 32 |
| SIGSTOP | 149, 114, 95, 96, 109 | 160, 113, 121, 96, 114 |

**Agent.** After SIGKILL of the example worker, with a TTL of 10 s, its successor had the shards in 59, 26, 29, 34 and 39 ms.

**Memory.** After 135 s with TLS and an agent, an idle worker with 6 shards had 13.0 MB resident, of which 5.0 MB were anonymous, and used 0.23% of a core. A program that only sleeps had 2.0 MB, and the example worker 14.5 MB.
An owned shard takes 1.5 KB of heap. One worker acquired 65,536 shards in 1.7 s, and its close handed 32,768 over in 2.2 s, without a loss. The close of the last worker starts a goroutine per shard, and took the process to 470 MB.

## Limits

- The module proxy was unreachable. All builds used Debian's protobuf 1.28.1 through a `replace` line. `go.sum` has the checksums that public projects list for that version; no download has verified them.
- Only Go 1.26 on Linux has run the tests. `go vet` checks the code for macOS and Windows, and against the library of Go 1.23.
- A context that is derived from a grant's follows the timer.
- Each session sends its own renewals, and resignations share the write queue with the application's puts.
