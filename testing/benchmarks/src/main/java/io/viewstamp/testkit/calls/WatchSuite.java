package io.viewstamp.testkit.calls;

import static io.viewstamp.testkit.calls.Responses.awaitResponse;
import static io.viewstamp.testkit.calls.Responses.callConcurrently;
import static io.viewstamp.testkit.calls.Responses.checkEqual;
import static io.viewstamp.testkit.calls.SuiteRun.formatValue;

import com.google.protobuf.ByteString;
import io.grpc.ClientCall;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.WatchEvent;
import io.viewstamp.client.WatchListener;
import io.viewstamp.etcd.proto.Etcd;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Fan-out of one key's changes. Every watcher must receive every value once and in order. */
final class WatchSuite {
    private static final int CLIENT_COUNT = 10;
    private static final int EVENT_COUNT = 100;

    private final SuiteRun run;
    private final String api;
    private final ByteString key;
    private final int watcherCount;
    private final AtomicIntegerArray eventCountByWatcher;
    private final AtomicIntegerArray watcherCountByEvent = new AtomicIntegerArray(2 * EVENT_COUNT);
    private final List<CompletableFuture<Integer>> deliveries = Stream.generate(CompletableFuture<Integer>::new)
            .limit(2 * EVENT_COUNT)
            .toList();

    private WatchSuite(SuiteRun run, String api) {
        this.run = run;
        this.api = api;
        this.key = ByteString.copyFromUtf8(api + "/key");
        this.watcherCount = run.scaleSize(1000);
        this.eventCountByWatcher = new AtomicIntegerArray(watcherCount);
    }

    static void runSuite(SuiteRun run) {
        WatchSuite java = new WatchSuite(run, "java");
        run.measureHeap("watch", java.watcherCount, java::openJavaWatches);
        java.timeFanOut();
        WatchSuite etcd = new WatchSuite(run, "etcd");
        etcd.openEtcdWatches();
        etcd.timeFanOut();
    }

    /** Returns a listener that passes the watch's error and each exception of {@code checker} to {@code onFailure}. */
    static WatchListener createListener(Consumer<RuntimeException> onFailure, Consumer<WatchEvent> checker) {
        return new WatchListener() {
            @Override
            public void onEvent(WatchEvent event) {
                try {
                    checker.accept(event);
                } catch (RuntimeException e) {
                    onFailure.accept(e);
                }
            }

            @Override
            public void onError(ViewstampException error) {
                onFailure.accept(error);
            }
        };
    }

    private void openJavaWatches() {
        List<Namespace> namespaces =
                Stream.generate(run::openNamespace).limit(CLIENT_COUNT).toList();
        run.timeOnce(
                "open watches",
                api,
                watcherCount,
                () -> callConcurrently(
                        watcherCount,
                        watcher -> namespaces
                                .get(watcher % CLIENT_COUNT)
                                .watchAsync(
                                        KeyRange.prefix(api + "/"),
                                        0,
                                        createListener(
                                                this::failDeliveries,
                                                event -> recordEvent(
                                                        watcher, event.entry().value())))));
    }

    private void openEtcdWatches() {
        AtomicInteger createdCount = new AtomicInteger();
        CompletableFuture<Integer> created = new CompletableFuture<>();
        Consumer<RuntimeException> onFailure = error -> {
            created.completeExceptionally(error);
            failDeliveries(error);
        };
        Consumer<Etcd.WatchResponse> onResponse = response -> {
            try {
                checkEqual("the cancellation of a watch", false, response.getCanceled());
                if (response.getCreated() && createdCount.incrementAndGet() == watcherCount) {
                    created.complete(watcherCount);
                }
                response.getEventsList()
                        .forEach(event -> recordEvent(
                                (int) response.getWatchId() - 1, event.getKv().getValue()));
            } catch (RuntimeException e) {
                onFailure.accept(e);
            }
        };
        run.timeOnce("open watches", api, watcherCount, () -> {
            List<ClientCall<Etcd.WatchRequest, Etcd.WatchResponse>> streams = Stream.generate(
                            () -> run.etcd.openWatchStream(onResponse, onFailure))
                    .limit(CLIENT_COUNT)
                    .toList();
            for (int watcher = 0; watcher < watcherCount; watcher++) {
                streams.get(watcher % CLIENT_COUNT)
                        .sendMessage(Etcd.WatchRequest.newBuilder()
                                .setCreate(Etcd.WatchCreateRequest.newBuilder()
                                        .setKey(key)
                                        .setWatchId(watcher + 1L))
                                .build());
            }
            awaitResponse(created);
        });
    }

    private void recordEvent(int watcher, ByteString value) {
        int eventIndex = eventCountByWatcher.getAndIncrement(watcher);
        checkEqual("a watcher's next value", formatValue(eventIndex), value);
        if (watcherCountByEvent.incrementAndGet(eventIndex) == watcherCount) {
            deliveries.get(eventIndex).complete(eventIndex);
        }
    }

    private void failDeliveries(RuntimeException error) {
        deliveries.forEach(delivery -> delivery.completeExceptionally(error));
    }

    private void timeFanOut() {
        run.timeSamples("put until the last watcher", api, watcherCount, () -> {
            long[] samplesNanos = new long[EVENT_COUNT];
            for (int index = 0; index < EVENT_COUNT; index++) {
                long startNanos = System.nanoTime();
                run.namespace.put(key, formatValue(index));
                awaitResponse(deliveries.get(index));
                samplesNanos[index] = System.nanoTime() - startNanos;
            }
            return samplesNanos;
        });
        run.timeOnce("100 puts until the last watcher", api, watcherCount, () -> {
            callConcurrently(EVENT_COUNT, index -> run.namespace.putAsync(key, formatValue(EVENT_COUNT + index)));
            awaitResponse(deliveries.getLast());
        });
    }
}
