package io.viewstamp.server.hosting;

import io.viewstamp.replication.Message;
import io.viewstamp.replication.Replica;
import io.viewstamp.server.budget.MemoryLedger;
import io.viewstamp.server.budget.ReplicaAccount;
import io.viewstamp.server.budget.ReplicaUsage;
import io.viewstamp.statemachine.GroupService;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Accounts for one replica in its node's ledger, and keeps from it the messages that the node has no memory for. */
final class GroupBudget {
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
    private final HostedGroup group;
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

    GroupBudget(long groupId, HostedGroup group, MemoryLedger ledger) {
        this.groupId = groupId;
        this.group = group;
        this.ledger = ledger;
        this.account = ledger.openAccount(groupId);
        this.entryFilter = new EntryFilter(
                ledger, this::createCostEstimator, () -> group.getCapacity().hasQuorumOfOtherMembers());
        this.downloads = new DownloadAdmission(groupId, ledger, group::getNanoTime);
    }

    private ToLongFunction<byte[]> createCostEstimator() {
        HostedState state = group.getState();
        return Objects.requireNonNullElseGet(state.findService(), state::createService)
                .createCostEstimator();
    }

    DownloadAdmission getDownloadAdmission() {
        return downloads;
    }

    /** Returns true while the replica keeps refusing entries or a checkpoint that do not fit. */
    boolean isStuck() {
        return entryFilter.isStuck(group.getNanoTime()) || downloads.isStuck(group.getNanoTime());
    }

    void close() {
        ledger.closeAccount(groupId);
    }

    ReplicaUsage getUsage() {
        return account.getUsage();
    }

    void setStreamUsage(int streamCount, long requestBytes) {
        streamBytes = (long) streamCount * STREAM_BYTES + 2 * requestBytes;
    }

    /** Estimates, from a sample, what the replay of the stored {@code entries} may add to the state. */
    void onRestart(List<byte[]> entries) {
        ToLongFunction<byte[]> estimator = createCostEstimator();
        int stride = Math.ceilDiv(entries.size(), MAX_SAMPLED_ENTRY_COUNT);
        storedLogCostBytes = 0;
        for (int index = 0; index < entries.size(); index += stride) {
            storedLogCostBytes += stride * estimator.applyAsLong(entries.get(index));
        }
        isUnmeasured = true;
    }

    void onCommandExecuted(byte[] command) {
        executedBytes += command.length + ENTRY_OVERHEAD_BYTES;
    }

    /** @param primary empty unless this replica receives its writes */
    void tick(Replica replica, GroupCheckpoints checkpoints, String primary) {
        HostedState state = group.getState();
        StateLoader loader = state.getLoader();
        GroupService service = state.findService();
        long stateBytes = service == null ? estimateUnloadedState(checkpoints, loader) : service.getStateBytes();
        long historyBytes = service == null ? 0 : service.getHistoryBytes();
        entryFilter.tick(stateBytes, loader != null, group.getNanoTime());
        transfers.removeUnreachableNodes(group::isReachable, group.getNanoTime());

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
        if (loader == null) {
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

    /** Returns the history beyond its limit if the group has been unable to commit for a while, and otherwise 0. */
    private long measureExcessHistoryOfUnavailableGroup(long historyBytes, String primary) {
        long nowNanos = group.getNanoTime();
        if (historyBytes == 0 || (!primary.isEmpty() && group.getCapacity().isMajorityReachable())) {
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
        long nowNanos = group.getNanoTime();
        if (primaryTransferNanos != NO_TRANSFER && nowNanos - primaryTransferNanos < PRIMARY_TRANSFER_INTERVAL_NANOS) {
            return;
        }
        primaryTransferNanos = nowNanos;
        List<String> successors = group.getCapacity().listSuccessors();
        if (!successors.isEmpty()) {
            String successor = successors.get(group.getLoop().getRandom().nextInt(successors.size()));
            group.getLoop().runInNextIteration(() -> group.callReplica(replica -> replica.transferPrimary(successor)));
        }
    }

    private long estimateUnloadedState(GroupCheckpoints checkpoints, @Nullable StateLoader loader) {
        long decodedBytes = loader == null ? 0 : loader.getDecodedBytes();
        long downloadedBytes = downloads.getHeapBytes(group.getLog().getCheckpointOpNumber());
        long measuredBytes = Math.max(loadedBytes, Math.max(decodedBytes, downloadedBytes));
        return Math.max(checkpoints.getCheckpointBytes(), measuredBytes);
    }

    private long computePinnedWindowBytes(Replica replica) {
        updateListings();
        boolean isLogPinned = replica.getLogBytes() > replica.getLogBytesSinceCheckpoint()
                && ledger.isThrottling()
                && transfers.isTransferAdvancing(group.getNanoTime());
        return Math.min(listings.getWindowBytes(), isLogPinned ? TRANSFER_WINDOW_BYTES : Long.MAX_VALUE);
    }

    private void updateListings() {
        HostedState state = group.getState();
        listings.update(
                state.getService(),
                state.getHistoryLimits().pinnedBytes(),
                group.getCapacity().hasNearlyFullMember(),
                group.getNanoTime());
    }

    /** See {@link io.viewstamp.statemachine.ServiceContext#getProtectedRevision}. */
    long getProtectedRevision() {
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
    long getObsoleteBytes() {
        return obsoleteBytes;
    }

    void onSnapshotTaken() {
        peakSinceSnapshotBytes = 0;
    }

    /** The latest snapshot has become the checkpoint. */
    void onCheckpointWritten() {
        peakBytes = peakSinceSnapshotBytes;
    }

    /** A checkpoint of another member, or the initial state, has replaced the state. */
    void onStateReplaced() {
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
    long getMaxRetainedLogBytes() {
        // A member is offered the checkpoint only once the log that it lacks is gone.
        boolean isLogUnusable = group.getCapacity().hasMemberThatRefusesEntries();
        if ((isLogUnusable || ledger.isThrottling()) && !transfers.isTransferAdvancing(group.getNanoTime())) {
            return 0;
        }
        return Math.min(
                isLogUnusable ? 1 : Long.MAX_VALUE, ledger.getLogLimits().retainedBytes());
    }

    /** Returns what the replica may receive of {@code message}, or null. */
    @Nullable
    Message admitMessage(String sender, Message message) {
        long nowNanos = group.getNanoTime();
        transfers.onMessage(sender, message, group.getLog().getCheckpointOpNumber(), nowNanos);
        if (message instanceof Message.CheckpointOffer offer) {
            GroupCheckpoints checkpoints = (GroupCheckpoints) group.getCheckpoints();
            boolean canStart = checkpoints.canStartDownload();
            return downloads.tryAcceptOffer(offer.sizeBytes(), canStart, checkpoints.getDiskReservations())
                    ? message
                    : null;
        }
        // The replica appends nothing of a Prepare that leaves a gap, or that it has already.
        if (message instanceof Message.Prepare prepare) {
            long opNumber = group.getReplica().getReport().opNumber();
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
