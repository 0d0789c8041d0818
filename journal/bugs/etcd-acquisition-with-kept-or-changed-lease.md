# A late etcd release deletes a key whose acquisition kept or changed its lease

**Found by** two independent testers (models): one by reading, the other on real processes.

**Symptom.** A release failed. Its client acquired the key again with a transactional put with `ignore_lease`, or moved it to a new lease after an acquisition. The release then deleted the key.

**Cause.** A put with `keep_session` names session 0, so it recorded no acquisition. Acquisitions are recorded in the session, so a key lost them with a change of its session.

**Fix.** From feature level 3, such a put counts for the key's session, also in `AcquisitionDelays`, and each change of a key's session is an acquisition.

**Cost.** Proclaim is such a transaction, so it now conflicts with a release and can be delayed by one.

**Tests.** In `ReacquisitionTest`: `transactionWithAPutThatKeepsTheSessionIsAnAcquisition` and `acquisitionOutlastsAChangeOfTheSession`, which fail without the fix.
