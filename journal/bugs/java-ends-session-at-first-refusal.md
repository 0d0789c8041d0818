# A right that was missing for 2 s ended a Java session

**Found by** an independent tester, who removed a client's right from the access file and restored it.

**Symptom.** A session with a TTL of 10 s ended after 1 s, and lost its shards.

**Cause.** The stream of grants was opened again only after `LIMIT_EXCEEDED`.

**Fix.** Every refusal but the end of the session or namespace is repeated for about one TTL. A timer does that, because the renewals may be refused too.

**Cost.** A new grant or a release request can stay unreported for one TTL.

**Test.** `GrantDeliveryTest.missingRightsEndASessionOnlyAfterATtl`.
