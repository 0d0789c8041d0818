package io.viewstamp.statemachine.codec;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Response;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Response} that is not encoded yet. The group's loop creates it, and the connection's loop encodes it. The
 * frequent kinds are flat objects that are written without protobuf's builders.
 */
public abstract class ClientResponse {
    private final long id;
    private int serverDelayMillis;
    private int queueDelayMillis;

    protected ClientResponse(long id) {
        this.id = id;
    }

    public static ClientResponse fromMessage(Response message) {
        return new General(message);
    }

    public final long getId() {
        return id;
    }

    /** Returns the code of a failure, or null for a result. */
    public @Nullable FailureCode getFailureCode() {
        return null;
    }

    /** Returns true for the result of a request that changes nothing and opens no stream. */
    public boolean isRead() {
        return false;
    }

    /** Returns the number of repeated elements, whose objects take several times their encoded size. */
    public int countElements() {
        return 0;
    }

    /** Adds the delays that the response reports. Call this before the response leaves the loop that created it. */
    public void addDelays(int serverMillis, int queueMillis) {
        serverDelayMillis = serverMillis;
        queueDelayMillis = queueMillis;
    }

    final void copyDelays(ClientResponse other) {
        serverDelayMillis = other.serverDelayMillis;
        queueDelayMillis = other.queueDelayMillis;
    }

    /** Returns an equal response that may be kept after the call that has received this one. */
    public ClientResponse retain() {
        return this;
    }

    public final int getSerializedSize() {
        return getContentSize()
                + FieldWriter.computeVarintSize(Response.SERVER_DELAY_MILLIS_FIELD_NUMBER, serverDelayMillis)
                + FieldWriter.computeVarintSize(Response.QUEUE_DELAY_MILLIS_FIELD_NUMBER, queueDelayMillis);
    }

    /** Writes {@link #getSerializedSize} bytes at offset 0. */
    public final void writeTo(byte[] buffer) {
        writeDelays(buffer, writeContent(buffer));
    }

    /** Returns the offset after the delays. */
    final int writeDelays(byte[] buffer, int startOffset) {
        int offset = FieldWriter.writeVarint(
                buffer, startOffset, Response.SERVER_DELAY_MILLIS_FIELD_NUMBER, serverDelayMillis);
        return FieldWriter.writeVarint(buffer, offset, Response.QUEUE_DELAY_MILLIS_FIELD_NUMBER, queueDelayMillis);
    }

    public final Response toMessage() {
        if (this instanceof General general && serverDelayMillis == 0 && queueDelayMillis == 0) {
            return general.message;
        }
        byte[] encoded = new byte[getSerializedSize()];
        writeTo(encoded);
        try {
            return Response.parseFrom(encoded);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("the response with id=" + id + " is malformed", exception);
        }
    }

    /** Returns the size of the id and the body. */
    protected abstract int getContentSize();

    /** Writes the id and the body at offset 0, and returns their size. */
    protected abstract int writeContent(byte[] buffer);

    private static final class General extends ClientResponse {
        private final Response message;

        General(Response message) {
            super(message.getId());
            this.message = message;
        }

        @Override
        public @Nullable FailureCode getFailureCode() {
            return message.hasFailure() ? message.getFailure().getCode() : null;
        }

        @Override
        public boolean isRead() {
            return switch (message.getBodyCase()) {
                case RANGE,
                        READ_TXN,
                        GET_NAMESPACE_INFO,
                        GET_SESSION,
                        GET_SHARD_SET,
                        LIST_SESSIONS,
                        LIST_SHARD_SETS,
                        GET_SETTINGS,
                        LIST_ELECTIONS -> true;
                case ADMIN ->
                    message.getAdmin().hasStatus() || message.getAdmin().hasNamespaces();
                default -> false;
            };
        }

        @Override
        public int countElements() {
            return ResponseElements.countElements(message);
        }

        /** The response to a forwarded request already has the primary's delays. The last value of a field overrides them. */
        @Override
        public void addDelays(int serverMillis, int queueMillis) {
            super.addDelays(serverMillis, message.getQueueDelayMillis() + queueMillis);
        }

        @Override
        protected int getContentSize() {
            return message.getSerializedSize();
        }

        @Override
        protected int writeContent(byte[] buffer) {
            return FieldWriter.writeFields(buffer, 0, message);
        }
    }
}
