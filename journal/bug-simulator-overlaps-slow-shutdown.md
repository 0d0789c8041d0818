# The simulator requires progress during a slow shutdown (open, in the test)

**Found by** the simulator: seed 650074607 at commit d7c543c6 made no progress in the phase "lasting faults".

**Cause**, from its trace. A member began a graceful stop at 7.03 s while it was isolated, and so waited for its witnesses. It still counted as recovered at 11.05 s,
when the simulator stalled the primary's disk. The stop ended at 11.11 s with a power loss. Two of three members were then faulty, and the group correctly served nothing.

**Not changed.** The phase should also wait for stops in progress. This is a false alarm, once in 124,000 seeds, and hides no failure.
