# A revocation with an expired ticket makes each renewal of its lease need the log

**Found by** a reviewer (a model), by reading.

**Symptom.** After an etcd LeaseRevoke had lost its ticket, each renewal of that lease needed a sync until the next view, and failed on a full log.

**Cause.** The primary counts the revocations that are logged but not applied. It added the client's command, but logged and subtracted the failing command of the refusal.

**Fix.** It counts the logged command. That also covers the refusals of the memory admission.

**Tests.** `TicketTableTest.revocationWithAnExpiredTicketMakesNoRenewalNeedTheLog`.

**Cost.** None.
