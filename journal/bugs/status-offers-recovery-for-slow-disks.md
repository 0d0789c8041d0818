# Status offered a forced recovery while members only had stalled disks

**Found by** the authors (models), from a lead. In the simulator, the disks of two of three members stalled for 20 s. `status` showed both as
unreachable, with `force-recover` as the remedy. It also showed a node with a stalled event loop as unreachable.

**Cause.** Every member without a reply counted as absent. The failure detector fails a node with a stall, although its heartbeats arrive.

**Fix.** Such a member is `unresponsive` while its heartbeats report a stall, or while neither the failure detector nor gossip suspects it.
A group that waits for an unresponsive member has no remedy; `status` advises checking the node. The remedy appears once that node has stopped.
A paused process sends no heartbeats, and is still `unreachable`.

**Tests.** `ControlLimitsTest.statusOffersForcedRecoveryOnlyOnceTheMembersWithStalledDisksHaveStopped` and
`statusReportsARunningNodeThatRepliesTooLateAsUnresponsive`.

**Cost.** A member's status has one more value. A node that has just died is `unresponsive` until it is suspected.
