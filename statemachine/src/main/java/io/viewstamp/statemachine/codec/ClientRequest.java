package io.viewstamp.statemachine.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * A decoded {@link Request}. The frequent kinds are flat objects that are read from the frame without protobuf's parser;
 * see journal/decisions/flat-requests.md. The kind depends on the message, and not on how its sender has encoded it.
 */
public sealed interface ClientRequest
        permits ClientRequest.Get, ClientRequest.Put, ClientRequest.NotedRenewal, ClientRequest.General, GetBatch {
    long id();

    long groupId();

    int timeoutMillis();

    default long releaseBarrier() {
        return 0;
    }

    default long releaseTicket() {
        return 0;
    }

    default long confirmedRevision() {
        return 0;
    }

    Request.BodyCase getBodyCase();

    /** Is free only for a {@link General} request. */
    Request toMessage();

    /** Keeps no reference to {@code buffer}. Discards unknown fields, whose size and nesting no validation bounds. */
    static ClientRequest decode(byte[] buffer, int offset, int length) throws InvalidProtocolBufferException {
        ClientRequest request = tryDecodeFlat(buffer, offset, length);
        return request != null
                ? request
                : fromMessage(DiscardUnknownFieldsParser.wrap(Request.parser()).parseFrom(buffer, offset, length));
    }

    static ClientRequest fromMessage(Request message) {
        ClientRequest request = null;
        if ((message.hasRange() && message.getRange().getRangeEnd().isEmpty())
                || KeyWrite.mayRepresent(message.getWrite().getCommand())) {
            byte[] canonical = message.toByteArray();
            request = tryDecodeFlat(canonical, 0, canonical.length);
        }
        return request != null ? request : new General(message);
    }

    /** Returns the result of {@link #decode} for the canonical encoding of a flat request, and otherwise null. */
    static @Nullable ClientRequest tryDecodeFlat(byte[] buffer, int offset, int length) {
        FieldReader reader = new FieldReader(buffer, offset, length);
        long id = reader.readVarint(Request.ID_FIELD_NUMBER);
        long groupId = reader.readVarint(Request.GROUP_ID_FIELD_NUMBER);
        if (reader.hasMessage(Request.RANGE_FIELD_NUMBER)) {
            int requestLimit = reader.enterMessage(Request.RANGE_FIELD_NUMBER);
            byte[] key = reader.copyBytes(RangeRequest.KEY_FIELD_NUMBER);
            reader.exitMessage(requestLimit);
            int timeoutMillis = (int) reader.readVarint(Request.TIMEOUT_MILLIS_FIELD_NUMBER);
            return reader.isComplete() && key.length > 0 && key.length <= Limits.MAX_KEY_BYTES
                    ? new Get(id, groupId, timeoutMillis, key)
                    : null;
        }
        int writeLength = reader.skipBytes(Request.WRITE_FIELD_NUMBER);
        int writeOffset = reader.getPosition() - writeLength;
        int timeoutMillis = (int) reader.readVarint(Request.TIMEOUT_MILLIS_FIELD_NUMBER);
        long releaseBarrier = reader.readVarint(Request.RELEASE_BARRIER_FIELD_NUMBER);
        long confirmedRevision = reader.readVarint(Request.CONFIRMED_REVISION_FIELD_NUMBER);
        KeyWrite write =
                reader.isComplete() ? KeyWrite.tryDecode(LogEntries.wrapWrite(buffer, writeOffset, writeLength)) : null;
        return write == null ? null : new Put(id, groupId, timeoutMillis, releaseBarrier, confirmedRevision, write);
    }

    /** A range request with no field but a valid key. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared for equality.
    record Get(long id, long groupId, int timeoutMillis, byte[] key) implements ClientRequest {
        @Override
        public Request.BodyCase getBodyCase() {
            return Request.BodyCase.RANGE;
        }

        @Override
        public Request toMessage() {
            return createBuilder(this)
                    .setRange(RangeRequest.newBuilder().setKey(ByteString.copyFrom(key)))
                    .build();
        }
    }

    /** A put, a compare-and-set or a fenced write. */
    record Put(long id, long groupId, int timeoutMillis, long releaseBarrier, long confirmedRevision, KeyWrite write)
            implements ClientRequest {
        @Override
        public Request.BodyCase getBodyCase() {
            return Request.BodyCase.WRITE;
        }

        @Override
        public Request toMessage() {
            return createBuilder(this)
                    .setWrite(LogEntries.decode(write.entry()).getWrite())
                    .build();
        }
    }

    /** A forwarded renewal that its backup has recorded. That backup and the primary form a quorum. */
    record NotedRenewal(long id, long groupId, int timeoutMillis, Request message) implements ClientRequest {
        public NotedRenewal(Request message) {
            this(message.getId(), message.getGroupId(), message.getTimeoutMillis(), message);
        }

        @Override
        public Request.BodyCase getBodyCase() {
            return Request.BodyCase.RENEW_SESSIONS;
        }

        @Override
        public Request toMessage() {
            return message;
        }
    }

    /** Any other request. */
    record General(Request message) implements ClientRequest {
        @Override
        public long id() {
            return message.getId();
        }

        @Override
        public long groupId() {
            return message.getGroupId();
        }

        @Override
        public int timeoutMillis() {
            return message.getTimeoutMillis();
        }

        @Override
        public long releaseBarrier() {
            return message.getReleaseBarrier();
        }

        @Override
        public long releaseTicket() {
            return message.getReleaseTicket();
        }

        @Override
        public long confirmedRevision() {
            return message.getConfirmedRevision();
        }

        @Override
        public Request.BodyCase getBodyCase() {
            return message.getBodyCase();
        }

        @Override
        public Request toMessage() {
            return message;
        }
    }

    private static Request.Builder createBuilder(ClientRequest request) {
        return Request.newBuilder()
                .setId(request.id())
                .setGroupId(request.groupId())
                .setTimeoutMillis(request.timeoutMillis())
                .setReleaseBarrier(request.releaseBarrier())
                .setConfirmedRevision(request.confirmedRevision());
    }
}
