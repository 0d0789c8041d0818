package io.viewstamp.server.capacity;

import io.viewstamp.replication.Message;
import io.viewstamp.replication.Replica;
import io.viewstamp.server.budget.MemoryLedger;
import io.viewstamp.server.budget.ReplicaAccount;
import io.viewstamp.server.budget.ReplicaUsage;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.HistoryLimits;
import io.viewstamp.statemachine.HistoryPins;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Accounts for one replica in its node's ledger, and keeps from it the messages that the node has no memory for. */
public final class GroupBudget {
    static final int ENTRY_OVERHEAD_BYTES = 64;
    private static final long NO_TRANSFER = Long.MIN_VALUE;
    private static final long AVAILABLE = Long.MIN_VALUE;
    private static final long UNAVAILABLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int STREAM_BYTES = 1024;

    /** The window of a group whose log is pinned by a transfer, on a node that is short of memory. */
    private static final int TRANSFER_WINDOW_BYTES = 10 * 1024;

    /** Of a checkpoint with the smallest keys. */
    private static final int MAX_HEAP_TO_FILE_RATIO = 3;

    private static final long PRIMARY_TRANSFER_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_SAMPLED_ENTRY_COUNT = 4096;

    private final long groupId;
    private final Loop loop;
    private final BudgetHost host;
    private final MemberReports members;
    private final HistoryBudget historyBudget;
    private final MemoryLedger ledger;
    private final ReplicaAccount account;
    private final EntryFilter entryFilter;
    private final DownloadAdmission downloads;
    private final TransferMonitor transfers = new TransferMonitor();
    private final ListingThrottle listings = new ListingThrottle();
    private long primaryTransferNanos = NO_TRANSFER;
    private long unavailableSinceNanos = AVAILABLE;
    private long executedBytes;
    private long streamBytes;

    // The most state and history since the stored checkpoint, and since the latest snapshot for one.
    private long peakBytes;
    private long peakSinceSnapshotBytes;

    private long obsoleteBytes;

    /** The state and history when they were last loaded. An unloaded state needs them again if its download fails. */
    private long loadedBytes;

    /** True from a restart until the stored state is loaded or replaced. */
    private boolean isUnmeasured;

    private long storedLogCostBytes;
    private long pinnedWindowBytes = Long.MAX_VALUE;

    private boolean isThrottledByListing;

    public GroupBudget(
            long groupId,
            Loop loop,
            MemoryLedger ledger,
            HistoryBudget historyBudget,
            MemberReports members,
            BudgetHost host) {
        this.groupId = groupId;
        this.loop = loop;
        this.host = host;
        this.members = members;
        this.historyBudget = historyBudget;
        this.ledger = ledger;
        this.account = ledger.openAccount(groupId);
        this.entryFilter = new EntryFilter(ledger, this::createCostEstimator, members::hasQuorumOfOtherMembers);
        this.downloads = new DownloadAdmission(groupId, ledger, loop::getNanoTime);
    }

    private ToLongFunction<byte[]> createCostEstimator() {
        MeasuredState state = host.getState();
        return Objects.requireNonNullElseGet(state.findService(), state::createService)
                .createCostEstimator();
    }

    public DownloadAdmission getDownloadAdmission() {
        return downloads;
    }

    /** Returns true while the replica keeps refusing entries or a checkpoint that do not fit. */
    public boolean isStuck() {
        return entryFilter.isStuck(loop.getNanoTime()) || downloads.isStuck(loop.getNanoTime());
    }

    public void close() {
        ledger.closeAccount(groupId);
    }

    public ReplicaUsage getUsage() {
        return account.getUsage();
    }

    /** Returns an upper bound of the heap of the state, which exceeds the usage until the stored state is loaded. */
    public long getMaxStateBytes() {
        return account.getUsage().getSnapshotBytes() + account.getUnmeasuredBytes();
    }

    public void setStreamUsage(int streamCount, long requestBytes) {
        streamBytes = (long) streamCount * STREAM_BYTES + 2 * requestBytes;
    }

    /** Estimates, from a sample, what the replay of the stored {@code entries} may add to the state. */
    public void onRestart(List<byte[]> entries) {
        ToLongFunction<byte[]> estimator = createCostEstimator();
        int stride = Math.ceilDiv(entries.size(), MAX_SAMPLED_ENTRY_COUNT);
        storedLogCostBytes = 0;
        for (int index = 0; index < entries.size(); index += stride) {
            storedLogCostBytes += stride * estimator.applyAsLong(entries.get(index));
        }
        isUnmeasured = true;
    }

    public void onCommandExecuted(byte[] command) {
        executedBytes += command.length + ENTRY_OVERHEAD_BYTES;
    }

    /**
     * Measures the replica, and updates its account.
     *
     * @param primary empty unless this replica receives its writes
     */
    public void tick(Replica replica, MeasuredCheckpoints checkpoints, String primary) {
        MeasuredState state = host.getState();

        GroupService service = state.findService();
        long stateBytes =
                service == null ? estimateUnloadedState(checkpoints, state.getDecodedBytes()) : service.getStateBytes();
        long historyBytes = service == null ? 0 : service.getHistoryBytes();
        entryFilter.tick(stateBytes, state.isLoading(), loop.getNanoTime());
        transfers.removeUnreachableNodes(host::isReachable, loop.getNanoTime());

        // A restart passes through every state since the checkpoint, so the memory of the largest is not free yet.
        peakBytes = service == null ? 0 : Math.max(peakBytes, stateBytes + historyBytes);
        peakSinceSnapshotBytes = Math.max(peakSinceSnapshotBytes, stateBytes + historyBytes);
        obsoleteBytes = Math.max(0, peakBytes - stateBytes - historyBytes);
        long transientBytes = Math.max(0, (service == null ? 0 : service.getTransientBytes()) - obsoleteBytes)
                + checkpoints.getRewriteBytes(replica)
                + entryFilter.getUnexecutedBytes();

        // History that no compaction reaches must not keep the window of the other groups closed.
        boolean isStuck = isStuck();
        long excessBytes = measureExcessHistoryOfUnavailableGroup(historyBytes, primary);
        long uncompactableBytes = isStuck ? historyBytes : excessBytes;
        ReplicaUsage usage = new ReplicaUsage(
                stateBytes + streamBytes + uncompactableBytes,
                historyBytes - uncompactableBytes,
                replica.getLogBytes() + obsoleteBytes,
                transientBytes);
        account.update(
                usage,
                primary,
                Math.max(executedBytes, usage.getSnapshotBytes() - getUsage().getSnapshotBytes()));
        if (!state.isLoading()) {
            loadedBytes = stateBytes + historyBytes;
            isUnmeasured = false;
        }
        long maxStoredBytes = MAX_HEAP_TO_FILE_RATIO * checkpoints.getCheckpointBytes() + storedLogCostBytes;
        account.setUnmeasuredBytes(isUnmeasured ? Math.max(0, maxStoredBytes - stateBytes) : 0);
        account.setRefusesEntries(isStuck);
        account.setLacksDiskSpace(checkpoints.lacksDiskSpace(replica));
        executedBytes = 0;

        pinnedWindowBytes = state.isServing() ? computePinnedWindowBytes(replica) : Long.MAX_VALUE;
        isThrottledByListing = pinnedWindowBytes != Long.MAX_VALUE && pinnedWindowBytes == listings.getWindowBytes();
        if (state.isServing() && ledger.cannotFreeLog()) {
            requestPrimaryTransfer();
        }
    }

    /** Returns true if {@link #tick} changes nothing until the next event, unless a member is short of capacity. */
    public boolean isIdle() {
        GroupService service = host.getState().findService();
        return entryFilter.isIdle()
                && transfers.isIdle(loop.getNanoTime())
                && !isStuck()
                && pinnedWindowBytes == Long.MAX_VALUE
                && unavailableSinceNanos == AVAILABLE
                && getUsage().transientBytes() == 0
                && (service == null || service.getHistoryPins().getOldestListingRevision() == HistoryPins.NO_REVISION);
    }

    /** Returns the history beyond its limit if the group has been unable to commit for a while, and otherwise 0. */
    private long measureExcessHistoryOfUnavailableGroup(long historyBytes, String primary) {
        long nowNanos = loop.getNanoTime();
        if (historyBytes == 0 || (!primary.isEmpty() && members.isMajorityReachable())) {
            unavailableSinceNanos = AVAILABLE;
            return 0;
        }
        if (unavailableSinceNanos == AVAILABLE) {
            unavailableSinceNanos = nowNanos;
        }
        return nowNanos - unavailableSinceNanos < UNAVAILABLE_TIMEOUT_NANOS
                ? 0
                : Math.max(0, historyBytes - ledger.getReport().getGroupHistoryBytes());
    }

    /** A backup that cannot free its log can stay behind, but a primary would stop the writes of its group. */
    private void requestPrimaryTransfer() {
        long nowNanos = loop.getNanoTime();
        if (primaryTransferNanos != NO_TRANSFER && nowNanos - primaryTransferNanos < PRIMARY_TRANSFER_INTERVAL_NANOS) {
            return;
        }
        primaryTransferNanos = nowNanos;
        List<String> successors = members.listSuccessors();
        if (!successors.isEmpty()) {
            String successor = successors.get(loop.getRandom().nextInt(successors.size()));
            host.schedulePrimaryTransfer(successor);
        }
    }

    private long estimateUnloadedState(MeasuredCheckpoints checkpoints, long decodedBytes) {
        long downloadedBytes = downloads.getHeapBytes(checkpoints.getCheckpointOpNumber());
        long measuredBytes = Math.max(loadedBytes, Math.max(decodedBytes, downloadedBytes));
        return Math.max(checkpoints.getCheckpointBytes(), measuredBytes);
    }

    private long computePinnedWindowBytes(Replica replica) {
        updateListings();
        boolean isLogPinned = replica.getLogBytes() > replica.getLogBytesSinceCheckpoint()
                && ledger.isThrottling()
                && transfers.isTransferAdvancing(loop.getNanoTime());
        return Math.min(listings.getWindowBytes(), isLogPinned ? TRANSFER_WINDOW_BYTES : Long.MAX_VALUE);
    }

    /** See {@link io.viewstamp.statemachine.ServiceContext#getHistoryLimits}. */
    public HistoryLimits getHistoryLimits() {
        return historyBudget
                .getLimits()
                .limitTo(members.getHistoryLimitBytes())
                .withKeepsDeletedKeys(!members.hasMemberWithoutSpareHeap());
    }

    private void updateListings() {
        listings.update(
                Objects.requireNonNull(host.getState().findService()),
                getHistoryLimits().pinnedBytes(),
                members.hasNearlyFullMember(),
                loop.getNanoTime());
    }

    /** See {@link io.viewstamp.statemachine.ServiceContext#getProtectedRevision}. */
    public long getProtectedRevision() {
        updateListings();
        return listings.getProtectedRevision();
    }

    /** Returns true if a list, and not a state transfer, determines {@link #getPinnedWindowBytes}. */
    boolean isThrottledByListing() {
        return isThrottledByListing;
    }

    boolean isInShortListingGrace() {
        return isThrottledByListing && listings.isInShortGrace();
    }

    void onWriteRefusedForListing() {
        listings.onWriteRefused();
    }

    boolean admitsLargeWrite(long costBytes) {
        return listings.admitsLargeWrite(costBytes);
    }

    /** Returns the memory that only a replay of the log since the checkpoint would need. */
    public long getObsoleteBytes() {
        return obsoleteBytes;
    }

    /** A compaction before the next tick must not hide the history that the snapshot holds. */
    public void onSnapshotTaken() {
        GroupService service = host.getState().findService();
        peakSinceSnapshotBytes = service == null ? 0 : service.getStateBytes() + service.getHistoryBytes();
    }

    /** The latest snapshot has become the checkpoint. */
    public void onCheckpointWritten() {
        peakBytes = peakSinceSnapshotBytes;
    }

    /** A checkpoint of another member, or the initial state, has replaced the state. */
    public void onStateReplaced() {
        peakBytes = 0;
        loadedBytes = 0;
        isUnmeasured = false;
        entryFilter.onStateReplaced();
    }

    /** Returns the window that lets the node keep the log for a transfer and the history for a list, or the maximum value. */
    long getPinnedWindowBytes() {
        return pinnedWindowBytes;
    }

    /** See {@link io.viewstamp.replication.ReplicaHost#getMaxRetainedLogBytes}. */
    public long getMaxRetainedLogBytes() {
        // A member is offered the checkpoint only once the log that it lacks is gone.
        boolean isLogUnusable = members.hasMemberThatRefusesEntries();
        if ((isLogUnusable || ledger.isThrottling()) && !transfers.isTransferAdvancing(loop.getNanoTime())) {
            return 0;
        }
        return Math.min(
                isLogUnusable ? 1 : Long.MAX_VALUE, ledger.getLogLimits().retainedBytes());
    }

    /** Returns what the replica may receive of {@code message}, or null. */
    @Nullable
    public Message admitMessage(Replica replica, MeasuredCheckpoints checkpoints, String sender, Message message) {
        long nowNanos = loop.getNanoTime();
        transfers.onMessage(sender, message, checkpoints.getCheckpointOpNumber(), nowNanos);
        if (message instanceof Message.CheckpointOffer offer) {

            boolean canStart = checkpoints.canStartDownload();
            return downloads.tryAcceptOffer(offer.sizeBytes(), canStart, checkpoints.getDiskReservations())
                    ? message
                    : null;
        }
        // The replica appends nothing of a Prepare that leaves a gap, or that it has already.
        if (message instanceof Message.Prepare prepare) {
            long opNumber = replica.getReport().opNumber();
            long knownCount = opNumber + 1 - prepare.firstOpNumber();
            if (knownCount < 0 && entryFilter.pollResendRequest(prepare.commitNumber() > opNumber, nowNanos)) {
                // A backup reports a gap again only in reply to a Commit, which a primary omits while it sends
                // Prepares.
                return new Message.Commit(prepare.commitNumber(), prepare.firstOpNumber() - 1, 0);
            }
            if (knownCount < 0 || knownCount >= prepare.entries().size()) {
                return message;
            }
        }
        return entryFilter.filterMessage(message, nowNanos);
    }
}
