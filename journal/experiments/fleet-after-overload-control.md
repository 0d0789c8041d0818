# `fleet` with the new overload control

**Questions.**

1. Before the changes: which frames and which packets make a node's 3.3 cores at the full size, and do fewer event loops lower them? One machine has five nodes with four peers each, so it cannot show the cost of 29 peers and of a real link.
2. After them: do 30 nodes carry 300,000 ops/s on 2 cores each, and keep every live worker's grants through a deploy, a kill, a sick node, the loss of a zone and a threefold overload? Do they recover from a power loss?
3. Does `forlane` on 60 machines read within twice the limit, and fail over within 200 ms?

The workloads fix the number of nodes. The [earlier runs](where-the-time-goes.md) found that the generators need 40 machines.
