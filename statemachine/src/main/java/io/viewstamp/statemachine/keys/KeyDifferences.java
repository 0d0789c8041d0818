package io.viewstamp.statemachine.keys;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.UncommittedChanges;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Compares the non-ephemeral keys of two trees. */
public final class KeyDifferences {
    /** Bounds the response. Each listed key counts {@link #CHANGE_OVERHEAD_BYTES} more than its length. */
    private static final int MAX_LISTED_BYTES = 256 * 1024;

    private static final int CHANGE_OVERHEAD_BYTES = 256;

    private KeyDifferences() {}

    public static UncommittedChanges listChanges(KeyTree previous, KeyTree current) {
        UncommittedChanges.Builder changes = UncommittedChanges.newBuilder();
        KeyTree.Cursor previousCursor = previous.openCursor(KeyRange.startingAt(ByteString.EMPTY), false);
        KeyTree.Cursor currentCursor = current.openCursor(KeyRange.startingAt(ByteString.EMPTY), false);
        byte[] previousRecord = pollPersistentRecord(previousCursor);
        byte[] currentRecord = pollPersistentRecord(currentCursor);
        long listedBytes = 0;
        while (previousRecord != null || currentRecord != null) {
            int order = previousRecord == null
                    ? 1
                    : currentRecord == null ? -1 : Records.compareKeys(previousRecord, currentRecord);
            if (!Arrays.equals(previousRecord, currentRecord)) {
                ByteString key = Records.getKey(requireNonNull(order < 0 ? previousRecord : currentRecord));
                changes.setTotalCount(changes.getTotalCount() + 1);
                if (listedBytes < MAX_LISTED_BYTES) {
                    listedBytes += key.size() + CHANGE_OVERHEAD_BYTES;
                    changes.addChangesBuilder().setKey(key).setIsDeletion(order < 0);
                }
            }
            previousRecord = order <= 0 ? pollPersistentRecord(previousCursor) : previousRecord;
            currentRecord = order >= 0 ? pollPersistentRecord(currentCursor) : currentRecord;
        }
        return changes.build();
    }

    private static byte @Nullable [] pollPersistentRecord(KeyTree.Cursor cursor) {
        byte[] record = cursor.pollRecord();
        while (record != null && Records.getSessionId(record) != 0) {
            record = cursor.pollRecord();
        }
        return record;
    }
}
