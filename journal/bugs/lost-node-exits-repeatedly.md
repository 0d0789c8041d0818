# A node that was declared lost exited once per group

**Found by** the simulator, once it allowed such a node only one exit: 10 of 112 seeds failed.

**How it showed.** A node returned with its data after `node remove --lost`, and exited as superseded. Restarted, it exited again.

**Cause.** The first superseded replica ended the process before the others had heard from their groups.

**Fix.** A run that starts with a replica whose state is already recorded as lost does not exit at a supersession in its first minute.

**Test.** `SimulationTest`, and the phase `RETURN_AFTER_DECLARED_LOSS`: 900 seeds from 49,000,000 pass, the ten among them.

**Another trigger,** found by the simulator with seed 660125685 at 4a5165c5. The superseded replica retired before the exit, which erased the record of its lost
state, so the next run exited again. A retired replica now ends its process only under `--trust-disk`.
`LossDeclarationTest.excludedMemberThatRetiresAtItsReturnDoesNotEndItsProcess` failed before.

**Cost.** Two supervised processes with one node name displace each other for a minute between exits.
