# An obsolete disk resumed as a member, and its node exited

**Found by** the simulator, and shown on real processes by independent testers (models).

**How it showed.** An old copy reported `normal`, and the node exited at its first contact with the group. No write was lost. Either the
witnesses of the copy's shutdown had missed the whole next run, or the node returned to a former data directory, whose watermark was still there.

**Cause.** Both proofs show that a disk holds all that its incarnation promised, but not that no later incarnation exists. The crash
vectors rejected the copy, and the node took that for a second process with its name.

**Fix.** A member that restarts without recovery is `Resuming`, reported as `transitioning`, until f other members with state have
answered a poll under its incarnation. If it is superseded before that, it recovers and the node keeps running. The poll is an existing
message, so earlier releases answer it. The node still exits if it was declared lost, or runs with `--trust-disk`.

Waiting for the witnesses was rejected, because they may be gone for good, and it would not cover the former directory.

**Tests.** `ResumptionTest`, which failed before. The simulator now allows no exit after a restored copy, lets only witnesses that missed
the later run confirm, and requires the copy to recover (`ShutdownInvariantTest`).

The seeds 23002771, 23005099, 23005649 and 47008121 then reported that a replaced member had dropped its state too early. The check had an outdated position,
because a resuming member's status does not change when its epoch's first state arrives. Each seed fails without 50ece2e, which reports that step, and passes with it.

**Cost.** One round trip at each restart. If a replaced machine starts while its replacement runs, the replacement is now the one that exits.
