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

## What failed

npm 11.19 accepts `git+file:///checkout#branch::path:clients/node`, but looks for `package.json` at the repository's root, and fails. So the client installs only from its package or its directory.

## Limits

- Renewals share the application's event loop. A renewal thread would keep grants alive for a process that cannot use them.
- A signal that is derived with `AbortSignal.any`, and the `abort` event, follow a timer.
- The suspension of a host was tested only with injected clocks. Only Node 20 on Linux has run the tests.
- Each session sends its own renewals, and resignations share the write queue with the application's puts.
