# An unloaded backup restarted every TTL at a failover

**Found by** a review of the code.

**Symptom.** A silent worker's grants moved up to one TTL late, if the primary failed while a backup was unloaded.

**Cause.** Such a backup confirmed the notes of renewals without recording them. Its summary had to be empty, which means that every session has just been renewed.

**Fix.** `StatelessRenewalRecord` keeps the time of the last note per session id, and a default age for all others. It knows no TTL, so it reports the time since its last note separately, and the primary limits that to a third of the TTL.
A primary of 0.4.0 ignores both new fields, and so gets lower ages.

Ignoring an empty summary would be wrong: the unloaded backup may be the only survivor that has confirmed a renewal.

**Test.** `SilentWorkerTest.unloadedBackupDoesNotRestartTheTtl`, also for that case.

**Cost.** Up to 1.5 MB per replica without a state, outside the accounts. With more than 32,768 renewing sessions, the ages are too low as before.
