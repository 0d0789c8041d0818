# Budgets of the etcd API

## Problem

100 clients that each read one prefix of 50 MB ended two of three nodes with 4 GB. Incomplete requests, unread responses,
watches and streams had limits per call or connection, whose products were far above any heap.

## Decisions

- **A response is charged when it arrives, not before.** Any transaction may return 4 MiB, so reserving the maximum would have
  allowed a few dozen concurrent calls. The price is that a write can be applied and lose its response; it then gets the code of
  an unknown outcome. A range is charged page by page, and a refused one frees its pages for the others. With a budget of
  161 MB, 2 of the 100 ranges were answered and 98 refused.
- **Events are dropped and read again.** Ending the stream with RESOURCE_EXHAUSTED is final for Go and jetcd, and one large value
  with many watchers would have ended healthy watches.
- **Stalled connections are closed, but only while others are refused.** Otherwise two clients that never read would block all large
  reads for good. gRPC cannot reset a call whose response is complete but unsent, so the unit is the connection.
- **gRPC does not report its buffers.** A stream tracer counts incomplete requests, HTTP/2 flow control the unrequested input, and a
  readiness threshold of one byte tells when a stream's responses have left.

## What failed

The first version charged a stream's requests like any other. When watches had filled their share, the next creation request
ended the whole stream instead of being rejected, and a cancellation could have done the same.
