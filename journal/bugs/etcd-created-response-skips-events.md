# jetcd and npm watches skip events after a reconnection

**Found by** an independent tester (a model), on real processes.

**Symptom.** A watch started 300 revisions in the past, and its connection broke after the `created` response. It
received 1 of 301 events and continued.

**Cause.** Both clients resume from the revision in the header of `created`, which was the current one. etcd 3.4 has the
same gap.

**Fix.** For a past start revision the header has that revision minus 1, also if the watch is about to end as compacted.

**Tests.** `EtcdFaultTest.watchThatResumesAfterItsCreatedResponseMissesNoEvent`. The differential test expects exactly
this value in place of etcd's.

**Cost.** A documented difference from etcd.
