# Security

The problem: three kinds of listener need the same TLS, identities and rights, with reload and revocation, while the
simulator and the plaintext hot path stay as they are.

## Choices

- **Rights are fixed per connection, and a change closes it.** The alternative, a check against the current policy on
  each request, would miss open streams, which send no requests. One thread rechecks all connections every 500 ms. The
  Java client already survives a closed connection, so rotation needed no new protocol.
- **The identity is a URI name in the certificate**, because a common name has at most 64 characters and no kind.
- **Revocation is by serial number.** The first draft used fingerprints, but the holder of an ECDSA certificate can
  re-encode its signature and so change the fingerprint.
- **The etcd API has our TLS handler below gRPC.** With gRPC's own TLS we could refuse calls but not close the
  connection, so a client with a renewed certificate would never present it.
- **A group id is checked against its published name.** A node that has not learned the name refuses. A group under
  restore has none, so an import names its namespace and the catalog compares the two.
- **A node applies a file once it has read it twice unchanged**, because half a CA file or access file can be valid.
- **The JDK's TLS, with handshakes on a pool.** [BoringSSL](../experiments/boringssl.md) replaced it later.

## What failed

- At `--log-level debug` gRPC logged every header, tokens included. The test that searches the logs found it.
- The JDK reports a caller that cancels its handshake as `SSLProtocolException: Unexpected exception`, which put false
  warnings into the logs of healthy clusters.

## Cost

`bench forlane-small [--tls]`: 6 nodes and the generators on 5 cores of a shared machine with a load average of 30 to
80. A build ran on the same cores during the last two runs. All runs reached 14,500 ops/s with no failed operation,
violation, view change or expired session.

| Run | Server cores | Generator cores | Read p50 | Read p99 |
|---|---|---|---|---|
| TLS | 3.5 | 1.0 | 8 ms | 1,588 ms |
| Plaintext, beside a build | 2.6 | 0.8 | 11 ms | 300 ms |
| TLS, beside a build | 2.9 | 1.1 | 298 ms | 5,526 ms |

The cores were saturated, so these runs give no ratio. The tail was much worse in both TLS runs, and the cause is not
established. One untested guess: a client whose primary is slow connects to other members and closes those connections
after 5 s, and with TLS each of them costs a handshake when CPU is already short. The benchmark's clients have rights on
all namespaces, so they skip the look-up of the group's name.

## Cost on idle machines

`bench forlane-small --warm-up 60s --duration 30s` at fcc98fd on three 8-core VMs, each first without and then with `--tls`.
All held the full rate without a failure.

| VM | Node cores | Read p50 (ms) | Read p99 (ms) |
|---|---|---|---|
| 1 | 4.0, 4.9 | 4.6, 9.9 | 24, 102 |
| 2 | 4.4, 5.4 | 1.5, 6.1 | 13, 35 |
| 3 | 4.1, 5.2 | 3.2, 6.0 | 21, 35 |

## Cost on the full workload

`bench forlane --duration 15s [--tls]` at 68be89b on an otherwise idle 32-core VM (AMD EPYC), after 100 GB of its memory had been touched.
The rows are in the order of the runs. All held 145,000 ops/s with no failed operation, view change, expired session or violation.
"Host delay" is how long the VM's cores waited for the host's, in total over the run.

| Run | Read p50, p99, max (ms) | Write p50, p99 (ms) | Node, generator cores | Connecting the workers (s) | Host delay (s) |
|---|---|---|---|---|---|
| Plaintext | 19.2, 85, 465 | 29.0, 100 | 16.6, 7.0 | 17 | 124 |
| TLS | 27.2, 159, 1,902 | 40.2, 175 | 18.3, 8.5 | 57 | 4 |
| Plaintext | 12.4, 36, 101 | 19.7, 50 | 18.1, 7.2 | 13 | 2 |
| TLS | 21.3, 112, 759 | 31.8, 127 | 18.3, 8.3 | 45 | 1 |
| Plaintext | 9.4, 31, 97 | 14.7, 39 | 18.2, 7.0 | 12 | 1 |
| TLS | 17.4, 85, 224 | 26.1, 100 | 18.3, 8.1 | 43 | 1 |

- **TLS multiplies the read p99 by 1.9, 3.1 and 2.7,** and the p50 by 1.4, 1.7 and 1.8. The host disturbed the first plaintext run, so
  the first ratio is probably too low.
- **The nodes' cores do not show the cost,** since the machine is saturated either way. The likely reason is that loops which wait for a
  core run larger batches ([../experiments/forlane.md](../experiments/forlane.md)). In the last two pairs the replica loops used 13.5 cores against 13.2-13.3, and
  the WAL threads 1.9-2.1 against 2.6-3.1.
- **The guess about handshakes does not explain this tail.** In 12 s of each TLS run's measured time, the machine opened less than one
  connection a second, and the handshake threads used less than 0.1 cores.
- The machine's used memory was 49-50 GiB against 43-44.

One later pair of runs on a slower VM gave a read p99 of 474 ms at c04b989, and 330 ms with standby connections (fba858e). Connecting the workers took
58 and 79 s; the second has the client's handshakes on a pool. A build ran beside the start of the first.

## A failover with TLS

The throwaway scenario of [../experiments/failover.md](../experiments/failover.md#standby-connections), with TLS: 4,000 clients with 6,000 sessions on 8 cores, which complete
about 300 handshakes a second. C2 took 45% of the cores in a profile of those handshakes.

**Without standby connections the cluster collapsed.** 97% of the operations in the first 5 s failed, 2,695 sessions expired, and the last call ended
213 s after the load had stopped. No answer was wrong. Handshakes waited in arrival order, on the client's event loops and in the node's pool. Clients
logged handshake timeouts, so I infer that each handshake cost its cryptography, timed out and was repeated.

`HandshakeScheduler` serves started handshakes first, then the newest if the backlog exceeds 1 s, and drops those of closed channels. The client uses it too.

| Variant | Runs |
|---|---|
| Standby connections | p99 1,084, 702 and 1,820 ms; no failed operation or expired session. Only the third has an early form of the scheduler. |
| The scheduler alone | One lost 2,433 sessions, and served 88% of the load 25-35 s after the kill. One lost 10 and failed no operation, at a p99 of 8.6 s. A third shows no failover at all, probably because the node had lost its primaries before the kill. |
| The same, with the client's handshakes on its event loops | All three still had pending calls 60 s after the kill, and were ended. |
| The same, with pools in arrival order that drop nothing | The same |

So the scheduler ends the collapse, but only standby connections keep the sessions. When the successor fails too, or the whole cluster restarts, the
clients that the nodes cannot handshake within a TTL still lose their sessions. Cheaper handshakes are the next step: BoringSSL and session resumption were not tried,
nor was a failover with TLS at full size.

A second reader found that a close waited for the queued task, that a pure newest-first order could starve peers, and that a node buffered unlimited input
while a task waited. 409b954 and 949b390 fix these; an incoming peer connection still looks like a client's.

`RotationTest` failed once during this work. It expected every node to log a closed connection, but gave only one node a connection that no other
closes first. It now gives one to each, and a second reader found it at least as strict.

## Peer connections during a rotation

A connection keeps the certificates of its handshake, so removing the old CA closed all peer connections at once, as their
common expiry would. With five nodes of eight loops on two shared cores, heartbeats timed out behind the handshakes and 8 of 9
groups changed their view. Unpinned on 32 cores none did, which had hidden the defect.

Exempting peers from the check would keep a stolen node key connected. Opening each replacement before closing the old
connection needs a second state in `PeerLink`. Instead a node that loads a new certificate closes one earlier peer connection every 100 ms.
