package io.viewstamp.statemachine.codec;

import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.Response;
import java.util.Arrays;

/** The response to a {@link ClientRequest.Get}, which is encoded directly from the key's record. */
final class GetResponse extends ClientResponse {
    private final long revision;
    private final byte[] source;
    private final int recordStart;
    private final int recordEnd;
    private final boolean isSourceReused;
    private final int keyValueSize;
    private final int rangeSize;

    /** The range of {@code source} is empty for an absent key. */
    GetResponse(long id, long revision, byte[] source, int recordStart, int recordEnd, boolean isSourceReused) {
        super(id);
        this.revision = revision;
        this.source = source;
        this.recordStart = recordStart;
        this.recordEnd = recordEnd;
        this.isSourceReused = isSourceReused;
        keyValueSize = recordStart == recordEnd ? 0 : computeKeyValueSize();
        rangeSize = FieldWriter.computeVarintSize(RangeResponse.REVISION_FIELD_NUMBER, revision)
                + (keyValueSize == 0
                        ? 0
                        : FieldWriter.computeDelimitedSize(RangeResponse.KEY_VALUES_FIELD_NUMBER, keyValueSize));
    }

    private int getKeyLength() {
        return (char) RecordLayout.CHARS.get(source, recordStart + RecordLayout.KEY_LENGTH_OFFSET)
                & RecordLayout.KEY_LENGTH_MASK;
    }

    private long getField(int fieldOffset) {
        return (long) RecordLayout.LONGS.get(source, recordStart + fieldOffset);
    }

    private int computeKeyValueSize() {
        int valueLength = recordEnd - recordStart - RecordLayout.HEADER_BYTES - getKeyLength();
        return FieldWriter.computeDelimitedSize(KeyValue.KEY_FIELD_NUMBER, getKeyLength())
                + (valueLength == 0 ? 0 : FieldWriter.computeDelimitedSize(KeyValue.VALUE_FIELD_NUMBER, valueLength))
                + FieldWriter.computeVarintSize(
                        KeyValue.CREATE_REVISION_FIELD_NUMBER, getField(RecordLayout.CREATE_REVISION_OFFSET))
                + FieldWriter.computeVarintSize(
                        KeyValue.MOD_REVISION_FIELD_NUMBER, getField(RecordLayout.MOD_REVISION_OFFSET))
                + FieldWriter.computeVarintSize(KeyValue.VERSION_FIELD_NUMBER, getField(RecordLayout.VERSION_OFFSET))
                + FieldWriter.computeVarintSize(
                        KeyValue.SESSION_ID_FIELD_NUMBER, getField(RecordLayout.SESSION_ID_OFFSET));
    }

    @Override
    public boolean isRead() {
        return true;
    }

    @Override
    public ClientResponse retain() {
        if (!isSourceReused) {
            return this;
        }
        byte[] record = Arrays.copyOfRange(source, recordStart, recordEnd);
        ClientResponse copy = new GetResponse(getId(), revision, record, 0, record.length, false);
        copy.copyDelays(this);
        return copy;
    }

    @Override
    protected int getContentSize() {
        return FieldWriter.computeVarintSize(Response.ID_FIELD_NUMBER, getId())
                + FieldWriter.computeDelimitedSize(Response.RANGE_FIELD_NUMBER, rangeSize);
    }

    @Override
    protected int writeContent(byte[] buffer) {
        int offset = FieldWriter.writeVarint(buffer, 0, Response.ID_FIELD_NUMBER, getId());
        offset = FieldWriter.writeHeader(buffer, offset, Response.RANGE_FIELD_NUMBER, rangeSize);
        offset = FieldWriter.writeVarint(buffer, offset, RangeResponse.REVISION_FIELD_NUMBER, revision);
        return keyValueSize == 0 ? offset : writeKeyValue(buffer, offset);
    }

    private int writeKeyValue(byte[] buffer, int startOffset) {
        int keyStart = recordStart + RecordLayout.HEADER_BYTES;
        int valueStart = keyStart + getKeyLength();
        int offset = FieldWriter.writeHeader(buffer, startOffset, RangeResponse.KEY_VALUES_FIELD_NUMBER, keyValueSize);
        offset = FieldWriter.writeBytes(
                buffer, offset, KeyValue.KEY_FIELD_NUMBER, source, keyStart, valueStart - keyStart);
        if (valueStart < recordEnd) {
            offset = FieldWriter.writeBytes(
                    buffer, offset, KeyValue.VALUE_FIELD_NUMBER, source, valueStart, recordEnd - valueStart);
        }
        offset = FieldWriter.writeVarint(
                buffer, offset, KeyValue.CREATE_REVISION_FIELD_NUMBER, getField(RecordLayout.CREATE_REVISION_OFFSET));
        offset = FieldWriter.writeVarint(
                buffer, offset, KeyValue.MOD_REVISION_FIELD_NUMBER, getField(RecordLayout.MOD_REVISION_OFFSET));
        offset = FieldWriter.writeVarint(
                buffer, offset, KeyValue.VERSION_FIELD_NUMBER, getField(RecordLayout.VERSION_OFFSET));
        return FieldWriter.writeVarint(
                buffer, offset, KeyValue.SESSION_ID_FIELD_NUMBER, getField(RecordLayout.SESSION_ID_OFFSET));
    }
}
