package io.viewstamp.statemachine.keys;

import io.viewstamp.protocol.RangeRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys as one request sees them: the current ones with their pending changes or, after {@link #freeze}, a snapshot. */
public final class KeyReader {
    private record Frozen(KeyTree tree, long revision, long endSequence) {}

    private final KeyStore keys;
    private @Nullable Frozen frozen;
    private long oldestReadRevision = Long.MAX_VALUE;

    public KeyReader(KeyStore keys) {
        this.keys = keys;
    }

    /** Hides later changes, also from open cursors. Must precede them, and be followed by {@link #close}. */
    public void freeze() {
        if (frozen == null) {
            frozen = new Frozen(keys.takeSnapshot(), keys.getRevision(), getEndSequence());
        }
    }

    /** The reader then sees the current keys again. */
    public void close() {
        if (frozen != null) {
            keys.releaseSnapshot(frozen.tree());
            frozen = null;
        }
    }

    public KeyTree getTree() {
        return frozen == null ? keys.tree : frozen.tree();
    }

    public long getRevision() {
        return frozen == null ? keys.getPendingRevision() : frozen.revision();
    }

    /** See {@link QueueIndex#findFirstRecords}. */
    @Nullable
    List<byte[]> findQueueRecords(RangeRequest request) {
        return frozen == null ? keys.queues.findFirstRecords(request) : null;
    }

    public long getOldestReadRevision() {
        return Math.min(oldestReadRevision, getRevision());
    }

    private long getEndSequence() {
        return frozen == null ? keys.history.toSequence(keys.history.getChangeCount()) : frozen.endSequence();
    }

    /** Opens a view of {@code range} at {@code targetRevision}, or at {@link #getRevision} if that is 0. */
    RangeView openView(KeyRange range, long targetRevision, boolean descending) {
        if (targetRevision == 0) {
            return new RangeView(this, range, descending, null, null);
        }
        KeyStore.checkNotFuture(targetRevision, frozen == null ? keys.getRevision() : frozen.revision());
        oldestReadRevision = Math.min(oldestReadRevision, targetRevision);
        boolean isListed = isListedRevision(targetRevision) && keys.getCompactRevision() <= getRevision();
        long baseRevision = isListed ? keys.getCompactRevision() : targetRevision;
        keys.checkReadable(baseRevision);
        byte[] current = range.isSingleKey ? getTree().get(range.start) : null;
        PastRecords pastRecords = current == null || Records.getModRevision(current) > baseRevision
                ? new PastRecords(keys, range, baseRevision, getEndSequence(), descending)
                : null;
        return new RangeView(
                this,
                range,
                descending,
                pastRecords,
                isListed ? keys.listedRevisions.openOverlay(range, targetRevision, descending) : null);
    }

    /** Returns true for a compacted revision that only this replica keeps. Execution must not depend on those. */
    boolean isListedRevision(long revision) {
        return !equals(keys.liveReader) && keys.listedRevisions.containsRevision(revision);
    }
}
