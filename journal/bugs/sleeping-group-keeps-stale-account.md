# A sleeping group kept a stale memory account

Seed 1400001292 at 3fa03bf8, one of 6,000, failed the simulator's check that a sleeping group's tick has no effect. The extra tick found a checkpoint due, because the group's obsolete memory (2,269 bytes) exceeded its snapshot (1,134).

A tick updates the account before it ticks the service, which can then execute deferred entries. If those shrink the state, the group sleeps with the earlier figures: the node does not count the memory as free, and the checkpoint waits for the group's next event.
This order comes from reading; the trace shows only the figures.

A group now sleeps only if the service's sizes equal those in its account. The seed passes with that change, but its trace differs too, so that alone proves little. The simulator's check now includes the comparison, and 400 seeds pass it.
