package io.viewstamp.storage;

import java.io.IOException;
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
        public void create(Watermark watermark) {}

        @Override
        public void advance(long frameSequence) {}

        @Override
        public void delete() {}
    };

    /** Returns the watermark, or null if none was written in this boot. */
    @Nullable
    Watermark read() throws IOException;

    /** Atomically replaces the watermark. */
    void create(Watermark watermark) throws IOException;

    /** Atomically updates the position in the watermark that {@link #create} wrote, without a system call. */
    void advance(long frameSequence);

    void delete() throws IOException;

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
