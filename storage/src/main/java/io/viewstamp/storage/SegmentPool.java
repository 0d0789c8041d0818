package io.viewstamp.storage;

import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;

/**
 * Supplies segment files whose blocks are all written and durable, so that a WAL sync updates no file system metadata.
 * Files are recycled under the same name: frames, not names, give the order. Thread-safe.
 */
final class SegmentPool {
    private static final String NAME_PREFIX = "wal-";
    private static final Pattern NAME_PATTERN = Pattern.compile(NAME_PREFIX + "-?\\d+-(0|[1-9]\\d*)");

    private final DataDirectory directory;
    private final TaskRunner tasks;
    private final long runNumber;
    private final int segmentSizeBytes;
    private final Queue<Integer> spareSegments = new ConcurrentLinkedQueue<>();
    private final AtomicInteger createdCount = new AtomicInteger();
    private final AtomicBoolean preparing = new AtomicBoolean();

    /** Used only during the start of a run. */
    private long unwrittenSegmentCount;

    SegmentPool(DataDirectory directory, TaskRunner tasks, long runNumber, int segmentSizeBytes) {
        this.directory = directory;
        this.tasks = tasks;
        this.runNumber = runNumber;
        this.segmentSizeBytes = segmentSizeBytes;
    }

    static String getFileName(long runNumber, int segmentNumber) {
        return getNamePrefix(runNumber) + segmentNumber;
    }

    /** Returns false for a name that only resembles a segment's, such as that of a copy. */
    static boolean isSegmentName(String name) {
        return NAME_PATTERN.matcher(name).matches();
    }

    static boolean isSegmentOfRun(String name, long runNumber) {
        return isSegmentName(name) && name.startsWith(getNamePrefix(runNumber));
    }

    private static String getNamePrefix(long runNumber) {
        return NAME_PREFIX + runNumber + "-";
    }

    DataFile openSegment(int segmentNumber) throws IOException {
        return directory.openForBlockWriting(getFileName(runNumber, segmentNumber));
    }

    /**
     * Makes the next {@code segmentCount} segments empty files, which the caller must fill before it writes a manifest.
     * The creation of the following segment syncs their directory entries.
     */
    void skipPrewriting(long segmentCount) {
        unwrittenSegmentCount = segmentCount;
    }

    /** Creates the segment itself if none is spare, so that a long checkpoint cannot stall the WAL. */
    int acquireSegment() throws IOException {
        if (unwrittenSegmentCount > 0) {
            unwrittenSegmentCount--;
            return createdCount.getAndIncrement();
        }
        Integer spare = spareSegments.poll();
        return spare != null ? spare : createSegment();
    }

    /** Ensures in the background that a segment is spare. */
    void prepareSpare() {
        if (spareSegments.isEmpty() && preparing.compareAndSet(false, true)) {
            tasks.executeInBackground(() -> {
                if (spareSegments.isEmpty()) {
                    spareSegments.add(createSegment());
                }
                preparing.set(false);
            });
        }
    }

    /** Takes back segments that the durable manifest excludes; deletes those beyond {@code maxSpareCount}. */
    void releaseSegments(List<Integer> segmentNumbers, int maxSpareCount) throws IOException {
        spareSegments.addAll(segmentNumbers);
        for (int excessCount = spareSegments.size() - maxSpareCount; excessCount > 0; excessCount--) {
            Integer excess = spareSegments.poll();
            if (excess != null) {
                directory.delete(getFileName(runNumber, excess));
            }
        }
    }

    private int createSegment() throws IOException {
        int segmentNumber = createdCount.getAndIncrement();
        byte[] zeros = new byte[Math.min(segmentSizeBytes, 256 << 10)];
        try (DataFile file = openSegment(segmentNumber)) {
            for (int position = 0; position < segmentSizeBytes; position += zeros.length) {
                file.write(position, zeros, 0, Math.min(zeros.length, segmentSizeBytes - position));
            }
            file.sync();
        }
        directory.sync();
        return segmentNumber;
    }
}
