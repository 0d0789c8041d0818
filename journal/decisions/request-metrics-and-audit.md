# Request metrics and the audit log

**Problem.** No metric showed the latency of requests, or which namespace had errors. A deleted prefix left no trace of who had deleted it.

## Latency

A connection's loop times each request from its arrival until its response, so the figure includes forwarding and all queues. It keeps one `long` per open request, with the
arrival, the series and the operation. A node without the HTTP listener times nothing. I rejected sampling, because errors need the same record and must be exact.

| Bound on the namespaces | Why not, or why |
|---|---|
| All of them | 30,000 namespaces would have millions of series. |
| Count all, and export the busiest | Touches one more object per group and request, which is the cost that limits the throughput. The exported set would also change at each scrape. |
| The first 20 | A namespace that becomes busy later would never be named. |
| **The first 20, and replacement by samples** | Requests to `_other` leave their group ids in 256 slots. A scrape replaces at most two series, each by a namespace with four times its requests. An even load replaces none. |

A quiet namespace whose requests all fail can therefore stay within `_other`.

## The audit log

| Where a record is written | Why not, or why |
|---|---|
| In the replicated log | Would survive a crash, but adds the principal to every entry, and has no refused requests and no administration of nodes. |
| At the request's arrival | Lacks the result and the revision, which a restore needs. Redirects would each be a line. |
| **At its response, or at the end of its connection** | One line with the result. It is lost only if the node crashes; a client that retries is then recorded by another node. |

The etcd API forwards through an embedded client, which has the node's identity. So the API writes the record itself, and that client's handshake marks it as a gateway, to prevent
a second record. Only a node's certificate may set the mark; otherwise an administrator could hide a deletion.

A reader's refused range deletion at first left no record on the native API. Its client registers before its first write, and that request was refused and not audited, so the deletion
never reached a node. The denied registration is now recorded, once per connection and group, since a misconfigured client repeats it for each write (`AuditTest.deniedDeletionOfAReaderIsRecordedAsItsRegistration`).

A full or slow disk drops records and counts them. Refusing requests instead would let a log file stop the renewals of all workers.

## Cost

One Java client kept 1,024 calls pending in one namespace, with skewed keys and values of 256 B. Three clusters of three nodes took turns, three times 3 s each, after 15 s of warm-up.
All processes shared 4 cores, on a machine with a load average near 65 on 32 cores, and the first runs were not fully warm. So the figures are only indicative.

| Nodes | 17% puts: thousand ops/s | CPU of the nodes, µs/op | Only puts: thousand ops/s | CPU, µs/op |
|---|---|---|---|---|
| Default | 146, 143, 249 | 8.5, 9.4, 6.6 | 96, 79, 114 | 16.6, 16.8, 14.9 |
| `--http-listen`, without scrapes | 157, 128, 215 | 8.6, 9.2, 7.7 | 112, 120, 133 | 15.6, 14.4, 14.2 |
| `--audit-log` | 124, 170, 164 | 11.2, 9.6, 10.4 | 66, 66, 90 | 27.0, 29.1, 21.3 |

The cost of the metrics is below the noise. The audit file adds 6 to 12 µs to a put, and lowers the rate of puts by 16 to 32%. It dropped no record.
I took no profile. The first candidate is the JSON tree that the connection's loop builds for each record.
