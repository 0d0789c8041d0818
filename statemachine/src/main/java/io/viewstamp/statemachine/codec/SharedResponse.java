package io.viewstamp.statemachine.codec;

import com.google.protobuf.MessageLite;
import io.viewstamp.protocol.Response;

/**
 * A response of a stream. Its body consists of a few fields for this receiver, followed by encoded fields that all receivers
 * share.
 */
public final class SharedResponse extends ClientResponse {
    private final int bodyFieldNumber;
    private final MessageLite ownFields;
    private final byte[] sharedFields;

    /** {@code sharedFields} is an encoded message of the type of {@code ownFields}, and must never change. */
    public SharedResponse(long id, int bodyFieldNumber, MessageLite ownFields, byte[] sharedFields) {
        super(id);
        this.bodyFieldNumber = bodyFieldNumber;
        this.ownFields = ownFields;
        this.sharedFields = sharedFields;
    }

    public byte[] getSharedFields() {
        return sharedFields;
    }

    /** Writes the part of the frame that precedes {@link #getSharedFields} at offset 0, and returns its size. */
    public int writePrefix(byte[] buffer) {
        return writeOwnFields(buffer, writeDelays(buffer, 0));
    }

    private int getBodySize() {
        return ownFields.getSerializedSize() + sharedFields.length;
    }

    private int writeOwnFields(byte[] buffer, int startOffset) {
        int offset = FieldWriter.writeVarint(buffer, startOffset, Response.ID_FIELD_NUMBER, getId());
        return FieldWriter.writeFields(
                buffer, FieldWriter.writeHeader(buffer, offset, bodyFieldNumber, getBodySize()), ownFields);
    }

    @Override
    protected int getContentSize() {
        return FieldWriter.computeVarintSize(Response.ID_FIELD_NUMBER, getId())
                + FieldWriter.computeDelimitedSize(bodyFieldNumber, getBodySize());
    }

    @Override
    protected int writeContent(byte[] buffer) {
        int offset = writeOwnFields(buffer, 0);
        System.arraycopy(sharedFields, 0, buffer, offset, sharedFields.length);
        return offset + sharedFields.length;
    }
}
