package io.viewstamp.statemachine.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.util.Arrays;

/**
 * Reads a protobuf message whose fields are in ascending order, each at most once, as protobuf's encoders write them. An
 * absent field has its default value. Any other input makes {@link #isComplete} false, and never throws.
 */
final class FieldReader {
    private final byte[] buffer;
    private int position;
    private int limit;
    private boolean failed;

    FieldReader(byte[] buffer, int offset, int length) {
        this.buffer = buffer;
        this.position = offset;
        this.limit = offset + length;
    }

    int getPosition() {
        return position;
    }

    /** Returns true if the fields that were read are all of the input. */
    boolean isComplete() {
        return !failed && position == limit;
    }

    long readVarint(int fieldNumber) {
        return tryReadTag(fieldNumber, WireFormat.WIRETYPE_VARINT) ? readRawVarint() : 0;
    }

    /** Returns the length of a bytes or message field, whose content then ends at {@link #getPosition}. */
    int skipBytes(int fieldNumber) {
        int length = tryReadTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED) ? readLength() : 0;
        position += length;
        return length;
    }

    byte[] copyBytes(int fieldNumber) {
        int length = skipBytes(fieldNumber);
        return Arrays.copyOfRange(buffer, position - length, position);
    }

    /** Returns a view of the input. */
    ByteString wrapBytes(int fieldNumber) {
        int length = skipBytes(fieldNumber);
        return UnsafeByteOperations.unsafeWrap(buffer, position - length, length);
    }

    String readString(int fieldNumber) {
        ByteString bytes = wrapBytes(fieldNumber);
        failed |= !bytes.isValidUtf8();
        return bytes.toStringUtf8();
    }

    void expectBytes(int fieldNumber, byte[] expected) {
        int length = skipBytes(fieldNumber);
        failed |= !Arrays.equals(buffer, position - length, position, expected, 0, expected.length);
    }

    /** Reads a field that must be present, such as a member of a oneof. */
    long expectVarint(int fieldNumber) {
        failed |= !tryReadTag(fieldNumber, WireFormat.WIRETYPE_VARINT);
        return readRawVarint();
    }

    /** Returns true if the next field is the message {@code fieldNumber}, which must be below 16. */
    boolean hasMessage(int fieldNumber) {
        return position < limit
                && buffer[position] == FieldWriter.createTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    }

    /** Enters a field that must be present, and returns the argument for {@link #exitMessage}. */
    int enterMessage(int fieldNumber) {
        failed |= !tryReadTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        int outerLimit = limit;
        int length = readLength();
        limit = position + length;
        return outerLimit;
    }

    void exitMessage(int outerLimit) {
        failed |= position != limit;
        limit = outerLimit;
    }

    /** Consumes the next tag if it has {@code wireType} and {@code fieldNumber}, which must be below 2,048. */
    private boolean tryReadTag(int fieldNumber, int wireType) {
        int tag = FieldWriter.createTag(fieldNumber, wireType);
        if (tag < 0x80) {
            if (position < limit && buffer[position] == tag) {
                position++;
                return true;
            }
        } else if (position + 1 < limit
                && buffer[position] == (byte) (tag | 0x80)
                && buffer[position + 1] == tag >>> 7) {
            position += 2;
            return true;
        }
        return false;
    }

    private int readLength() {
        long length = readRawVarint();
        if (length < 0 || length > limit - position) {
            failed = true;
            return 0;
        }
        return (int) length;
    }

    private long readRawVarint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE && position < limit; shift += 7) {
            byte next = buffer[position++];
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                // The decoders of protobuf disagree on any other tenth byte.
                failed |= shift == Long.SIZE - 1 && next != 1;
                return value;
            }
        }
        failed = true;
        return 0;
    }
}
