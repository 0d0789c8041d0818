# After nodes stop one after another, a running majority may not serve

**Found by** the design of [clean shutdowns](../decisions/clean-shutdown.md), and shown on real processes by an independent tester (a model).

**How it showed.** n1, n2 and n3 got SIGTERM in turn. No two of them served without the third, although all directories were intact. Version 0.1.0 did.

**Cause.** n1 and n2 had exchanged their watermarks for witnesses, which forgot them when they stopped.

**Fix.** A stopped witness leaves its unclaimed deposits in its runtime directory. Its next process deletes them before it answers, so one
process at a time holds them. A node that has not rebooted waits 3 s for witnesses that refuse connections. In a cluster of three, every
majority with the last node now serves.

**What cannot be fixed.** n1 and n2 still wait for n3, the only witness of n2. Compare two histories after n2's stop:

1. n3 stops.
2. A block-level copy of n2's disk starts in a new container. n3 confirms it, as the manual promises also while a member is absent. Both
   acknowledge a write, and stop.

n1's and n2's disks and runtime directories are the same in both, and only one disk is old. If they served in the first, they would lose the write in
the second. So one of the two starts must need recovery. Keeping the watermark whenever there is a single witness would choose the other one, and
a replaced pod or a planned reboot would again stop a group while one member is absent. A sequential stop has a remedy: stop the nodes together, or start the last one too.

A second look tried three more ideas:

| Idea | Why it fails |
|---|---|
| n3 returns the proof when it stops | No other process runs then, and n2's runtime directory is on another machine. |
| n2 keeps its watermark if it holds n1's deposit, which shows a planned stop | A pod that was evicted and is pending has left the same deposit. Replacing n2's pod would then stop the group. |
| n2 keeps both proofs, and n3 confirms only a process that shows the watermark gone | A new boot id shows that on the same machine only. A new container cannot show it. |

The argument covers every protocol, whatever evidence the stopping nodes exchange and keep. When n2 stops, it cannot know which history follows, so it leaves the same
disk and tmpfs in both, under the same boot id and directory identity. n1 stopped earlier. Only n3 and the copy act afterwards, and neither can write to those two machines.
n1 and n2 thus restart with identical inputs. The argument assumes only that a copy may resume elsewhere with n3 alone.

A node that starts more than 3 s before its witnesses also needs recovery. It cannot keep waiting, because they may never return, and it must listen
for a group recovery or `node remove --lost`. A confirmation after its replicas have begun to recover might be made safe, but was not built. It needs all of these:

- The storage reports, per group, whether it would be current at the confirmed position.
- Handshakes name the old run until the claim is decided, because a witness forgets a deposit when it sees another run.
- The claim ends with its run, and the replica returns to its stored mode only if it has neither chosen an incarnation nor entered an epoch.

**Deposits outlast a downgrade of their witness,** because earlier releases ignore the file. By reading, that is safe. Such a release confirms none of them, so
each is still confirmed at most once. The witness is then one that [missed a run](obsolete-disk-resumes.md).

**Tests.** `SequentialStopTest`, which failed before. `majorityWithoutTheLastNodeServes` and `majorityServesIfTheLastNodeStartsLate` are expected to fail.

**Cost.** A start takes up to 3 s longer if most of its witnesses are down.

## The late confirmation

It was built as the list above describes (`ShutdownClaim`, `Replica.onDiskVerified`). A start now waits only for three refused connections, as after a reboot, so the special wait of 3 s and its cost are gone.
The node opens, recovers, and asks its absent witnesses twice a second, until they decide or no replica is still recovering.

One condition was missing from the list. A recovering replica adopts a higher incarnation of itself from any crash vector, without choosing one. It must not resume under that, so the stored
incarnation must be unchanged too.

Waiting longer before the start was rejected: the node would not listen, so neither a group recovery nor `node remove --lost` could reach it.

A process that is restarted before its witnesses return has lost the claim, and recovers. The argument under "What cannot be fixed" was checked again and holds, since a copy that resumes through n3 leaves no trace
on n1 or n2. The guarantees state that wait, and `SequentialStopTest.majorityWithoutTheLastNodeWaitsForIt` tests it.
