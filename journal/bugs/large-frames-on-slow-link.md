# Large frames never arrived over a slow link

**Found by.** An independent tester (a model).

**Symptom.** At 400 KB/s a watch with 5 MB to catch up delivered nothing over 80 connections, and a put of 1 MiB ended as outcome unknown.

**Cause.** The ping waited behind the frame, so the client took the node for dead. It repeated the transfer with other members over the same link, and replaced the connections.

**Fix.** Time inside an arriving frame does not count towards the failure of a connection, and no call is repeated while a response arrives. A first version
spared only the answered call, and 200 large reads then saturated two connections. Counting all
received bytes was rejected: the events of a watch would hide a one-way partition. A client cannot see its upload, because the kernel accepts 1 MiB at once, so
the node reports the progress of an incomplete request every 50 ms. A timeout in proportion to the size was rejected, because it would delay a failover by seconds.

With TLS a put still timed out at 4 KB/s, though not at 8 KB/s, because the node saw only complete records of 16 KiB. It now counts an incomplete record as progress.

**Test.** `SlowLinkTest`, `SlowUploadTest`, `SlowTlsUploadTest`.

**Cost.** A pause of a node during a request of 64 KiB or more is noticed after 500 ms instead of 50 ms. Nodes of earlier releases report no progress.
