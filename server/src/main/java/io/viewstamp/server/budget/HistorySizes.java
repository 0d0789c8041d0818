package io.viewstamp.server.budget;

/** A histogram of the sizes of a node's histories, from which their limit follows in constant time. */
final class HistorySizes {
    // Indexed by the bit length of a size.
    private final int[] counts = new int[Long.SIZE];
    private final long[] sums = new long[Long.SIZE];
    private int totalCount;
    private long totalBytes;

    /** Adds a history for a {@code factor} of 1, and removes it for -1. */
    void countHistory(long bytes, int factor) {
        if (bytes > 0) {
            int index = Long.SIZE - Long.numberOfLeadingZeros(bytes);
            counts[index] += factor;
            sums[index] += factor * bytes;
            totalCount += factor;
            totalBytes += factor * bytes;
        }
    }

    /** Returns an upper bound of the largest size. */
    long getMaxBytes() {
        for (int index = counts.length - 1; index > 0; index--) {
            if (counts[index] > 0) {
                return Math.min(sums[index], (1L << index) - 1);
            }
        }
        return 0;
    }

    /** Returns about the highest limit per group that keeps the sum within {@code budgetBytes}. Small histories stay whole. */
    long computeLimitBytes(long budgetBytes) {
        long remainingBytes = budgetBytes;
        int remainingCount = totalCount;
        for (int index = 0; index < counts.length; index++) {
            if (counts[index] == 0) {
                continue;
            }
            long meanBytes = sums[index] / counts[index];
            if (counts[index] == remainingCount || meanBytes > remainingBytes / remainingCount) {
                return Math.max(
                        remainingBytes / remainingCount,
                        totalBytes <= budgetBytes ? meanBytes + budgetBytes - totalBytes : 0);
            }
            remainingBytes -= sums[index];
            remainingCount -= counts[index];
        }
        return budgetBytes;
    }
}
