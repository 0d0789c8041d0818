# A recovered catalog shortened a grant delay to 5 minutes

**Found by** an independent tester (a model), by reading. If the catalog was lost between the commit of a restore or forced recovery
and the group's activation, a lock with a longer TTL could get a second holder.

**Cause.** Only the lost record held the delay, so the new catalog used a constant.

**Fix.** A longer delay is stored in the gossip state of all reachable nodes before the commit.

**Rejected.** The maximum as the constant would stop all grants for 24 hours.

**Test.** `CatalogRecoveryTest.committedGroupIsActivatedWithItsGrantDelay`.

**Cost.** Two more rounds of calls, only for a delay [above 60 s](recovered-catalog-forgets-lost-wait.md).
