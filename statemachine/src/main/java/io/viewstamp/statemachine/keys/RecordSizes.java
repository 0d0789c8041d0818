package io.viewstamp.statemachine.keys;

/** A histogram of the lengths of the current records, with one bucket per power of two. */
public final class RecordSizes {
    private final int[] countsByBitLength = new int[Integer.SIZE];
    private final long[] bytesByBitLength = new long[Integer.SIZE];

    /** Counts an added record with a {@code sign} of 1, and a removed one with -1. */
    void countRecord(byte[] record, int sign) {
        int bitLength = Integer.SIZE - Integer.numberOfLeadingZeros(record.length);
        countsByBitLength[bitLength] += sign;
        bytesByBitLength[bitLength] += (long) sign * record.length;
    }

    /** Returns an upper bound of the total length of any {@code recordCount} records. */
    public long getMaxBytes(long recordCount) {
        long bytes = 0;
        long remainingCount = recordCount;
        for (int bitLength = Integer.SIZE - 1; bitLength >= 0 && remainingCount > 0; bitLength--) {
            long count = Math.min(remainingCount, countsByBitLength[bitLength]);
            bytes += Math.min(bytesByBitLength[bitLength], count << bitLength);
            remainingCount -= count;
        }
        return bytes;
    }
}
