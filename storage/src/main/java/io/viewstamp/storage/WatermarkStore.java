package io.viewstamp.storage;

import java.io.IOException;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds the last synced WAL position outside the data directory, where it survives the process but not the boot. It
 * proves that the data directory is not an old copy. Calls do not overlap.
 */
public interface WatermarkStore {
    /** Stores nothing, so no restart is verified. */
    WatermarkStore NONE = new WatermarkStore() {
        @Override
        public @Nullable Watermark read() {
            return null;
        }

        @Override
        public @Nullable Watermark readPrepared() {
            return null;
        }

        @Override
        public @Nullable DiskLocation readDiskLocation() {
            return null;
        }

        @Override
        public void storeDiskLocation(DiskLocation location) {}

        @Override
        public @Nullable Set<Long> readGroupIds() {
            return null;
        }

        @Override
        public void storeGroupIds(Set<Long> groupIds) {}

        @Override
        public void addGroupId(long groupId) {}

        @Override
        public void prepare(Watermark watermark) {}

        @Override
        public void activatePrepared() {}

        @Override
        public long reserveClaimId(long runId, long newClaimId) {
            return newClaimId;
        }

        @Override
        public void storeDeposits(Map<String, Long> runIdsByNode) {}

        @Override
        public Map<String, Long> takeDeposits() {
            return Map.of();
        }

        @Override
        public void advance(long frameSequence) {}

        @Override
        public void delete() {}
    };

    /** Returns the watermark, or null if none was written in this boot. */
    @Nullable
    Watermark read() throws IOException;

    /** Returns the watermark of a start that ended between {@link #prepare} and {@link #activatePrepared}, or null. */
    @Nullable
    Watermark readPrepared() throws IOException;

    /** Returns the data directory that the watermark describes, or null if none was stored. */
    @Nullable
    DiskLocation readDiskLocation() throws IOException;

    void storeDiskLocation(DiskLocation location) throws IOException;

    /** Returns the groups of which that directory has held a log entry or a checkpoint in its last run, or null if they are unknown. */
    @Nullable
    Set<Long> readGroupIds() throws IOException;

    void storeGroupIds(Set<Long> groupIds) throws IOException;

    /** Has no effect while the groups are unknown. */
    void addGroupId(long groupId) throws IOException;

    /** Stores the first watermark of a new run beside the current one, before the manifest names that run. */
    void prepare(Watermark watermark) throws IOException;

    /** Forgets the claim id, and then atomically replaces the watermark with the prepared one. */
    void activatePrepared() throws IOException;

    /**
     * Returns the id with which to claim the shutdown of {@code runId}: that of an interrupted start, or else {@code
     * newClaimId}. The id ends before any replica starts, so it never lets a second process resume.
     */
    long reserveClaimId(long runId, long newClaimId) throws IOException;

    /** Leaves the unclaimed shutdowns that this stopped node has witnessed to its next process. */
    void storeDeposits(Map<String, Long> runIdsByNode) throws IOException;

    /** Returns and deletes the stored deposits, so that only one process can ever confirm them. */
    Map<String, Long> takeDeposits() throws IOException;

    /** Atomically updates the position in the watermark that {@link #activatePrepared} set, without a system call. */
    void advance(long frameSequence);

    void delete() throws IOException;

    /** Lets another process use the store. */
    default void close() throws IOException {}

    /** The {@link DiskId} of a data directory, and its absolute path. */
    record DiskLocation(long diskId, String path) {}

    /**
     * A position in one run of the WAL. Each {@link Storage#open} starts a run.
     *
     * @param runNumber increases with each run
     * @param runId random
     * @param frameSequence the complement of the sequence once the watermark is revoked
     */
    record Watermark(long runNumber, long runId, long frameSequence) {
        /** Returns a watermark that is behind every frame, so that no release accepts it as proof of a current disk. */
        Watermark toRevoked() {
            return new Watermark(runNumber, runId, ~frameSequence);
        }

        /** Returns true if this watermark was revoked at a later frame than {@code sequence}. */
        boolean isRevokedAfter(long sequence) {
            return ~frameSequence > sequence;
        }
    }
}
