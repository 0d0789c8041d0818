package io.viewstamp.statemachine.codec;

import io.viewstamp.protocol.Request;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Gets that one loop has received in one iteration, from any of its connections. As a request, a batch addresses one group.
 * That loop adds the keys, the group's loop adds the records, and the first loop then encodes the responses. Only one loop has the batch at a time.
 * It consists of a few arrays, and can be reused once its result has arrived.
 */
public final class GetBatch implements ClientRequest {
    public static final int MAX_GET_COUNT = 32;

    private static final int MAX_KEY_BYTES = 2048;
    private static final int FIXED_BYTES = 1536;
    private static final long UNANSWERED = -1;
    private static final byte[][] NO_RECORDS = {};

    // Element i + 1 is the end of get i.
    private final int[] keyOffsets = new int[MAX_GET_COUNT + 1];
    private final int[] recordOffsets = new int[MAX_GET_COUNT + 1];

    private final long[] revisions = new long[MAX_GET_COUNT];

    private byte[] keyBytes = new byte[128];
    private byte[] recordBytes = {};

    /** The records that are not copied to {@link #recordBytes}; empty if there are none. */
    private byte[] @Nullable [] sharedRecords = NO_RECORDS;

    private long id;
    private long groupId;
    private int timeoutMillis;
    private int getCount;

    public void reset(long newId, long newGroupId) {
        id = newId;
        groupId = newGroupId;
        getCount = 0;
        sharedRecords = NO_RECORDS;
    }

    /** Returns the index of {@code get}. The batch has the longest timeout of its gets. */
    public int addGet(Get get) {
        int offset = keyOffsets[getCount];
        if (offset + get.key().length > keyBytes.length) {
            keyBytes = growBuffer(keyBytes, offset + get.key().length);
        }
        System.arraycopy(get.key(), 0, keyBytes, offset, get.key().length);
        keyOffsets[getCount + 1] = offset + get.key().length;
        // The subtraction makes 0, which stands for no limit, the highest value.
        if (getCount == 0 || Integer.compareUnsigned(get.timeoutMillis() - 1, timeoutMillis - 1) > 0) {
            timeoutMillis = get.timeoutMillis();
        }
        return getCount++;
    }

    private static byte[] growBuffer(byte[] buffer, int minLength) {
        return Arrays.copyOf(buffer, Math.max(minLength, buffer.length * 3 / 2));
    }

    public int getSize() {
        return getCount;
    }

    public boolean isFull() {
        return getCount == MAX_GET_COUNT || keyOffsets[getCount] >= MAX_KEY_BYTES;
    }

    public int estimateHeapBytes() {
        return FIXED_BYTES + keyBytes.length + recordBytes.length;
    }

    public byte[] getKeyBytes() {
        return keyBytes;
    }

    /** Returns the start of key {@code index} in {@link #getKeyBytes}, which is also the end of the previous key. */
    public int getKeyOffset(int index) {
        return keyOffsets[index];
    }

    /** Must be called for each index in ascending order, with null for an absent key. */
    public void setRecord(int index, byte @Nullable [] record, long revision) {
        revisions[index] = revision;
        int offset = recordOffsets[index];
        if (record != null && record.length <= RecordLayout.MAX_MUTABLE_BYTES) {
            if (offset + record.length > recordBytes.length) {
                recordBytes = growBuffer(recordBytes, offset + record.length);
            }
            System.arraycopy(record, 0, recordBytes, offset, record.length);
            offset += record.length;
        } else if (record != null) {
            sharedRecords = sharedRecords.length == 0 ? new byte[MAX_GET_COUNT][] : sharedRecords;
            sharedRecords[index] = record;
        }
        recordOffsets[index + 1] = offset;
    }

    /** Replaces the call of {@link #setRecord} for a get that must be sent again. */
    public void setUnanswered(int index) {
        setRecord(index, null, UNANSWERED);
    }

    public boolean isAnswered(int index) {
        return revisions[index] != UNANSWERED;
    }

    /** Returns the get at {@code index}, with the batch's timeout. */
    public Get copyGet(int index, long requestId, long requestGroupId) {
        byte[] key = Arrays.copyOfRange(keyBytes, keyOffsets[index], keyOffsets[index + 1]);
        return new Get(requestId, requestGroupId, timeoutMillis, key);
    }

    /** Returns the response to the batch itself, once it has all its records. */
    public Result createResult() {
        return new Result();
    }

    @Override
    public long id() {
        return id;
    }

    @Override
    public long groupId() {
        return groupId;
    }

    @Override
    public int timeoutMillis() {
        return timeoutMillis;
    }

    @Override
    public Request.BodyCase getBodyCase() {
        return Request.BodyCase.RANGE;
    }

    @Override
    public Request toMessage() {
        throw newEncodingException();
    }

    private static UnsupportedOperationException newEncodingException() {
        return new UnsupportedOperationException("a batch of gets never leaves its node, and has no encoding");
    }

    /** The records of the batch. */
    public final class Result extends ClientResponse {
        private Result() {
            super(id);
        }

        public long getGroupId() {
            return groupId;
        }

        /** Returns a response that is valid until the next {@link #reset}, unless it is retained. */
        public ClientResponse createResponse(int index, long requestId) {
            long revision = revisions[index];
            byte[] shared = sharedRecords.length == 0 ? null : sharedRecords[index];
            ClientResponse response = shared == null
                    ? new GetResponse(
                            requestId, revision, recordBytes, recordOffsets[index], recordOffsets[index + 1], true)
                    : new GetResponse(requestId, revision, shared, 0, shared.length, false);
            response.copyDelays(this);
            return response;
        }

        @Override
        protected int getContentSize() {
            throw newEncodingException();
        }

        @Override
        protected int writeContent(byte[] buffer) {
            throw newEncodingException();
        }
    }
}
