# View changes and group recoveries livelocked on slow links and disks

**Found by** an independent tester (a model).

**How it showed.** At 8 Mbit/s a group with a lagging member reached view 101 without serving. With syncs of 1.6 s no view change ended, and
with one disk at 2.2 s no group recovery did.

**Cause.** A new primary stepped down after 3 s, and a round of group recovery ended after 2 s. Both timers also ran while the request
itself was still held for a sync. A backup that waited for a large reply sent only probes, which did not count as responses.

**Fix.**

- The protocol clock stands still while a replica holds its messages, unless it is a serving primary. Reads have a clock of their own, so a
  member with a stalled disk still sends its clients elsewhere.
- The timeout of a group recovery doubles up to 16 s, and a new primary's wait for a backup up to 12 s. A view counts as failed until it commits.
- A transfer probe counts as a response.

Longer syncs had [a further cause](slow-syncs-change-views.md).

**Tests.** `SlowDeviceTest`, which failed before, and the simulator's phase `SLOW_DEVICES`, which failed with the earlier `replication` module.
On real processes, 6 namespaces on slow disks served after 10 s, and 14 namespaces behind a link of 40 Mbit/s after 42 s, of which the data needs 36 s.

With the three parts of the fix removed, `simulate --phase SLOW_DEVICES` failed 10 of the seeds 1-39: a group recovery never ended in 6, 12, 16, 19, 27, 32-34 and 36,
and a view change in 38.

That phase cannot find the case of the slow link, because checkpoints keep its logs below 32 KiB. `SLOW_LOG_TRANSFER` lets backups miss 4 MiB of log. Without the
probe as a response and the longer wait for a backup, it failed 7 of the seeds 1-30 (3, 4, 8, 17, 22, 28 and 30). With them it passed the seeds 1-200.
Its first two forms failed with the fix too. Simulated sockets reported no partial frame, so the peer connection was replaced as unacknowledged, and the
packet queue let one large frame starve all heartbeats. The phase now limits each connection without loss; a lossy link that a transfer saturates is not covered.

My first simulated slow disk delayed only the start of a batch, and found nothing: a real write waits for the running sync and then for its own.
Lifting a packet limit let simulated frames overtake queued ones, which showed as a watch out of order in seed 47001142. That was the model's fault.

**Cost.** After several failed views, a primary whose backups run but do not answer steps down after 12 s instead of 3 s.
