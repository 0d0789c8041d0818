# A backup that was still loading lost its memory to another namespace

**Found by** reading, as the part that [an earlier fix](restart-gives-away-room.md) did not cover. It was then shown in the simulator.

**Symptom.** A nearly full node restarted. While it loaded one namespace, the primary of another, on a larger node, admitted writes. One of the two then stayed `unloaded` on the restarted node.

**Cause.** The node did not know the size of its stored states. It assumed three times their files, which was too coarse to hold up other nodes' primaries, so it applied that only to its own. A member without its state granted every demand.

**Fix.** The estimate and its separate admission are gone. A node stores the heap of its states whenever that has changed by 0.5% of the heap (`StateSizeRecord`), and its next run counts that much as used until the loads end.
So it answers each primary as it did before the restart, also for shard sets, whose files are small. While it loads, primaries ask it for every increase, and a loading member counts that of its own group too.

| Option | Verdict |
|---|---|
| Apply three times the files to backups too | Not built. Each rolling restart of a node that is a quarter full would delay growth for the seconds of its loads. |
| The size in each checkpoint's header | Not built. It changes a format, and misses the growth in the log. |

**Test.** `FullNodeRestartTest.backupThatIsLoadingKeepsItsRoomFromPrimariesOnOtherNodes`, whose four cases failed before.

**Cost.** A record of 8 bytes in the WAL, and a round trip for each increase during the loads. The first start after an upgrade has no record, and reserves only the files' sizes.
A node that is down limits no namespace, so growth during its absence can still exceed its memory. Placement then replaces the member.
