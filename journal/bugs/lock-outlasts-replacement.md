# A lock got a second holder after its namespace was replaced

**Found by** an independent tester (a model). This took 65 s with a TTL of 600 s after a deletion or forced recovery, and with a
TTL of 200 s that the backup did not know. At feature level 1 it took 5 s. A fully upgraded cluster also fell back to that level
after a restart, because it had [stored its peers' old level](feature-level-rises-early.md).

**Cause.** A TTL above 5 minutes counted as 60 s, so that the leases of Kubernetes events cause no hour of outage. Level 1 delays
only native elections.

**Fix.** A session with a key of a known lock recipe, `NAME/LEASE` or `/locks/NAME`, counts with its whole TTL, up to 24 hours.
While a node has level 1, a restore or forced recovery waits out the delay before it activates the group.

**Second fix, at feature level 3.** The first one missed the lock of npm's `etcd3`, whose key is just its name, and every lock that the
backup did not know.

- Any put with a session under a comparison now counts as a lock, unless its value is a Kubernetes object. The namespace stores the longest
  TTL of any lock so far, and sessions up to that TTL count in full.
- A survivor that has missed a lock still knows the TTL of earlier ones, and that counts up to 5 minutes.
- A restore whose source is gone without a seal delays locks for at least 5 minutes.
- A second hold refuses only locks. So elections, leases, plain ephemeral keys and Kubernetes wait 60 s as before after such a restore, and
  never more than 5 minutes.

**The wait at level 1 ran only on an upgraded primary of the catalog.** A rerun on real processes gave a second holder after 7 s, as did a run
with that primary moved to the node of 0.1.0. The client now waits before a restore if a node has level 1 and any member of the catalog is not
upgraded (`BackupTest.restoreWaitsForLocksIfTheCatalogMayNot`). A forced recovery under such a primary [is refused](forced-recovery-under-outdated-catalog.md).

**A second restore skipped the wait for locks.** An independent tester (a model) restored a lost namespace, deleted it, and restored it again, which
counted as a restore after a seal. Locks now also wait if the backup is older than the latest group of its name that ended without a seal, or that
was deleted during its own wait for locks (`LockReplacementTest.restoreAfterTheDeletionOfASuccessorStillDelaysLocks`).

**A lock of npm's `etcd3` that was held across the upgrade did not count,** as the same tester found. At the rise to level 3, each ephemeral key
without a value now counts as a lock (`LifecycleTest.lockFromBeforeFeatureLevelThreeCountsWithItsTtl`). So does [its election](npm-election-across-upgrade.md).

**Still open.** Three cases cannot be told from ones that must not wait:

| Case | It is identical to |
|---|---|
| A lock with a TTL above 5 minutes, taken after the backup | A restore of the same file without that lock. The new cluster has only the file, and a TTL has no bound. |
| A lock that the survivor has missed, with a TTL above 60 s and above that of all earlier locks, or above 5 minutes | A forced recovery without that lock. With three nodes, every disk that knew of it is lost. |
| A recipe of plain puts and a listing, with its own key names and a TTL above 5 minutes | Data that expires. No supported client has such a recipe. |

The third case includes a conditional put under 0.2.0: its checkpoint has the same bytes as after a plain put. The limit of 24 hours was [lifted later](lock-above-one-day.md).

**Rejected.**

- *Store the TTL in the catalog or in gossip before the grant.* Neither reaches a new cluster. With three nodes, the majority that stores it
  is the one that is lost. With more, a lock would need nodes that are not its namespace's members.
- *Refuse locks with a TTL above 5 minutes.* This closes the first case, but breaks `etcdctl lock --ttl 600`, which both releases accept.
- *Delay locks for 5 minutes after every forced recovery.* A survivor usually lacks only the last moments, so nearly every recovery would wait
  for nothing, and longer TTLs would stay open.
- *Carry the keys of long leases into the successor.* This covers only locks that are known, which now wait anyway.

**Tests.** `LockReplacementTest`, where the three open cases are expected to fail, and `LifecycleTest.lockHoldAndLongestLockTtlSurviveASnapshot`.

**Cost.** A lock delays a deletion, or the successor's locks, for its TTL; so does other data that a transaction writes with a long lease.
After a restore in a new cluster, locks wait 5 minutes instead of 60 s. A deletion and creation end that wait, since a new
cluster can create the name at once anyway; waiting made the removal of a wrong restore take 315 s. A namespace that has ever had a
lock with a TTL above 60 s waits that long, up to 5 minutes, after a forced recovery. At level 1 the whole namespace waits, and a
change of the catalog's primary restarts that wait.
