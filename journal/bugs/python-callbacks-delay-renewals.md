# Python shard callbacks delayed the renewals until all shards were lost

**Found by** an independent tester (a model), on three healthy nodes with a TTL of 10 s. No release had the bug.

| Form | Load | Before | After |
|---|---|---|---|
| Blocking | 1,000 `on_acquired` that compute for 20 ms each | 512 and 768 grants lost in two runs, with 51 and 72 threads; one session expired | None lost, 16 threads |
| Blocking | The same, but they sleep | None lost, 1.8 s | None lost, 2.1 s |
| asyncio | A leave with 4,000 plain functions of 3 ms each | The session expired after about 2,500 releases, twice, and took a leadership with it | 4,000 handoffs |

**Causes.** The pool took slow callbacks for blocked ones and added threads. Each thread that computes adds about 5 ms to every wait of the event loop for the interpreter lock, and a renewal has
many such waits. In asyncio, all releases became ready together, so they ran in one iteration of the loop.

**Fix.** The pool's growth slows with the square of its own timer's delay. asyncio starts callbacks for 5 ms per iteration.

Both make callbacks wait longer, which exposed a third fault: the release timeout counted from the request, and the reason was chosen then too. A queued release could therefore start after its shard had moved, and
report a handoff. Both now belong to the start of the callback, as in Java. Real processes did not show this before, because the old pool grew fast enough; a test with one thread does.

**Rejected, by reasoning.** The process's CPU share misleads under a CPU quota. A callback's own CPU time is known only at its end. Stopping all growth while the loop is late would let the application's own
threads keep the pool at one thread for ever.

**Cost.** While other threads compute, callbacks that block get their threads more slowly. The pool has no upper limit, so hours of uninterrupted computation would still grow it.

**Open.** A leave still creates the tasks of all its shards in one iteration. With 65,536 shards and a load average above 60 on 32 cores, it took 28 s and every handoff became a loss, before and after this fix.
16,384 shards passed in 7 to 10 s.

**Tests.** `test_shard_callbacks.py`.
