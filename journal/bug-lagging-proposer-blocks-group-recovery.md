# A member that could not hold the log blocked a group recovery

**Found by** an independent tester (a model).

**How it showed.** A namespace had outgrown its first member. After a power loss it served nothing, although the other two members were intact.

**Cause.** Only the first recovering member with intact state could propose. It had to fetch the greatest log, refused it for lack of memory, and proposed again.

**Fix.** Every recovering member may propose, after 2 s for each member before it. Members that have lost state come last, and a member whose fetch has failed
goes behind all others. Safety never depended on who proposes, because any proposer's disk may be an old copy. The messages are unchanged.

A rotation by counted rounds was rejected: members that have counted differently would each wait for the other.

**Test.** `GroupRecoveryProposerTest`.

**Cost.** Such a group serves after one failed round and a delay of 2-4 s.
