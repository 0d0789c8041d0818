package io.viewstamp.etcd.watch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.Attributes;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.viewstamp.client.Admin;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.RawNamespace;
import io.viewstamp.client.StreamListener;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.Watch;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.budget.BufferBudget;
import io.viewstamp.etcd.call.ClientConnection;
import io.viewstamp.etcd.call.EncodedRequest;
import io.viewstamp.etcd.call.EtcdCall;
import io.viewstamp.etcd.call.LoopConnections;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.protocol.WatchRequest;
import io.viewstamp.protocol.WatchResponse;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many watches assemble the same large revision within one budget, in virtual time. */
class EtcdWatchTest {
    private static final int WATCH_COUNT = 200;
    private static final ByteString FRAGMENT_VALUE = ByteString.copyFrom(new byte[40_000]);

    private final TreeMap<Long, List<Runnable>> tasksByMillis = new TreeMap<>();
    private final List<Etcd.WatchResponse> responses = new ArrayList<>();
    private final ResourceBudget budget = new ResourceBudget("buffer_bytes", "n1", 2_500_000);
    private final BufferBudget bufferBudget = new BufferBudget(budget);
    private final List<EtcdCall<Etcd.WatchResponse>> calls = new ArrayList<>();
    private final List<StreamListener<WatchResponse>> listeners = new ArrayList<>();
    private final List<WatchRequest> requests = new ArrayList<>();
    private long nowMillis;
    private int openingCount;
    private int silentOpeningNumber;

    @ParameterizedTest
    @CsvSource({"20, false", "60, true"})
    void eachWatchGetsALargeRevisionOrEnds(int fragmentCount, boolean isCancellationExpected) {
        runWatches(fragmentCount);

        assertThat(responses.stream().map(Etcd.WatchResponse::getCanceled))
                .hasSize(WATCH_COUNT)
                .containsOnly(isCancellationExpected);
    }

    @Test
    void watchThatCannotResumeEndsWithoutItsStream() {
        openStream(1)
                .onRequest(Etcd.WatchRequest.newBuilder()
                        .setCreate(Etcd.WatchCreateRequest.getDefaultInstance())
                        .build());
        tasksByMillis.remove(0L).forEach(Runnable::run);

        listeners.getFirst().onError(ViewstampException.of(FailureCode.QUOTA_EXCEEDED, "memory_bytes"));

        assertThat(responses.stream().map(Etcd.WatchResponse::getCanceled)).containsExactly(true);
    }

    @Test
    void onlyAReopenedWatchIsAContinuation() {
        runWatches(20);

        assertThat(requests)
                .filteredOn(request -> !request.getIsContinuation())
                .hasSize(WATCH_COUNT)
                .hasSizeLessThan(requests.size());
    }

    @Test
    void retryWithoutResponsesBlocksNoOtherWatch() {
        silentOpeningNumber = WATCH_COUNT + 1;

        runWatches(20);

        assertThat(responses.stream().map(Etcd.WatchResponse::getCanceled))
                .hasSize(WATCH_COUNT - 1)
                .containsOnly(false);
    }

    @Test
    void retryDoesNotWaitForAllWatchesOfAnotherStream() {
        long watchId = WATCH_COUNT;
        Runnable openRefusedWatch = () -> {
            openStream(20)
                    .onRequest(Etcd.WatchRequest.newBuilder()
                            .setCreate(Etcd.WatchCreateRequest.newBuilder().setWatchId(watchId))
                            .build());
            budget.acquire(budget.getLimit());
            scheduleTask(() -> budget.release(budget.getLimit()), 100);
        };
        scheduleTask(openRefusedWatch, 5000);

        runWatches(20);

        // A retry takes 1 s, so about 5 have completed when the second stream opens.
        List<Long> watchIds =
                responses.stream().map(Etcd.WatchResponse::getWatchId).toList();
        assertThat(watchIds).hasSize(WATCH_COUNT + 1).doesNotHaveDuplicates();
        assertThat(watchIds.indexOf(watchId)).isBetween(0, 20);
    }

    @SuppressWarnings("unchecked") // The second parameter of RawNamespace.watch.
    private WatchHandler openStream(int fragmentCount) {
        EventLoop loop = createStub(EventLoop.class, (_, method, arguments) -> {
            if (method.getName().equals("schedule")) {
                scheduleTask((Runnable) arguments[0], ((TimeUnit) arguments[2]).toMillis((long) arguments[1]));
            }
            return null;
        });
        RawNamespace raw = createStub(
                RawNamespace.class,
                (_, _, arguments) -> openWatch(
                        (WatchRequest) arguments[0], (StreamListener<WatchResponse>) arguments[1], fragmentCount));
        Keyspace keyspace = new Keyspace(
                loop,
                createStub(Admin.class, (_, _, _) -> null),
                createStub(Namespace.class, (_, _, _) -> raw),
                ClusterStatus.getDefaultInstance(),
                "n1");
        LoopConnections connections = new LoopConnections(loop, null, bufferBudget, 1);
        EtcdCall<Etcd.WatchResponse> call = new EtcdCall<>(
                new RecordingCall(new ClientConnection(new EmbeddedChannel(), connections, null)),
                new Metadata(),
                connections,
                BufferBudget.Priority.LONG_CALL);
        WatchHandler handler = new WatchHandler(call, keyspace);
        handler.onStart();
        calls.add(call);
        return handler;
    }

    private void runWatches(int fragmentCount) {
        WatchHandler handler = openStream(fragmentCount);
        for (int index = 0; index < WATCH_COUNT; index++) {
            handler.onRequest(Etcd.WatchRequest.newBuilder()
                    .setCreate(Etcd.WatchCreateRequest.getDefaultInstance())
                    .build());
        }
        while (nowMillis < 900_000) {
            nowMillis = tasksByMillis.firstKey();
            tasksByMillis.remove(nowMillis).forEach(Runnable::run);
            calls.forEach(EtcdCall::releaseSentResponses);
        }
    }

    private CompletableFuture<Watch> openWatch(
            WatchRequest request, StreamListener<WatchResponse> listener, int fragmentCount) {
        listeners.add(listener);
        requests.add(request);
        AtomicBoolean isClosed = new AtomicBoolean();
        // A request without puts only pins the history.
        if (!request.getExcludePuts() && ++openingCount != silentOpeningNumber) {
            scheduleTask(
                    () -> listener.onMessage(WatchResponse.newBuilder()
                            .setRevision(1)
                            .setCompleteRevision(1)
                            .build()),
                    0);
            scheduleFragment(listener, isClosed, 1, fragmentCount);
        }
        return CompletableFuture.completedFuture(createStub(Watch.class, (_, method, _) -> {
            isClosed.compareAndSet(false, method.getName().equals("close"));
            return null;
        }));
    }

    private void scheduleFragment(
            StreamListener<WatchResponse> listener, AtomicBoolean isClosed, int number, int fragmentCount) {
        boolean isLast = number == fragmentCount;
        WatchResponse.Builder fragment = WatchResponse.newBuilder()
                .setRevision(2)
                .setCompleteRevision(isLast ? 2 : 1)
                .setNextChangeIndex(isLast ? 0 : number);
        fragment.addEventsBuilder().getKeyValueBuilder().setModRevision(2).setValue(FRAGMENT_VALUE);
        Runnable delivery = () -> {
            if (!isClosed.get()) {
                listener.onMessage(fragment.build());
                if (!isLast) {
                    scheduleFragment(listener, isClosed, number + 1, fragmentCount);
                }
            }
        };
        scheduleTask(delivery, 50);
    }

    private void scheduleTask(Runnable task, long delayMillis) {
        tasksByMillis
                .computeIfAbsent(nowMillis + delayMillis, _ -> new ArrayList<>())
                .add(task);
    }

    private static <T> T createStub(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    private final class RecordingCall extends ServerCall<EncodedRequest, Etcd.WatchResponse> {
        private final ClientConnection connection;

        RecordingCall(ClientConnection connection) {
            this.connection = connection;
        }

        @Override
        public Attributes getAttributes() {
            return Attributes.newBuilder()
                    .set(ClientConnection.ATTRIBUTE, connection)
                    .build();
        }

        @Override
        public void request(int messageCount) {}

        @Override
        public void sendHeaders(Metadata headers) {}

        @Override
        public void sendMessage(Etcd.WatchResponse response) {
            if (!response.getCreated()) {
                // The chunks of all watches would take 160 MB.
                responses.add(Etcd.WatchResponse.newBuilder()
                        .setWatchId(response.getWatchId())
                        .setCanceled(response.getCanceled())
                        .build());
            }
        }

        @Override
        public void close(Status status, Metadata trailers) {
            throw new AssertionError(status);
        }

        @Override
        public boolean isCancelled() {
            return false;
        }

        @Override
        @SuppressWarnings("unchecked") // No request is parsed.
        public MethodDescriptor<EncodedRequest, Etcd.WatchResponse> getMethodDescriptor() {
            return (MethodDescriptor<EncodedRequest, Etcd.WatchResponse>) (MethodDescriptor<?, ?>) EtcdMethods.WATCH;
        }
    }
}
