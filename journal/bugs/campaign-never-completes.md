# A campaign never completed

**Found by.** An independent tester (a model).

**Symptom.** After 5,300 timeouts of `tryCampaign` in an outage, the I/O thread overflowed its stack and sent no further campaign. A client with 16,384 watches never learned of its grant.

**Cause.** Each candidacy waited for its predecessor, and the chain ended recursively. The node's limit on streams included the stream of grants.

**Fix.** A candidacy waits only for the last one that was sent. The node exempts streams of grants from that limit. So that no wait depends on one notification, a session
that waits for grants reopens a stream that has been idle for 60 s; its first update lists all grants.

**Test.** `GrantDeliveryTest.campaignFollowsAnyNumberOfTimedOutOnes` and `grantThatItsStreamNeverReportsIsFoundByReopeningIt`.

**Cost.** One read per minute and waiting session, beside 18 renewals at a TTL of 10 s.
