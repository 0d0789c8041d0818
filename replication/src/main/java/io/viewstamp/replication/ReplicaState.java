package io.viewstamp.replication;

import static io.viewstamp.replication.Invariants.requireAtMost;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log, metadata and commit number of a replica, and how much of them is durable. All changes between two calls
 * of {@link #writeChanges} form one atomic write, so a log and its last normal view are replaced together.
 */
final class ReplicaState {
    private static final long NONE = Long.MAX_VALUE;

    final Metadata metadata;
    final ReplicaLog log = new ReplicaLog();

    private final ReplicaHost host;
    private final PendingWrites pendingWrites = new PendingWrites();
    private long commitNumber;
    private long checkpointOpNumber;
    private long durableOpNumber;
    private long firstUnwrittenOpNumber = NONE;
    private boolean metadataChanged;
    private boolean rewriteNeeded;
    private long metadataSequence;
    private long durableSequence;
    private @Nullable Configuration executedConfiguration;

    ReplicaState(ReplicaHost host, Metadata metadata) {
        this.host = host;
        this.metadata = metadata;
    }

    void load(StoredReplica stored) {
        checkpointOpNumber = stored.checkpointOpNumber();
        commitNumber = checkpointOpNumber;
        log.reset(checkpointOpNumber);
        stored.entries().forEach(log::append);
        durableOpNumber = log.getOpNumber();
        log.packByReferenceThrough(stored.commitNumber());
        commitThrough(stored.commitNumber());
    }

    long getOpNumber() {
        return log.getOpNumber();
    }

    long getCommitNumber() {
        return commitNumber;
    }

    long getCheckpointOpNumber() {
        return checkpointOpNumber;
    }

    long getDurableOpNumber() {
        return durableOpNumber;
    }

    /** Returns how far {@code opNumber} is behind the commit number; a huge value if the log starts after it. */
    long getCommittedBytesAfter(long opNumber) {
        return log.getBytesAfter(opNumber) - log.getBytesAfter(commitNumber);
    }

    LogPosition getPosition() {
        return new LogPosition(metadata.lastNormalView, getOpNumber(), commitNumber);
    }

    boolean hasEpochStart() {
        return commitNumber >= metadata.configuration.startOpNumber();
    }

    /** Returns the next epoch's configuration if the log ends with it, committed or not. */
    @Nullable
    Configuration getNextConfiguration() {
        if (executedConfiguration != null || getOpNumber() == commitNumber) {
            return executedConfiguration;
        }
        return parseLaterConfiguration(log.getEntry(getOpNumber()));
    }

    /** Returns the configuration of a reconfiguration entry that was executed but whose epoch is not entered yet. */
    @Nullable
    Configuration getExecutedConfiguration() {
        return executedConfiguration;
    }

    /**
     * Keeps the uncommitted entries before the epoch's start for a forced recovery, because an earlier run may have
     * executed them. Such a log is shorter than any that has the start, and the transfer of the start replaces them.
     */
    void enterEpoch(Configuration next, Metadata.Mode mode) {
        long keptOpNumber = Math.min(getOpNumber(), next.startOpNumber() - 1);
        replaceAfterCommit(
                keptOpNumber > commitNumber
                        ? List.copyOf(log.getEntries(commitNumber, keptOpNumber, Long.MAX_VALUE))
                        : List.of());
        metadata.resetForEpoch(next, mode);
        executedConfiguration = null;
        persist();
    }

    void append(byte[] entry) {
        log.append(entry);
        markUnwritten(getOpNumber());
    }

    /** Replaces the uncommitted entries. */
    void replaceAfterCommit(List<byte[]> entries) {
        if (getOpNumber() > commitNumber + entries.size()) {
            host.onEvent(ProtocolEvent.LOG_TRUNCATED);
        }
        log.truncateAfter(commitNumber);
        entries.forEach(log::append);
        durableOpNumber = Math.min(durableOpNumber, commitNumber);
        pendingWrites.clear();
        markUnwritten(commitNumber + 1);
    }

    /** Executes entries up to {@code opNumber}; a lower value than the commit number is ignored. */
    void commitThrough(long opNumber) {
        requireAtMost("commitNumber", opNumber, "opNumber", getOpNumber());
        while (commitNumber < opNumber) {
            byte[] entry = log.getEntry(++commitNumber);
            if (LogEntries.isCommand(entry)) {
                host.execute(commitNumber, entry);
            } else if (executedConfiguration == null) {
                executedConfiguration = parseLaterConfiguration(entry);
            }
            // The execution has just loaded the entry into the CPU's cache.
            log.packThrough(commitNumber);
        }
    }

    private @Nullable Configuration parseLaterConfiguration(byte[] entry) {
        Configuration next = LogEntries.parseReconfiguration(entry);
        return next != null && next.epoch() > metadata.configuration.epoch() ? next : null;
    }

    /** Records a checkpoint of this replica's own state. */
    void adoptCheckpoint(long opNumber) {
        checkpointOpNumber = opNumber;
        requestRewrite();
    }

    /** Empties the log after the state machine was replaced with the state at {@code opNumber}. */
    void resetToCheckpoint(long opNumber) {
        log.reset(opNumber);
        durableOpNumber = Math.min(durableOpNumber, Math.min(commitNumber, opNumber));
        pendingWrites.clear();
        commitNumber = opNumber;
        adoptCheckpoint(opNumber);
        persist();
    }

    /** Schedules a write of the metadata. No message leaves until it is durable. */
    void persist() {
        metadataChanged = true;
        host.requestFlush();
    }

    void requestRewrite() {
        rewriteNeeded = true;
        host.requestFlush();
    }

    private void markUnwritten(long opNumber) {
        if (firstUnwrittenOpNumber == NONE) {
            host.requestFlush();
        }
        firstUnwrittenOpNumber = Math.min(firstUnwrittenOpNumber, opNumber);
    }

    boolean isMetadataDurable() {
        return !metadataChanged && durableSequence >= metadataSequence;
    }

    void writeChanges() {
        long sequence;
        if (rewriteNeeded) {
            sequence = host.getStorage()
                    .rewrite(metadata.encode(), checkpointOpNumber, getEntriesAfter(checkpointOpNumber), commitNumber);
        } else if (metadataChanged || firstUnwrittenOpNumber != NONE) {
            long afterOpNumber = Math.min(firstUnwrittenOpNumber - 1, getOpNumber());
            byte[] encoded = metadataChanged ? metadata.encode() : null;
            sequence =
                    host.getStorage().append(encoded, afterOpNumber + 1, getEntriesAfter(afterOpNumber), commitNumber);
        } else {
            return;
        }
        if (metadataChanged) {
            metadataSequence = sequence;
        }
        pendingWrites.add(sequence, getOpNumber());
        firstUnwrittenOpNumber = NONE;
        metadataChanged = false;
        rewriteNeeded = false;
    }

    /** Lets the storage release its references to the arrays of the committed entries, which are packed. */
    void releaseCommittedEntries() {
        log.shrinkRings();
        if (!rewriteNeeded) {
            host.getStorage()
                    .onEntriesPacked(Math.min(commitNumber, firstUnwrittenOpNumber - 1), log.getPackedEntryReader());
        }
    }

    private List<byte[]> getEntriesAfter(long opNumber) {
        return log.getEntries(opNumber, getOpNumber(), Long.MAX_VALUE);
    }

    void onDurable(long sequence) {
        durableSequence = Math.max(durableSequence, sequence);
        durableOpNumber = pendingWrites.removeThrough(sequence, durableOpNumber);
    }
}
