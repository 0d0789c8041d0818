# The request path and overload

## Problem

A client has one connection per node, and its groups live on all loops of that node. The path from the socket to the
service must need no lock, timer or promise per request, and must stay bounded when clients send too much or read too
little.

## Choices

These follow from reasoning about the costs; the alternatives were not built.

- **Objects cross loops, not bytes.** The connection's loop parses and serializes, and the group's loop only executes.
  Passing bytes would spare a few cache misses, but would put all the work of one busy namespace on one core. All
  hand-offs of an iteration travel in one task per target loop.
- **Open requests are tracked by id.** Counting responses is cheaper, but a stream and a read share response types, and
  the counts would drift. With the ids, the node can also answer every open request of a replica that has thrown.
- **Admission is by open weight, not by queueing delay.** Up to half the limit everything is admitted. Above it, a group
  or connection is admitted only within its even share, and renewals have a reserve. A rejection costs a parse and a
  short response, so a loop that is behind catches up by rejecting.
- **Writability is a credit window** per connection and loop, because a group's loop cannot look at another loop's send
  buffer. A shared flag would lag by a whole batch, which has no bound in bytes.
- **A client that does not read** is no longer read from. Its waiting responses stay objects, and beyond 8 MiB the results
  of its reads are replaced by `OVERLOADED`. Closing the connection instead would make a client that pipelines large
  reads retry forever.
- **Parking is limited per episode.** A replica parks requests for the first 500 ms without a primary only. With a limit
  per request, a cut-off node would delay every client that asks it.

## Measured

An idle node with one replica loop and two groups woke about 90 times a second, 55 of them for the replica loop's
20 ms tick, and used 17 ms of CPU a second half a minute after its start. With 14 groups its RSS was 139 MB.
