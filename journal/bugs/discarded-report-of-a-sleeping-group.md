# The manager could discard the last report of a sleeping group

**Found by** an independent tester (a model), by reading. It was not reproduced on a cluster.

**Cause.** A replica's report reaches the manager as an event, at a change of status, or in a periodic collection. The manager discarded a collected report if the
group had an event during the collection, because the results of all loops arrived together and could be older. They can also be newer: an event that waits in the
queue of a late control loop runs after the collection has begun. That was harmless while each collection had all groups. A [sleeping group](../decisions/idle-groups.md) is collected only once.

**Effect.** The report of a view's start usually lacks the slower backup. Placement would then count that backup as behind until the group's next event, and would neither drain nor balance the group.

**Fix.** The results of each loop are applied on arrival. They share one queue with that loop's events, so the last report is the newest, and the set of changed groups is gone.

**Failed attempts at a reproduction.** Two simulator tests stalled the new primary's control loop during transfers, for 150 and 600 ms, and then drained a node. Both passed without the fix.
The likely reason is that the stall must outlast the view change and the group's last tick, while a stall that other nodes detect wakes the group again.

**Test.** `ReplicaSupervisorTest` has both orders.
