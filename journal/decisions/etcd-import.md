# Importing a running etcd

**Problem.** The only way from etcd was `etcdctl make-mirror`. It writes each key as a new put without its lease, so a lock becomes permanent, and its
create revision, which is its fencing token, changes. The new revisions also start below the ones that Kubernetes has cached.

## The target is a group that is not active

| Option | Outcome |
|---|---|
| Puts into an active namespace | Cannot keep revisions. Clients could write, or take a lock, beside the import. |
| A backup file, and `restore` | Cannot follow, and has no leases |
| **The inactive group of a restore, with numbered requests** | Keeps all revisions, and no client reaches it. The catalog already discards it if the command dies. |

A restore's requests commute, so a delayed one is harmless. These do not: a delayed put would undo a later deletion. Hence the sequence number in the state.

My first design opened each session when it arrived. Its timer, the idle marks and the renewal records would then all need a reset at the activation, and a
missed one ends a lock early. Now the state keeps only ids and TTLs, and the activation opens the sessions through the ordinary path. The group itself gives every
leased key a session, so no fault of the command can make such a key permanent.

## Locks

A holder can keep renewing in etcd while its copy expires. I considered:

- **Fencing etcd with an alarm.** By my reading of etcd, which I did not test, a CORRUPT alarm stops every write but no keepalive, so it does not suffice. A trial import would also take production down.
- **Waiting until etcd is unreachable.** The last writes before its stop may not reach the watch, and nothing could be verified afterwards.
- **Watching the remaining TTLs for renewals.** A lease of an hour shows its next renewal after 20 minutes, so this is a guess.

So the default is that of a restore: new leases wait for a statement. The copied leases also get other ids, because a waiter that had moved with its lease
would see its predecessor's copy expire. `--keep-leases` is the statement that etcd has no clients left, and the command refuses to cut over while [writes in etcd](../bugs/import-cut-over-leases.md) contradict that.

## Following and verifying

- Kubernetes compacts every 5 minutes, so a list at one revision can fail on a large store. Each page is read at the latest revision, and the watch starts there too.
  At first the watch started at a revision that an earlier call had returned, and pages were read where the watch had got to. A compaction of the latest revision then ended the import
  within its first second (`ImportTest.copyOutlastsCompactionsOfTheLatestRevision`). A page that is ahead of the watch is harmless, as each key ends with its last event.
- The position comes from events alone. Some releases of etcd send progress notifications ahead of their events.
- The verification lists etcd again, and reads the namespace as a client does, at its first revision. A digest before the activation would have needed
  a second read path for inactive groups, and would check less. The cost is that a failed verification leaves an active namespace, which the error says to delete.

## Measurements

One run each, with etcd 3.4.23, three nodes and the command on a machine that other work kept busy.

| Source | Result |
|---|---|
| 1,000,000 keys of 266 B and 5,000 leases, with a user whose token expired every 3 s | Copied in 15 s. Active 5.2 s after the signal, and verified after 13.3 s. The leases are read one at a time, which I take to be most of the 5.2 s. |
| kube-apiserver 1.34.3 with 74 MB, on three members with client certificates. It compacted every 10 s, and the watched member was killed. | Verified 3.6 s after the signal. The new kube-apiserver was ready after 11.4 s, listed identical Secrets, served a watch, and wrote a leased Event. |

The second run also showed that the first pages can exceed the response limit, and that gRPC then logs a line for each discarded frame. The command now limits that log, as a node does.
