package io.viewstamp.statemachine.keys;

import java.util.ArrayList;
import java.util.List;

/** The open snapshots of a {@link KeyStore}, and the heap of the records that only they keep in memory. */
final class OpenSnapshots {
    private static final class OpenSnapshot {
        final KeyTree tree;
        final long revision;
        long replacedBytes;

        /** Counts as history, which shares these records, until {@link #firstDeletionRevision} is compacted. */
        long deletedBytes;

        long firstDeletionRevision;

        OpenSnapshot(KeyTree tree, long revision) {
            this.tree = tree;
            this.revision = revision;
        }

        boolean containsRecord(byte[] currentRecord) {
            return Records.getModRevision(currentRecord) <= revision;
        }
    }

    /** Oldest first. */
    private final List<OpenSnapshot> snapshots = new ArrayList<>(0);

    void addSnapshot(KeyTree tree, long revision) {
        snapshots.add(new OpenSnapshot(tree, revision));
    }

    void removeSnapshot(KeyTree tree) {
        snapshots.removeIf(snapshot -> snapshot.tree.equals(tree));
    }

    /** Returns true if a snapshot may read {@code currentRecord}, which therefore must not change. */
    boolean isShared(byte[] currentRecord) {
        return !snapshots.isEmpty() && snapshots.getLast().containsRecord(currentRecord);
    }

    /** A rollback does not undo this, because it restores a copy of {@code record}. */
    void onRecordReplaced(byte[] record) {
        for (OpenSnapshot snapshot : snapshots) {
            snapshot.replacedBytes += snapshot.containsRecord(record) ? Records.estimateHeapBytes(record) : 0;
        }
    }

    void onRecordDeleted(byte[] record, long deletionRevision) {
        for (OpenSnapshot snapshot : snapshots) {
            if (snapshot.deletedBytes == 0) {
                snapshot.firstDeletionRevision = deletionRevision;
            }
            snapshot.deletedBytes += snapshot.containsRecord(record) ? Records.estimateHeapBytes(record) : 0;
        }
    }

    void onDeletionRolledBack(byte[] record) {
        for (OpenSnapshot snapshot : snapshots) {
            snapshot.deletedBytes -= snapshot.containsRecord(record) ? Records.estimateHeapBytes(record) : 0;
        }
    }

    /** A record counts once for each snapshot that has it. */
    long getRetainedBytes(long compactRevision) {
        long bytes = 0;
        for (OpenSnapshot snapshot : snapshots) {
            bytes += snapshot.replacedBytes
                    + (snapshot.firstDeletionRevision < compactRevision ? snapshot.deletedBytes : 0);
        }
        return bytes;
    }
}
