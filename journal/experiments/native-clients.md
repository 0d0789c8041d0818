# Rates, failover and memory of the Go, Node and Python clients

The [current figures](../../docs/reference/performance.md#go-node-and-python-clients) miss two targets: Go's puts of 10 KB, and Python's memory.

## Puts of 10 KB

On an idle machine all three clients make 10,000 to 18,000 per second, with at most 1.1 cores. So the servers set the rate. The etcd clients of Node and Python are limited by their own CPU time, at about 4,000.
`clientv3` is not: it made 6,231, 14,791 and 14,831 in the final runs, and 5,800 to 6,400 on another such machine. Why etcd's rate varies so much was not investigated. The ratios were 1.68, 1.13 and 1.09.

### Profile

Wall-clock samples of the primary, every 2 ms, under the Go client. No call was refused in the runs that logged refusals.

| Thread | 4 shared cores, 5,900 puts/s | Idle machine, 14,000 puts/s |
|---|---|---|
| The connection's loop, where it is not the replica's | **74% asleep in `LoopPacer`**, 6% waiting for input | |
| The replica's loop | 68% waiting | 40% waiting, 9% asleep in `LoopPacer`, 17% in socket calls, about 10% in copies |
| WAL | 66% in `pwrite` and `fdatasync` | 44% |
| Checkpoints | 9% in the same | 16% |

A node wrote **20 KB per put**. The state with its history is 25 MB, and a checkpoint followed each 25 MB of log, so about five per second. The three nodes wrote 827 MB/s together.

### Attempts

Each row is one change. The figures are thousands of puts per second with Go.

| Change | Machine | Before | After | Kept |
|---|---|---|---|---|
| The bytes in flight follow the results of the last 50 ms, from 1 to 8 MiB, instead of 1 MiB | Idle, alternating, on two clusters | 7.5, 9.2, 9.7; 10.6, 12.6, 13.6 | 8.7, 10.0, 10.2; 11.9, 13.2, 13.0 | Yes: 6% on average. Unlike a fixed 4 MiB, it lengthens no renewal's wait on a slow link. |
| A contended loop does not sleep after a full read. A client gets one read of 64 KiB per iteration, which never reached the exemption of 128 KiB. | 4 cores at a load of 80, alternating | 2.3, 4.4, 2.6, 4.6 | 3.3, 4.4, 4.9, 6.0 | Yes |
| At most one checkpoint per second, and 80 recycled WAL segments instead of 16 | Idle, one cluster after the other | 11.9, 13.2, 13.0 | 22.1, 21.5, 17.5 | No: each node could keep 320 MiB of WAL, and read it at a restart. |
| Checkpoints take at most 32 MiB/s, until the log fills the 16 recycled segments | 4 cores at a load of 80, alternating | 3.3, 4.4, 4.9, 6.0 | 3.4, 3.7, 5.2, 6.7 | Yes. In the last pair a put took 16.9 KB of disk writes instead of 21.2. |

- The first idle cluster lacked the change of the pacer, but its profile shows no sleep. It alone alternated with etcd, so its lower rates say nothing about that change.
- The last change acts only above about 3,000 puts per second, and was not measured by itself on an idle machine. With it, the nine final runs of all clients had a median of 15,900, against 13,000 on the other machine.
- Node's `put` no longer copies its value before it encodes it. That was not measured by itself.

### Roofline

| Limit | Puts per second |
|---|---|
| The disk took 650-690 MB/s from each of three writers, in synced direct writes of 1 MiB | 33,000 at 20 KB per put; 47,000 at 14 KB |
| One WAL thread, which writes and syncs in turn, and was 56-64% busy at 14,000-17,600 | 25,000-28,000 |
| The replica's one loop, about 51% busy at those rates | 27,000-35,000 |

Twice etcd's better runs is 29,600. That needs a WAL that writes while it syncs, and fewer copies: the primary copies a value into its log, each Prepare, the socket buffers, the state, the WAL's frame and its aligned buffer.

## Python's memory

Resident MB above the bare interpreter, with TLS and two connections.

| | Debian's 3.11, protobuf 4.21 | conda-forge's 3.12, protobuf 7 |
|---|---|---|
| `ssl`, with one context | 7.0 | 9.7 |
| `asyncio` | 4.9 | 4.8 |
| protobuf | 5.3 | 4.2 |
| **Roofline:** a script with those imports and two TLS connections, without the client | **19.6** | **20.8** |
| The idle worker, before | 23.6 | 25.0 |
| Without `pathlib` and `secrets`. Kept. | 22.8 | 24.4 |
| Also one `SSLContext` for all connections. Not kept: it would have to detect rotated files. | 22.6 | 24.3 |
| Instead, TLS buffers of 16 KiB in place of 256. Not kept: asyncio has only a private setting for the whole process. | 22.2 | 23.4 |

The client's own part is 3 to 4 MB, mostly its code and message classes. The target would need a client without asyncio or without protobuf. About 10 MB are pages of shared libraries, which a host has only once.

Node's worker was 22.3 MB above its runtime after 5 s, and 16.4 after 30 s. The benchmark waits for a minute.

## Earlier runs

These were two runs on a busy machine of 32 cores, with programs that were not kept. Run 1 used all cores at the lowest priority. In run 2, servers and clients shared 4 cores, at a load average of 50.

| Thousands per second | Puts | etcd | Gets | etcd | Client CPU per put in µs |
|---|---|---|---|---|---|
| Go, 100 bytes | 91, 5.8 | 32, 2.8 | 140, 21 | 16, 11 | 28, 26 |
| Node, 100 bytes | 44, 10.5 | 4.0, 2.0 | 62, 37 | 3.9, 2.6 | 16, 28 |
| Python, 100 bytes | 23, 7.2 | 3.5, 4.6 | 33, 18 | 3.3, 4.4 | 36, 56 |
| Go, 10 KB | 7.1, 1.2 | 10.8, 4.1 | 71, 14 | 20, 8.1 | 95, 83 |
| Node, 10 KB | 4.6, 2.3 | 2.5, 1.6 | 26, 7.4 | 2.7, 1.3 | 151, 129 |
| Python, 10 KB | 6.5, 1.9 | 3.9, 3.1 | 26, 12.5 | 3.0, 4.0 | 57, 87 |

**Puts of 10 KB.** No client used more than 0.7 cores, and all three reached similar rates, so the servers or their disk probably set the limit. The servers were not profiled.

One attempt raised the limit of bytes in flight from 1 MiB to 4 MiB. Go then made 4.4 and 2.7 thousand puts per second, and Python 6.7 and 4.6. That is a loss or no change in run 1, and twice the rate in run 2,
which suggests that the limit matters when responses are slow. Two noisy runs do not justify it, because a renewal would wait behind four times as many bytes. No second attempt was made.

**Python's puts of 100 bytes** took 0.4 cores in run 2, so its own code was not the limit there.

**Memory.** Python's idle worker with TLS, in the blocking form, is about 4 MiB above an [earlier measurement](../decisions/python-client.md). The difference was not investigated.
