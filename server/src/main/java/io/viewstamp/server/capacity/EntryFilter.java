package io.viewstamp.server.capacity;

import io.viewstamp.replication.Message;
import io.viewstamp.server.budget.MemoryLedger;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Drops the log entries that this node has no memory for, as the network might. Primaries ignore the capacity of a member
 * that is slow or unreachable, so a member must protect itself. It stays behind, and asks again once it has room.
 */
final class EntryFilter {
    /** Clients register and results are cached even if no key is added. */
    private static final int TOLERATED_GROWTH_BYTES = 64 * 1024;

    /** The estimated cost of a small put or of a session exceeds the length of its entry by less than this. */
    private static final int MAX_ENTRY_OVERHEAD_BYTES = 512;

    /** If an entry is still uncommitted after this time, the group needs this member's acknowledgement. */
    private static final long QUORUM_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** The same while the node frees memory by itself. The compactions behind the entry must not wait forever. */
    private static final long FREEING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    static final long STUCK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A refused entry that is not sent again within this time may have been discarded by a view change. */
    static final long RESEND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long NOT_REFUSING = -1;

    /** How many committed entries the replica lacks. */
    private enum Lag {
        NONE,
        ONE_MESSAGE,
        MORE
    }

    private final MemoryLedger ledger;
    private final Supplier<ToLongFunction<byte[]>> estimatorFactory;
    private final BooleanSupplier hasQuorumOfOtherMembers;
    private long stateBytes;

    /** The size of the state when the node last had room for more. */
    private long admittedStateBytes;

    /** The cost of the first entry of the last message, if none of that message was accepted. */
    private long refusedBytes = NOT_REFUSING;

    private Lag refusedLag = Lag.NONE;
    private long refusingSinceNanos;
    private long lackingCapacityNanos;
    private long lastRefusalNanos;
    private boolean isResendRequested;

    /** The cost of the entries since the last tick or, while the state is being loaded, since the load began. */
    private long unexecutedBytes;

    private boolean wasLoading;
    private boolean wasStateReplaced;

    /** @param estimatorFactory see {@link io.viewstamp.statemachine.GroupService#createCostEstimator} */
    EntryFilter(
            MemoryLedger ledger,
            Supplier<ToLongFunction<byte[]>> estimatorFactory,
            BooleanSupplier hasQuorumOfOtherMembers) {
        this.ledger = ledger;
        this.estimatorFactory = estimatorFactory;
        this.hasQuorumOfOtherMembers = hasQuorumOfOtherMembers;
    }

    void tick(long currentStateBytes, boolean isLoading, long nowNanos) {
        stateBytes = currentStateBytes;
        // What a load or a download adds is stored already, and hasCapacity limits the entries that arrive meanwhile.
        if (ledger.canEnlargeState(0) || wasLoading || wasStateReplaced) {
            admittedStateBytes = stateBytes;
        }
        wasLoading = isLoading;
        wasStateReplaced = false;
        unexecutedBytes = isLoading ? unexecutedBytes : 0;
        if (lacksCapacityForRefusedEntry()) {
            lackingCapacityNanos = nowNanos;
        } else if (nowNanos - lackingCapacityNanos >= RESEND_TIMEOUT_NANOS) {
            refusedBytes = NOT_REFUSING;
        }
    }

    private boolean lacksCapacityForRefusedEntry() {
        return refusedBytes != NOT_REFUSING && !hasCapacity(refusedBytes, false, refusedLag);
    }

    /** The replica has skipped the refused entries. */
    void onStateReplaced() {
        wasStateReplaced = true;
        refusedBytes = NOT_REFUSING;
        unexecutedBytes = 0;
    }

    /** Returns true if the replica has been without memory for its next entry for longer than a checkpoint takes. */
    boolean isStuck(long nowNanos) {
        return refusedBytes != NOT_REFUSING && nowNanos - refusingSinceNanos >= STUCK_TIMEOUT_NANOS;
    }

    /** Returns true, once per refusal, if the refused entry should be sent again because it fits or the quorum needs it. */
    boolean pollResendRequest(boolean isEntryCommitted, long nowNanos) {
        if (refusedBytes == NOT_REFUSING
                || isResendRequested
                || nowNanos - lastRefusalNanos < QUORUM_TIMEOUT_NANOS
                || (isEntryCommitted && lacksCapacityForRefusedEntry())) {
            return false;
        }
        isResendRequested = true;
        return true;
    }

    long getUnexecutedBytes() {
        return unexecutedBytes;
    }

    boolean isIdle() {
        return refusedBytes == NOT_REFUSING;
    }

    /** Returns {@code message}, a copy with fewer entries, or null to drop it. */
    @Nullable
    Message filterMessage(Message message, long nowNanos) {
        return switch (message) {
            case Message.Prepare prepare
            when !prepare.entries().isEmpty() -> {
                List<byte[]> entries = acceptEntries(
                        prepare.entries(), prepare.commitNumber() + 1 - prepare.firstOpNumber(), nowNanos);
                yield new Message.Prepare(prepare.firstOpNumber(), entries, prepare.commitNumber());
            }
            case Message.NewState reply
            when !reply.entries().isEmpty() -> {
                List<byte[]> entries =
                        acceptEntries(reply.entries(), reply.commitNumber() + 1 - reply.firstOpNumber(), nowNanos);
                yield entries.isEmpty()
                        ? null
                        : new Message.NewState(
                                reply.transferId(), reply.firstOpNumber(), entries, reply.commitNumber());
            }
            // The primary's probe has the same form. The backup then fetches the entries through NewState.
            case Message.StartView start
            when !tryAcceptViewEntries(start.entries()) ->
                new Message.StartView(
                        start.opNumber(), start.commitNumber(), start.opNumber() + 1, List.of(), start.incarnations());
            // With the true sentOpNumber, the backup would ask for the dropped entries again.
            case Message.Commit commit
            when lacksCapacityForRefusedEntry() && commit.commitNumber() >= commit.sentOpNumber() ->
                new Message.Commit(commit.commitNumber(), 0, commit.baseOpNumber());
            default -> message;
        };
    }

    /** The size of a StartView is limited, so only effects that exceed the length of its entries need room. */
    private boolean tryAcceptViewEntries(List<byte[]> entries) {
        if (entries.isEmpty()) {
            return true;
        }
        ToLongFunction<byte[]> estimator = estimatorFactory.get();
        long excessBytes = 0;
        for (byte[] entry : entries) {
            excessBytes += Math.max(0, estimator.applyAsLong(entry) - entry.length - MAX_ENTRY_OVERHEAD_BYTES);
        }
        if (excessBytes <= TOLERATED_GROWTH_BYTES) {
            return true;
        }
        if (!ledger.canEnlargeState(excessBytes)) {
            return false;
        }
        ledger.onEntriesReceived(excessBytes);
        unexecutedBytes += excessBytes;
        return true;
    }

    /** Returns the longest prefix of {@code entries} that fits. {@code committedCount} counts from the first of them. */
    private List<byte[]> acceptEntries(List<byte[]> entries, long committedCount, long nowNanos) {
        ToLongFunction<byte[]> estimator = estimatorFactory.get();
        Lag lag = committedCount <= 0 ? Lag.NONE : committedCount <= entries.size() ? Lag.ONE_MESSAGE : Lag.MORE;
        boolean isNeeded = committedCount <= 0 && isNeededForQuorum(nowNanos);
        long messageBytes = entries.stream().mapToLong(entry -> entry.length).sum();
        long acceptedBytes = 0;
        for (int index = 0; index < entries.size(); index++) {
            long bytes = Math.max(entries.get(index).length, estimator.applyAsLong(entries.get(index)));
            if (isNeeded
                    && (acceptedBytes + bytes <= WriteSizes.MAX_ORDINARY_WRITE_BYTES
                            || ledger.canReceiveEntries(bytes))) {
                admittedStateBytes = stateBytes;
            } else if (!hasCapacity(
                    bytes, Math.max(messageBytes, acceptedBytes + bytes) <= WriteSizes.MAX_SMALL_WRITE_BYTES, lag)) {
                if (index == 0) {
                    refusingSinceNanos = refusedBytes == NOT_REFUSING ? nowNanos : refusingSinceNanos;
                    refusedBytes = bytes;
                    lackingCapacityNanos = nowNanos;
                    refusedLag = lag;
                    lastRefusalNanos = nowNanos;
                    isResendRequested = false;
                }
                return entries.subList(0, index);
            }
            refusedBytes = NOT_REFUSING;
            ledger.onEntriesReceived(bytes);
            unexecutedBytes += bytes;
            acceptedBytes += bytes;
        }
        return entries;
    }

    private boolean isNeededForQuorum(long nowNanos) {
        return refusedBytes != NOT_REFUSING
                && nowNanos - refusingSinceNanos
                        >= (ledger.isFreeingMemory() && !ledger.canReceiveEntries(0)
                                ? FREEING_TIMEOUT_NANOS
                                : QUORUM_TIMEOUT_NANOS);
    }

    /** A small message may carry a compaction, or the short suffix that a view change needs. */
    private boolean hasCapacity(long entryBytes, boolean isSmallMessage, Lag lag) {
        boolean isOrdinary = entryBytes <= WriteSizes.MAX_ORDINARY_WRITE_BYTES;
        // A member that lacks committed entries can neither acknowledge later ones nor enter a view.
        if (isOrdinary
                && !wasLoading
                && ledger.isShortOfDiskSpace()
                && !hasQuorumOfOtherMembers.getAsBoolean()
                && ledger.canReceiveEntryForQuorum(entryBytes)) {
            return true;
        }
        long addedBytes = isOrdinary ? 0 : entryBytes;
        return ((isSmallMessage && ledger.canReceiveSmallMessage())
                        || (ledger.canReceiveEntries(addedBytes)
                                && (lag == Lag.NONE || ledger.canEnlargeHistory(lag == Lag.ONE_MESSAGE))))
                && (ledger.canEnlargeState(addedBytes + (wasLoading ? unexecutedBytes : 0))
                        || (isOrdinary && isGrowthTolerated()));
    }

    /** Unexecuted entries may be overwrites, so they count as growth only if the node could not store them otherwise. */
    private boolean isGrowthTolerated() {
        long pendingBytes = !wasLoading && ledger.canStoreReceivedEntries() ? 0 : unexecutedBytes;
        return stateBytes + pendingBytes <= admittedStateBytes + TOLERATED_GROWTH_BYTES;
    }
}
