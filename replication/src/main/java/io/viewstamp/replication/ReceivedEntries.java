package io.viewstamp.replication;

import io.viewstamp.replication.Message.LogDigest;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Consecutive entries from this replica's uncommitted log, and from transfers since it was last normal. They can be of any
 * view, so a transfer uses them only if its source reports the same digest. A later view thus need not fetch them again.
 */
final class ReceivedEntries {
    /** A shorter log is fetched again, which saves the round trip for its digest. */
    private static final int MIN_REUSED_LOG_BYTES = 512 * 1024;

    private final List<byte[]> entries = new ArrayList<>();
    private long baseOpNumber;

    static byte[] computeDigest(List<byte[]> entries) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            ByteBuffer length = ByteBuffer.allocate(Integer.BYTES);
            for (byte[] entry : entries) {
                digest.update(length.putInt(0, entry.length).array());
                digest.update(entry);
            }
            return digest.digest();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    long getLastOpNumber() {
        return baseOpNumber + entries.size();
    }

    boolean hasEntryAfter(long opNumber) {
        return opNumber >= baseOpNumber && opNumber < getLastOpNumber();
    }

    void addUncommittedLog(ReplicaState state) {
        long commitNumber = state.getCommitNumber();
        if (state.log.getBytesAfter(commitNumber) >= MIN_REUSED_LOG_BYTES) {
            addEntries(commitNumber + 1, state.log.getEntries(commitNumber, state.getOpNumber(), Long.MAX_VALUE));
        }
    }

    /** Replaces the entries from the first difference on, or all of them if {@code added} does not continue them. */
    void addEntries(long firstOpNumber, List<byte[]> added) {
        if (added.isEmpty()) {
            return;
        }
        if (firstOpNumber <= baseOpNumber || firstOpNumber > getLastOpNumber() + 1) {
            entries.clear();
            baseOpNumber = firstOpNumber - 1;
        }
        int index = (int) (firstOpNumber - 1 - baseOpNumber);
        for (byte[] entry : added) {
            if (index < entries.size() && !Arrays.equals(entries.get(index), entry)) {
                entries.subList(index, entries.size()).clear();
            }
            if (index < entries.size()) {
                // Shares the array with the transfer that stages it.
                entries.set(index, entry);
            } else {
                entries.add(entry);
            }
            index++;
        }
    }

    void dropThrough(long opNumber) {
        int droppedCount = Math.clamp(opNumber - baseOpNumber, 0, entries.size());
        entries.subList(0, droppedCount).clear();
        baseOpNumber += droppedCount;
    }

    /** Returns the entries that {@code reply} describes. If they differ, it forgets them and returns none. */
    List<byte[]> verifyEntries(LogDigest reply) {
        if (!hasEntryAfter(reply.afterOpNumber())) {
            return List.of();
        }
        List<byte[]> suffix = entries.subList((int) (reply.afterOpNumber() - baseOpNumber), entries.size());
        List<byte[]> described = List.copyOf(suffix.subList(0, Math.clamp(reply.entryCount(), 0, suffix.size())));
        if (!described.isEmpty() && Arrays.equals(computeDigest(described), reply.digest())) {
            return described;
        }
        suffix.clear();
        return List.of();
    }
}
