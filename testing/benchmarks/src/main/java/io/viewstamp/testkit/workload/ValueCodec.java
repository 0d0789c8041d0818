package io.viewstamp.testkit.workload;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;

/**
 * Derives a value's size and content from its 8-byte id. A history then needs only the id, and a reader still verifies
 * every byte.
 */
public final class ValueCodec {
    static final int MAX_VALUE_BYTES = 64 * 1024;

    private static final int SIZE_COUNT = 4096;
    private static final int OFFSET_COUNT = 4096;
    private static final double TAIL_FRACTION = 0.01;

    private final int[] sizesBytes = new int[SIZE_COUNT];
    private final byte[] filler = new byte[OFFSET_COUNT + MAX_VALUE_BYTES];

    /** With {@code valueBytes} 0, sizes are log-uniform: 99% from 64 B to 1 KiB and 1% from there to 64 KiB. */
    ValueCodec(int valueBytes, long seed) {
        new Random(seed).nextBytes(filler);
        Arrays.setAll(sizesBytes, i -> valueBytes != 0 ? valueBytes : computeMixedSize(i / (SIZE_COUNT - 1.0)));
    }

    private static int computeMixedSize(double quantile) {
        double bodyFraction = 1 - TAIL_FRACTION;
        double size = quantile < bodyFraction
                ? 64 * Math.pow(16, quantile / bodyFraction)
                : 1024 * Math.pow(64, (quantile - bodyFraction) / TAIL_FRACTION);
        return Math.min(MAX_VALUE_BYTES, (int) Math.round(size));
    }

    double getMeanBytes() {
        return Arrays.stream(sizesBytes).average().orElseThrow();
    }

    public ByteString createValue(long id) {
        int sizeBytes = getSizeBytes(id);
        return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(sizeBytes)
                .putLong(id)
                .put(filler, getFillerOffset(id), sizeBytes - Long.BYTES)
                .array());
    }

    /** Returns the form of {@code id} in a history. */
    public static String formatId(long id) {
        return Long.toHexString(id);
    }

    /** Returns the value's formatted id or, if any byte is wrong, a text that equals no id. */
    public String identifyValue(ByteString value) {
        ByteBuffer buffer = value.asReadOnlyByteBuffer();
        if (buffer.remaining() >= Long.BYTES) {
            long id = buffer.getLong();
            if (buffer.equals(ByteBuffer.wrap(filler, getFillerOffset(id), getSizeBytes(id) - Long.BYTES))) {
                return formatId(id);
            }
        }
        return "corrupt value of " + value.size() + " bytes";
    }

    private int getSizeBytes(long id) {
        return sizesBytes[(int) (HashCommon.murmurHash3(id) & (SIZE_COUNT - 1))];
    }

    private static int getFillerOffset(long id) {
        return (int) ((HashCommon.murmurHash3(id) >>> 32) & (OFFSET_COUNT - 1));
    }
}
