# One slow etcd stream delays the large revisions of other streams

**Found by** an independent tester (a model), on real processes. It is a regression of [the fix for a livelock](large-revision-livelocks-etcd-watches.md), and in no release.

**Symptom.** One stream with 80 watches of a 20 MB deletion read one response per 3 s. Of 60 other connections that watched a 10 MB deletion, 44 had neither an event nor an error after 60 s.

**Cause.** Refused watches retried in one FIFO queue per node, with one entry per watch, so a later retry waited for every watch of the slow stream.

**Fix.** A stream adds a retry to the node's queue only after its previous one has completed, so the streams are served round-robin.
In one run of the tester's script each, all 60 had their events within 7.6 s, and within 7.5 s with 200 slow watches. The 200 watches of the livelock's script had theirs within 90 s.

**Cost.** A stream with many watches gets one retry per round. Retries are still sequential, also if several would fit, and each stream whose retry receives nothing adds up to 2 s to a round.

**Test.** `EtcdWatchTest.retryDoesNotWaitForAllWatchesOfAnotherStream`, which fails without the fix.
