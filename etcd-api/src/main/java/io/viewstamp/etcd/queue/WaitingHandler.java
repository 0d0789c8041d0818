package io.viewstamp.etcd.queue;

import io.viewstamp.client.CompactedException;
import io.viewstamp.client.QuotaExceededException;
import io.viewstamp.client.StreamListener;
import io.viewstamp.client.UnavailableException;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.Watch;
import io.viewstamp.etcd.call.CallHandler;
import io.viewstamp.etcd.call.EtcdCall;
import io.viewstamp.etcd.keyspace.Futures;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.protocol.FailureReason;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.WatchRequest;
import io.viewstamp.protocol.WatchResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A call that alternates between reading keys and waiting for them to change. It outlasts failovers. */
abstract class WaitingHandler<Q, R> extends CallHandler<Q, R> {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    final Keyspace keyspace;
    private final List<CompletableFuture<Watch>> watches = new ArrayList<>(2);

    /** Identifies the current wait, so that the callbacks of earlier ones do nothing. */
    private long waitNumber;

    /** The argument of {@link #readState} after a transient failure, unless that revision is compacted. */
    long retryRevision;

    /** A member has accepted a watch of this call. */
    boolean hasWatched;

    WaitingHandler(EtcdCall<R> call, Keyspace keyspace) {
        super(call);
        this.keyspace = keyspace;
    }

    /** Reads the state after the change at {@code changeRevision}; with 0, the current state. */
    abstract void readState(long changeRevision);

    final void continueOrRetry(CompletableFuture<Response> read, Consumer<Response> action) {
        Futures.onCompletion(
                read,
                response -> {
                    if (!isEnded()) {
                        action.accept(response);
                    }
                },
                this::retryOrFail);
    }

    /** Calls {@link #readState} once, after the first event of any request. */
    final void waitForChange(List<WatchRequest.Builder> requests) {
        long number = waitNumber;
        StreamListener<WatchResponse> listener = new StreamListener<>() {
            @Override
            public void onMessage(WatchResponse response) {
                hasWatched = true;
                if (number == waitNumber && response.getEventsCount() > 0) {
                    stopWaiting();
                    readState(response.getEvents(0).getKeyValue().getModRevision());
                }
            }

            @Override
            public void onError(ViewstampException error) {
                onWatchFailure(number, error);
            }
        };
        for (WatchRequest.Builder request : requests) {
            if (number == waitNumber) {
                CompletableFuture<Watch> watch = keyspace.watch(request, listener);
                watches.add(watch);
                Futures.onCompletion(watch, _ -> {}, error -> onWatchFailure(number, error));
            }
        }
    }

    @Override
    protected void onEnd(boolean isSuccessful) {
        stopWaiting();
    }

    private void onWatchFailure(long number, Throwable error) {
        if (number == waitNumber) {
            stopWaiting();
            retryOrFail(error);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task checks whether it is still needed.
    private void retryOrFail(Throwable error) {
        if (error instanceof UnavailableException
                || error instanceof CompactedException
                || (error instanceof QuotaExceededException shortage
                        && shortage.getFailure().getReason() != FailureReason.CLIENT_LIMITED)) {
            keyspace.schedule(
                    () -> {
                        if (!isEnded()) {
                            readState(error instanceof CompactedException ? 0 : retryRevision);
                        }
                    },
                    RETRY_DELAY);
        } else {
            failCall(error);
        }
    }

    private void stopWaiting() {
        waitNumber++;
        watches.forEach(watch -> Futures.onCompletion(watch, Watch::close, _ -> {}));
        watches.clear();
    }
}
