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
- **The JDK's TLS, with handshakes on a pool.** BoringSSL was not tried.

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
All held the full rate without a failure. The full `forlane` was not run with TLS, because it saturates its machine without it.

| VM | Node cores | Read p50 (ms) | Read p99 (ms) |
|---|---|---|---|
| 1 | 4.0, 4.9 | 4.6, 9.9 | 24, 102 |
| 2 | 4.4, 5.4 | 1.5, 6.1 | 13, 35 |
| 3 | 4.1, 5.2 | 3.2, 6.0 | 21, 35 |
