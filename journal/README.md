# Journal

Why Viewstamp is as it is: each problem, the options that were tried with their figures, and what failed. An entry describes the code of its time, so where
it differs from the [manual](../README.md#documentation), the manual holds.

| Directory | Content |
|---|---|
| `decisions/` | One design for each subsystem or mechanism |
| `experiments/` | Measurements and failed attempts |
| [`bugs/`](bugs/README.md) | One file for each bug: its cause, its fix and its test |

## Shard sets

- [A cheap loss, and a planner that does not overload its group](decisions/cheap-loss.md)
- [Ordering the processes of an instance id](decisions/process-order.md)
- [Releases at the deadline, in the Java client](decisions/release-at-deadline.md)
- [When the Go, Python and Node clients start a release](decisions/release-start.md)
- [Shard assignment for deploys](decisions/shard-assignment.md)
- [Shard balancing](decisions/shard-balancing.md)
- [Shard callbacks: one queue and one deadline](decisions/shard-callbacks.md)
- [Where the time of a handoff goes](decisions/shard-handoff.md)
- [A planner whose decisions are logged](decisions/shard-planner.md)
- [Warm handoffs and standbys](decisions/warm-handoffs.md)
- Experiment: [Shard ownership in 0.3.0 and in Apache Helix](experiments/ownership-baseline.md)
- Experiment: [Shard ownership at full size, with the agent, standbys and loads](experiments/ownership-full-size.md)
- Experiment: [Which checks fail without each safety rule of ownership](experiments/ownership-safety-rules.md)
- Experiment: [An independent test of handoffs, standbys, loads and deadlines](experiments/shard-sets-under-faults.md)

## Supervised commands

- [Ending the command of `elect` in time](decisions/elect-watchdog.md)
- Experiment: [Killed workers beside an agent](experiments/agent-kills.md)

## Clients

- [What the Java client adds to an overload or an outage](decisions/client-amplification.md)
- [Renewals of the Java client: a fixed rate and one hedge](decisions/fixed-rate-renewals.md)
- [Renewals, transfers and refusals in the Go, Python and Node clients](decisions/native-client-renewals.md)
- [The client's core: timers, failover and threads](decisions/client-core.md)
- [Why a rolling restart cost live workers their shards](decisions/client-drain.md)
- [What happens after a leadership deadline passes](decisions/client-leadership.md)
- [Packaging the client for applications](decisions/client-packaging.md)
- [Which member a client uses, and what remains of a failover](decisions/client-policy.md)
- [The same worker in four languages](decisions/client-parity.md)
- [The Go client](decisions/go-client.md)
- [The Node client](decisions/node-client.md)
- [The Python client](decisions/python-client.md)
- Experiment: [Rates, failover and memory of the Go, Node and Python clients](experiments/native-clients.md)
- Experiment: [The cost of separate, mostly idle clients](experiments/separate-clients.md)
- Experiment: [Attempts to get two owners from the Node and Python clients](experiments/two-owners-from-clients.md)

## Keys, watches and sessions

- [One fan-out mechanism for all streams](decisions/fan-out.md)
- [History for the readers that need it](decisions/history-retention.md)
- [The key store: a copy-on-write tree and an undo log](decisions/key-store.md)
- [Session expiry across view changes](decisions/session-expiry.md)
- Experiment: [Measurements of the fan-out](experiments/fan-out.md)
- Experiment: [Which backups get a Prepare at once](experiments/prepare-fan-out.md)

## The etcd API

- [The etcd API](decisions/etcd-api.md)
- [Budgets of the etcd API](decisions/etcd-budgets.md)
- [What the etcd API must assume of its clients](decisions/etcd-client-assumptions.md)
- [What real etcd consumers needed](decisions/etcd-consumers.md)
- [Importing a running etcd](decisions/etcd-import.md)
- [When a failed etcd Lock may withdraw its key](decisions/etcd-key-adoption.md)
- [Idle etcd watches](decisions/idle-etcd-watches.md)
- [Release tickets](decisions/release-tickets.md)
- [Ordering every etcd write](decisions/ordered-etcd-writes.md)
- Experiment: [The etcd API under etcdctl check perf](experiments/etcd-throughput.md)

## Replication, storage and recovery

- [Clean shutdown](decisions/clean-shutdown.md)
- [Faults outside the model](decisions/fault-model-limits.md)
- [How a read is confirmed](decisions/read-rounds.md)
- [Faults during a reconfiguration can give the faulty nodes a majority](decisions/reconfiguration-to-faulty-majority.md)
- [Renewals pay per link](decisions/renewal-batches.md)
- [What a renewal waits for between nodes](decisions/renewal-connections.md)
- [Deadlines that survive a view change](decisions/renewal-records.md)
- [The encoding of replication messages](decisions/replication-encoding.md)
- [Replication: what the papers say, and where we depart from them](decisions/replication-protocol.md)
- [Which nodes confirm a restarted member](decisions/restart-confirmation.md)
- [The write-ahead log](decisions/write-ahead-log.md)
- Experiment: [Faults of the data directory](experiments/data-directory-faults.md)
- Experiment: [Ordinary operations on data directories](experiments/disk-operations.md)
- Experiment: [Where the time of a failover goes](experiments/failover-stages.md)
- Experiment: [Failover under full load](experiments/failover.md)
- Experiment: [Failures inside a node](experiments/node-failures.md)
- Experiment: [Power loss on separate machines](experiments/power-loss.md)
- Experiment: [Recovery time under full load](experiments/recovery-time.md)
- Experiment: [Repairing many small replicas](experiments/repair-speed.md)
- Experiment: [Where a restart spends its time](experiments/restart-time.md)
- Experiment: [Retransmission in state transfer](experiments/state-transfer-probes.md)

## Membership, placement and upgrades

- [Conditional administrative changes](decisions/conditional-administration.md)
- [Identify disks and configurations, not names](decisions/disk-identity.md)
- [Failure detection between nodes that share a group](decisions/failure-detector.md)
- [Feature levels](decisions/feature-level.md)
- [Gossip over TCP at a constant cost per node](decisions/gossip.md)
- [Placement constraints](decisions/placement-constraints.md)
- [Descriptors of running imports](decisions/pending-descriptors.md)
- [A move is one request](decisions/move-as-one-request.md)
- [Placement without a central planner](decisions/placement.md)
- [Where primaries go](decisions/primary-placement.md)
- [One release of version skew](decisions/version-skew.md)
- Experiment: [Converting the request path](experiments/request-path-conversion.md)

## Deletion, restore and forced recovery

- [Choosing the first catalog](decisions/catalog-bootstrap.md)
- [Which log a forced recovery continues from](decisions/forced-recovery.md)
- [Locks across the replacement of a namespace](decisions/locks-across-replacement.md)
- [Creating, deleting and replacing a namespace's group](decisions/namespace-lifecycle.md)
- [The operator states the wait for locks](decisions/stated-lock-wait.md)

## Memory, disks and overload

- [The request scheduler](decisions/request-scheduler.md)
- [Budgets of memory, disk and buffers](decisions/budgets.md)
- [What a node may load](decisions/load-limits.md)
- [Logged allocations, receive windows and unloaded members](decisions/memory-allocations.md)
- [Overload](decisions/overload.md)
- Experiment: [Two suspected leaks of disk space](experiments/full-disk-leads.md)
- Experiment: [Overload in simulated time](experiments/simulated-overload.md)

## Speed

- [Writing past Netty's pipeline](decisions/direct-writes.md)
- [One connection for both directions](decisions/duplex-connections.md)
- [Handshakes after a restart](decisions/handshake-cost.md)
- [The collector without refinement](decisions/jvm-options.md)
- [Pacing the loops and their writes to peers](decisions/pacing.md)
- [Continuous backups](decisions/continuous-backup.md)
- [Flat requests and batched gets](decisions/flat-requests.md)
- [Groups without work](decisions/idle-groups.md)
- [An atomic increment](decisions/increment.md)
- [A start inherits the WAL instead of copying it](decisions/inherited-runs.md)
- [One shard count for workers that hash keys](decisions/key-hashing.md)
- [Balancing shards by load](decisions/load-balancing.md)
- [One health model for sick nodes and links](decisions/node-health.md)
- [Peer connections](decisions/peer-connections.md)
- [Proof of exit](decisions/proof-of-exit.md)
- [Read leases as a logged setting](decisions/read-leases.md)
- [The request path and overload](decisions/request-path.md)
- [The path between a client and its group](decisions/serving-path.md)
- [Gets of many groups in one batch and one round](decisions/shared-reads.md)
- [Tenants: sharing a node, and limits](decisions/tenants.md)
- Experiment: [Baseline](experiments/baseline.md)
- Experiment: [Single calls](experiments/calls.md)
- Experiment: [Capacity](experiments/capacity.md)
- Experiment: [Changes before the first release](experiments/changes-before-first-release.md)
- Experiment: [What the fixes of full nodes and of the etcd API cost](experiments/cost-of-fixes-after-0.4.0.md)
- Experiment: [What the fixes of 0.3.0 cost](experiments/cost-of-fixes.md)
- Experiment: [What the root-cause designs of 0.4.0 cost](experiments/cost-of-root-cause-designs.md)
- Experiment: [Figures of earlier builds](experiments/earlier-figures.md)
- Experiment: [`fleet` on separate machines](experiments/fleet-on-machines.md)
- Experiment: [`fleet-small` under faults](experiments/fleet-small.md)
- Experiment: [The forlane workload on one machine](experiments/forlane.md)
- Experiment: [Where the time goes in `fleet`](experiments/where-the-time-goes.md)
- Experiment: [`fleet` with the new overload control](experiments/fleet-after-overload-control.md)
- Experiment: [Where the time goes in `forlane`](experiments/where-the-time-goes-forlane.md)
- Experiment: [epoll against io_uring](experiments/io-uring.md)
- Experiment: [Balancing by load on real processes](experiments/load-balancing.md)
- Experiment: [Long requests run in slices](experiments/loop-stalls.md)
- Experiment: [The missed speed targets of 0.4.0](experiments/missed-speed-targets.md)
- Experiment: [Comparison with ZooKeeper, etcd and the baseline](experiments/peers.md)
- Experiment: [The read path, execution and the Java client](experiments/read-path.md)
- Experiment: [A request path that pays per link](experiments/request-path-skeleton.md)
- Experiment: [Scale on separate machines](experiments/scale.md)
- Experiment: [Thirty minutes of steady load](experiments/steady-load.md)
- Experiment: [The steady tail, the collector and a cold start](experiments/steady-tail.md)

## Security

- [Revoked nodes and clients](decisions/client-revocation-list.md)
- [Security](decisions/security.md)
- Experiment: [BoringSSL, and bursts of handshakes](experiments/boringssl.md)

## Monitoring and status

- [Kubernetes manifests](decisions/kubernetes.md)
- [Monitoring](decisions/monitoring.md)
- [Request metrics and the audit log](decisions/request-metrics-and-audit.md)
- [Stale data and remedies on the status page](decisions/status-page.md)

## Tests and tools

- [How alternative designs were compared](decisions/comparison-method.md)
- [One conformance suite for all clients](decisions/conformance-suite.md)
- [The fault proxy](decisions/fault-proxy.md)
- [History checker](decisions/history-checker.md)
- [The packages of a hosted replica](decisions/hosting-packages.md)
- [Launchers and start-up time](decisions/launchers.md)
- [Load generator](decisions/load-generator.md)
- [Benchmarks of shard ownership and of a fleet](decisions/ownership-benchmark.md)
- [Runs of random-faults](decisions/random-faults.md)
- [Frozen data of every release](decisions/release-fixtures.md)
- [Finding the tests that fail now and then](decisions/repeated-test-runs.md)
- [Fault scenarios on real processes](decisions/scenarios.md)
- [The deterministic simulator](decisions/simulator.md)
- [Packages and command handlers of the state machine](decisions/state-machine-packages.md)
- [Modules of the test tools, and the time of the test suite](decisions/test-modules.md)
- Experiment: [Which test covers which failure](experiments/failure-coverage.md)
- Experiment: [One benchmark for failovers, restarts and deploys](experiments/fault-benchmark.md)
- Experiment: [Fuzzing](experiments/fuzzing.md)
- Experiment: [The independent check](experiments/independent-check.md)
- Experiment: [The check before release 0.4.0](experiments/release-check.md)
- Experiment: [All clients and the etcd API under faults](experiments/all-clients-under-faults.md)
- Experiment: [Seeded defects](experiments/seeded-defects.md)
- Experiment: [A second reading of the tests that the last fixes changed](experiments/second-reading-of-changed-tests.md)
