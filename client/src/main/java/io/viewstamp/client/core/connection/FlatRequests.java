package io.viewstamp.client.core.connection;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.viewstamp.protocol.Request;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Encodes the frequent requests without a {@link Request.Builder}, which has a field for every kind of request. */
final class FlatRequests {
    private FlatRequests() {}

    /** Returns the canonical encoding, which nodes decode without protobuf's parser. Requires {@code id} and {@code groupId} not to be 0. */
    static byte[] encode(long id, long groupId, int bodyFieldNumber, MessageLite body, int timeoutMillis) {
        byte[] frame = new byte
                [CodedOutputStream.computeUInt64Size(Request.ID_FIELD_NUMBER, id)
                        + CodedOutputStream.computeUInt64Size(Request.GROUP_ID_FIELD_NUMBER, groupId)
                        + CodedOutputStream.computeMessageSize(bodyFieldNumber, body)
                        + (timeoutMillis == 0
                                ? 0
                                : CodedOutputStream.computeUInt32Size(
                                        Request.TIMEOUT_MILLIS_FIELD_NUMBER, timeoutMillis))];
        CodedOutputStream output = CodedOutputStream.newInstance(frame);
        try {
            output.writeUInt64(Request.ID_FIELD_NUMBER, id);
            output.writeUInt64(Request.GROUP_ID_FIELD_NUMBER, groupId);
            output.writeMessage(bodyFieldNumber, body);
            if (timeoutMillis != 0) {
                output.writeUInt32(Request.TIMEOUT_MILLIS_FIELD_NUMBER, timeoutMillis);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return frame;
    }
}
