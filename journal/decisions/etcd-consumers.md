# What real etcd consumers needed

**Problem.** Programs that use etcd were tried on 0.3.0 as a new user would. Patroni could not connect, because it speaks only the JSON gateway.
A restarted kube-apiserver never became ready once one resource exceeded 64 MiB. `make-mirror` failed on large values and under writes.
Every limit behind these was documented, but none of the consequences.

## The JSON gateway

| Option | Verdict |
|---|---|
| A proxy that calls the node's own gRPC port, as etcd's does | The proxy's connection hides the caller's certificate, and each call would count twice in the budgets. Not built. |
| A second set of handlers on the embedded client | Rights, limits and errors would exist twice. Not built. |
| An implementation of gRPC's `ServerCall` over HTTP/1.1, which starts the same method definitions | Chosen. The handlers do not know which transport they have. |

**One port.** gRPC writes its SETTINGS frame as soon as a connection opens, and its builder has no hook before that. The accept handler therefore
takes gRPC's initializer out of the new pipeline before it has run, and `ProtocolDetector` puts it back if the first bytes are the HTTP/2 preface.

**TLS.** curl offers `h2` and `http/1.1`, and with `h2` selected it would send JSON over HTTP/2, which gRPC answers with 415. Sorting HTTP/2 streams by content type
would have to happen inside gRPC's handler. The node prefers `http/1.1` instead: gRPC clients offer only `h2`. The first bytes decide in any case, so only a proxy that offers both
and obeys the selection is affected.

**JSON.** protobuf's `JsonFormat` was the obvious library, and fits badly twice. It parses into a tree first, so a body of 3 MB of `{},` would become a million objects before any limit applies.
And it cannot print etcd's names from a schema whose generated Java names must stay. The gateway streams Jackson's tokens into protobuf bytes, which then pass the same shape check as a gRPC request.
The JSON text of a range is charged to the buffer budget while it grows, because for small keys it is several times the protobuf size.

**Browsers.** A port that spoke only HTTP/2 without TLS was out of a browser's reach. A JSON port is not: any page can POST to `127.0.0.1`. Requests with `Origin` are refused.

**Health.** gRPC's check reports only the node, as etcd's does; a liveness probe must not restart a node because others failed. `/health` reads the namespace, as etcd's does.
A caller without a credential must not learn which namespaces exist, so it gets the node's health.

**Not possible.** A release over gRPC is ordered by a PING, which proves that its client still waits. HTTP/1.1 has nothing that a client acknowledges, so the gateway has etcd's own semantics there.

## Large ranges

| Option | Verdict |
|---|---|
| End a limited range at 64 MiB and set `more` | A client that tests `len(kvs) < limit` instead of `more` would silently miss keys, at a size that the node could have served. |
| End it whenever the budget refuses | The same, and only under load, so no test would ever show it. |
| Stream the message without holding it | A gRPC message starts with its length, and grpc-java drains the stream at once. |
| Serve what the budget admits; end a limited range at half of the budget | Chosen. The page size depends only on the heap, and a paging client always makes progress. A range without a limit is complete or fails. |

## Metadata

Netty closes the connection when a header block exceeds the limit by a quarter, because it can no longer keep its HPACK state. Go's limit is 16 MiB, but a partial header block is in no budget
and needs no credential, so the limit here is 64 KiB. That [was not enough](../bugs/etcd-stalled-headers-exhaust-memory.md), and partial headers now count against the buffer budget.

## Values

Kubernetes accepts a Secret with 1 MiB of data, which exceeds 1 MiB with its metadata. The value limit is now the request limit less 16 KiB. Dropping it altogether was the first idea,
and would have lost data: a value that just fits a put does not fit the import request of a restore.

Changing the constant alone would have lost data too. The backup writer adds an entry to its block and then tests the size, so a block could exceed the reader's limit, and the file would be refused
on the day of the restore. Fixing the writer would leave that hole in every 0.3.0 client. The reader accepts such blocks instead, and imports the last entry separately.

## History

`make-mirror` lists a prefix at a chosen revision, copies it, and only then watches from that revision. With a slow destination, 16 MiB of writes had removed it.

| Option | Verdict |
|---|---|
| Keep 5 minutes of history everywhere, as etcd does | Checkpoints and state transfers contain the history, so every busy namespace would pay. |
| A setting | The default would still fail. |
| Pin any read at an explicit revision | Every later page of a native list has one. |
| The etcd API marks a Range over several keys at a chosen revision, and that pins it for 5 minutes | Chosen. It also gives Kubernetes' continue tokens the lifetime that it documents. |

kube-apiserver compacts to a revision that it saw one interval earlier, and logged an error whenever the automatic compaction was ahead. etcd fails only behind another client's compaction.
No new state was needed to tell the two apart: the start of the deletion summary already moves only with a client's compaction.
