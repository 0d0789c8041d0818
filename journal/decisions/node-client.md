# The Node client

## Problem

A Node worker needed a JVM beside it for shard sets, and a Node router spent 1.6 cores polling for owners. npm's etcd client can apply a write twice and outlive its lease. The routing, retry and shard rules
of the [Go client](go-client.md) carried over. The open questions were Node's own: a clock that counts suspension, an event loop that the application can block, signals, and packaging.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The deadline's clock | The monotonic clock, plus the suspensions. A change of its offset from the wall clock triggers a read of `os.uptime()`, which on Linux is `CLOCK_BOOTTIME`. Elsewhere each forward step counts. | `performance.now()` alone stops during a suspension. `os.uptime()` alone reads a file for each check, and has steps of 10 ms. The wall clock's gaps alone end grants at a step by NTP. A native addon needs a compiler. |
| A grant's `AbortSignal` | Its `aborted`, `reason` and `throwIfAborted` read the clock. It is created at its first use. | A plain signal says "valid" after a blocked event loop until a timer has run, and `while (!signal.aborted)` is what programs write. |
| Timers that judge silence | They run through `setImmediate`, so after the sockets have been read. | Node runs timers before I/O. After a blocked loop, the client would drop a healthy connection whose responses wait in the socket. |
| Calls that share a signal | One listener per signal, with a set of callbacks | One listener per call prints a warning from the eleventh on, and each change scans the list. |
| Batching | Calls are sent in `process.nextTick`, so all that follow one batch of responses share a write. Each attempt encodes only its ids and numbers. | A write per call |
| Unknown options | They are errors, as is a listener with a misspelled callback. | In plain JavaScript, an ignored `{ fence }` is an unfenced write, an ignored `if` an unconditional transaction, and an ignored `onRelease` a shard that moves while its work runs. |
| A transaction's fields | `conditions`, `onSuccess`, `onFailure` | An object or builder with `then` is taken for a promise. |
| A string where keys are expected | One key in `delete` and `Operation`; an error in `list` and `watch` | As a prefix, it would mean different things in different methods. |
| Module format | CommonJS only. Node's `import` finds its named exports. | Node 20 before 20.19 cannot `require` an ES module. With both builds, a program can load two copies, and `instanceof` then fails for errors. |

## Measurements

Servers and client shared 4 cores of an overloaded machine of 32, with Node 20.20. The figures show ratios, and support no absolute claim. The client was not profiled or tuned.

**Rate.** Each caller awaited one call at a time, on 1,000 keys with a Zipf distribution. Every read was checked. The peer is npm's `etcd3` 1.1.2, connected to the leader of etcd 3.4.23. Each side had three server processes
and no TLS. Each row has three alternating runs, of 3 s in the first and 1 s in the others, in thousands per second. The load average was 60 to 80.

| Callers | Value | Puts | etcd | Ratio | Gets | etcd | Ratio |
|---|---|---|---|---|---|---|---|
| 256 | 100 bytes | 22, 26, 20 | 3.0, 2.8, 2.7 | 7.3-9.3 | 16, 15, 25 | 3.0, 2.9, 3.2 | 5.0-7.8 |
| 1 | 100 bytes | 0.6, 0.4, 0.4 | 0.3, 0.3, 0.3 | 1.3-2 | 1.3, 1.1, 1.3 | 0.6, 0.5, 0.4 | 2.2-3.3 |
| 64 | 10 KB | 2.3, 3.4, 2.4 | 1.7, 1.6, 1.3 | 1.4-2.1 | 3.6, 3.4, 3.8 | 1.3, 1.2, 1.1 | 2.8-3.5 |

The target of twice the peer's pipelined rate is met, except for puts of 10 KB. With 256 callers the client used 17 to 23 µs of CPU per call. `etcd3` used 340 to 400 µs, so its own event loop limited it, and not etcd.

**Failover.** Both adapters ran at the same time against three node processes with TLS, each with 200 open-loop operations per second, at load averages of 41 to 63. The figure is the p99 of the 5 s after the primary's fault, in ms.
No operation failed.

| Fault | Java | Node |
|---|---|---|
| SIGKILL | 42, 70, 33 | 42, 70, 29 |
| SIGSTOP | 56, 56, 69 | 72, 55, 86 |

**Memory.** In five samples over 125 s, an idle worker with TLS and 6 shards had 14.9 to 16.5 MiB more resident than a bare Node process of 38.5 MiB. The example worker, which writes, had 16.9 to 18.9 MiB more.

**A large set.** In one run, two workers and an observer shared a process. The first acquired 65,536 shards in 1.3 s. Half of them had moved 7.0 s after the second's join, and the first's close handed the rest over in 3.9 s.
No callbacks overlapped, and no grant was lost. The process then had 530 MiB resident, which was not investigated.

## What failed

npm 11.19 accepts `git+file:///checkout#branch::path:clients/node`, but looks for `package.json` at the repository's root, and fails. So the client installed only from its package or its directory.
The manual of `npm install` documents no subdirectory, although npm's Git fetcher has had code for one since 2026.

The fix is a second `package.json` at the repository's root. Its `prepare` script compiles `clients/node`, and its `files` and `exports` name that output. It repeats the version and the dependencies, so a test compares
the two manifests. A branch that holds only the package would need a release step, and is absent from a plain checkout.

## Limits

- Renewals share the application's event loop. A renewal thread would keep grants alive for a process that cannot use them.
- A signal that is derived with `AbortSignal.any`, and the `abort` event, follow a timer.
- The suspension of a host was tested only with injected clocks. Only Node 20 on Linux has run the tests.
- Each session sends its own renewals, and resignations share the write queue with the application's puts.
