# A sick node became primary beside a sound one

**Found by** `forlane` on 60 machines. During a zone's partition, the busiest namespace moved to the one of its two remaining members that had been declared sick. 16,490 calls failed.

**Cause,** from the code; that run's logs were not traced. A primary whose only reachable backup stalls steps down to the next view, whoever leads it. Only the first attempt of a view change skipped impaired members, and stepping down used that attempt.
And a sick primary stayed, because one sound backup is no quorum of suspicions.

**Fix.** Stepping down skips impaired members, and so does the attempt after it. Later attempts still try every member, since a sick one may be the only one that reaches a quorum. A sick primary with requests also transfers its role by itself.

**Test.** `SickNodeTest.sickBackupDoesNotSucceedAPrimaryThatItsPauseLeavesWithoutAQuorum` and `sickPrimaryTransfersItsRoleToTheOnlyRemainingBackup`.
