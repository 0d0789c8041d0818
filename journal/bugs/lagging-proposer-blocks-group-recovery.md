# A member that could not hold the log blocked a group recovery

**Found by** an independent tester (a model).

**How it showed.** A namespace had outgrown its first member. After a power loss it served nothing, although the other two members were intact.

**Cause.** Only the first recovering member with intact state could propose. It had to fetch the greatest log, refused it for lack of memory, and proposed again.

**Fix.** Every recovering member may propose, after 2 s for each member before it. Members that have lost state come last, and a member whose fetch has failed
goes behind all others. Safety never depended on who proposes, because any proposer's disk may be an old copy. The messages are unchanged.

A rotation by counted rounds was rejected: members that have counted differently would each wait for the other.

**Test.** `GroupRecoveryProposerTest`.

**Cost.** Such a group serves after one failed round and a delay of 2-4 s.

## The same member without a reboot of its own

A simulated matrix of restarts around a member with a small heap showed two more outages. In both, that member told recovering members that it had
recovered, so they proposed no group recovery, but it never answered their ordinary recovery.

| The member cannot fetch | Fix | Why it is safe |
|---|---|---|
| The log of the view. One reboot of another member then stopped a group of three. | It answers a recovery during its view change, unless it is that view's primary. | The log comes from a normal primary alone. Any other answer only shows a promised view, and that the new incarnation is stored. |
| The start of the epoch | After 5 s it reports that it waits, so a group recovery begins if no quorum remains. | A group recovery is safe at any time, and already included such members. |

While a second member is down, no majority can store a write. `status` then showed a view change without end, or no problem. It now names the member
and its remedy.

On three real nodes, 180 MB of values and a heap of 128 MB, no write succeeded for 70 s after the primary's reboot. With the fix one did after 5 s.

**Tests.** `LaggingMemberTest` and `UndersizedMemberTest`, which failed before. Without the exception for the primary, the first loses a committed entry.

**Cost.** During an upgrade, a member of 0.2.0 leaves a group recovery to such a waiting member if that comes first, which never proposes.

## After a group recovery

**Found by** another independent tester (a model), who rebooted nodes at random around such a member: two outages lasted for the whole timeout of 70 s.

**Cause.** The member had taken part in a group recovery, so each repeated `StartView` restarted its transfer. It always reported progress, and no other
member proposed the next group recovery. The earlier tests had dropped that message, or rebooted only once.

**Fix.** A stalled transfer ends the member's part in that group recovery.

**Test.** `UndersizedMemberTest.namespaceServesAfterRandomReboots` failed two of four seeds before, and passed six after.
