# Handshakes after a restart

**Problem.** After a restart of all nodes in `forlane-third`, the last handshakes ended 14 s after the launch, while their threads used a tenth of their cores. In the full `fleet`, the nodes accepted
2 million connections for 250,000 that clients needed, and peers saw each other refuse a connection 4,754 times in 40 s.

## Causes and changes

| Cause | Change | Gain by itself |
|---|---|---|
| At most 32 tasks could be ahead of the event loops, whose iterations take tens of milliseconds then. That limit dated from a Netty version in which [BoringSSL computed on the loop](../experiments/boringssl.md). A profile showed the key exchange and the signatures in the task. | The limit is deleted, and a test asserts where the server's flight is computed. | The last handshake ends after 11 s instead of over 14. That run also had a Java client that dials less. |
| Each chain was validated twice, the second time on the loop. | `ChainCache` | 31% of the samples of all accepted handshakes were in that validation. With a certificate per client, about half of it remains. |
| Netty compresses the chain with zlib by default. | Disabled | 5% of those samples |
| The scheduler started the oldest handshake, which is the next to be displaced, unless that had waited for 1 s. In a storm none waited that long. | The newest comes first beyond 64 waiting ones. | **Not sufficient:** the 2 million connections were with this change. The generators probably needed longer for their part than the 0.7 s in which a node's 2,048 pending connections were displaced. |
| Each displaced connection is retried, which displaces another, and peers have no exemption. | With TLS, pending connections may also take half of the free client connections, up to 8,192. | Not measured: `forlane-third` displaces none. |
| While a node recovered, neither it nor its clients worked on handshakes. | TLS proceeds, and only the `HelloReply` waits, for up to 6 s instead of 3. | The last handshake ends after 9 s instead of 10, and 55,000 calls failed instead of 112,000 (one run each; the latter was profiled). |

Without any pause, the handshakes also ended after 9 s, but the last primary had loaded after 7.3 s instead of 6.2-6.9.

## Security

- A cached result belongs to one CA file, one set of valid CAs and one side of the connection. Its key is a SHA-256 digest of the whole chain, and it applies only while every certificate is valid.
  Revocation is checked at each use, and the handshake still proves possession of the key.
- Four times as many pending connections could buffer four times as much. So only 1,024 may hold over 32 KiB, which keeps the sum within the former 512 MiB.
- A client that waits for its reply is authenticated, and counts toward the budget of connections. One that sends a request behind its `Hello` is answered at once.

## Not built

- **A key exchange without ML-KEM** would save about 10% of the server's samples, and weaken the connections.
- **Exempting peers from displacement.** Their ALPN name proves nothing, so anyone could keep connections pending with it.
