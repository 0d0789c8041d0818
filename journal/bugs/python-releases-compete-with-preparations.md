# Blocking Python releases competed with new preparations for the interpreter lock

**Found by** an independent tester, who repeated [the scenario of the earlier fix](python-release-waits-behind-preparations.md) on a busy machine.

**Symptom.** More than 430 of 500 shards were released over 1 s after the successor had acquired them, the last after 3.2 to 3.6 s, in three of three runs.

**Cause.** Releases had their own threads, but the other pool started about 40 more preparations meanwhile. Each release then waited for the interpreter lock.

**Fix.** After a loss, the other pool adds no threads and starts no callback until all releases have started. A callback waits at most 1 s for that.

**Remains.** Callbacks that already compute cannot be preempted, and delay the event loop and the releases. In four runs the longest overlaps were 0, 0.2, 0.3 and 1.7 s. `is_owner` and fencing tokens stay correct.

**Cost.** A loss delays the other callbacks of a blocking client by at least 120 ms.

**Test.** `test_other_callbacks_wait_until_the_releases_after_a_loss_have_started`.
