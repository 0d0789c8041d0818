# Changes before the first release

These revisions were made between the first build and the release of 0.1.0 (d79eefa). The changelog listed them, although no user
had run the earlier behavior. Several of the client's heuristics have since been replaced; see [../decisions/serving-path.md](../decisions/serving-path.md).

- The etcd API's MemberList has the client URLs of every node, so endpoint auto-sync works. `--etcd-advertise` sets the
  address that a node publishes.
- The Java client rejects an endpoint that is a URL or an IPv6 address without brackets, as the command line does.
- Under sustained overload the Java client fails new calls at once instead of at their timeout, and limits its calls in
  flight when round trips exceed 500 ms, so that renewals do not wait behind them. A hot namespace delays others less.
- On a network that drops packets, the Java client no longer multiplies the load. It sends a connection's calls in batches
  after repeated stalls, looks for another primary after 250 ms of silence instead of 100 and with exponential backoff, and
  replaces a connection that leaves a renewal unanswered. Members hold such a look-up until the view changes.
- A primary steps down if its quorum depends on a backup with a stalled disk; a group of five could stop committing.
- Clients leave a primary whose event loop is stalled; its rejections could keep them there. A stalled loop that has
  connections but no group now also counts as a failure of its node.
- A reconfiguration waits until every remaining member that looks healthy has synced a new entry, so it does not rely on
  members that have just failed. A group no longer gives up a working member while it keeps a failed one.
- Garbage collection pauses under write load are shorter: the log and the key history are kept in reused arrays, and the
  default JVM options promote survivors early and start marking at 75% of the heap.
- A busy node accepts connections promptly; the clients of a failed node could time out in its accept queue and lose their
  sessions. The etcd API's listeners also accept on a thread of their own.
- The default JVM options keep a failover from discarding compiled code, at the cost of more CPU time per request. Nodes start
  from the class data archive if it exists, batch more when cores are short, and keep more of a state transfer in flight.
- A restarted or wiped node rejoins its groups before it has loaded their state. `status` shows such members as `loading`, and
  `/ready` waits for them. A script that waits for the member status `normal` before the next restart should also wait for
  `loading` to be false; otherwise a failover may be slower.
- Nodes use transparent huge pages, start sooner, and exchange suspicions sooner after a split.
- A new primary keeps the history for 30 s, so fewer watches end with a compaction error during a failover.
- With epoll, the Java client holds back fewer calls from a node that is slow without packet loss, and stops sooner once it is fast again. After a primary's crash it
  first connects to its successor only.
- A node that is short of CPU keeps its throughput with thousands of connections. Each may have 16 small requests open
  without being rejected, up to 32,768 per event loop. With epoll the Java client waits longer before it replaces a connection that loses no packets.
  It also no longer fails the calls of a short queue before their timeout.
- Watches that are behind catch up together. After a failover, those of a busy namespace could end with a compaction error.
- The Java client keeps a standby connection to each namespace's next primary, and dials a dead primary less often. The standby shortens a
  failover. A client may have twice as many connections; if its process is short of file descriptors, set `standbyConnections(false)`.
- A burst of TLS connections ends sooner: started handshakes have priority, and those of closed connections are dropped. The Java
  client runs handshakes on shared daemon threads instead of its I/O threads. A connection can no longer make a node buffer
  unlimited input while its handshake waits.
- A wiped node recovers its largest replica first.
- A replica that cannot decode a stored checkpoint with a valid checksum keeps it and its log, instead of discarding them as damaged.
- Client commands exit about 300 ms sooner.
- Range scans, watch fan-out and mass expiry of sessions delay other requests less. A watch response may hold the events
  of several revisions more often, and paging at a past revision no longer scans the history for each page.
- The Java client uses fewer listener threads, and frees unused namespace handles once it has more than 1,024.
- `bin/viewstamp-test bench calls` times single calls at two sizes.
