# Locks across the replacement of a namespace

Superseded in 0.4.0 by [stated-lock-wait.md](stated-lock-wait.md).

## Problem

A client held an etcd lock with a lease of 30 s. After a forced recovery, or a deletion and creation, a second client had the
same lock within 3 to 8 s. The grant delay covered only native elections. A restore in a new cluster skipped the delay
altogether, because the manual says to delete `default` first, and any deletion of the name counted as the seal.

## Options

| Option | Verdict |
|---|---|
| Delay the Lock and Election services | Misses etcdctl and Go's `concurrency` package, whose locks are ordinary transactions. |
| Refuse ephemeral keys | Safe for keys, but etcd clients do not repeat a transaction, and a lease without keepalives would expire while its Lock call waits. A chosen lease id could also be renewed by its old holder. |
| Copy leases and their keys to the successor, as an etcd snapshot does | Does not cover grants that were lost, nor a deletion. |
| **Refuse ephemeral keys and chosen session ids, and let LeaseGrant wait** | Chosen. Every etcd lease has a chosen id, so each recipe blocks at its first step. |

The refusal is a logged result. UNAVAILABLE would have been the natural code, but the client retries it under the same request
number, for which the client table returns the same refusal forever. It is FAILED_PRECONDITION with a retry delay.

## How long

A candidate's TTL is at most 60 s; a lease's has no practical limit, and Kubernetes gives its events an hour. Waiting for the
longest lease would make a forced recovery an hour's outage. Capping the wait at 5 minutes would still cost such a namespace
5 minutes without protecting the lease. So a TTL of up to 5 minutes is waited out, and a longer one counts as 60 s.

A backup records the cluster id and the name of its source, not the group id. Each deletion waits for its group's own grant
delay, so by induction it has waited for all earlier groups of the name, and a second restore from one file needs no delay either.

## Found on the way

A successor started at the sealed revision plus one, which is exactly where a disconnected watch resumes. It continued in the
new namespace without having seen its keys disappear. The successor now starts one revision later, so that watch ends as compacted.
