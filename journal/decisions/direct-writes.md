# Writing past Netty's pipeline

## Problem

The nodes of `fleet-small` make about 110,000 writes to clients a second, nearly all with one small response. A connection has four requests a second, so none of its objects is in the cache.
A flush took 32.4% of the nodes' CPU time: 22.6 in the system call, 4.8 in the TLS engine, and 5.0 in the pipeline, with 0.8 more for the first buffer. Each write allocated two pooled buffers, and passed two queues and a promise.

## Options

| Option | Verdict |
|---|---|
| io_uring; epoll through FFM | [Measured earlier](../experiments/io-uring.md): most of a send is TCP's output path, which neither shortens. |
| Encrypting records in Java, with exported keys | Not built. It could save at most half of the engine's 10%, for cryptography of our own. |
| **Calling the engine and the socket directly** | Kept for output of up to 2 KiB. It uses only public methods of Netty. |
| The same for reads | Not built. Netty has 3.8% there, and the TLS handler would still own partial records, alerts and paused reading. |

A connection collects small frames in one of its loop's `OutputSlots`. At the flush `DirectWriter` encrypts them into the loop's buffer and sends that. Everything else takes the pipeline: larger output, output behind
earlier output, what a full socket has left over, a failed write, and any write before the handshake or without epoll. `NettyConnectionTest` checks the order across these paths with both TLS engines, also after key updates.

## Measurement

`fleet-small` on an idle VM with 32 cores. A throwaway switch alternated every 4 s within one cluster, with iterations 2.5 ms apart.

| | Cores of the replica loops, in four pairs of steps |
|---|---|
| Pipeline | 7.82, 7.32, 6.89, 7.92 |
| **Direct** | 7.16, 6.94, 6.66, 7.17 |

That is 3 to 9% less, and 7% on average. The latencies did not differ. 95% of the time in flushes is now on the direct path.
