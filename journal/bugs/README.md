# Bugs

The [known issues](../../docs/reference/known-issues.md) list those that are open today.

## Shard sets

- [Alternating loads left the placement unbalanced for their mean](alternating-loads-stay-unbalanced.md)
- [A refused campaign resigned a shard whose grant was in flight](campaign-resigns-shard-in-flight.md)
- [Concurrent joins and drains exhaust the heap](concurrent-joins-exhaust-heap.md)
- [A shard stayed granted although the executor had discarded its `onAcquired`](discarded-on-acquired.md)
- [A restart within the TTL lost a worker's drain and pins](drain-lost-on-restart.md)
- [An election named like a shard had several leaders](election-delivered-as-shard.md)
- [A join with an ended session consumed the client's first join](ended-session-consumes-first-join.md)
- [Evicting a broken successor ended its healthy predecessor](eviction-ends-predecessor.md)
- [Evicting a set's last worker undid a resize](eviction-undoes-resize.md)
- [`System.exit` in a shard callback hung the process](exit-in-shard-callback.md)
- [After failed first joins, two processes replace each other](failed-first-joins-replace-both-processes.md)
- [After a failed join, a predecessor displaced its successor](failed-join-makes-next-join-first.md)
- [`isHandoff()` was true after the shard had moved](handoff-reported-after-move.md)
- [Three nearly idle shards crowded all others onto one worker](idle-shards-crowd-one-worker.md)
- [One join replaced a set whose sessions had expired](join-replaces-shard-set.md)
- [Every new node warned that it had the wrong seeds](join-warns-about-seeds.md)
- [No standby was rebuilt while workers kept joining](joins-stop-standbys.md)
- [Load averages that restarted with each grant overloaded a new worker](load-ramp-overloads-new-worker.md)
- [A loss waited for a thread of the executor](loss-waits-for-executor.md)
- [With `--max-shards`, ownerless shards waited for the preparations of others](maximum-blocks-ownerless-shards.md)
- [Empty nodes joined a cluster that was not among their seeds](new-cluster-joins-old-one.md)
- [Only 32 equally loaded workers are compared](only-32-workers-are-compared.md)
- [A pause of `shards join` moved a shard that its command still ran](pause-at-release.md)
- [The pending first join of a replaced process displaces its successor](pending-first-join-displaces-successor.md)
- [An absent worker lost its pins and drain during a restart of all others](pins-dropped-without-members.md)
- [Four faults that the planner's final state did not show](planner-invariants-after-each-step.md)
- [A predecessor displaced its successor](predecessor-displaces-successor.md)
- [Two processes replaced each other in different sets](predecessor-wins-second-set.md)
- [The next session's preparation delayed a release, and the last one's discard followed an acquisition](preparation-delays-release.md)
- [Probation ended although its trial preparation had not succeeded](probation-ends-without-success.md)
- [One shard that could not be prepared kept a new worker idle](probation-repeats-failing-shard.md)
- [A process whose first join was not answered was refused as its own predecessor](process-replaced-by-itself.md)
- [A failed owner's shards bypassed their standbys if their moves were queued](queued-move-bypasses-standby.md)
- [Shards moved before their `onReleased` had started](queued-shards-move-unannounced.md)
- [A predecessor whose concurrent first join was refused displaced its successor](refused-concurrent-join-displaces-successor.md)
- [A refused join consumed the client's first join](refused-join-consumes-first-join.md)
- [A second join hid the loss of a leaving membership](rejoin-hides-loss.md)
- [An empty node with a removed node's name and address joined the old cluster](removed-name-joins-old-cluster.md)
- [A restart takes a minute after joins and leaves of a large shard set](replay-of-shard-entries.md)
- [A restart of the nodes extended a reservation](reservation-restarts-with-nodes.md)
- [A resignation inside a shard callback waited for itself](resign-in-shard-callback-blocks.md)
- [`resign()` did not move a shard of a balanced set](resigned-shard-returns.md)
- [A restarted worker lost its shards to their standbys](restart-loses-shards-to-standbys.md)
- [Java's `runWorker` held a callback thread for each stopping handler](run-worker-blocks-executor.md)
- [A scale-in stalls the namespace](scale-in-stalls-namespace.md)
- [Shards stayed unowned or did not return, and an earlier count was refused](shard-assignment-gaps.md)
- [Releases of just under 100 ms made a warm leave slow](short-releases-slow-a-leave.md)
- [A successor's lower maximum left its predecessor's shards unowned](successor-maximum-unowns-shards.md)
- [Two processes replaced each other in different namespaces](takeover-across-namespaces.md)
- [A changed shard count gave a hashed key two owners](undeclared-key-hashing.md)
- [A node that had not joined answered the client's check for 0.1.0](unjoined-node-answers-level-check.md)
- [An empty node confirmed commands for nodes and the balancer](unjoined-node-confirms-commands.md)
- [Resizes of unlisted shard sets bypass the write admission](unlisted-set-resize-bypasses-admission.md)
- [Loads that all dropped to 0 unbalanced a set](zero-loads-unbalance-set.md)

## Supervised commands

- [The agent missed subprocesses in a shared pid namespace](agent-misses-subprocesses-in-pods.md)
- [One process's exit delayed the agent's other reports](agent-report-queue.md)
- [Faults around the agent's socket](agent-sockets.md)
- [The agent took a worker's launcher for its subprocess](agent-waits-for-registered-parent.md)
- [A blocked standard output ended the command of `shards join`](blocked-output-ends-worker.md)
- [The command of `elect` got another `JAVA_HOME`](command-gets-other-environment.md)
- [The command of `elect` lost `IFS`, `PS1` and `RANDOM`](command-loses-shell-variables.md)
- [A command ran on after SIGKILL for both its supervisor and its watchdog](command-outlives-killed-watchdog.md)
- [A daemon escaped the watchdog](daemon-escapes-watchdog.md)
- [A daemon that forked as the command exited outlived `elect`](daemon-outlives-reaper.md)
- [After an early SIGSTOP, `elect` led without ever starting its command](early-stop-hangs-command-start.md)
- [`elect` ended processes that its command had not started](elect-ends-inherited-child.md)
- [An exported `IFS` with digits disabled the watchdog](field-separator-disables-watchdog.md)
- [A command did not start in a directory that its user cannot enter](inaccessible-working-directory.md)
- [`shards join` took a late `prepared` as the answer to the next preparation](late-answer-completes-next-preparation.md)
- [`shards join` killed healthy commands whose releases waited behind acquisitions](releases-wait-behind-acquisitions.md)
- [A restarted agent missed a daemon that had registered too](restarted-agent-misses-registered-daemon.md)
- [SIGCONT started a command without its watchdog](sigcont-starts-unguarded-command.md)
- [A standby could not start its command in a deleted directory](standby-cannot-start-command.md)
- [The start script of a guarded command ran the caller's BASH_ENV](start-script-runs-bash-env.md)
- [The agent moved grants while a subprocess still relied on their deadline](subprocess-outlives-proof-of-exit.md)
- [An uncommon signal ended the watchdog](uncommon-signal-ends-watchdog.md)
- [The watchdog ended silently](watchdog-ends-silently.md)

## Clients

- [Open bugs of the clients that were analysed and not fixed](open-client-bugs.md)
- [A paused node failed the first calls of a Java client whose endpoint was a name for several nodes](java-waits-for-paused-address.md)
- [With serial callbacks, the release after a loss waited for another shard's callback](serial-loss-waits-for-callback.md)
- [The shards behind a hung serial callback were unserved](hung-serial-callback-unserves-shards.md)
- [Go's `OnReleased` waited for every goroutine that computed](go-release-waits-for-scheduler.md)
- [Blocking Python releases waited for the callbacks that already computed](python-release-waits-for-interpreter-lock.md)
- [A Go, Python or Node session closed only at its leave timeout if the worker had joined again](rejoin-delays-close.md)
- [Python and Node grants waited for preparations that had not started](grant-waits-for-unstarted-preparation.md)
- [An exception of a signal handler could end the asyncio client's timer or one of its tasks](python-signal-ends-client-task.md)
- [After a suspension, Go and Node could handle an acknowledgement twice](duplicate-acknowledgement-after-suspension.md)
- [Stalls of an event loop far below half of the TTL cost all grants](event-loop-stalls-cost-grants.md)
- [The Go, Python and Node clients starved their own renewals](native-clients-starve-renewals.md)
- [Pauses of the asyncio callbacks left shards unserved on a busy event loop](asyncio-pauses-delay-acquisitions.md)
- [Blocked callbacks stopped all futures, and kept a lost grant](blocked-callbacks.md)
- [Callbacks of one listener overlapped across sessions](callbacks-overlap-across-sessions.md)
- [A campaign never completed](campaign-never-completes.md)
- [A checked exception ended the callbacks of a listener](checked-exception-stops-callbacks.md)
- [A close inside a shard callback abandoned the session](close-inside-callback.md)
- [A close kept the session's elections until its shards were released](close-keeps-election.md)
- [`close()` waited for ever after an error](close-waits-forever.md)
- [A command's timeout named a dead endpoint instead of the cause](dead-endpoint-hides-refusal.md)
- [A write was applied although it was reported as not applied](denied-write-consumes-number.md)
- [A discarded result hung campaigns, and then all writes of their client](discarded-result-hangs-client.md)
- [A closed watch delivered events, and open watches counted as pending calls](events-after-watch-close.md)
- [The Java client multiplied an overload](client-multiplies-an-overload.md)
- [An evicted client's next write had an unknown outcome without a fault](evicted-client-unknown-outcome.md)
- [A client's first write waited for its whole backlog of reads](first-write-waits-for-reads.md)
- [Go grants waited for paced preparations](go-grants-wait-for-paced-preparations.md)
- [Go preparations that computed delayed the releases](go-release-waits-behind-preparations.md)
- [A right that was missing for 2 s ended a Java session](java-ends-session-at-first-refusal.md)
- [A fresh client was once told that `default` did not exist, just after `init`](namespace-denied-after-init.md)
- [One refusal of the stream of grants ended a Go, Python or Node session](native-clients-end-session-at-first-refusal.md)
- [Short Node callbacks cost all shards](node-callbacks-delay-renewals.md)
- [A failed Node worker waited for its successors](node-failed-leave-waits.md)
- [A paused node blocked a name with several addresses](paused-node-blocks-shared-name.md)
- [The child of a Python callback did not wait for its own close](python-child-of-callback-skips-close.md)
- [A closed Python observation still answered](python-closed-observation-answers.md)
- [The exit of `asyncio.run` stopped the renewals before the close](python-exit-stops-renewals.md)
- [The Python client could not connect to host names again](python-host-names-need-default-executor.md)
- [A blocking Python call could swallow Ctrl-C](python-ignores-keyboard-interrupt.md)
- [An interrupted blocking call lost a watch event or a grant](python-interrupted-call-loses-result.md)
- [An interrupted blocking `run_worker` raised before its handoff](python-interrupted-worker-skips-handoff.md)
- [Every call failed on some builds of Python](python-needs-clock-boottime.md)
- [Python's `on_lost` did not run a coroutine, or after the close](python-on-lost-does-not-run.md)
- [Python's `on_released` waited behind all queued preparations](python-release-waits-behind-preparations.md)
- [Blocking Python releases competed with new preparations for the interpreter lock](python-releases-compete-with-preparations.md)
- [The blocking `run_worker` did not start `serve` for most shards](python-serve-gets-no-thread.md)
- [A callback that failed in a `TaskGroup` kept its shard](python-task-group-failure-ignored.md)
- [A failed thread start skipped `on_released`](python-thread-start-skips-release.md)
- [Timed-out Python calls stayed in memory during an outage](python-timed-out-calls-stay-in-memory.md)
- [A resignation is reported as confirmed after a failed close of its session](resignation-confirmed-by-failed-close.md)
- [A burst of futures started thousands of threads](futures-start-thousands-of-threads.md)
- [Futures wait behind callbacks that block in I/O](futures-wait-behind-io.md)
- [One callback's interrupt status reached the following ones](interrupt-reaches-later-callbacks.md)
- [Invalid writes made valid ones time out](invalid-writes-stall-pipeline.md)
- [One I/O stall starts over a thousand future threads](io-stall-starts-future-threads.md)
- [Upgraded nodes helped a catalog of 0.1.0 to skip the wait for locks](outdated-client-skips-lock-wait.md)
- [Python shard callbacks delayed the renewals until all shards were lost](python-callbacks-delay-renewals.md)
- [A slow Python call moved between members for ever](python-calls-move-for-ever.md)
- [Closing a Python client in a signal handler deadlocked](python-close-in-signal-handler.md)
- [A Python worker with many shards missed its renewals while it left](python-leave-misses-renewals.md)
- [A Python router kept a stale table without an error](python-router-keeps-stale-table.md)
- [A raw command ignored the fence of its view](raw-command-ignores-view.md)
- [Serial callbacks overlapped although none hung](serial-callbacks-overlap.md)
- [A session retained each membership that had left](session-retains-left-memberships.md)
- [`shutdownNow` no longer ended a callback executor](shutdown-leaves-watch-listener-blocked.md)
- [`startAfter` selected keys outside its range](start-after-leaves-range.md)
- [Strings with an unpaired surrogate aliased other keys](unpaired-surrogate-in-key.md)
- [A name with an unpaired surrogate was granted and never reported](unpaired-surrogate-in-name.md)

## Keys, watches and sessions

- [A renewal record took an ordinary gap, or its own pause, for an outage](record-mistakes-gap-for-outage.md)
- [A backup of 2 s fails under writes on nodes that are not full](backup-fails-under-writes.md)
- [Watches, lock waiters and ranges that make progress end as compacted](current-watches-end-as-compacted.md)
- [The resumption of a long entry can be dropped](dropped-apply-resumption.md)
- [A dead session outlasted the limit of its postponement](expiry-exceeds-bound.md)
- [A large JSON range with a limit never returns a page](json-range-never-pages.md)
- [Late renewals kept a grant that nobody used](late-renewals-discarded.md)
- [The cost estimate of queue reads stalls the event loop](queue-estimate-stalls-loop.md)
- [A small namespace needs minutes to restart](replay-of-long-entries.md)
- [A restart takes a minute after value comparisons over a range](replay-of-value-comparisons.md)
- [Results of ranges with a few large values exhaust the heap](skewed-range-results.md)

## The etcd API

- [The acquisition of a contended lock counts as a large write](contended-lock-counts-as-large-write.md)
- [An acquisition overtakes an open release on its own connection](etcd-acquisition-overtakes-open-release.md)
- [A late etcd release deletes a key whose acquisition kept or changed its lease](etcd-acquisition-with-kept-or-changed-lease.md)
- [Connections of the etcd API are undercounted](etcd-connections-are-undercounted.md)
- [Other leases' acquisitions make an etcd transaction fail](etcd-contended-lock-deletion.md)
- [jetcd and npm watches skip events after a reconnection](etcd-created-response-skips-events.md)
- [An etcd call that reaches its deadline can end as CANCELLED](etcd-deadline-reported-as-cancelled.md)
- [One client's delayed put fails the lease, lock and delete calls of other etcd clients](etcd-delayed-put-blocks-locks.md)
- [An etcd deletion waits behind a saturated read rate](etcd-deletion-waits-behind-read-rate.md)
- [Deletions and locks of the etcd API wait behind calls that a full disk delays](etcd-deletions-wait-behind-other-calls.md)
- [Removing the leases of other keys makes an etcd deletion fail](etcd-detachments-starve-deletion.md)
- [A late release deletes an etcd lock that an extended transaction has acquired again](etcd-extended-acquisition.md)
- [etcd keepalives waited for a paused primary](etcd-keepalive-waits-for-paused-primary.md)
- [An etcd Put that had timed out overwrote a later one](etcd-late-put.md)
- [A late etcd range deletion removes a lock that was acquired afterwards](etcd-late-range-deletion.md)
- [A late etcd release deletes a key that was detached from its lease](etcd-late-release-after-lease-removal.md)
- [A late etcd release deletes a key that a plain Put has overwritten](etcd-late-release-after-plain-put.md)
- [A late etcd release deletes a lock of any name or form, or one of a busy lease](etcd-late-release-of-any-lock.md)
- [A delayed LeaseRevoke or nested transaction gives an etcd lock a second holder](etcd-late-revocation.md)
- [A delayed Unlock gives an etcd lock a second holder](etcd-late-unlock.md)
- [A Lock that had failed during an outage took the lock afterwards](etcd-lock-written-after-outage.md)
- [etcd observers share one watch limit, and then skip leaders](etcd-observers-share-watch-limit.md)
- [An etcd Proclaim fails during an acquisition delay](etcd-proclaim-refused-during-release.md)
- [etcd transactions with a range deletion fail each other and block other writers](etcd-range-transactions-starve.md)
- [etcd transactions that delete different keys of one lease fence each other](etcd-shared-lease-conflicts.md)
- [A late deletion removes a lock with a short lease id below feature level 3](etcd-short-lease-below-level-three.md)
- [Clients that stall in their headers exhaust a node's memory](etcd-stalled-headers-exhaust-memory.md)
- [One etcd stream could stop the keepalives of its connection](etcd-stream-takes-connection-window.md)
- [A release that is delayed after its PING gives an etcd lock a second holder](etcd-stuck-release.md)
- [A failed Lock call removes the key that a client's recipe has adopted](etcd-withdrawal-after-adoption.md)
- [A failed Lock removes a key that its client has read since](etcd-withdrawal-after-read.md)
- [One put of an etcd client applies twice](etcd-write-applies-twice.md)
- [Failed etcd Lock calls leave keys that block the lock](failed-lock-calls-leave-keys.md)
- [The JSON gateway stored other bytes for invalid base64](gateway-accepts-invalid-base64.md)
- [The JSON gateway ignored `Grpc-Timeout`](gateway-ignores-timeout-header.md)
- [The guard of a release makes a large transaction too large](guard-exceeds-request-limit.md)
- [etcd clients of an isolated node lose their locks](isolated-node-holds-keepalives.md)
- [Large JSON ranges expired the leases of other namespaces](json-range-expires-leases.md)
- [A plain put with keep_session is refused during an acquisition delay](kept-session-put-refused-during-release.md)
- [A large revision livelocks a node's etcd watches](large-revision-livelocks-etcd-watches.md)
- [The keepalive of an expired lease renewed a native session](lease-id-reused-by-native-session.md)
- [The deletion of a leased key starves](leased-key-deletion-starves.md)
- [A misspelled header selects the namespace `default`](misspelled-namespace-header.md)
- [A deletion did not wait for an npm election from before the upgrade](npm-election-across-upgrade.md)
- [Patroni never failed over after its watch had ended](patroni-ignores-ended-watch.md)
- [Pipelined etcd Lock calls queued in reverse order](pipelined-locks-queue-in-reverse.md)
- [A progress request deadlocks an etcd Watch stream](progress-request-deadlocks-watch.md)
- [A read limit delays the grants of etcd locks](read-limit-delays-etcd-locks.md)
- [A refused etcd transaction rewrites its lock key](refused-acquisition-rewrites-lock.md)
- [A refused etcd watch is silent, or ends its whole stream](refused-etcd-watch.md)
- [A revocation with an expired ticket makes each renewal of its lease need the log](refused-revocation-leaks-count.md)
- [The guard of an etcd deletion makes a put count as a lock](release-guard-counts-as-lock.md)
- [The guard of an etcd release makes a valid transaction too large](release-guard-exceeds-request-limit.md)
- [An expired call of a Python etcd client closes its connection](reset-of-unsent-call-closes-connection.md)
- [One slow etcd stream delays the large revisions of other streams](slow-etcd-stream-delays-retries.md)
- [A client without a credential blocks the etcd API and floods the log](unauthenticated-etcd-calls.md)
- [A cancelled etcd deletion removed a later lock during an upgrade from 0.3.0](unguarded-deletions-below-level-four.md)
- [Waiting etcd calls retained more than they reserved](waiting-etcd-calls-undercounted.md)

## Replication, storage and recovery

- [The incarnation of an abandoned recovery ended a healthy node](abandoned-incarnation.md)
- [A copy of a WAL segment dropped an acknowledged transaction](copied-log-segment.md)
- [With `--trust-disk`, a damaged last frame lost a write](damaged-last-frame.md)
- [Downloads beside background work exhaust the heap](downloads-behind-background-work.md)
- [After two earlier disk stalls, a primary whose disk hung was kept for 40 s](earlier-stalls-delay-failover.md)
- [Intact disks needed a forced recovery after a majority had started on empty directories](empty-majority-makes-disks-old.md)
- [A failed start made a witness forget other nodes' shutdowns](failed-start-loses-deposits.md)
- [SIGKILL during a start lost the proof of a current disk](interrupted-start-loses-proof.md)
- [`status` named no remedy for a member that had missed `node remove --lost`](lost-declaration-misses-member.md)
- [A node that was declared lost exited once per group](lost-node-exits-repeatedly.md)
- [`node-faults` failed one operation (cause not isolated)](node-faults-fails-operation.md)
- [An obsolete disk resumed as a member, and its node exited](obsolete-disk-resumes.md)
- [An obsolete `node remove --lost` lost a write](obsolete-loss-declaration.md)
- [A client's outage never ended on slow disks](outage-never-ends-on-slow-disks.md)
- [With `--trust-disk`, an overwritten end of the log lost a write](overwritten-log-tail.md)
- [A late event loop before a failover restarted a silent worker's TTL](postponement-restarts-ttl.md)
- [A member that is short of disk space counts a recovering member as part of the quorum](recovering-member-counts-as-quorum.md)
- [A start under a wrong name deleted the node's watermark](refused-start-deletes-watermark.md)
- [A dead member was never replaced under large writes](repair-never-ends-under-writes.md)
- [A backup stays behind after a restart, although its state fits](restarted-backup-stays-behind.md)
- [A log transfer on a slow link discarded every reply](restarted-transfers-discard-replies.md)
- [After nodes stop one after another, a running majority may not serve](sequential-stop.md)
- [Nodes that shared a runtime directory marked intact disks as lost](shared-runtime-directory.md)
- [Views change without a fault](short-pauses-change-views.md)
- [Recovery under full load exceeds 5 s (open)](slow-recovery-under-load.md)
- [Syncs of over 2 s on a majority changed views without end](slow-syncs-change-views.md)
- [A namespace with one member answered no renewal](sole-member-answers-no-renewal.md)
- [The standby connection of three clients reported no views](standby-reports-no-views.md)
- [Starts that neither ended nor failed](start-never-ends.md)
- [One start without the volumes made every group need a forced recovery](start-without-volumes.md)
- [View changes and group recoveries livelocked on slow links and disks](timeouts-discard-progress.md)
- [A member with an old disk confirmed another member's obsolete incarnation](unverified-disk-confirms-incarnation.md)
- [A burst of getUsage calls changes the view of a namespace with many shard sets](usage-reads-change-view.md)
- [View changes postponed the first balancing of a set's loads](view-changes-postpone-first-balancing.md)
- [A start with a wrong data directory marks the intact disk as old](wrong-data-directory.md)
- [A start retries forever if `damaged` is a file or `watermark` is a directory](wrong-file-type-retries-forever.md)

## Membership, placement and upgrades

- [The catalog waited for `confirm-restart` although all nodes ran](catalog-waits-after-wiped-members.md)
- [A view change did not skip a successor that had just stalled](failover-ignores-one-stall.md)
- [A restored link got no probation](restored-link-has-no-probation.md)
- [Packet loss changed views again and again](packet-loss-changes-views.md)
- [A primary confirmed its shared reads with a sick backup](shared-reads-rely-on-sick-backup.md)
- [A sick node became primary beside a sound one](sick-node-becomes-primary.md)
- [A starved node cost all grants just after a rolling restart](starved-node-after-restart.md)
- [Simultaneous administrative commands timed out](administrative-commands-starve-each-other.md)
- [A delayed administrative request acted on a later state](administrative-request-runs-again.md)
- [The balancer undoes `namespace move _catalog`](balancer-undoes-catalog-move.md)
- [Changes after 0.4.0 claimed its feature level](changes-without-a-feature-level.md)
- [A node that was cut off gave definite answers](cut-off-node-answers-definitely.md)
- [A node that was cut off denied a node to `node remove --lost`](cut-off-node-denies-lost-node.md)
- [Delayed commands and first joins, while 0.3.0 takes part](delayed-commands-and-joins-with-0.3.0.md)
- [A delayed `namespace set-quota` undid a later one](delayed-quota-undoes-later-one.md)
- [A directory that was replaced under 0.3.0 took its name back](directory-replaced-before-disk-ids.md)
- [The feature level rose while the last old node was paused](feature-level-rises-early.md)
- [An interrupted `namespace move` drops the chosen nodes](interrupted-move-drops-chosen-nodes.md)
- [`namespace move` exited with 3, and its move completed](move-exits-with-3-and-applies.md)
- [A superseded `namespace move` undid the later one](superseded-move-undoes-later-move.md)
- [Recurring pauses of a node hid the failure of a peer](own-pauses-hide-a-failure.md)
- [The balancer returned primaries to a node with a stalled checkpoint](primaries-return-to-stalled-node.md)
- [`rebalance` failed 7,560 operations](rebalance-fails-operations.md)
- [The records of deleted namespaces and removed nodes are never collected](records-never-collected.md)
- [The successor of a removed node stayed removed if its clock was behind](replacement-node-stays-removed.md)
- [A backup below feature level 4 misstates its shard sets](shard-sets-in-backups-below-level-four.md)
- [A sick backup ended its reads again after each suspicion of its primary](sick-backup-ends-reads-repeatedly.md)
- [`split-heal` missed its limit of 3 s](slow-agreement-after-split.md)
- [A forced recovery applied a write that only a backup had stored](forced-recovery-applies-unstored-write.md)
- [A forced recovery without a survivor reverted limits and labels](forced-recovery-without-survivor.md)
- [A forced recovery used an obsolete member that had seen the others stop](stale-survivor-after-unseen-restart.md)
- [The write rate debts of idle clients starved the others](write-debts-starve-other-clients.md)

## Deletion, restore and forced recovery

- [`backup --all` succeeded without a namespace](backup-omits-namespace.md)
- [A continuous backup lost times and settings in the upgrade from 0.3.0](follower-across-upgrade.md)
- [A continuous backup took full backups for ever](follower-never-catches-up.md)
- [A continuous backup ran on without a namespace that it could not read](follower-skips-unreadable-namespace.md)
- [A continuous backup stopped, or refused times that it had](follower-stops.md)
- [Forced recoveries and exports dropped settings](forced-recovery-drops-settings.md)
- [A forced recovery used an obsolete member, or applied a failed write](forced-recovery-guesses.md)
- [A forced recovery without enough nodes hid the reason](forced-recovery-hides-node-shortage.md)
- [After a trial, `import --keep-leases` refuses leases](import-after-trial-refuses-leases.md)
- [The replicas of a running import are not repaired](import-replicas-are-not-repaired.md)
- [A terminated restore blocked its name for 60 s](interrupted-restore-blocks-name.md)
- [A namespace with unmet labels could not be recovered](missing-labels-block-recovery.md)
- [`restore` refused a namespace that was imported after a deletion](restore-refuses-imported-namespace.md)
- [Full backups beside a watch failed as compacted](list-beside-watch-is-compacted.md)
- [A majority of all nodes served a replaced group after a restart](majority-of-nodes-serves-replaced-group.md)
- [No disaster recovery while a node ran 0.3.0](no-recovery-during-upgrade.md)
- [The remedies for a lost namespace restored it empty](restore-takes-empty-successor.md)
- [A forced recovery was refused because of views that had failed long before](stale-join-timeout.md)
- [A forced recovery of the catalog ended the wait of a deletion](catalog-recovery-ends-deletion-wait.md)
- [The history of a deletion blocks the puts of all namespaces](deleted-keys-block-puts.md)
- [`namespace delete` succeeded while the namespace served](deleted-namespace-returns.md)
- [A deletion reported an unknown outcome when the catalog's primary changed](deletion-ends-at-catalog-failover.md)
- [A stalled link disabled the check of a deletion during an upgrade](deletion-guard-skipped-on-timeout.md)
- [A namespace whose members were all gone could not be deleted](deletion-ignores-removed-members.md)
- [Deleting a namespace during a long wait for locks blocks its name for 25.2 hours](deletion-inherits-long-wait.md)
- [A serving namespace was deleted because of ended loss declarations](deletion-trusts-ended-declaration.md)
- [A deletion during an upgrade did not wait for etcd locks](deletion-trusts-outdated-primary.md)
- [Each new primary of the catalog restarted a deletion's wait](deletion-wait-restarts.md)
- [Removed nodes that returned after a deletion revived the name](earlier-group-revives-deleted-name.md)
- [An empty key from before the upgrade counts as a lock forever](empty-key-counts-as-lock-forever.md)
- [The deletion of a lost namespace without locks blocked its name for 21 hours](estimated-deletion-waits-for-data-lease.md)
- [A forced recovery that committed late destroyed a serving group](forced-recovery-commits-late.md)
- [Forced recovery dropped writes that a survivor had executed](forced-recovery-drops-survivor-writes.md)
- [A recovered catalog replaced an intact namespace from an obsolete group](forced-recovery-revives-obsolete-group.md)
- [A forced recovery discarded the writes of a survivor with a stalled disk](forced-recovery-skips-stalled-survivor.md)
- [A forced recovery during an upgrade from 0.1.0 did not wait for locks](forced-recovery-under-outdated-catalog.md)
- [A lock could be renewed while a forced recovery waited for its expiry](forced-recovery-waits-before-fence.md)
- [One member's nearly full disk stops all puts](full-disk-blocks-writes.md)
- [Full disks block a view change](full-disks-block-view-change.md)
- [The history of a deletion blocks a forced recovery](history-blocks-forced-recovery.md)
- [A member that could not hold the log blocked a group recovery](lagging-proposer-blocks-group-recovery.md)
- [A known lock with a TTL above 24 hours got a second holder](lock-above-one-day.md)
- [A lock got a second holder after its namespace was replaced](lock-outlasts-replacement.md)
- [A replacement without a survivor dropped the lost group's wait for locks](lost-group-forgets-its-wait.md)
- [A lost namespace could not be deleted without memory for a copy](lost-namespace-deletion-needs-memory.md)
- [One crash stops a group whose other backup lacks memory](member-without-memory-blocks-view.md)
- [Forced recovery dropped the last write of a survivor that had missed an epoch](missed-epoch-truncates-survivor.md)
- [A recovered catalog replaced an intact namespace while it awaited one node](one-absent-node-hides-later-group.md)
- [A member of an earlier release served a replaced group with an upgraded member's help](outdated-member-serves-replaced-group.md)
- [An overcommitted node blocks the deletion that would free its disk](overcommitted-node-blocks-deletions.md)
- [`restore --all` reported that nothing was applied after restoring some namespaces](partial-restore-exit-code.md)
- [A recovered catalog dropped a lost group's wait for locks](recovered-catalog-forgets-lost-wait.md)
- [A recovered catalog restored a backup without waiting for its locks](recovered-catalog-forgets-unsealed-source.md)
- [A recovered catalog shortened a grant delay to 5 minutes](recovered-catalog-shortens-grant-delay.md)
- [A recovered group at feature level 1 granted locks during its grant delay](recovered-group-stays-at-level-one.md)
- [Removed members served a replaced group without any partition](removed-members-serve-replaced-group.md)
- [A removed node of 0.3.0 dropped a stated lock wait](removed-node-drops-lock-wait.md)
- [A replaced catalog authorized `node remove`, and a replaced group then served](replaced-catalog-authorizes-removal.md)
- [A majority that restarted behind a partition served its replaced group](replaced-majority-serves.md)
- [Replaced members were not contacted once their names had other addresses](replaced-members-with-reused-names.md)
- [Complete groups never served after a restart, once half of the nodes had been replaced](restart-waits-for-replaced-nodes.md)
- [A lock in a survivor's uncommitted entries got a second holder](restarted-survivor-forgets-lock.md)
- [`restore --all --lock-wait` failed half way](restore-all-fails-half-way.md)
- [A restore did not wait for the locks of a lost group](restore-forgets-unsealed-source.md)
- [`restore --all` did not fit on the nodes that had held its backup](restore-order-leaves-no-room.md)
- [A deletion and restore blocked locks, although an earlier restore's wait had ended](restore-repeats-elapsed-lock-delay.md)
- [The restore of a deleted namespace under another name delayed its grants](restore-under-another-name-waits.md)
- [The runbook's deletion after a forced recovery was refused](runbook-deletion-refused.md)
- [Sessions expired while their group refused clients](sessions-expire-during-suspension.md)
- [One member's stalled checkpoint stops all puts](stalled-checkpoint-blocks-writes.md)
- [Tokens repeated after the wall clock was set back](tokens-repeat-after-clock-step.md)
- [A recovered catalog gave a name a second group, and stranded workflows](two-groups-after-catalog-recovery.md)
- [One unavailable namespace stopped `restore --all --skip-existing`](unavailable-namespace-stops-restore.md)
- [A survivor whose replica could not start counted as empty](unstarted-survivor-counts-as-empty.md)

## Memory, disks and overload

- [Three open bugs beside the etcd write queue and the disk reserve](open-limits-of-late-fixes.md)
- [A failover waited for the backlog of a whole load](backups-execute-late.md)
- [A restarted node's pause of handshakes expired all live sessions](handshake-pause-expires-sessions.md)
- [A few clients on slow links paused all optional moves](slow-clients-pause-moves.md)
- [A few clients on slow links postponed every expiry](slow-clients-postpone-expiry.md)
- [A harmless pause delayed the next failover beyond a TTL of 2 s](earlier-pause-delays-failover.md)
- [Routers learned of new owners a second late after a fault](faults-pace-routers.md)
- [An overloaded loop refused its own catalog operations](late-loop-refuses-catalog.md)
- [Simulator tests of overload and detection that failed on other seeds (partly open)](seed-dependent-overload-tests.md)
- [An overload with values of 6 KB costs grants and starves clients (open)](overload-with-larger-values.md)
- [A full collection on a saturated node moved all its primaries](collection-deposes-saturated-node.md)
- [A node that reported its starvation became sick late](starved-node-answers-probes.md)
- [The expiry of workers with many shards stalled all members](mass-expiry-stalls-nodes.md)
- [Reads of a large shard set blocked the gets and puts of its namespace](scans-block-gets-and-puts.md)
- [Hundreds of clients with one large write each delay small calls](large-writes-delay-small-calls.md)
- [Writes that filled the links between nodes starved all other calls](writes-fill-peer-links.md)
- [New clients exceeded the write rate](new-clients-exceed-write-rate.md)
- [A burst of long entries or grant streams ran in one task](bursts-of-long-steps.md)
- [A nearly full node began its checkpoints late](full-node-checkpoints-late.md)
- [After a pause, busy nodes kept losing grants](regrant-loop.md)
- [Balancing after a scale-out cost live workers their grants](scale-out-costs-grants.md)
- [Late renewals made a healthy worker back off](late-worker-backs-off.md)
- [Thousands of routers overloaded the members of a large set](routers-overload-members.md)
- [Reconnecting clients kept a restarted cluster from serving](clients-starve-a-restart.md)
- [Renewals waited behind a stalled write between nodes](renewals-wait-behind-stalled-write.md)
- [A continuous backup made all view changes start at once](follower-starts-all-view-changes.md)
- [Scans of closed connections block every list](abandoned-scans.md)
- [Writes are admitted regardless of the apply queue](apply-queue-is-unlimited.md)
- [A backup that the quorum needed had no memory for a deletion](backup-without-room-for-deletion.md)
- [A backup that was still loading lost its memory to another namespace](loading-backup-loses-its-room.md)
- [A reopened node keeps some of its buffers charged](buffers-leak-on-reopening.md)
- [A burst on a slow link cost a live client its leadership](burst-costs-leadership.md)
- [Cached results exhaust the heap](cached-results-exhaust-heap.md)
- [The catch-up of many paused clients ends a node](catch-up-exhausts-heap.md)
- [A member without memory was offered the same oversized checkpoint forever](checkpoint-keeps-compacted-history.md)
- [One storage failure ended a node with OutOfMemoryError](closed-run-stays-in-memory.md)
- [Checkpoints fill the disk](concurrent-checkpoints-fill-disk.md)
- [A dead receiver of a state transfer throttles writes for 10 s](dead-receiver-throttles-writes.md)
- [Deletions that free nothing block the one that would free the disk](deletion-allowance-is-exhausted.md)
- [A client that also deleted keys exceeded the write rate, and starved the others](deletions-bypass-write-limit.md)
- [Elections, shard sets, watches and empty namespaces are undercounted](elections-are-undercounted.md)
- [Ephemeral puts exhaust the heap of a node that cannot write a checkpoint](essential-writes-exhaust-heap.md)
- [A forwarded response closes the replication connection](forwarded-response-too-large.md)
- [The balancer does not relieve a full node](full-node-is-not-relieved.md)
- [A full node refuses etcd releases and conditional writes](full-node-refuses-release.md)
- [A worker never learned of its shards if their list exceeded the send buffers](grant-list-exceeds-send-budget.md)
- [Puts that keep their value exhaust the heap](keep-value-exhausts-heap.md)
- [Large frames never arrived over a slow link](large-frames-on-slow-link.md)
- [Large responses on a slow link cost a live client its leadership](large-responses-cost-leadership.md)
- [A list or backup on a full node ends as compacted](list-compacted-on-full-node.md)
- [A list on a full node ends as compacted under writes to many keys](list-compacted-under-scattered-writes.md)
- [One list makes large writes fail on nodes that are 20% full](list-delays-writes-on-node-with-free-memory.md)
- [`backup --all` omitted a namespace that was created on a new node behind a partition](list-misses-growth-behind-partition.md)
- [An unloaded member exited with OutOfMemoryError at every start](load-ignores-log.md)
- [A full node exited with OutOfMemoryError when a member returned](log-replies-exhaust-full-source.md)
- [A deeply nested request fails nodes and shared connections](nested-request-fails-nodes.md)
- [Open bugs of the planner, of overload and of the operator's tools](open-planner-and-overload-bugs.md)
- [One deletion under overlapping watches ends a node](overlapping-watches-exhaust-heap.md)
- [`overload` kept 73% of its peak goodput (one run has passed since)](overload-goodput.md)
- [Overwrites end half-full nodes](overwrites-exhaust-heap.md)
- [Overwrites fill the disk](overwrites-fill-disk.md)
- [Overwrites on a full node unloaded every member](overwrites-unload-every-member.md)
- [A slow or paused full node exits, and again at each start](paused-node-exhausts-heap.md)
- [A paused client with read-only transactions ends nodes](paused-reader-exhausts-heap.md)
- [Restores, moves and forced recoveries misjudged their room](placement-ignores-size.md)
- [`heap_bytes` omits the pool of unused chunks](pooled-chunks-are-not-reported.md)
- [A leader could not proclaim on a full node](proclaim-refused-on-full-node.md)
- [Under a read rate, one client's gets starve the others](read-limit-starves-light-client.md)
- [Repeated lists make puts time out on nodes that are not full](repeated-lists-delay-writes.md)
- [Compressed and padded requests exhaust the heap](requests-charged-by-wire-size.md)
- [A restart could leave no room for a namespace](restart-gives-away-room.md)
- [Restarts used up the last free space of a disk](restarts-fill-the-disk.md)
- [Small results and registrations had no bound below feature level 4](results-unbounded-below-level-four.md)
- [Established streams stop without an error on full nodes](resumed-streams-stall-on-full-nodes.md)
- [A node that returns to a grown namespace cannot start](returning-node-exhausts-heap.md)
- [The rollback of a large deletion exhausts the heap](rollback-exhausts-heap.md)
- [A deletion that is rolled back lets a full node admit new keys](rolled-back-deletion-admits-keys.md)
- [A full node refuses a transaction that shrinks large values](shrinking-transaction-refused.md)
- [A shutdown on a full disk forced a recovery](shutdown-on-full-disk-loses-proof.md)
- [Small cached results exhaust the heap of a full node](small-results-exhaust-heap.md)
- [Watches and grants stop after a shortage of buffers](streams-stop-after-buffer-shortage.md)
- [The results of writes that a full node always admits exhaust its heap](surplus-results-exhaust-heap.md)
- [A state transfer from a nearly full node never ends](transfer-restarts-on-full-node.md)
- [An unloaded backup restarted every TTL at a failover](unloaded-backup-restarts-ttls.md)
- [Two unloaded members passed the primary role to each other](unloaded-members-alternate-as-primary.md)
- [Nodes that 0.2.0 has filled stop serving during their upgrade](upgraded-full-nodes-stay-behind.md)
- [A view change gives a member the entries that it has refused](view-change-bypasses-memory-limit.md)

## Speed

- [Busy event loops excused a sick node](busy-loops-excuse-a-sick-node.md)
- [Files were not read as people type them](configuration-as-typed.md)
- [A continuous backup misjudged when a namespace did not exist](continuous-backup-misjudges-absence.md)
- [The manager could discard the last report of a sleeping group](discarded-report-of-a-sleeping-group.md)
- [A drained worker stayed a standby](drained-worker-stays-standby.md)
- [One new random draw failed five scripted tests](failures-from-one-random-draw.md)
- [A Go worker could start OnAcquired after its leave had returned](go-acquires-after-leave.md)
- [The cut-over of an import mishandled expiring leases and early signals](import-cut-over-leases.md)
- [An import into nodes of 0.3.0 made leased keys permanent](import-into-earlier-release.md)
- [One-way and partial link faults cost live workers their grants](link-faults-cost-grants.md)
- [A new Java worker had no standby connection for up to 20 s](new-worker-has-no-standby.md)
- [A start at the path before a move marked the moved directory as old](old-copy-at-another-path.md)
- [A client's probe held its backlog on a slow group](probe-outlasts-the-outage.md)
- [A group without a quorum could sleep through its timeout](sleep-before-unavailability-timeout.md)
- [A sleeping group kept a stale memory account](sleeping-group-keeps-stale-account.md)
- [A slow reader of a JSON response is closed as stalled](slow-json-reader-counts-as-stalled.md)
- [`shards join` could not end a chain of forks on a busy host](supervisor-scans-all-processes.md)
- [Traffic probes suspect a primary whose packet rate is exhausted](traffic-probes-under-packet-loss.md)

## Security

- [Clients accept a revoked node certificate](client-accepts-revoked-node.md)
- [Clients printed tokens and keys](clients-print-secrets.md)
- [Python, Node and Go refused valid TLS files](clients-refuse-valid-tls-files.md)
- [A half-written access file revokes the missing clients](half-written-access-file.md)
- [A change of the access file's modification time delayed a revocation](modification-time-delays-revocation.md)
- [An invalid access file leaves revoked rights in force](invalid-access-file-keeps-rights.md)
- [An invalid line or key hid later revocations from clients](invalid-line-hides-revocations.md)
- [One host takes all connections of a node](one-host-takes-all-connections.md)
- [A client keeps its connections to a revoked node](open-connection-to-revoked-node.md)
- [A caller without rights can confirm a namespace's name](resolve-confirms-a-name.md)
- [Clients miss a revocation beside a CA of the same name, or after a carriage return](revocation-missed-beside-same-name.md)
- [A revoked intermediate or an expired root was accepted](revoked-intermediate-is-accepted.md)
- [A rotated token file was not read again](rotated-token-file-is-not-read.md)
- [A burst of status or usage calls ended every grant](status-and-usage-scan-all-shards.md)

## Monitoring and status

- [Alerts missed a total outage, and restarted their timers](alerts-miss-outages.md)
- [A full log pipe stopped a node that reported ready](blocked-log-stops-node.md)
- [An intermediate certificate expires without a warning](intermediate-expires-unannounced.md)
- [Kubernetes updated beside an unready pod, and routed to a dead one](kubernetes-ignores-unready-pod.md)
- [Every command of the printed remedy failed after three of five nodes were lost](printed-remedies-fail.md)
- [The printed remedy omitted `confirm-restart` after a power loss](remedy-omits-confirmation.md)
- [A stalled survivor was not always named](stalled-survivor-is-not-named.md)
- [`status` asked to upgrade removed nodes](status-asks-to-upgrade-removed-nodes.md)
- [Status offered a forced recovery while members only had stalled disks](status-offers-recovery-for-slow-disks.md)
- [Status showed the replicas of a slow node as unreachable](status-omits-slow-node.md)
- [Five errors of the status pages](status-page-details.md)
- [The status page offered only a forced recovery](status-page-offers-only-forced-recovery.md)

## Tests and tools

- [A test of the etcd API's budgets measured speed](budget-test-measures-speed.md)
- [A test of a hung callback failed about once in ten runs](close-test-stops-in-retry-delay.md)
- [A test of locks behind a read rate measured speed](lock-rate-test-measures-speed.md)
- [A test of blocking callbacks failed in about one run of six](unanswered-grant-stream-in-test.md)
- [`DevTest` used an unreserved port](dev-test-uses-unreserved-port.md)
- [The JUnit extension failed a test that ended interrupted](junit-fails-interrupted-test.md)
- [Netty reported a leaked buffer during the tests](leaked-buffers-in-tests.md)
- [Tests that had been loosened, or depended on timing](loosened-and-timing-dependent-tests.md)
- [Three loosened checks hid slow reactions of a full node](loosened-memory-checks.md)
- [The test suite ran no earlier release](mixed-versions-untested.md)
- [Races in tests with real processes or clocks](races-in-process-tests.md)
- [The simulator compared an incomplete checkpoint](simulator-compares-incomplete-checkpoint.md)
- [The simulator required progress during a slow shutdown](simulator-overlaps-slow-shutdown.md)
- [The test of `top` failed at random](top-test-race.md)
- [Checks that were too weak, and fixes without tests](weak-shard-and-monitoring-checks.md)
