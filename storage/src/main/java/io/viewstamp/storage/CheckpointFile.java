package io.viewstamp.storage;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;

/**
 * A reference-counted checkpoint file; the creator holds the first reference. Its name is unique, so it is never
 * overwritten, and the WAL record that names it publishes it atomically.
 */
final class CheckpointFile {
    static final String NAME_PREFIX = "checkpoint-";
    private static final Pattern NAME_PATTERN = Pattern.compile(NAME_PREFIX + "\\d+-\\d+-\\d+\\.\\d+");

    private final String name;
    private final long groupId;
    private final long opNumber;
    private final AtomicInteger referenceCount = new AtomicInteger(1);
    private volatile long sizeBytes;

    CheckpointFile(String name, long groupId, long opNumber) {
        this.name = name;
        this.groupId = groupId;
        this.opNumber = opNumber;
    }

    static boolean isCheckpointName(String name) {
        return NAME_PATTERN.matcher(name).matches();
    }

    String getName() {
        return name;
    }

    long getGroupId() {
        return groupId;
    }

    long getOpNumber() {
        return opNumber;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    void setSizeBytes(long sizeBytes) {
        this.sizeBytes = sizeBytes;
    }

    void retain() {
        referenceCount.incrementAndGet();
    }

    /** Returns true if that was the last reference. */
    boolean release() {
        return referenceCount.decrementAndGet() == 0;
    }

    @Override
    public String toString() {
        return name;
    }
}
