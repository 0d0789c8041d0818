# Delayed commands and first joins, while 0.3.0 takes part

**Found by** the authors of [conditional changes](../decisions/conditional-administration.md) and of the [order of processes](../decisions/process-order.md), who stated them as limits. **Open.**

**Symptom.** A proxy held one request of a real command. A `set-quota` that had timed out then undid a later one, and a predecessor's first join displaced its successor.

| Node | Command | The later quota | The successor |
|---|---|---|---|
| 0.3.0 | 0.3.0 | Undone | Displaced |
| 0.3.0 | 0.4.0 | Undone | Not run |
| 0.3.0 | 0.5.0 | Undone | Displaced |
| 0.4.0 | 0.3.0 | Undone | Displaced |
| 0.4.0 | 0.4.0 | Kept | Not run |
| 0.4.0 | 0.5.0 | Kept | Kept |

So an upgrade from 0.4.0 with its own clients has neither bug.

**Cause.** Either the sender or the executing replicas run 0.3.0.

- A client of 0.3.0 sends a delayed request with the same bytes as a current one. No node can accept one and refuse the other.
- At level 3, every replica must execute as 0.3.0 does, which ignores `expected_settings_version` and `process`.

**Options for a new client at level 3.** None was built.

| Option | Verdict |
|---|---|
| Refuse administrative commands and joins with an instance id | Right, but no worker could restart and no operator could drain one during the upgrade. |
| Fence each command with an election, which level 3 enforces | It orders only new clients. Each command needs a session and a name that programs can see, and a timed-out command keeps the next one waiting for a TTL. |
| Let every join be ordered by its wall clock | A delayed first join becomes harmless, but a successor whose clock is behind then loses in every deploy, not only across namespaces. |

**Tests**, both expected to fail: `DelayedSettingsChangeTest.resizeThatHasTimedOutDoesNotUndoALaterOneBelowLevelFour` and
`TakeoverAcrossNamespacesTest.successorWhoseClockIsBehindWinsAfterJoiningANewNamespaceFirstBelowLevelFour`.

**Second reader** (a model). The argument is a proof for clients of 0.3.0, short of refusing all their commands. For a new client at level 3 it shows only a cost, for delayed commands and for joins alike, so both rightly stay open.
