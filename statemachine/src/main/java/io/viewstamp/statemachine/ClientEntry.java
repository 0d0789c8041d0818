package io.viewstamp.statemachine;

import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.codec.KeyWriteResponse;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One client's request numbers and cached results. The result of a put or a successful compare-and-set is stored as its
 * revision: a client's last result stays until its next write, so every young collection would copy one response per
 * active client.
 */
final class ClientEntry {
    /** Sizes decide evictions, so they are replicated state and independent of the representation. */
    private static final int RESULT_OVERHEAD_BYTES = 96;

    private static final int MIN_CAPACITY = 2;
    private static final @Nullable Response[] NO_RESULTS = {};

    long lowestPendingNumber = 1;

    /** The results are those of the consecutive request numbers below this one. */
    long nextRequestNumber = 1;

    /** A ring by request number: the revision of a put, the negated one of a compare-and-set, or 0 for any other result. */
    private long[] revisions = new long[MIN_CAPACITY];

    /** Parallel to {@link #revisions}, or empty. */
    private @Nullable Response[] otherResults = NO_RESULTS;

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
        long revision = revisions[getSlot(requestNumber)];
        return revision == 0
                ? Objects.requireNonNull(otherResults[getSlot(requestNumber)])
                : new KeyWriteResponse(0, Math.abs(revision), revision < 0).toMessage();
    }

    /** Stores the result of the next request number, and returns the size that it adds. */
    int addResult(Response result) {
        int addedBytes = addElement(0, result.getSerializedSize());
        if (otherResults.length == 0) {
            otherResults = new Response[revisions.length];
        }
        otherResults[getSlot(nextRequestNumber - 1)] = result;
        return addedBytes;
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
            removedBytes += getResult(number).getSerializedSize();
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
        @Nullable Response[] oldResults = otherResults;
        revisions = new long[capacity];
        if (oldResults.length > 0) {
            otherResults = new Response[capacity];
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
