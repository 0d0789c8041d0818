# `fleet` on separate machines

**Question.** One machine carries only `fleet-small`: five nodes and a sixth of the load. Do 30 nodes keep every live worker's shards at a TTL of 2 s, with
500,000 shards, 100,000 sessions and 10,000 namespaces, through a deploy, a kill, a sick node, the loss of a zone, a power loss and a threefold overload? And what limits them first?

**Why more machines.** A zone's loss, unsynced writes, the packet rate of a real link, and gossip and repair among 30 nodes do not exist on one. The workload fixes the 30 nodes of 4 cores.
A generator's link carries about 30,000 requests/s, and the load is 300,000 operations and 150,000 renewals a second, so there are 24 generators.

**Answer, from two preliminary runs: no.** The nodes carried the full rate without a failed operation when it rose in steps, but at ten times the target's p99, and live workers lost grants.
A start at the full rate collapsed before the first fault. The run must be repeated: its generators and several hosts were saturated, so it supports no claim about a single fault.

## Method

The product was b4f26271, which has no shared read rounds yet. 30 nodes of 4 cores in three zones used TLS and default settings. 23 generators had 4 cores, and the one with the largest set and all routers had 8.
All traffic of a VM passes through one user-space tunnel. Under load a TCP connection between nodes took 5.7 ms at the median, and 23 ms at p90. The host took up to 2.4 cores from
some nodes, and 0.5 from the median one in the second run. A worker is one client in each part that has one of its namespaces, so there were about 260,000 connections, instead of the fleet's 100,000 or so.

```sh
bin/viewstamp-test bench fleet --endpoints LIST --credentials DIR --part I/24 --start-at TIME --json \
  --warm-up 40s --duration 80s --rate 100000 --rate-factors 1,2,3,3
bin/viewstamp-test bench fleet --endpoints LIST --credentials DIR --part I/24 --start-at TIME --json \
  --warm-up 30s --duration 450s --rate-factors 1,1,1,1,1,1,1,1,1,1,3,1,1,1,1 --deploy-at-step 2
```

Creating 10,000 namespaces took 12 s. Latencies below are the medians over the parts.

## A rising load

68 million operations were checked, with no violation, failed operation or expired session.

| Step of 20 s | ops/s | Read p50; p99 (ms) | Lost grants | Of these in the largest set | Router p99 (s) |
|---|---|---|---|---|---|
| 1 | 101,000 | 36; 146 | 1,644 | 626 | 7.9 |
| 2 | 200,000 | 55; 353 | 52 | 39 | 1.0 |
| 3 | 300,000 | 69; 360 | 6,781 | 6,619 | 19.6 |
| 4 | 300,000 | 63; 332 | 682 | 27 | 12.4 |

The nodes' JVMs used about 1.5 cores each, and their tunnels 0.6.

## Faults at the full rate

The figures omit the largest set, whose generator failed. A lost grant includes one that its holder gave up at its own deadline.

| Step of 30 s | Successful ops/s | Read p50; p99 (s) | Lost grants |
|---|---|---|---|
| 1: steady | 285,000 | 0.14; 0.9 | 137,000 |
| 2-4: a deploy of all workers, meant to take 60 s | 254,000-284,000 | 0.4-3.6; 1.8-8.2 | 2.3 million |
| 5: a kill, for 12 s | 285,000 | 0.3; 2.4 | 620,000 |
| 7: 150 ms of delay at one node, for 20 s | 284,000 | 0.3; 2.7 | 652,000 |
| 9: a zone cut off, for 20 s | 245,000 | 1.3; failures | 1.4 million |
| 11: three times the rate | 451,000 | 9.6; failures | 1.1 million |
| 13-15: a power loss of all nodes | 0-22,000 | Failures | All |

27,162 sessions expired. The nodes listened again 4 s after the power loss (one node's log), but 90 s later the load had not recovered, and 282 groups did not serve.

**The checker** found no violation in the 219 million operations of those 23 parts. It reported **394 watch violations in the part of the largest set**, which are not resolved.
Its generator had run out of file descriptors. When a watch is still behind at a timeout, the generator recorded the awaited revision as progress, which the checker reports as a gap or a late event. The one late event
that was printed fits that: it follows its progress record by 150 ms. The five printed gaps may have the same cause, but the history was not kept. The generator now logs each such watch, so that a repetition can tell the two apart.

## The next bottlenecks

1. **Packets between nodes.** With renewals alone, a generator sent and received 26,000 packets/s, and a node about 65,000, so a renewal costs about nine between nodes. Each node has 29 peers and three
   loops, and at 5,000 renewals/s no link has anything to batch. Sending the renewal rounds of a loop together every 20 ms should remove most of them. It would also raise the round trips from which clients derive their probe timeouts, so it needs a failover benchmark.
2. **Sick verdicts come and go on such hosts,** 1 to 26 times a minute before the power loss. Each moves about 390 primaries away, most of them idle, and the balancer moves them back: 400 to 2,500 transfers a minute without any fault.
3. **Reconnection has no brake.** After the power loss each node accepted or opened 2,600-3,300 connections a second for 90 s, and handshakes timed out. The generators were saturated too, with 4,000 clients on two loops.
4. **The largest set.** Its members had 14,000-18,000 connections against a budget of 15,904. Its generator's tunnel was at 0.9 cores from the start, so its routers need a machine of their own.

A repetition needs more generators, a warm-up that rises in steps, and `--output-directory`. [It has been done](where-the-time-goes.md), and traced such watch violations to the generator.
