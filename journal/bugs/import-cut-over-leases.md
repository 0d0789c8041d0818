# The cut-over of an import mishandled expiring leases and early signals

**Found by** an independent tester (a model), with etcd 3.4.23, three nodes and `import --follow --keep-leases`.

| Trigger | Result | Cause |
|---|---|---|
| Eight locks with TTLs of 3 to 6 s expired in etcd after the signal. | The import was verified. All eight leases could be renewed on the namespace, but their keys were gone. A holder that resumed would keep a lock that another client can take. | Each attempt at the cut-over added the leases to the pending request. The next attempt added the deletions to the same request, and a request applies its deletions before its sessions. The verification compares only keys. |
| 2,000 leased keys expired at 4 a second, with no client. | The cut-over still waited after 40 s, and told the operator to stop the clients. It would have waited until every lease had expired. | Any new revision counted as a client's write. |
| Ctrl-C during the copy | No output. The namespace became active when the copy ended. | The handler for the cut-over was active from the start. |

**Fix.** The command tracks which keys have leases. Only a put, or the deletion of a key without a lease, postpones the cut-over. The leases are sent once, after the
last event, without those that have lost their last key since their TTLs were read. A signal before `following etcd` cancels.

Flushing the leases before the quiet second would be shorter, as the group forgets a session with its last key. But a key that is put and expires within one request
never reaches the group, so its lease would still return.

**Cost.** A client that only deletes leased keys no longer postpones the cut-over. Its later deletions are not copied, so those keys stay until their leases end.

**Tests.** `ImportTest.cutOverCompletesWhileLeasesEndAndRevivesNoneWithoutItsKey` and `signalDuringTheCopyCancelsTheImport`.
