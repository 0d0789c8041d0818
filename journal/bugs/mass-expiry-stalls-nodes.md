# The expiry of workers with many shards stalled all members

**Found by** an independent tester (a model), before the release of 0.5.0. Release 0.4.0 stalls too.

**Symptom.** One process was killed whose 240 workers owned 480,000 shards. Each member's event loop stalled for 0.8 to 1.4 s, and another namespace on those nodes lost 28 to 100% of its grants, in four kills of four.

**Cause.** An expiry entry named up to 256 sessions, whatever they owned, and an entry ends all grants of its sessions in one step.

**Fix.** The primary adds no further session to an entry whose sessions are in 8,192 shards and elections. The loop yields between the entries. Their format and execution are unchanged.

**Test.** `MassExpiryTest`. In the tester's script two kills cost no grant, and the longest renewal took 387 ms.

**Limit.** The grants of one session still end in one step.
