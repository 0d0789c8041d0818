# Which backups confirm a read

**Problem.** A read waits until f backups have confirmed the primary's view. Asking all 2f doubles the messages, but lets the
fastest f answer. Asking f makes a read wait for a slow backup until the round is overdue, which takes 20-40 ms.

**Measured** with `bench forlane` on an idle 32-core machine, one run each, with the settings of the fourth row in `forlane.md`:

| A round goes to | Replica loops, cores | Read p50 (ms) | Read p99 (ms) |
|---|---|---|---|
| f backups | 13.7 | 164 | 824 |
| All backups | 14.1 | 158 | 999 |

The differences are within the noise between runs. The machine was saturated, so rounds were large and often overdue, and an overdue
round asks all backups anyway. No comparison was made below saturation, where the two should differ most.

**Choice.** f backups stay, on the message count alone; the measurement shows no reason to change.
