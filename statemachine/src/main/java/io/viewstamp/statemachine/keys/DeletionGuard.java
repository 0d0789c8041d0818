package io.viewstamp.statemachine.keys;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.DeleteRangeResponse;
import io.viewstamp.statemachine.work.ResumableTask;
import io.viewstamp.statemachine.work.WorkBudget;
import org.jspecify.annotations.Nullable;

/** A condition that each key must meet before a command deletes it. */
public interface DeletionGuard {
    DeletionGuard NONE = new DeletionGuard() {
        @Override
        public void checkRecord(byte[] record) {}

        @Override
        public boolean canFail(boolean isRange) {
            return false;
        }
    };

    /** Throws a {@code RequestException} if the command may not delete {@code record}. */
    void checkRecord(byte[] record);

    /** Returns false if the keys of a deletion need no check in the present state. */
    boolean canFail(boolean isRange);

    default void checkKey(KeyStore keys, ByteString key) {
        byte[] record = keys.tree.get(key.toByteArray());
        if (record != null) {
            checkRecord(record);
        }
    }

    /** Returns a task that checks all keys of {@code request} before it deletes the first. */
    default ResumableTask<DeleteRangeResponse> startDeletion(
            KeyStore keys, DeleteRangeRequest request, ResponseLimit responseLimit) {
        RangeDeletion deletion = new RangeDeletion(keys, request, responseLimit);
        boolean isRange = !request.getRangeEnd().isEmpty();
        if (!canFail(isRange)) {
            return deletion;
        }
        if (!isRange) {
            checkKey(keys, request.getKey());
            return deletion;
        }
        return new ResumableTask<>() {
            private KeyTree.@Nullable Cursor uncheckedRecords =
                    keys.tree.openCursor(KeyRange.of(request.getKey(), request.getRangeEnd()), false);

            @Override
            public @Nullable DeleteRangeResponse advance(WorkBudget budget) {
                while (uncheckedRecords != null) {
                    if (budget.isExhausted()) {
                        return null;
                    }
                    byte[] record = uncheckedRecords.pollRecord();
                    if (record == null) {
                        uncheckedRecords = null;
                    } else {
                        budget.chargeRecord(Records.getKeyEnd(record));
                        checkRecord(record);
                    }
                }
                return deletion.advance(budget);
            }
        };
    }
}
