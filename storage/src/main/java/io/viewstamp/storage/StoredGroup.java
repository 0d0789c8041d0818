package io.viewstamp.storage;

import java.util.List;

/**
 * The state of one group when the storage was opened.
 *
 * @param entries the log from {@code checkpointOpNumber + 1} on
 */
@SuppressWarnings("ArrayRecordComponent")
public record StoredGroup(
        long groupId,
        Condition condition,
        byte[] metadata,
        long checkpointOpNumber,
        List<byte[]> entries,
        long commitNumber) {

    /**
     * What is known about the age of the state, from best to worst. Later restarts report the same condition, or a
     * worse one, until the group has durably written metadata. That metadata must record what the condition implies.
     */
    public enum Condition {
        /** The watermark proves that no durable write is missing, or the operator trusts the disk. */
        CURRENT,
        /** Intact but possibly an old copy, as after a reboot. */
        UNVERIFIED,
        /** Intact, and proven older than a write that was reported durable. */
        STALE,
        /** The log or checkpoint is damaged. Only metadata is left, and it may be old. */
        CORRUPT
    }
}
