package io.viewstamp.storage;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** CRC-32C helpers. A byte sequence is sealed if it ends with the little-endian checksum of the bytes before it. */
@SuppressWarnings("ByteBufferBackingArray")
final class Checksums {
    static final int SEAL_SIZE_BYTES = Integer.BYTES;

    /** The checksum of every sealed sequence, so a reader need not know where the sequence ends. */
    private static final int RESIDUE = 0x48674BC7;

    private Checksums() {}

    static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    static byte[] createSeal(CRC32C checksum) {
        return ByteBuffer.allocate(SEAL_SIZE_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt((int) checksum.getValue())
                .array();
    }

    /** Appends the seal of the bytes before the position of a big-endian heap buffer. */
    static void appendSeal(ByteBuffer buffer) {
        buffer.putInt(Integer.reverseBytes(computeChecksum(buffer.array(), 0, buffer.position())));
    }

    static boolean isSealed(CRC32C checksum) {
        return (int) checksum.getValue() == RESIDUE;
    }

    static boolean isSealed(byte[] bytes, int offset, int length) {
        return computeChecksum(bytes, offset, length) == RESIDUE;
    }
}
