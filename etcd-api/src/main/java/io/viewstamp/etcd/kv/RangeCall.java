package io.viewstamp.etcd.kv;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.viewstamp.etcd.call.ChunkMarshaller;
import io.viewstamp.etcd.keyspace.Futures;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * One Range call. etcd returns a whole range at once, whereas the namespace returns pages. Those after the first are kept
 * encoded: as objects, small keys would take five times the memory, and the collector would copy each.
 */
public final class RangeCall {
    /** Leaves a margin to the 2 GiB of a protobuf message. */
    private static final long MAX_MESSAGE_BYTES = 1L << 30;

    /** The objects of such a page rarely outlive a collection. */
    static final int PAGE_KEY_COUNT = 4096;

    /** The objects that hold one key of the first page. */
    private static final long KEY_OVERHEAD_BYTES = 150;

    /** The field names and numbers of one key in JSON. */
    private static final long JSON_KEY_OVERHEAD_BYTES = 160;

    private final Keyspace keyspace;
    private final RangeRequest request;
    private final long maxPageBytes;
    private final boolean isJson;
    private final LongConsumer reserveBytes;
    private final Etcd.RangeResponse.Builder response = Etcd.RangeResponse.newBuilder();
    private final List<ByteString> encodedPages = new ArrayList<>(0);
    private final long startNanos = System.nanoTime();
    private long receivedKeyCount;
    private long receivedBytes;

    /**
     * @param budgetBytes the node's buffer budget, half of which a response with a limit may take
     * @param isJson the budget must also hold the response as JSON text
     * @param reserveBytes receives the growing heap size of the response, and throws to end the read
     */
    public RangeCall(
            Keyspace keyspace,
            Etcd.RangeRequest etcdRequest,
            long budgetBytes,
            boolean isJson,
            LongConsumer reserveBytes) {
        RangeRequest.Builder range = NativeRequests.toRange(etcdRequest);
        // Only in key order does the last key of a page determine the next page.
        this.request = range.setRequireComplete(range.getSortTarget() != RangeRequest.SortTarget.KEY)
                .build();
        this.keyspace = keyspace;
        this.maxPageBytes = Math.min(budgetBytes / 2, MAX_MESSAGE_BYTES);
        this.isJson = isJson;
        this.reserveBytes = reserveBytes;
    }

    public CompletableFuture<Etcd.RangeResponse> readRange() {
        // A client that lists at a chosen revision, as make-mirror does, may watch from it minutes later.
        boolean pinsRevision =
                request.getRevision() != 0 && !request.getRangeEnd().isEmpty();
        return readPage(request.toBuilder().setPinRevision(pinsRevision)).thenCompose(page -> {
            response.setHeader(keyspace.createHeader(page.getRevision())).setCount(page.getCount());
            addKeys(page, response);
            return request.getRevision() == 0
                    ? Futures.recoverFrom(readPagesAfter(page), FailureCode.COMPACTED, this::restartRead)
                    : readPagesAfter(page);
        });
    }

    /** A compaction has removed the revision of the first page, which the client did not choose. */
    private CompletableFuture<Etcd.RangeResponse> restartRead() {
        if (System.nanoTime() - startNanos > Keyspace.TIMEOUT.toNanos()) {
            throw Status.UNAVAILABLE
                    .withDescription("compactions have interrupted each attempt to read the range; read fewer keys")
                    .asRuntimeException();
        }
        response.clear();
        encodedPages.clear();
        receivedKeyCount = 0;
        receivedBytes = 0;
        return readRange();
    }

    private CompletableFuture<RangeResponse> readPage(RangeRequest.Builder range) {
        if (!request.getRequireComplete() && !request.getRangeEnd().isEmpty()) {
            long remainingKeyCount = request.getLimit() == 0 ? Long.MAX_VALUE : request.getLimit() - receivedKeyCount;
            range.setLimit(Math.min(PAGE_KEY_COUNT, remainingKeyCount));
        }
        return keyspace.readAfterReleases(Request.newBuilder().setRange(range)).thenApply(Response::getRange);
    }

    private void addKeys(RangeResponse page, Etcd.RangeResponse.Builder target) {
        page.getKeyValuesList().forEach(keyValue -> target.addKvs(EtcdResponses.toKeyValue(keyValue)));
        receivedKeyCount += page.getKeyValuesCount();
    }

    private CompletableFuture<Etcd.RangeResponse> readPagesAfter(RangeResponse page) {
        if (!page.getMore() || receivedKeyCount == request.getLimit()) {
            return finishResponse(page);
        }
        receivedBytes += page.getSerializedSize();
        // A client that sets a limit reads in pages and follows the flag "more". Any other would ignore the flag.
        if (request.getLimit() > 0 && estimateBytesWithNextPage(page) > maxPageBytes) {
            return finishResponse(page);
        }
        if (receivedBytes > MAX_MESSAGE_BYTES) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription("the range exceeds " + MAX_MESSAGE_BYTES + " bytes; read it in pages with a limit")
                    .asRuntimeException();
        }
        reserveBytes.accept(receivedBytes + response.getKvsCount() * KEY_OVERHEAD_BYTES);
        return readPage(createNextRequest(page)).thenCompose(nextPage -> {
            Etcd.RangeResponse.Builder chunk = Etcd.RangeResponse.newBuilder();
            addKeys(nextPage, chunk);
            encodedPages.add(chunk.build().toByteString());
            return readPagesAfter(nextPage);
        });
    }

    /** Assumes that the next page is as large as {@code lastPage}. Base64 takes 4 bytes for 3. */
    private long estimateBytesWithNextPage(RangeResponse lastPage) {
        long messageBytes = receivedBytes + lastPage.getSerializedSize();
        long keyCount = receivedKeyCount + lastPage.getKeyValuesCount();
        return messageBytes + (isJson ? messageBytes * 4 / 3 + keyCount * JSON_KEY_OVERHEAD_BYTES : 0);
    }

    private CompletableFuture<Etcd.RangeResponse> finishResponse(RangeResponse lastPage) {
        return CompletableFuture.completedFuture(response.setMore(lastPage.getMore())
                .setUnknownFields(ChunkMarshaller.wrapChunks(encodedPages))
                .build());
    }

    private RangeRequest.Builder createNextRequest(RangeResponse page) {
        ByteString lastKey = page.getKeyValues(page.getKeyValuesCount() - 1).getKey();
        RangeRequest.Builder next = request.toBuilder()
                .setWithCount(false)
                .setRevision(request.getRevision() == 0 ? response.getHeader().getRevision() : request.getRevision());
        return request.getDescending() ? next.setRangeEnd(lastKey) : next.setKey(lastKey.concat(KeyCalls.ZERO_BYTE));
    }
}
