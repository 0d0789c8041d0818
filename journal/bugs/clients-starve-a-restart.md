# Reconnecting clients kept a restarted cluster from serving

**Found** in [`fleet` on 30 machines](../experiments/fleet-after-overload-control.md), after a power loss of all nodes under the full load.

**How it showed.** No call succeeded in the 75 s until the load ended. The nodes refused up to 680,000 calls a second, mostly because they had "not heard from every node".

**Cause.** A restarted node serves only once [every node has answered it](../decisions/restart-confirmation.md), so the slowest machine decides for all. That node had 14,000 client connections. Their handshakes and refused calls
saturated its loops, which ran for a quarter of the time and waited for a core in most of the rest. It heard nothing from some peers for 35 s. The pause of `ClientHandshakePause` ended after 6 s, and did not cover TLS.

The polls for those answers were a second load. Each node asked all others about 1,024 groups, again 250 ms after each reply or timeout. Even without clients, the control loops used 0.46 cores, and the groups were not confirmed after 60 s.

**Fix.** During the pause `HandshakeGate` starts only 2,048 handshakes of clients; further ones wait without cost. If that limit is reached, the pause lasts until the replicas have recovered, for at most 60 s.
The delay between polls grows with the nodes and groups, to 5 s here.

Each row is one run on the same machines, whose hosts took 0.4 to 0.6 cores from the average node. Times have a resolution of 15 s.

| Variant | Each node has 90% of its replicas (s) | First successes (s) | Later |
|---|---|---|---|
| Before | Three nodes had under half after 80 | None in 75 | |
| The gate | 11-20 | About 105 | 77% of the calls after 125 s |
| And a pause that also waits for the confirmation (c94b1b7e) | 11-27 | About 60, few | 28% after 120 s, and **1,077 sessions expired.** Removed. |
| **The gate and spaced polls** | 10-23 | About 50 | 85% after 65 s, and the former goodput after about 100 s. **Six generators missed the start, so the load was 85%.** |

**Cost.** After such a restart with an absent node, `viewstamp status` and `confirm-restart` can wait for up to 60 s. In a large cluster, a poll that fails is repeated after up to 10 s.

**Tests:** `HandshakeGateTest`, `ClientHandshakePauseTest`, `GroupSuspensionsTest`. They check the rules; only a cluster of this size shows the starvation.
