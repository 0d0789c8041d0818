package io.viewstamp.storage;

import io.viewstamp.storage.StoredGroup.Condition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One atomic write. {@link RecordCodec} defines its encoding. */
@SuppressWarnings("ArrayRecordComponent")
sealed interface WalRecord {
    record Append(long groupId, byte @Nullable [] metadata, long firstOpNumber, List<byte[]> entries, long commitNumber)
            implements WalRecord {}

    /**
     * Supersedes the group's earlier records.
     *
     * @param condition the verdict of the start that wrote this record; it holds until the group writes metadata
     * @param checkpointFileName empty if {@code checkpointOpNumber} is 0
     */
    record Rewrite(
            long groupId,
            Condition condition,
            byte[] metadata,
            long checkpointOpNumber,
            String checkpointFileName,
            List<byte[]> entries,
            long commitNumber)
            implements WalRecord {}

    /** The verdict of a start that inherited its groups. It holds for each of them until that group writes metadata. */
    record Verdict(Condition condition) implements WalRecord {}

    record Deletion(long groupId) implements WalRecord {}

    record NodeRecord(String key, byte[] value) implements WalRecord {}
}
