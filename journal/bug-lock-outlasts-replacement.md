# A lock got a second holder after its namespace was replaced

**Found by** an independent tester (a model). This took 65 s with a TTL of 600 s after a deletion or forced recovery, and with a
TTL of 200 s that the backup did not know. At feature level 1 it took 5 s. A fully upgraded cluster also fell back to that level
after a restart, because it had [stored its peers' old level](bug-feature-level-rises-early.md).

**Cause.** A TTL above 5 minutes counted as 60 s, so that the leases of Kubernetes events cause no hour of outage. Level 1 delays
only native elections.

**Fix.** A session with a key of a known lock recipe, `NAME/LEASE` or `/locks/NAME`, counts with its whole TTL, up to 24 hours.
While a node has level 1, a restore or forced recovery waits out the delay before it activates the group.

**Still open.** A lock that the backup or survivor does not know can have any TTL, so no finite wait covers it. A long lock with
any other key is the same transaction as a Kubernetes event. Waiting for all long leases would refuse the API server's own lease
for an hour, and refusing them would break it too. Not tried: carrying the keys of long leases into the successor, and a limit on
the TTL of locks with a wait of that length after every replacement.

**Tests.** `LockReplacementTest`; the two open cases are expected to fail.

**Cost.** Such a lock delays a deletion, or the successor's grants, for its TTL. At level 1 the whole namespace waits, and a
change of the catalog's primary restarts that wait.
