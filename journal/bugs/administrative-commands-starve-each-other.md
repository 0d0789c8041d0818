# Simultaneous administrative commands timed out

**Symptom.** 300 clients sent one command each for a shard set at the same time, as the workers of a deployment do when each drains itself. On three nodes that shared four busy cores,
259 and 114 commands timed out after 10 s; two later runs needed 9.5 and 6.6 s. The client of 0.3.0, whose commands are unconditional, needed 0.03 to 0.2 s on the same nodes. No release had the bug.

**Cause.** A namespace has one [settings version](../decisions/conditional-administration.md), so one command succeeded in each round, and all others repeated at once. N clients logged N^2 / 2 commands.
The design had considered twenty.

| Option | 300 simultaneous commands | Verdict |
|---|---|---|
| A random, growing delay after each conflict | 4.0 and 4.5 s | It removes the load, but still commits one command in two round trips. Kept for resizes, moves, evictions and quotas. |
| Drains do not conflict with drains, nor resumptions with resumptions, nor unpins with unpins | Unpins: 0.34 and 0.04 s. Drains and resumptions mixed: 0.28 and 0.09 s | Chosen. Both include the delay. |
| A version for each worker | Not built | A worker has three kinds of name, and a version must outlive it. |
| Order commands by a logged ticket | Not built | A second write for each command, and a burst that arrives out of order still conflicts. |

**Fix.** `SettingsVersion` stores the kind of the latest commands and the version before the first of them. A command of that kind may name any version since then, because no command that it could undo has executed.
Evictions are excluded: a delayed one could end a worker that has joined again after a later one.

**What remains.** 300 simultaneous resizes need 2.4 to 3.2 s, and moves and evictions take the same path. One client's commands are queued, and do not conflict with each other.

The tests are `SettingsVersionTest` and `DelayedSettingsChangeTest.simultaneousCommandsOfManyClientsLogFewAttemptsEach`.
