# The missed speed targets of 0.4.0

[Performance](../../docs/reference/performance.md) has the figures. For each miss, this lists the attempts, the profile, the roofline and what stands in the way. **Bold** marks missing evidence.

| Target | Attempts | Profile | Roofline | What stands in the way |
|---|---|---|---|---|
| Failover p99 of 100 ms after a kill, and 200 ms after a partition | [A faster detector; fewer discarded methods; less inlining with later pings; `SCHED_IDLE`; delayed streams](failover-stages.md#each-change-by-itself) | [Timeline](failover-stages.md#the-timeline). **That of a partition after other faults was not taken.** | [45 ms](failover-stages.md#the-result-against-030) | The survivors' loops are 77% busy before the fault, so the backlog outlasts the outage. |
| 25 ms with only a backup on the failed node | The same, and read rounds that leave a silent backup. **Only the last was aimed at this figure.** | The same timeline | [The steady p99](failover-stages.md#roofline) | The same backlog. After a kill, the generators stall for about 35 ms. |
| A killed node is healthy after 4 s | [Parallel reads; an inherited WAL; a trained archive; an ahead-of-time cache; only C1](restart-time.md) | [By thread](restart-time.md#one-node) | [1.75 s](restart-time.md#roofline) | A cold JVM builds a heap object for each key: 12 s of CPU time without any client. Keys would have to be served from a mapped checkpoint. |
| Full goodput 8 s after a restart of all | [Primaries first; probing clients](restart-time.md#second-round-no-copy-and-primaries-first); [nodes before clients; later backups](restart-time.md#third-round-nodes-before-clients) | [Timeline and cores](restart-time.md#the-timeline-on-an-idle-machine) | [3 s until the primaries serve](restart-time.md#roofline). **It omits the clients' handshakes and backlog.** | Nodes listen after 3.7 s. Their cores are then 90% busy, a third of that in the compilers. |
| `recovery-under-load` within 5 s | [Deferred loading; the largest replica first; five others](recovery-time.md) | [By thread](recovery-time.md#profile), and [by phase](../bugs/slow-recovery-under-load.md). **No full-size run of this version has one.** | **None from the hardware.** The node needs 3 s of CPU time. | The saturated machine gives the node about half a core. |
| `capacity`: 2,800,000 ops/s saturated, and 1,450,000 at p99 10 ms | [Fewer visits per group; larger batches; compiler options and collectors](request-path-conversion.md); [shared batches of gets; late execution](read-path.md) | [By stage](request-path-skeleton.md#where-the-products-time-goes), before those changes | [0.56 µs per operation](request-path-skeleton.md#the-skeleton), a tenth of the cost | A flat profile, probably of cache misses. At 6.2 µs, the generator would end at about 2,400,000 ops/s. |
| `forlane-dense`: p99 of 5 and 10 ms on 8 cores | [Paced iterations, two loops, other collectors](request-path-conversion.md#compiler-options-collectors-and-loops); [spaced syncs, pinned loops](separate-clients.md) | [Of a reduced load, in 0.2.0](separate-clients.md#what-batching-can-remove). **This version has only the shares of the loops and the kernel.** | [33 µs](request-path-conversion.md#result), a third of the cost | Each operation has its own packets. The kernel alone takes 4.5 of the 8 cores. |
| Twice etcd's rate in the first minute | [Less inlining; our own gRPC transport; only C1; cached profiles](etcd-throughput.md#attempts) | [By thread](etcd-throughput.md#the-profile-before), before those changes | [Just twice](etcd-throughput.md#roofline) | Three JVMs compile for 18 s, and JDK 25 cannot cache compiled code. |
| Go's puts of 10 KB at twice etcd's rate | [A growing byte window; no sleep on a full socket; spaced checkpoints](native-clients.md#attempts) | [By thread](native-clients.md#profile) | [25,000-28,000 per second](native-clients.md#roofline) | One WAL thread and one loop per namespace; twice etcd's better runs is above that. |
| An idle Python worker within 20 MB | [Fewer imports; one TLS context; smaller TLS buffers](native-clients.md#pythons-memory) | By import, in the same table | 19.6-20.8 MB | asyncio, OpenSSL and protobuf use the whole allowance. |

## Gains by themselves

Not every change has one. These were measured only together, or within the noise:

- The three [changes to hosting and replication](request-path-conversion.md#changes-to-the-code), and the [client's](read-path.md#gains)
- Less inlining and the client's later ping, [in a failover](failover-stages.md#each-change-by-itself)
- The first round's changes to a restart, the order of loaders, and the client's probes
- The backups' wait for reconnecting clients, which [shows no gain](restart-time.md#third-round-nodes-before-clients)

## Against the first working version

42d2e6b saturated at [1,222,000 ops/s in one run](request-path-conversion.md#result) beside a development build of this version, which had 1,480,000 to 1,765,000. Its failover p99 was 645-867 ms after a kill, [on a contended host and beside 0.2.0](../decisions/client-policy.md).
**No entry compares its restart, its rate at p99 10 ms or its etcd API with this version.**
