package io.viewstamp.statemachine.clients;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.codec.KeyWriteResponse;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One client's request numbers and cached results. The result of a put or a successful compare-and-set is stored as its
 * revision: a client's last result stays until its next write, so every young collection would copy one response per
 * active client. Other results are stored encoded, since their objects take up to eight times as much.
 */
final class ClientEntry {
    /** Sizes decide evictions, so they are replicated state and independent of the representation. */
    private static final int RESULT_OVERHEAD_BYTES = 96;

    /** The collector would round a larger array up to a fraction or a multiple of its region size. */
    private static final int CHUNK_BYTES = 16 * 1024;

    private static final int MIN_CAPACITY = 2;
    private static final @Nullable ByteString[] NO_RESULTS = {};

    long lowestPendingNumber = 1;

    /** The results are those of the consecutive request numbers below this one. */
    long nextRequestNumber = 1;

    /** How long the client may retry a request, or 0 if no entry has said so; see {@code ResultEvictor}. */
    long timeoutMillis;

    /** A ring by request number: the revision of a put, the negated one of a compare-and-set, or 0 for any other result. */
    private long[] revisions = new long[MIN_CAPACITY];

    /** Parallel to {@link #revisions}, or empty. */
    private @Nullable ByteString[] otherResults = NO_RESULTS;

    private int resultCount;
    private long resultBytes;

    long getResultBytes() {
        return resultBytes;
    }

    long getFirstResultNumber() {
        return nextRequestNumber - resultCount;
    }

    private int getSlot(long requestNumber) {
        return (int) requestNumber & (revisions.length - 1);
    }

    Response getResult(long requestNumber) {
        try {
            return Response.parseFrom(getEncodedResult(requestNumber));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(
                    "the cached result of request_number=" + requestNumber + " is malformed", e);
        }
    }

    ByteString getEncodedResult(long requestNumber) {
        long revision = revisions[getSlot(requestNumber)];
        return revision == 0
                ? Objects.requireNonNull(otherResults[getSlot(requestNumber)])
                : new KeyWriteResponse(0, Math.abs(revision), revision < 0)
                        .toMessage()
                        .toByteString();
    }

    /** Stores the result of the next request number, and returns the size that it adds. */
    int addResult(Response result) {
        return addEncodedResult(result.toByteString());
    }

    int addEncodedResult(ByteString result) {
        int addedBytes = addElement(0, result.size());
        if (otherResults.length == 0) {
            otherResults = new ByteString[revisions.length];
        }
        otherResults[getSlot(nextRequestNumber - 1)] = result.size() <= CHUNK_BYTES ? result : copyInChunks(result);
        return addedBytes;
    }

    private static ByteString copyInChunks(ByteString bytes) {
        ByteString copy = ByteString.EMPTY;
        for (int offset = 0; offset < bytes.size(); offset += CHUNK_BYTES) {
            ByteString chunk = bytes.substring(offset, Math.min(bytes.size(), offset + CHUNK_BYTES));
            copy = copy.concat(ByteString.copyFrom(chunk.asReadOnlyByteBuffer()));
        }
        return copy;
    }

    int addKeyWriteResult(long revision, boolean isConditional) {
        return addElement(
                isConditional ? -revision : revision, KeyWriteResponse.computeBodySize(revision, isConditional));
    }

    private int addElement(long element, int serializedSize) {
        if (resultCount == revisions.length) {
            resize(2 * revisions.length);
        }
        revisions[getSlot(nextRequestNumber++)] = element;
        resultCount++;
        resultBytes += RESULT_OVERHEAD_BYTES + serializedSize;
        return RESULT_OVERHEAD_BYTES + serializedSize;
    }

    /** Returns the size of the removed result. */
    int removeFirstResult() {
        long number = getFirstResultNumber();
        long revision = revisions[getSlot(number)];
        int removedBytes = RESULT_OVERHEAD_BYTES;
        if (revision == 0) {
            removedBytes += getEncodedResult(number).size();
            otherResults[getSlot(number)] = null;
        } else {
            removedBytes += KeyWriteResponse.computeBodySize(Math.abs(revision), revision < 0);
        }
        resultCount--;
        resultBytes -= removedBytes;
        if (resultCount < revisions.length / 64) {
            resize(revisions.length / 2);
        }
        return removedBytes;
    }

    private void resize(int capacity) {
        long[] oldRevisions = revisions;
        @Nullable ByteString[] oldResults = otherResults;
        revisions = new long[capacity];
        if (oldResults.length > 0) {
            otherResults = new ByteString[capacity];
        }
        for (long number = getFirstResultNumber(); number < nextRequestNumber; number++) {
            int oldSlot = (int) number & (oldRevisions.length - 1);
            revisions[getSlot(number)] = oldRevisions[oldSlot];
            if (oldResults.length > 0) {
                otherResults[getSlot(number)] = oldResults[oldSlot];
            }
        }
    }
}
