# A small namespace needs minutes to restart

**Found by:** Independent testers (models).

**Symptom.** After 90 s of range comparisons, a namespace of 9 MB served 26 to 98 s after a restart.

**Cause.** A checkpoint was due only by the size of the log.

**Fix.** A checkpoint is also due after about 16 million processed records, or a quarter as many as the checkpoint has bytes. Records, unlike time,
are the same in the simulator.

**Test.** `MemoryPressureTest.rangeComparisonsCauseACheckpointAlthoughTheirLogIsShort`.

**Cost.** More checkpoints under such a load.
