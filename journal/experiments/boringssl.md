# BoringSSL, and bursts of handshakes

The problem: after a restart of all nodes, clients lost their sessions while they waited for handshakes ([../decisions/security.md](../decisions/security.md)).

All numbers are CPU time, from single runs on a shared machine with a load average of 30 to 90. They show large factors only.

## Cost

An echo server on `NodeSecurity` and a process on `ClientTls` opened 16,000 loopback connections with P-256 certificates, 32 at a time.

| | JDK, server and client | BoringSSL, server and client |
|---|---|---|
| A handshake among the first 4,000 (ms) | 6.2, 6.3 | 2.6, 2.7 |
| A handshake among the last 4,000 (ms) | 2.7, 2.7 | 0.86, 0.98 |
| The same with 2,000 different client certificates, profiled (ms) | not measured | 1.7, 1.0 |
| An echo of 100 bytes (µs) | 27, 31 | 24, 28 |
| The server's heap and other memory per connection (KB) | 6.7 + 1.6 | 3.4 + 7.6 |

`viewstamp get` took 1.5-1.7 s of CPU time with either, in six alternating runs, so commands use BoringSSL too. Contexts are released by
finalization, because `ClientTls` has no `close`: 8,000 discarded client contexts added 6 MB, and the last 2,000 added nothing.

Two suspected costs were too small to remove. The second validation of a chain had 68 of the 1,098 samples in validation, since the JDK
remembers a verified signature. Rereading the client's files had 18 samples. What remains is the first check of a CA's signature in Java,
about 0.8 ms, which no cache avoids after a restart.

## What adding the library alone would have broken

- Ed25519 and P-521 keys failed, on either end. netty-tcnative cannot set the accepted signature algorithms, so `TlsProviders` selects
  the JDK when it sees such a key. It cannot see the other end's in time.
- The refusal of a client's certificate is a plain `SSLException`, while a JDK node that closes during the handshake causes an
  `SSLHandshakeException`. The client would have retried the first, and reported the second as `UNAUTHENTICATED`. `TlsFailures` separates them.
- Netty delegates only the certificate callbacks, and BoringSSL's cryptography follows on the event loop. `HandshakeScheduler` now lets
  few tasks run ahead of a node's loops. The table has the most CPU time between two timers of a loop, in bursts of 500 connections.

| | First burst (ms) | Next seven (ms) |
|---|---|---|
| JDK | 20 | 1-7 |
| BoringSSL, two runs | 67, 116 | 5-49 |
| Paced, with the release scheduled from the pool, which ran it in the same batch of tasks | 97 | 2-21 |
| Paced, two runs | 26, 45 | 1-9 |

## A restart with 6,000 clients in one process

Five nodes on three cores, the clients on three others, a TTL of 10 s. With BoringSSL and postponed expiry one run kept all sessions,
but handshakes still timed out a minute later. **With the pacing on the client too, all but 38 sessions expired.** I infer, without a
profile, that the client's loops were busy starting handshakes with all nodes, so that their long iterations let few finish. The client is now not paced.
Instead `HandshakeLimiter` delays its connection attempts beyond 64 per node. The next run kept all sessions, and no node logged a handshake timeout.

## A valid peer "without a certificate"

A resumed node logged that refusal for a valid peer. A failed write or Netty's timeout fails the handshake's future and closes the socket,
but the engine can still finish and deliver the first frame. Both were reproduced in memory. The refusal cannot reach the caller, as its socket
is closed. The handler now discards such input.

## Session resumption: not built

In memory, with fixed ticket keys, a resumed handshake cost the server 0.47-0.61 ms against 0.82-0.98, and the client 0.52-0.67 against 0.83-1.03,
in four alternating runs. The key exchange remains. Ticket keys derived from the node's key would survive a restart without a new file. Against that:

- A restarted node must still validate each resumed chain against its current CA file. For distinct certificates that is the 0.8 ms above, and it would
  move from the pool to the event loop. The node would save about a quarter in total, while its loops would do more.
- The client would need its own validation of a resumed node's certificate before it sends a token.
- Whoever had a node's key could forge tickets for any client certificate, for the life of that key.
