# Watches, lock waiters and ranges that make progress end as compacted

**Found by** two independent testers (models), on real processes.

**Symptom.** (1) A current watch lost its link for 8 s beside 4 MB/s of other writes. (2) The node of idle etcd watches
was cut off for 15 s. (3) An etcd watcher read slowly for 90 s. (4) An etcd Range without a revision met an explicit
compaction between its pages. All ended as compacted. (5) A resumed etcd watch delivered an overwrite without its
`prev_kv`.

**Cause.** (1) Only lagging watches pinned history, and a response counted as received once it was sent. (2) Only the
creation of a watch could skip compacted revisions without events. (3) A paused etcd watch had no stream that renewed
its pin. (4) Later pages use the revision of the first. (5) The event was rebuilt from the key alone.

**Fix.** (1) Once a second, the revision from which each watch would resume is pinned for 30 s. (2) Every reopening can
skip. (3) A stream renews the pin of its oldest paused watch every 5 s. (4) The Range starts again, for up to 7 s. (5)
The watch ends as compacted.

**Failed attempts and alternatives.** The compactor kept a margin of 16 MiB before the oldest pin. With a pin for every
watch it never released that, as `HistoryRetentionTest` showed, so now only lagging and suspended watches add the
margin. Renewing the pin only while bytes leave was rejected, because a client's buffers hide its progress for long
periods.

**Tests.** `HistoryRetentionTest.currentWatchResumesAfterItsResponsesWereLost`, and one test in `EtcdFaultTest` for each
of (2) to (5).

**Cost.** A namespace with a watch keeps 30 s of history instead of 5 s, within `history_bytes`, and its checkpoints
include that. A stalled etcd watcher keeps its history until that limit.
