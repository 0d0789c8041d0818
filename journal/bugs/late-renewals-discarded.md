# Late renewals kept a grant that nobody used

**Found by.** An independent tester (a model).

**Symptom.** A candidate whose round trip exceeded half its TTL held the grant and never reported it. A session with a TTL of 500 ms ended the leadership of one with 10 s.

**Cause.** A batch of renewals timed out after half of its shortest TTL. It still renewed the sessions, but the client discarded its response.

**Fix.** A late acknowledgement counts from its own first send; a loss stays final. A grant that cannot be delivered for one TTL is resigned: the campaign
joins the queue again, and a shard is reported as failed. A campaign whose future the application completes itself, as with `completeOnTimeout`, is withdrawn.

**Test.** `GrantDeliveryTest`.

**Cost.** Such a candidate loses its position in the queue.
