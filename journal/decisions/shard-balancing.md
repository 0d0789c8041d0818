# Shard balancing

**Problem.** Up to 40,000 shards must be spread over 9,000 members with few moves, inside the state machine, on every
join and departure.

**Options, reasoned and not built.** Consistent hashing needs no state, but with about one shard per member its spread
is far from even. Recomputing a target assignment costs time proportional to the shard count for each join.

**Choice.** No target is stored. A member's load is the number of shards that it owns and has not been asked to release.
A free shard goes to the least loaded member. The most loaded member is asked to release one while its load exceeds
the quotient plus one, or while more members than the remainder are above the quotient. Each move is logarithmic, a
join to a balanced set moves exactly the new member's share, and a departure moves only its own shards. The receiver
is chosen at the release, so a member that dies during a handoff needs no special case.

Registering 9,000 clients, opening their sessions and joining a set of 40,000 shards took 0.3 s in all, in a cold JVM.

**Cost.** The first member of a new set receives every shard, and must release most of them as others join. A release
request is never withdrawn, because the worker may have stopped already.

This is the algorithm of feature level 1. [shard-assignment.md](shard-assignment.md) describes its successor.
