package io.viewstamp.statemachine.codec;

import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.PutResponse;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.TxnOperationResult;
import io.viewstamp.protocol.TxnResponse;

/** The response to a {@link KeyWrite} that has changed its key. */
public final class KeyWriteResponse extends ClientResponse {
    private static final int EMPTY_FIELD_BYTES = 2;

    /** What follows the revision in the response of a successful compare-and-set. */
    private static final byte[] TXN_SUFFIX = TxnResponse.newBuilder()
            .setSucceeded(true)
            .addResults(TxnOperationResult.newBuilder().setPut(PutResponse.getDefaultInstance()))
            .build()
            .toByteArray();

    private final long revision;
    private final boolean isConditional;

    public KeyWriteResponse(long id, long revision, boolean isConditional) {
        super(id);
        this.revision = revision;
        this.isConditional = isConditional;
    }

    /** Returns the size of the response without its id. */
    public static int computeBodySize(long revision, boolean isConditional) {
        return FieldWriter.computeDelimitedSize(
                Response.WRITE_FIELD_NUMBER, computeResultSize(revision, isConditional));
    }

    private static int computeResultSize(long revision, boolean isConditional) {
        return FieldWriter.computeVarintSize(CommandResult.REVISION_FIELD_NUMBER, revision)
                + (isConditional
                        ? FieldWriter.computeDelimitedSize(CommandResult.TXN_FIELD_NUMBER, computeTxnSize(revision))
                        : EMPTY_FIELD_BYTES);
    }

    private static int computeTxnSize(long revision) {
        return FieldWriter.computeVarintSize(TxnResponse.REVISION_FIELD_NUMBER, revision) + TXN_SUFFIX.length;
    }

    @Override
    protected int getContentSize() {
        return FieldWriter.computeVarintSize(Response.ID_FIELD_NUMBER, getId())
                + computeBodySize(revision, isConditional);
    }

    @Override
    protected int writeContent(byte[] buffer) {
        int offset = FieldWriter.writeVarint(buffer, 0, Response.ID_FIELD_NUMBER, getId());
        offset = FieldWriter.writeHeader(
                buffer, offset, Response.WRITE_FIELD_NUMBER, computeResultSize(revision, isConditional));
        offset = FieldWriter.writeVarint(buffer, offset, CommandResult.REVISION_FIELD_NUMBER, revision);
        if (!isConditional) {
            return FieldWriter.writeHeader(buffer, offset, CommandResult.PUT_FIELD_NUMBER, 0);
        }
        offset = FieldWriter.writeHeader(buffer, offset, CommandResult.TXN_FIELD_NUMBER, computeTxnSize(revision));
        offset = FieldWriter.writeVarint(buffer, offset, TxnResponse.REVISION_FIELD_NUMBER, revision);
        System.arraycopy(TXN_SUFFIX, 0, buffer, offset, TXN_SUFFIX.length);
        return offset + TXN_SUFFIX.length;
    }
}
