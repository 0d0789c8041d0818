package io.viewstamp.server.hosting;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.replication.ReceiveWindow;
import io.viewstamp.replication.Replica;
import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.replication.ReplicaStatus;
import io.viewstamp.server.budget.MemoryLedger;
import io.viewstamp.server.capacity.GroupMemory;
import io.viewstamp.server.replica.GroupCheckpoints;
import io.viewstamp.server.replica.HostedState;
import io.viewstamp.server.transport.ServingMessage;
import io.viewstamp.server.transport.UnloadedNotice;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Decides when the state of a replica leaves the memory and returns, and looks after the replica in between. An unloaded
 * replica votes and acknowledges from its disk. It cannot serve or write a checkpoint, so it hands over the primary role,
 * and takes the primary's checkpoints. See journal/decisions/memory-allocations.md.
 */
final class StateResidency {
    private static final long NOTICE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long NOTICE_LIFETIME_NANOS = 3 * NOTICE_INTERVAL_NANOS;

    /** Longer than a view change. */
    private static final long UNAVAILABLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final HostedGroup group;
    private final MemoryLedger ledger;
    private final GroupMemory memory;
    private final HostedState state;
    private final GroupCheckpoints checkpoints;

    /** Each failed load takes all free memory for a moment. */
    private final Backoff loadBackoff = new Backoff(NOTICE_INTERVAL_NANOS, TimeUnit.MINUTES.toNanos(1));

    /** The time of the last notice of each other member that is unloaded. */
    private final Map<String, Long> noticeNanosByMember = new TreeMap<>();

    private long nextNoticeNanos;
    private long nextLoadNanos;
    private boolean wasAvailable = true;
    private boolean isStalled;
    private long unavailableSinceNanos;

    StateResidency(
            HostedGroup group,
            MemoryLedger ledger,
            GroupMemory memory,
            HostedState state,
            GroupCheckpoints checkpoints) {
        this.group = group;
        this.ledger = ledger;
        this.memory = memory;
        this.state = state;
        this.checkpoints = checkpoints;
        nextNoticeNanos = group.getNanoTime();
        nextLoadNanos = nextNoticeNanos;
    }

    void tick(Replica replica, ReplicaReport report) {
        long nowNanos = group.getNanoTime();
        boolean isAvailable = report.status() == ReplicaStatus.NORMAL && group.isQuorumReachable();
        unavailableSinceNanos = wasAvailable ? nowNanos : unavailableSinceNanos;
        wasAvailable = isAvailable;
        isStalled = !isAvailable && nowNanos - unavailableSinceNanos >= UNAVAILABLE_TIMEOUT_NANOS;
        memory.setGroupUnavailable(isStalled && !group.isQuorumReachable());
        memory.updateAccount();
        noticeNanosByMember.values().removeIf(nanos -> nowNanos - nanos >= NOTICE_LIFETIME_NANOS);
        if (!state.isUnloaded()) {
            if (isStalled && !group.isQuorumReachable()) {
                unloadIfHistoryDelaysWrites();
            } else if (needsRoomForLog()) {
                state.unloadState();
            }
        } else if (nowNanos - nextNoticeNanos >= 0) {
            nextNoticeNanos = nowNanos + NOTICE_INTERVAL_NANOS;
            tickUnloaded(replica, report, nowNanos);
        }
    }

    /** An unavailable group needs ticks until its timeout, at which it releases the unused part of its allocation. */
    boolean isIdle() {
        return !state.isUnloaded()
                && noticeNanosByMember.isEmpty()
                && (wasAvailable || (isStalled && memory.getUsage().historyBytes() < MemoryLedger.GRANULARITY_BYTES));
    }

    /** Only a logged compaction frees history, and a group without a quorum serves nothing from its state. */
    private void unloadIfHistoryDelaysWrites() {
        if (!state.isLoading()
                && !state.isServing()
                && ledger.getReceiveWindow() != ReceiveWindow.OPEN
                && memory.getUsage().historyBytes()
                        > 2 * ledger.getHistoryLimits().pinnedBytes()) {
            state.unloadState();
        }
    }

    /** Returns true on a backup that the quorum needs, and that can accept no entry until a deletion lets a checkpoint fit. */
    private boolean needsRoomForLog() {
        return ledger.isHeapExhausted()
                && memory.lacksDiskSpace()
                && !state.isLoading()
                && !group.isPrimary()
                && group.isQuorumReachable()
                && !hasOtherQuorum();
    }

    private boolean hasOtherQuorum() {
        return group.listReachablePeers().size() > group.getMembers().size() / 2;
    }

    private void tickUnloaded(Replica replica, ReplicaReport report, long nowNanos) {
        if (group.isPrimary()) {
            group.transferPrimary(member -> !noticeNanosByMember.containsKey(member));
        }
        long freeBytes =
                group.isQuorumReachable() && (hasOtherQuorum() || !memory.lacksDiskSpace() || group.isPrimary())
                        ? memory.getLoadableBytes()
                        : Math.min(memory.getLoadableBytes(), ledger.getSpareBytes());
        if (state.canRetryLoading(freeBytes) && nowNanos - nextLoadNanos >= 0) {
            nextLoadNanos = nowNanos + loadBackoff.getNextDelayNanos(nowNanos);
            state.retryLoading();
        } else {
            group.listReachablePeers().forEach(member -> sendNotice(member, member.equals(report.primary())));
            replica.requestCheckpoint();
        }
        checkpoints.rewriteIfRequested(replica);
    }

    /** Any member may become the primary, and must then know to whom it can transfer that role. */
    private void sendNotice(String member, boolean isPrimary) {
        UnloadedNotice.Builder notice = UnloadedNotice.newBuilder();
        if (isPrimary) {
            notice.setLoadableBytes(memory.getLoadableStateBytes())
                    .setIsLogFull(group.getLogBytes() >= ledger.getLogLimits().checkpointBytes());
        }
        if (group.getNodeLevel(member) >= FeatureLevel.MEMORY_ALLOCATIONS) {
            group.sendServingMessage(member, ServingMessage.newBuilder().setUnloadedNotice(notice));
        }
    }

    void onNotice(Replica replica, String member, UnloadedNotice notice) {
        noticeNanosByMember.put(member, group.getNanoTime());
        if (!state.isLoading()
                && (notice.getIsLogFull() || memory.getUsage().getSnapshotBytes() <= notice.getLoadableBytes())) {
            checkpoints.requestCheckpoint(replica);
        }
    }

    /** Returns, on a primary, the backups that vote without the state. */
    List<String> listUnloadedBackups() {
        return group.isPrimary() ? List.copyOf(noticeNanosByMember.keySet()) : List.of();
    }
}
