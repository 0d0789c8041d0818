package io.viewstamp.server.capacity;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.replication.ReceiveWindow;
import io.viewstamp.server.budget.HeapReservation;
import io.viewstamp.server.budget.MemoryLedger;
import io.viewstamp.server.budget.ReplicaAccount;
import io.viewstamp.server.budget.ReplicaUsage;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.MemoryReserver.Demand;
import io.viewstamp.statemachine.MemoryReserver.Reservation;
import java.util.concurrent.TimeUnit;

/** The account of one replica in its node's ledger. It changes only with the replica's own events. */
public final class GroupMemory {
    private static final int STREAM_BYTES = 1024;

    /** A reservation lapses if its primary has not logged the allocation in this time. */
    private static final long RESERVATION_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final long groupId;
    private final MemoryLedger ledger;
    private final CapacityHost host;
    private final ReplicaAccount account;
    private ReplicaUsage usage = ReplicaUsage.NONE;
    private long reportedLogBytes;
    private long reportedTransientBytes;
    private long streamBytes;
    private long reportedStreamBytes;

    /** The size of the state that this member has promised to a primary, or 0. */
    private long reservedBytes;

    private long reservationNanos;
    private long allocatedBytes;

    /** The footprint for which the node last had room. */
    private long followedBytes;

    /** The room that a replica without a state keeps for it, so that other groups do not grow into it. */
    private long keptBytes;

    private boolean isGroupUnavailable;
    private boolean isRestarting;

    // The largest footprint since the stored checkpoint, and since the latest snapshot for one.
    private long peakBytes;
    private long peakSinceSnapshotBytes;

    private long obsoleteBytes;
    private long measuredServiceBytes;
    private boolean lacksDiskSpace;

    public GroupMemory(long groupId, MemoryLedger ledger, CapacityHost host) {
        this.groupId = groupId;
        this.ledger = ledger;
        this.host = host;
        this.account = ledger.openAccount(groupId);
    }

    public void close() {
        ledger.closeAccount(groupId);
    }

    public ReplicaUsage getUsage() {
        return usage;
    }

    /** Returns the heap that loading the stored checkpoint and log would take at its peak, as far as that is known. */
    public long getPeakBytes() {
        return Math.max(peakBytes, keptBytes);
    }

    /** Returns the state or its allocation, without the streams. */
    public long getHeldStateBytes() {
        return usage.stateBytes() - reportedStreamBytes;
    }

    /** Returns the memory that only a replay of the log since the checkpoint would need. */
    public long getObsoleteBytes() {
        return obsoleteBytes;
    }

    public void setStreamUsage(int streamCount, long requestBytes) {
        streamBytes = estimateStreamBytes(streamCount, requestBytes);
    }

    public static long estimateStreamBytes(int streamCount, long requestBytes) {
        return (long) streamCount * STREAM_BYTES + 2 * requestBytes;
    }

    /** Returns false if the streams have changed since {@link #updateAccount}. */
    public boolean hasReportedStreams() {
        return streamBytes == reportedStreamBytes;
    }

    /** Returns true if the last checkpoint that was considered did not fit on the disk. */
    public boolean lacksDiskSpace() {
        return lacksDiskSpace;
    }

    public void setLacksDiskSpace(boolean lacksDiskSpace) {
        if (lacksDiskSpace != this.lacksDiskSpace) {
            this.lacksDiskSpace = lacksDiskSpace;
            ledger.setLacksDiskSpace(account, lacksDiskSpace);
        }
    }

    /** A group that cannot commit cannot shrink its allocation, so the unused part is free until it commits again. */
    public void setGroupUnavailable(boolean isGroupUnavailable) {
        this.isGroupUnavailable = isGroupUnavailable;
    }

    /** Returns the node's window, including this replica's latest entries. */
    public ReceiveWindow getReceiveWindow() {
        if (Math.abs(host.getLogBytes() - reportedLogBytes) >= MemoryLedger.GRANULARITY_BYTES) {
            updateAccount();
        }
        return ledger.getReceiveWindow();
    }

    /** Reports the writes that a primary has admitted, so that they narrow the window of the node's other groups too. */
    public void reportAdmittedWrites(GroupService service) {
        if (host.getLogBytes() - reportedLogBytes + service.getTransientBytes() - reportedTransientBytes
                >= MemoryLedger.GRANULARITY_BYTES) {
            updateAccount();
        }
    }

    /** The replica loads its stored state. */
    public void onRestarted() {
        isRestarting = true;
        ledger.setRestarting(account, true);
    }

    /** The load of the stored state has ended, with any result. */
    public void endRestart() {
        if (isRestarting) {
            isRestarting = false;
            ledger.setRestarting(account, false);
        }
    }

    public void updateAccount() {
        GroupService service = host.findService();
        long stateBytes = service == null ? keptBytes : service.getStateBytes();
        long historyBytes = service == null ? 0 : service.getHistoryBytes();
        long previousAllocatedBytes = allocatedBytes;
        allocatedBytes = service == null || isGroupUnavailable ? 0 : service.getAllocatedBytes();
        if (reservedBytes > 0
                && (allocatedBytes != previousAllocatedBytes
                        || host.getNanoTime() - reservationNanos >= RESERVATION_NANOS)) {
            reservedBytes = 0;
        }
        long footprintBytes = service == null ? 0 : Math.max(allocatedBytes, stateBytes + historyBytes);
        followedBytes = Math.min(followedBytes, Math.max(reservedBytes, footprintBytes));
        // A restart passes through every state since the checkpoint, so the memory of the largest is not free yet.
        peakBytes = Math.max(peakBytes, footprintBytes);
        peakSinceSnapshotBytes = Math.max(peakSinceSnapshotBytes, footprintBytes);
        obsoleteBytes = service == null ? 0 : peakBytes - footprintBytes;
        measuredServiceBytes = sumServiceBytes();
        reportedLogBytes = host.getLogBytes();
        reportedTransientBytes = service == null ? 0 : service.getTransientBytes();
        reportedStreamBytes = streamBytes;
        long heldBytes = Math.max(stateBytes, Math.max(allocatedBytes, reservedBytes));
        ReplicaUsage measured = new ReplicaUsage(
                heldBytes + streamBytes,
                historyBytes,
                Math.min(historyBytes, heldBytes - stateBytes),
                reportedLogBytes + obsoleteBytes,
                Math.max(0, reportedTransientBytes - obsoleteBytes) + host.getPendingLogBytes(),
                service == null || host.hasLoadedState() ? 0 : heldBytes,
                service == null ? keptBytes : 0);
        if (!measured.equals(usage)) {
            usage = measured;
            ledger.setUsage(account, measured);
        }
    }

    /** Returns true if {@link #updateAccount} changes nothing until the replica's next event. */
    public boolean isIdle() {
        // A tick updates the account before the service executes its deferred entries.
        return reservedBytes == 0 && usage.transientBytes() == 0 && sumServiceBytes() == measuredServiceBytes;
    }

    private long sumServiceBytes() {
        GroupService service = host.findService();
        return service == null ? 0 : service.getStateBytes() + service.getHistoryBytes() + service.getAllocatedBytes();
    }

    /**
     * Answers the demand of a primary for a state that is not loaded. The growth of a stored state counts at once. Any other
     * does not limit its group, and is loaded only if it fits.
     */
    Reservation reserveAbsentState(Demand demand) {
        return isRestarting && demand.currentBytes() > 0
                ? ledger.reserveState(account, demand)
                : new Reservation(demand.preferredBytes(), "");
    }

    /** Answers the demand of a primary, which may be this replica. */
    Reservation reserveState(Demand demand) {
        updateAccount();
        long heldBytes = getHeldStateBytes();
        Demand localDemand = new Demand(heldBytes, demand.minBytes(), demand.preferredBytes(), demand.mayUseReserve());
        Reservation reservation = ledger.reserveState(account, localDemand);
        if (reservation.bytes() > 0) {
            reservedBytes = reservation.bytes();
            reservationNanos = host.getNanoTime();
            followedBytes = Math.max(followedBytes, reservedBytes);
            updateAccount();
        }
        return reservation;
    }

    /** Another member has granted only {@code bytes} of the last demand. */
    void limitReservation(long bytes) {
        reservedBytes = Math.min(reservedBytes, bytes);
        updateAccount();
    }

    /**
     * Returns false if {@code service} has grown beyond the node's memory. Called after each entry. An allocation precedes
     * the growth that it permits, so that never takes place. A load may pass through states that the node could not keep.
     */
    public boolean tryFollowGrowth(GroupService service, boolean isLoading) {
        long footprintBytes =
                Math.max(service.getAllocatedBytes(), service.getStateBytes() + service.getHistoryBytes());
        if (footprintBytes <= followedBytes + MemoryLedger.GRANULARITY_BYTES) {
            return true;
        }
        isGroupUnavailable = false;
        updateAccount();
        followedBytes = footprintBytes;
        if (isLoading && service.getFeatureLevel() < FeatureLevel.REVISED_HEAP_SIZES) {
            // The release that wrote this log held its history in the same heap, and logged the compactions that free
            // it.
            return ledger.getLoadableBytes() + service.getHistoryBytes() >= 0;
        }
        return !ledger.exceedsRestartLimit() && (isLoading ? ledger.getLoadableBytes() >= 0 : canKeepState());
    }

    /** Returns false if the state, as of the last {@link #updateAccount}, is too large for this node at any size of its log. */
    public boolean canKeepState() {
        return !ledger.exceedsUnloadLimit(usage.loadingBytes());
    }

    /** Returns the size of the largest state, without its history, that this replica would load in place of what it holds. */
    public long getLoadableStateBytes() {
        return ledger.getLoadableStateBytes() + usage.getResidentBytes();
    }

    /** Returns how much state and history this replica could load in place of what it holds. */
    public long getLoadableBytes() {
        return ledger.getLoadableBytes() + usage.getSnapshotBytes() - usage.keptBytes();
    }

    /** Returns true if a second copy of a state of {@code bytes} fits, for as long as it takes to replace the first. */
    public boolean canDuplicate(long bytes) {
        return bytes <= ledger.getSpareBytes() / 2;
    }

    /** See {@link MemoryLedger#keepsDiskReserve}. */
    public boolean keepsDiskReserve(long addedBytes) {
        return ledger.keepsDiskReserve(addedBytes);
    }

    public HeapReservation createReservation() {
        return ledger.createReservation(account);
    }

    /** A compaction before the next update must not hide the history that the snapshot holds. */
    public void onSnapshotTaken() {
        peakSinceSnapshotBytes = 0;
        updateAccount();
    }

    /** The latest snapshot has become the checkpoint. */
    public void onCheckpointWritten() {
        peakBytes = peakSinceSnapshotBytes;
    }

    /** The state has been dropped or replaced. Until another is decoded, the replica keeps {@code newKeptBytes} for it. */
    public void onStateReplaced(long newKeptBytes) {
        keptBytes = newKeptBytes;
        peakBytes = 0;
        followedBytes = 0;
        reservedBytes = 0;
    }
}
