# The simulator required progress during a slow shutdown

**Found by** the simulator: seed 650074607 at commit d7c543c6 made no progress in the phase "lasting faults".

**Cause**, from its trace. A member began a graceful stop at 7.03 s while it was isolated, and so waited for its witnesses. It still counted as recovered at 11.05 s,
when the simulator stalled the primary's disk. The stop ended at 11.11 s with a power loss. Two of three members were then faulty, and the group correctly served nothing.

**Fix.** A cluster counts as recovered only once every node that began a graceful stop has started again. That adds a requirement, under the same timeout, and removes none.

**Test.** At d7c543c6 the seed fails without this change and passes with it. The false alarm had occurred once in 124,000 seeds.
