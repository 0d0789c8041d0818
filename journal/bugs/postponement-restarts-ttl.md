# A late event loop before a failover restarted a silent worker's TTL

**Symptom.** At a TTL of 2 s, a silent worker's shards missed the TTL plus 500 ms in [3 of 20 faults](../experiments/shard-sets-under-faults.md) of the primary. Two were a Go successor without a standby
connection. The third took 3,070 ms after a kill, on a machine with a load of about 50.

**Cause.** That time is the second from the worker's silence to the kill, a failover of 70 ms, and a whole TTL. Any loop that is 100 ms late postpones expiry for 200 ms, and the primary's notes say so. If the last note
before a view change did, every [renewal record](../decisions/renewal-records.md) restarted. So 100 ms of delay cost up to a whole TTL. The run's logs were not kept, so the arithmetic is the evidence that this was its cause;
`RenewalRecordTest` shows the mechanism. Sixteen further faults with Java workers, at a lower load, took 1,540 to 2,138 ms.

**Fix.** The ages exclude only the time from the first note of that postponement to the new view. A renewal that waited is as old as when the backlog was noticed, so its client has the rest of its TTL.
Ages only become younger, so the safety argument is unchanged.

A postponement of over 1 s still restarts the records, as an outage does. Its clients may have been late before the evidence appeared, and are backing off.

**Rejected.** Stopping the record's clock during every postponement would also delay sessions after one that has ended, although the primary has then read all waiting renewals.
