package io.viewstamp.statemachine;

import com.google.protobuf.ByteString;
import io.viewstamp.statemachine.format.ElectionState;
import io.viewstamp.statemachine.format.ShardSetState;
import io.viewstamp.statemachine.format.SnapshotHeader;
import java.io.IOException;
import java.util.function.LongPredicate;

/** Estimates the heap of a state while its snapshot is read. It can be many times the size of the snapshot. */
final class SnapshotMeter {
    private static final int MIN_STEP_BYTES = 64 * 1024;
    private static final int STEP_DIVISOR = 64;

    private final LongPredicate hasRoom;
    private long heapBytes;
    private long reportedBytes;

    SnapshotMeter(LongPredicate hasRoom) {
        this.hasRoom = hasRoom;
    }

    /** Adds one encoded element of a field of the {@link SnapshotHeader}. */
    void addHeaderElement(int fieldNumber, ByteString element) throws IOException {
        addBytes(estimateElement(fieldNumber, element));
    }

    private static long estimateElement(int fieldNumber, ByteString element) throws IOException {
        return switch (fieldNumber) {
            case SnapshotHeader.SESSIONS_FIELD_NUMBER -> HeapSizes.SESSION_BYTES;
            case SnapshotHeader.CLIENTS_FIELD_NUMBER -> (long) HeapSizes.CLIENT_BYTES + element.size();
            case SnapshotHeader.ELECTIONS_FIELD_NUMBER -> {
                ElectionState election = ElectionState.parseFrom(element);
                long budgetBytes = election.getCandidatesList().stream()
                        .mapToLong(candidate -> ElectionBudget.getEntryBytes(election.getName(), candidate.getValue()))
                        .sum();
                yield HeapSizes.estimateElections(budgetBytes, 1, 0);
            }
            case SnapshotHeader.SHARD_SETS_FIELD_NUMBER -> {
                ShardSetState set = ShardSetState.parseFrom(element);
                int entryCount = set.getShardsCount()
                        + set.getManaged().getMembersCount()
                        + set.getManaged().getWorkersCount();
                yield element.size()
                        + HeapSizes.estimateElections(
                                entryCount * ElectionBudget.getEntryBytes(set.getName(), ByteString.EMPTY),
                                set.getShardsCount(),
                                1);
            }
            default -> element.size();
        };
    }

    void addBytes(long bytes) throws IOException {
        heapBytes += bytes;
        if (heapBytes - reportedBytes >= Math.max(MIN_STEP_BYTES, reportedBytes / STEP_DIVISOR)) {
            reportedBytes = heapBytes;
            if (!hasRoom.test(heapBytes)) {
                throw new IOException(
                        "the snapshot's state needs at least " + heapBytes + " bytes, which exceeds the free memory");
            }
        }
    }
}
