package io.viewstamp.statemachine;

import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.codec.ClientResponse;
import io.viewstamp.statemachine.codec.FieldWriter;
import org.jspecify.annotations.Nullable;

/** The response to a {@link ClientRequest.Get}, which is encoded directly from the key's record. */
final class GetResponse extends ClientResponse {
    private final long revision;
    private final byte @Nullable [] record;
    private final int keyValueSize;
    private final int rangeSize;

    /** @param record must not change any more; null for an absent key */
    GetResponse(long id, long revision, byte @Nullable [] record) {
        super(id);
        this.revision = revision;
        this.record = record;
        keyValueSize = record == null ? 0 : Records.computeKeyValueSize(record);
        rangeSize = FieldWriter.computeVarintSize(RangeResponse.REVISION_FIELD_NUMBER, revision)
                + (record == null
                        ? 0
                        : FieldWriter.computeDelimitedSize(RangeResponse.KEY_VALUES_FIELD_NUMBER, keyValueSize));
    }

    @Override
    public boolean isKeyRead() {
        return true;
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
        if (record == null) {
            return offset;
        }
        offset = FieldWriter.writeHeader(buffer, offset, RangeResponse.KEY_VALUES_FIELD_NUMBER, keyValueSize);
        return Records.writeKeyValue(record, buffer, offset);
    }
}
