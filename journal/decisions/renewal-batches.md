# Renewals pay per link

**Problem.** On [30 machines](../experiments/fleet-on-machines.md), renewals alone made a node send and receive 65,000 packets/s, about nine between nodes for each. A renewal has up to four hops between nodes:
a backup forwards it, the primary sends its [note](renewal-records.md) to every backup, each confirms, and the response returns. A loop writes once per link and iteration, but with 29 peers
and three loops nearly every message was alone in its packet, and a link carries one direction, so each packet also caused an acknowledgement.

## Options

| Option | Verdict |
|---|---|
| Start the note rounds of a loop together every 20 ms | It batches three hops, and not the forwarding. Its packets come on top of those of reads and writes, and every renewal waits, also in an idle cluster. |
| One note round in flight per group | It batches nothing while a round trip is shorter than the interval between a group's renewals. |
| The forwarding backup records the note itself, and so completes the quorum of three | It saves two hops for forwarded renewals only, and needs a new safety argument. It was [added later](renewal-connections.md#one-round-trip-for-a-forwarded-renewal). |
| One confirmation per link, as for [reads](shared-reads.md) | Each backup must still record each note, so it saves only the confirmations' few bytes. |
| **Delay the flush of the link** | It covers all four hops and changes no protocol. Under load a renewal leaves with another message, and costs no packet. |

Only the last was built. A renewal's message enters the link's output without a flush. It leaves with the link's next write, or at the loop's timer after at most 8 ms (`DelayedFlushes`).
Two cases are flushed at once: a link that had no such message in the last 8 ms, and a loop on which only one group has renewals. So a small cluster and a caller that waits for each renewal see no delay.

The interval follows from the clients, which probe a member after 40 ms without a response: four hops of 8 ms stay below that. Nodes detect failures with probes of their own, which are not delayed.

## Measurement

16 unpinned nodes with one loop each and TLS ran on an idle VM with 32 cores. 3,000 workers had 15,000 sessions in 107 namespaces, with a TTL of 2 s: 22,500 renewals/s, beside 50 operations/s.
A throwaway switch changed the interval every 4 s within one run. Segments are those of the whole machine, so they include two or three per renewal to and from its client.

| Interval | TCP segments/s | Per renewal | Cores of the loops | Per renewal (µs) | Read p50 (ms) |
|---|---|---|---|---|---|
| None | 211,000; 213,000; 214,000 | 9.4 | 6.5; 6.3; 6.5 | 285 | 1.0; 0.9; 0.8 |
| 4 ms | 128,000 | 5.7 | 5.0 | 220 | 1.0 |
| **8 ms** | 106,000; 106,000; 108,000 | 4.7 | 4.1; 4.0; 4.2 | 182 | 1.1; 1.2; 1.1 |
| 20 ms | 98,000 | 4.4 | 3.5 | 154 | 1.1 |

No grant was lost. With 8 ms, the 240 links can write 30,000 packets/s, each with its acknowledgement, whatever the rate of renewals. The CPU time per renewal is high in every row, because such lightly loaded loops sleep between most packets.

In `fleet-small` each loop has only four links, which are busy anyway. There the delay lowered the segments from 459,000-471,000 to 431,000-433,000 a second, and the loops' cores from 11.7-11.8 to 11.3.

**Cost.** In a busy cluster a renewal takes up to 32 ms longer, and the confirmation before an expiry up to 16 ms.
