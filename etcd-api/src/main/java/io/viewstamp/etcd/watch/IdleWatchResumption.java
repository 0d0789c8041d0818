package io.viewstamp.etcd.watch;

import io.viewstamp.client.CompactedException;
import io.viewstamp.client.StreamListener;
import io.viewstamp.client.Watch;
import io.viewstamp.etcd.keyspace.Futures;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.protocol.CompactedChanges;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.WatchRequest;
import io.viewstamp.protocol.WatchResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Opens a watch whose start revision may have been compacted automatically. An etcd client resumes after its last event,
 * however old that is, so the watch skips the compacted revisions if its keys provably did not change in them.
 */
final class IdleWatchResumption {
    /** Another compaction can overtake an attempt. */
    private static final int MAX_ATTEMPT_COUNT = 20;

    private final Keyspace keyspace;
    private final WatchRequest.Builder request;
    private final StreamListener<WatchResponse> listener;
    private final Consumer<KeyValue> initialPutConsumer;
    private int attemptCount;

    /** @param initialPutConsumer receives a compacted put at the start revision, before the watch is opened */
    IdleWatchResumption(
            Keyspace keyspace,
            WatchRequest.Builder request,
            StreamListener<WatchResponse> listener,
            Consumer<KeyValue> initialPutConsumer) {
        this.keyspace = keyspace;
        this.request = request;
        this.listener = listener;
        this.initialPutConsumer = initialPutConsumer;
    }

    CompletableFuture<Watch> openWatch() {
        return keyspace.watch(request, listener)
                .exceptionallyCompose(error -> Futures.unwrapError(error) instanceof CompactedException compaction
                                && isDescribed(compaction)
                                && ++attemptCount <= MAX_ATTEMPT_COUNT
                        ? skipCompactedRevisions(compaction)
                        : CompletableFuture.failedFuture(error));
    }

    private boolean isDescribed(CompactedException compaction) {
        long describedRevision = compaction.getFailure().getCompactedChanges().getStartRevision();
        return describedRevision != 0 && describedRevision <= request.getStartRevision();
    }

    private CompletableFuture<Watch> skipCompactedRevisions(CompactedException compaction) {
        long compactRevision = compaction.getFailure().getCompactRevision();
        RangeRequest.Builder changedKeys = RangeRequest.newBuilder()
                .setKey(request.getKey())
                .setRangeEnd(request.getRangeEnd())
                .setRevision(compactRevision)
                .setMinModRevision(request.getRangeEnd().isEmpty() ? 0 : request.getStartRevision())
                .setLimit(1);
        CompletableFuture<Boolean> mayContinue = keyspace.read(
                        Request.newBuilder().setRange(changedKeys))
                .thenApply(response -> {
                    boolean isRecovered =
                            recoverEvents(compaction.getFailure().getCompactedChanges(), response.getRange());
                    request.setStartRevision(compactRevision + 1);
                    return isRecovered;
                });
        return Futures.recoverFrom(mayContinue, FailureCode.COMPACTED, () -> CompletableFuture.completedFuture(true))
                .thenCompose(continues -> continues ? openWatch() : CompletableFuture.failedFuture(compaction));
    }

    /** Returns true if the compacted revisions had no event, or only one that has now been passed on. */
    private boolean recoverEvents(CompactedChanges changes, RangeResponse keys) {
        long startRevision = request.getStartRevision();
        KeyValue first = keys.getKeyValuesCount() == 0 ? null : keys.getKeyValues(0);
        boolean hasExistedThroughout =
                request.getRangeEnd().isEmpty() && first != null && first.getCreateRevision() <= startRevision;
        if (!hasExistedThroughout && changes.getMaxDeletionRevision() >= startRevision) {
            return false;
        }
        if (first == null || first.getModRevision() < startRevision || request.getExcludePuts()) {
            return true;
        }
        // A client that has had no event resumes at the revision of its watch's creation, not after it.
        boolean isOnlyEvent = first.getModRevision() == startRevision && !keys.getMore();
        boolean needsCompactedValue = request.getWithPrevious() && first.getVersion() > 1;
        if (!isOnlyEvent || needsCompactedValue) {
            return false;
        }
        initialPutConsumer.accept(first);
        return true;
    }
}
