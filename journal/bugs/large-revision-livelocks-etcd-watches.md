# A large revision livelocks a node's etcd watches

**Found by** an independent tester (a model), on real processes.

**Symptom.** 200 watches with `prev_kv` observed a prefix of 25 MB, which was then deleted. After 120 s, 196 of them had neither an event nor an error.

**Cause.** Each watch assembles its own copy of the revision. One that exhausted `buffer_bytes` discarded its part and started again within 2 s, so there were always competitors,
and almost no watch completed or grew large enough to be cancelled.

**Fix.** Watches that are refused within a revision retry one at a time per node, in order. A retry that receives nothing for 1 s lets the next one start.
In one run of the tester's script, all 200 had their events within 100 s. With a revision of 60 MB, which cannot fit, about one watch per second was cancelled.

**Cost.** These retries are sequential, also if several would fit.

**Test.** `EtcdWatchTest`, which fails without the fix.
