package io.viewstamp.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/**
 * The nesting and the number of objects of an encoded request, measured without allocating those. Two bytes can encode an
 * object of 80, so the encoded size bounds neither. Unknown fields do not count, so the parser must discard them.
 */
public final class MessageShape {
    /** Above that of every valid request, and leaves half of protobuf's limit to the messages that enclose a request. */
    public static final int MAX_DEPTH = 48;

    /** Only valid requests with elements of at least {@link #MIN_ELEMENT_BYTES} have more elements. */
    private static final int MAX_SMALL_ELEMENT_COUNT = 16_384;

    private static final int MIN_ELEMENT_BYTES = 8;
    private static final int ELEMENT_HEAP_BYTES = 96;

    private final int encodedBytes;
    private int elementCount;
    private boolean isTooDeep;

    private MessageShape(int encodedBytes) {
        this.encodedBytes = encodedBytes;
    }

    /** Throws if the bytes are not an encoded message. */
    public static MessageShape measureMessage(Descriptor type, byte[] buffer, int offset, int length)
            throws IOException {
        MessageShape shape = new MessageShape(length);
        shape.readFields(type, CodedInputStream.newInstance(buffer, offset, length), 1);
        return shape;
    }

    private void readFields(Descriptor type, CodedInputStream input, int depth) throws IOException {
        if (depth > MAX_DEPTH) {
            isTooDeep = true;
            input.skipRawBytes(input.getBytesUntilLimit());
        }
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            if (field != null
                    && field.getType() == FieldDescriptor.Type.MESSAGE
                    && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                elementCount++;
                int outerLimit = input.pushLimit(input.readRawVarint32());
                readFields(field.getMessageType(), input, depth + 1);
                input.popLimit(outerLimit);
                continue;
            }
            int startOffset = input.getTotalBytesRead();
            input.skipField(tag);
            if (field != null && field.isRepeated()) {
                elementCount +=
                        1 + (field.isPackable() ? (input.getTotalBytesRead() - startOffset) / MIN_ELEMENT_BYTES : 0);
            }
        }
    }

    public boolean isTooDeep() {
        return isTooDeep;
    }

    /** Returns true if the message is not a valid request, and must not be parsed. */
    public boolean exceedsLimits() {
        return isTooDeep || elementCount > getMaxElementCount();
    }

    private int getMaxElementCount() {
        return Math.max(MAX_SMALL_ELEMENT_COUNT, encodedBytes / MIN_ELEMENT_BYTES);
    }

    public String describeExceededLimit() {
        return isTooDeep
                ? "transaction depth is above the limit: the request nests more than " + MAX_DEPTH + " messages"
                : "element count of the request is " + elementCount + ", above the limit of " + getMaxElementCount();
    }

    public int estimateParsedBytes() {
        return encodedBytes + elementCount * ELEMENT_HEAP_BYTES;
    }
}
