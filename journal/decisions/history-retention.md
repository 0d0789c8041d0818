# History for the readers that need it

**Problem.** History older than 5 s was kept only within 1 MiB, and recent history within 16 MiB. A backup of 150 MB at
100 Mbit/s during 500 writes a second failed as compacted after 5 to 7 s. One deletion above 16 MiB ended every watch that
was not sent it at once.

**Options.**

- Keep all history that fits into free memory. Checkpoints contain the history, and a log grows to the size of its
  checkpoint, so a busy namespace with a few MB of keys would transfer hundreds of MB in each recovery. Not built.
- Give each listing a snapshot of the tree. It costs nothing for a hot key, but is lost with its node, and does not help watches. Not built.
- Explicit pins in the protocol. Released clients and etcd's clients would not send them. Not built.
- Implicit pins, which is the choice.

**Pins.** A page in key order with a successor pins its revision under the bound at which the next request will continue; that
request releases it. A watch pins its next revision while it is behind, and when it is cancelled just after much traffic, because
that is how clients suspend a watch. A pin ends after 30 s without progress. `Compactor` only delays its entry, so execution never
depends on a pin. Tracing the clients showed that the pinned revision alone is not enough:

- A client resumes after what it has received, not after what the node has sent. So 16 MiB before the oldest pin stay too.
- The last page may be requested again, and a watch often follows it. So a released pin lasts 5 s more.
- Every member reports its own readers' oldest pin to all others. At first only backups reported, to the primary, and a backup file that
  paused for 12 s between two pages failed when the primary was killed under 8 MB/s of writes. Reported pins are not passed on, or two members would renew each other's forever.
- A restart loses the reported pins too. So a new primary pins what it inherits for 5 s, or for 30 s if the size shows that there was a pin.
- A watcher that is between two nodes during a large deletion has no pin at all. The bytes by which the keys have shrunk in the last
  30 s are therefore added to the limits. They have only moved into the history. At first a compaction's margin of an eighth
  applied to that sum, which removed the whole deletion as soon as other writes reached the limit. Six million keys on large nodes did not
  show it; four million on nodes of 2 GB did.

**Unpinned history** stays small. Old history may now reach the same 16 MiB as recent history, but that of all namespaces together
only a 48th of the heap, so a node with hundreds of replicas still has 1 MiB for each.

A compaction keeps its own revision, so a large deletion that was the last write was never freed. The primary now logs an empty
revision after one of more than 2 MiB.

**Large revisions.** A watch that sets `accept_fragments` gets a revision in parts, each with the index of the next change. That index
is the same on all replicas, so the client resumes within a revision, which it must: it suspends a watch every 4 MiB. Counting
delivered events instead would make each resumption scan the revision from its start. Released clients and etcd's clients resume
only at a revision, and would lose events if one were split. For them the node collects the events in encoded form, 20 bytes for
a small deletion, within its budgets.
