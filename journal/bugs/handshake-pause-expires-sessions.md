# A restarted node's pause of handshakes expired all live sessions

**Found by** an independent tester (a model), on node processes. The [fix of an earlier bug](clients-starve-a-restart.md) caused it; no release has it.

**How it showed.** With TLS and 2,400 clients, four of five nodes lost power and three returned. One namespace had all its members, but they answered no client for 60 s. All its sessions expired, at a TTL of 10 s.

**Causes.** The pause lasted while a tenth of a node's replicas recovered, although those waited for the absent node and not for CPU time. And the clock against which sessions expire ran during the pause.

**Fix.** `ServingClock` stops while the primary's node pauses handshakes, as it does for a suspended group. Beyond its first 6 s, the pause ends when no further replica has recovered for 3 s. It still continues before the first recovery,
when the node has nothing to serve. The tester's script then lost none of the 2,400 sessions, and all clients were served 11 s after the last node's start.

**Cost.** A dead worker's session expires up to 60 s later after such a restart. A slow node whose recoveries stall for 3 s admits its clients earlier than before; that was not run at full size.

**Tests:** `HandshakePauseTest` has a case that fails without each part. `ClientHandshakePauseTest` checks the rule.
