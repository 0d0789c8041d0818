# What happens after a leadership deadline passes

## Problem

A session survives an outage longer than its TTL, and the cluster then still counts its grants. The application,
however, was told at its deadline that it no longer leads. No measurement decides this; it is a matter of semantics.

## Options

| Option | Consequence |
|---|---|
| Revive the grant when a renewal succeeds | Safe for the cluster, but `isLeader()` goes from false to true. An application that stopped for good holds the election forever, and writes from before the loss are not fenced. |
| Close the session | Ephemeral keys and queued candidacies are lost although the cluster had kept them. |
| **The loss is final, and the client resigns the token** | The session lives. An election passes to the next candidate; a shard is granted again with a greater token, usually to the same worker, which is now the least loaded. |

The first thread that sees the deadline passed records the loss, so a renewal that races with `isLeader()` cannot undo it.

## Stale grants

A grant can arrive late on the stream, or as the stored result of a retried campaign. A session's candidacies in one
election therefore run strictly one after another: a campaign is sent only once the previous resignation is
acknowledged. Relying on write order alone was the first design. It fails when the client-table entry is evicted: the
resignation is then issued again after the new campaign, and ends a grant that the application holds. For the same
reason an evicted client id is unregistered before the next one is used.

## Suspension of the host

`System.nanoTime` stops while the host is suspended, so a resumed leader led for the rest of its deadline, beside its successor.

| Clock | Problem |
|---|---|
| `CLOCK_BOOTTIME` | Java 17 cannot call it without a native library |
| `/proc/uptime` at each check | Three system calls per `isLeader()` |
| The wall clock as a second deadline | A step by NTP would end the grants of every worker that it reaches |
| The wall clock to detect a jump, `/proc/uptime` to measure it | Chosen. One more clock reading per check |

`BootClock` is the clock of the whole client, so sessions need no second deadline. Netty's timers stop too, which would delay
`onReleased` and the next renewal by up to a third of the TTL; `LoopTimers` reschedules them, with one periodic check per event
loop instead of one per client.

## A pause that no clock counts

*Checked by a second developer:* no fix is possible. If a hypervisor omits a pause from all of the guest's clocks, the client's next check has the same inputs as without the pause. Asking the cluster in each check does not help,
since the pause can follow the answer. A later step of the wall clock comes after the check. Only fencing tokens protect the resource. `HiddenPauseTest` is an expected failure.
