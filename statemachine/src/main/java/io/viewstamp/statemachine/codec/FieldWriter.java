package io.viewstamp.statemachine.codec;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Writes protobuf fields into an array that has space for them. Each method returns the offset after its output. */
final class FieldWriter {
    private FieldWriter() {}

    static int createTag(int fieldNumber, int wireType) {
        return fieldNumber << 3 | wireType;
    }

    static int computeVarintSize(int fieldNumber, long value) {
        return value == 0 ? 0 : CodedOutputStream.computeUInt64Size(fieldNumber, value);
    }

    /** Returns the size of a bytes or message field with {@code length} bytes of content. */
    static int computeDelimitedSize(int fieldNumber, int length) {
        return CodedOutputStream.computeUInt32Size(fieldNumber, length) + length;
    }

    /** Omits the value 0. */
    static int writeVarint(byte[] buffer, int offset, int fieldNumber, long value) {
        return value == 0
                ? offset
                : writeRawVarint(
                        buffer,
                        writeRawVarint(buffer, offset, createTag(fieldNumber, WireFormat.WIRETYPE_VARINT)),
                        value);
    }

    /** Writes what precedes the {@code length} bytes of a bytes or message field. */
    static int writeHeader(byte[] buffer, int offset, int fieldNumber, int length) {
        return writeRawVarint(
                buffer,
                writeRawVarint(buffer, offset, createTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED)),
                length);
    }

    static int writeBytes(byte[] buffer, int offset, int fieldNumber, byte[] source, int sourceOffset, int length) {
        int contentOffset = writeHeader(buffer, offset, fieldNumber, length);
        System.arraycopy(source, sourceOffset, buffer, contentOffset, length);
        return contentOffset + length;
    }

    /** Writes the fields of {@code message}, without a header. */
    static int writeFields(byte[] buffer, int offset, MessageLite message) {
        int length = message.getSerializedSize();
        try {
            message.writeTo(CodedOutputStream.newInstance(buffer, offset, length));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return offset + length;
    }

    private static int writeRawVarint(byte[] buffer, int offset, long value) {
        int position = offset;
        long remainder = value;
        for (; (remainder & ~0x7FL) != 0; remainder >>>= 7) {
            buffer[position++] = (byte) (remainder | 0x80);
        }
        buffer[position] = (byte) remainder;
        return position + 1;
    }
}
