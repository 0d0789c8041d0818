# Reconnecting clients kept a restarted cluster from serving

**Found** in [`fleet` on 30 machines](../experiments/fleet-after-overload-control.md), after a power loss of all nodes under the full load.

**How it showed.** No call succeeded in the 75 s until the load ended. The nodes refused up to 680,000 calls a second, mostly because they had "not heard from every node".

**Cause.** A restarted node serves only once [every node has answered it](../decisions/restart-confirmation.md), so the slowest machine decides for all. That node had 14,000 client connections. Their handshakes and refused calls
saturated its loops, which ran for a quarter of the time and waited for a core in most of the rest. It heard nothing from some peers for 35 s. The pause of `ClientHandshakePause` ended after 6 s, and did not cover TLS.

**Fix.** During that pause `HandshakeGate` starts only 2,048 handshakes of clients; further ones wait without cost. If 512 have started, the pause lasts until the groups have recovered and are confirmed, for at most 60 s.

**Cost.** After such a restart with an absent node, `viewstamp status` and `confirm-restart` can wait for up to 60 s.

**Tests:** `HandshakeGateTest`, `ClientHandshakePauseTest`. They check the rules; only a cluster of this size shows the starvation.
