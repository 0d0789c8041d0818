package io.viewstamp.testkit.load;

import com.google.protobuf.ByteString;
import io.viewstamp.testkit.driver.DriverNamespace;
import io.viewstamp.testkit.history.Call;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.Result;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One worker's prefix watch. It records every event, and starts a new watch if this one ends. */
final class Watcher implements DriverNamespace.WatchListener {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final LoopContext context;
    private final String clientName;
    private final String namespace;
    private final DriverNamespace target;
    private final String prefix;

    private DriverNamespace.@Nullable Watch watch;
    private long watchId;
    private long progressRevision;

    Watcher(LoopContext context, String clientName, String namespace, DriverNamespace target, String prefix) {
        this.context = context;
        this.clientName = clientName;
        this.namespace = namespace;
        this.target = target;
        this.prefix = prefix;
    }

    CompletableFuture<Void> start() {
        return target.get(prefix)
                .thenCompose(response -> {
                    progressRevision = response.revision();
                    record(Call.watch(++watchId, prefix), Result.atRevision(progressRevision));
                    return target.watchPrefix(prefix, progressRevision + 1, this);
                })
                .thenAccept(started -> watch = started);
    }

    /**
     * Waits until the watch has reached the current revision, and records that revision. The load has stopped, so it is
     * also recorded after a timeout, and the checker reports the events that a stalled watch did not deliver.
     */
    CompletableFuture<Void> finishAfterLoad() {
        return finish((revision, lagDescription) -> {
            LoggerFactory.getLogger(Watcher.class)
                    .warn("{}, so the checker will report its later events as missing", lagDescription);
            record(Call.watchProgress(watchId), Result.atRevision(revision));
        });
    }

    /** As {@link #finishAfterLoad}, but a timeout fails the step. An overload can delay a watch that skips no event. */
    CompletableFuture<Void> finishUnderLoad() {
        return finish((_, lagDescription) -> {
            throw new IllegalStateException(lagDescription);
        });
    }

    void stopRestarting() {
        watch = null;
    }

    private CompletableFuture<Void> finish(BiConsumer<Long, String> onTimeout) {
        long deadlineNanos = System.nanoTime() + LoopContext.STEP_TIMEOUT_NANOS / 3;
        return context.retry(() -> target.get(prefix))
                .thenCompose(response -> awaitProgress(response.revision(), deadlineNanos, onTimeout));
    }

    private CompletableFuture<Void> awaitProgress(
            long revision, long deadlineNanos, BiConsumer<Long, String> onTimeout) {
        if (watch == null) {
            return CompletableFuture.completedFuture(null);
        } else if (progressRevision >= revision) {
            record(Call.watchProgress(watchId), Result.atRevision(revision));
        } else if (System.nanoTime() > deadlineNanos) {
            onTimeout.accept(
                    revision,
                    "the watch of " + clientName + " in " + namespace + " is only at revision=" + progressRevision
                            + ", expected " + revision);
        } else {
            watch.requestProgress();
            return context.delay(POLL_INTERVAL_NANOS)
                    .thenCompose(_ -> awaitProgress(revision, deadlineNanos, onTimeout));
        }
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void onEvent(String key, @Nullable ByteString value, long revision) {
        // Progress reports are frequent; only one that an event contradicts adds anything to the history.
        if (revision <= progressRevision) {
            record(Call.watchProgress(watchId), Result.atRevision(progressRevision));
        }
        String valueId = value == null ? null : context.plan.getValues().identifyValue(value);
        record(Call.watchEvent(watchId, key), Result.event(revision, valueId));
    }

    @Override
    public void onProgress(long revision) {
        progressRevision = Math.max(progressRevision, revision);
    }

    @Override
    public void onError(Throwable error) {
        if (watch == null || context.closing) {
            return;
        }
        watch = null;
        if (context.failedWatchCount++ == 0) {
            LoggerFactory.getLogger(Watcher.class).warn("a watch in {} ended: {}", namespace, error.toString());
        }
        record(Call.watchProgress(watchId), Result.atRevision(progressRevision));
        context.retryInBackground(this::start);
    }

    private void record(Call call, Result result) {
        context.history.append(Operation.observe(clientName, namespace, call, result, System.nanoTime()));
    }
}
