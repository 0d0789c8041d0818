# The runbook's deletion after a forced recovery was refused

**Found by** an independent tester (a model), with a lock whose TTL was 600 s. The refusal said "delete all keys first", but `viewstamp delete` refuses an empty prefix.

**Cause.** The [refusal](deletion-inherits-long-wait.md) was added without a procedure.

**Fix.** The message names the command. The runbook has a pipeline that deletes by the first three bytes of the keys, and the alternatives. The empty prefix stays refused, as it guards against an unset shell variable.

**Test.** `LockReplacementTest.deletionDuringALongLockDelayIsRefusedUntilTheDelayEnds` checks the message. A developer (a model) ran the pipeline on three node processes, with short and binary keys.
