# The fault proxy

A TCP proxy can make a fault look different from the real one, and a test then measures the proxy.

| Problem | Choice |
|---|---|
| Discarding bytes leaves a hole that TCP never produces | A drop stalls data and the end of the stream, with back pressure, and delivers them after the heal |
| A proxy accepts connections for a dead node, but fast failure detection relies on a refusal | The port is bound only while the node accepts. When the node closes a connection, the proxy probes it before it passes the close on |
| A port per pair of nodes needs per-peer addresses in the product | One port per node; the source comes from the `Hello` frame. The cost: a connection attempt over a dropping link is accepted and then silent, and a refusal crosses a partition |
| 20,000 file descriptors per process | One proxy process per 10 nodes; later per 5, for CPU shares (`scenarios.md`) |

With 60 nodes and 300 namespaces, each proxy process held 900 to 1,200 descriptors. Eight seconds into a 30/30 partition
it held up to 7,800, which I first took for a leak. With 10 nodes the count levelled off at 2,300 and fell to 400 after
the heal: nodes keep many overlapping connection attempts per cut link, and the proxy created both sockets for each. It
now creates the second one only when the link forwards.

Probing an absent node every 10 ms was the likely cause of 9 to 13 s of CPU time per proxy process while 60 nodes
started. The interval is now 50 ms.
