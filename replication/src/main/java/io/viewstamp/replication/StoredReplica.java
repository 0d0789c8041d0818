package io.viewstamp.replication;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What {@link ReplicaStorage} holds at process start. The host's state machine is at {@code checkpointOpNumber}.
 *
 * @param entries the log from {@code checkpointOpNumber + 1} on
 */
@SuppressWarnings("ArrayRecordComponent")
public record StoredReplica(
        Condition condition, byte[] metadata, long checkpointOpNumber, List<byte[]> entries, long commitNumber) {

    /** Returns the commands among {@code entries} by op-number, without the protocol's own entries. */
    public NavigableMap<Long, byte[]> getCommands() {
        NavigableMap<Long, byte[]> commands = new TreeMap<>();
        long opNumber = checkpointOpNumber;
        for (byte[] entry : entries) {
            opNumber++;
            if (LogEntries.isCommand(entry)) {
                commands.put(opNumber, entry);
            }
        }
        return commands;
    }

    public long getOpNumber() {
        return checkpointOpNumber + entries.size();
    }

    /** What is known about the age of the stored state. */
    public enum Condition {
        /** The sync watermark proves that no durable write is missing, or the operator trusts the disk. */
        CURRENT,
        /** Intact but possibly an old copy, as after a reboot. */
        UNVERIFIED,
        /** Intact, and proven older than a state that this node has acknowledged. */
        STALE,
        /** The log or checkpoint is damaged: only the metadata is passed, with op-numbers 0 and no entries. */
        CORRUPT
    }
}
