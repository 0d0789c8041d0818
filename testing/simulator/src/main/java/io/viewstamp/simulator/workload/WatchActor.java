package io.viewstamp.simulator.workload;

import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.WatchEvent;
import io.viewstamp.client.WatchListener;
import io.viewstamp.simulator.runtime.Randomness;
import io.viewstamp.testkit.history.Call;
import io.viewstamp.testkit.history.Result;

/** Keeps one recorded watch open in a namespace, and starts another when it ends. */
final class WatchActor {
    private final ClientProcess process;
    private final String clientName;
    private final Namespace namespace;
    private final Recorder recorder;
    private long watchCount;
    private long lastEventNanos = -1;

    WatchActor(ClientProcess process, String clientName, Namespace namespace, Recorder recorder) {
        this.process = process;
        this.clientName = clientName;
        this.namespace = namespace;
        this.recorder = recorder;
    }

    boolean hasEventSince(long startNanos) {
        return lastEventNanos >= startNanos;
    }

    void start() {
        process.retryCall(namespace::getInfoAsync, info -> openWatch(info.getRevision()));
    }

    private void openWatch(long revision) {
        Listener listener = new Listener(++watchCount);
        recordObservation(Call.watch(listener.watchId, KeyActor.KEY_PREFIX), Result.atRevision(revision));
        process.onCompletion(
                namespace.watchAsync(KeyRange.prefix(KeyActor.KEY_PREFIX), revision + 1, listener),
                watch -> process.scheduleTask(100, 10_000, () -> {
                    watch.requestProgress();
                    // A resumption opens the stream again, which would hide that it had fallen silent.
                    if (Randomness.drawPercent(process.random, 50)) {
                        watch.pause();
                        process.scheduleTask(10, 2000, watch::resume);
                    }
                }),
                listener::onError);
    }

    private void recordObservation(Call call, Result result) {
        recorder.recordObservation(clientName, namespace.getName(), call, result);
    }

    private final class Listener implements WatchListener {
        private final long watchId;
        private boolean ended;

        Listener(long watchId) {
            this.watchId = watchId;
        }

        @Override
        public void onEvent(WatchEvent event) {
            lastEventNanos = process.scheduler.getNowNanos();
            recordObservation(
                    Call.watchEvent(watchId, event.entry().keyString()),
                    Result.event(
                            event.revision(),
                            event.deleted() ? null : event.entry().valueString()));
        }

        @Override
        public void onProgress(long revision) {
            recordObservation(Call.watchProgress(watchId), Result.atRevision(revision));
        }

        @Override
        public void onError(ViewstampException error) {
            if (!ended) {
                ended = true;
                process.scheduler.incrementCounter("client.watch_ended." + error.getCode());
                process.scheduleTask(10, 200, WatchActor.this::start);
            }
        }
    }
}
