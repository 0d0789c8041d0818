package io.viewstamp.statemachine;

import com.google.protobuf.CodedOutputStream;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.PutResponse;
import io.viewstamp.protocol.Response;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One client's cached results, oldest first. The result of a plain put is stored as its revision: a client's last
 * result stays until its next write, so every young collection would copy one response per active client.
 */
final class ResultQueue {
    /** Sizes decide evictions, so they are replicated state and independent of the representation. */
    private static final int RESULT_OVERHEAD_BYTES = 96;

    private static final int PUT_BYTES_WITHOUT_REVISION = createPutResult(1).getSerializedSize() - 1;

    /** A put's revision, or a negative key of {@link #otherResults}. Those below {@link #firstIndex} are removed. */
    private final LongArrayList elements = new LongArrayList(2);

    private final Long2ObjectMap<Response> otherResults = new Long2ObjectOpenHashMap<>(1);
    private long lastKey;
    private int firstIndex;
    private long bytes;

    static Response createPutResult(long revision) {
        return Response.newBuilder()
                .setWrite(CommandResult.newBuilder().setRevision(revision).setPut(PutResponse.getDefaultInstance()))
                .build();
    }

    private static int computePutBytes(long revision) {
        return PUT_BYTES_WITHOUT_REVISION + CodedOutputStream.computeInt64SizeNoTag(revision);
    }

    int getCount() {
        return elements.size() - firstIndex;
    }

    long getBytes() {
        return bytes;
    }

    Response get(int index) {
        long element = elements.getLong(firstIndex + index);
        return element > 0 ? createPutResult(element) : otherResults.get(element);
    }

    List<Response> toList() {
        return IntStream.range(0, getCount()).mapToObj(this::get).toList();
    }

    /** Returns the size that the result adds. */
    int addLast(Response result) {
        long revision = result.getWrite().getRevision();
        if (result.getWrite().hasPut() && revision > 0 && result.getSerializedSize() == computePutBytes(revision)) {
            elements.add(revision);
        } else {
            elements.add(--lastKey);
            otherResults.put(lastKey, result);
        }
        int addedBytes = RESULT_OVERHEAD_BYTES + result.getSerializedSize();
        bytes += addedBytes;
        return addedBytes;
    }

    /** Returns the size of the removed result. */
    int removeFirst() {
        long element = elements.getLong(firstIndex++);
        if (firstIndex * 2 >= elements.size()) {
            elements.removeElements(0, firstIndex);
            firstIndex = 0;
        }
        int removedBytes = RESULT_OVERHEAD_BYTES
                + (element > 0
                        ? computePutBytes(element)
                        : otherResults.remove(element).getSerializedSize());
        bytes -= removedBytes;
        return removedBytes;
    }
}
