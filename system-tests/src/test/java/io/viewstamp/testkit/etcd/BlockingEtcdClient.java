package io.viewstamp.testkit.etcd;

import com.google.protobuf.ByteString;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Calls one endpoint and one namespace from a test's thread. */
final class BlockingEtcdClient implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMinutes(1);

    private static final EventLoopGroup LOOPS =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("etcd-test", true), NioIoHandler.newFactory());

    private final EtcdConnection connection;
    private final String namespace;

    BlockingEtcdClient(String endpoint, String namespace) {
        this(endpoint, endpoint, namespace);
    }

    BlockingEtcdClient(String endpoint, String authority, String namespace) {
        this.connection = new EtcdConnection(endpoint, authority, LOOPS.next());
        this.namespace = namespace;
    }

    static ByteString toBytes(String text) {
        return ByteString.copyFromUtf8(text);
    }

    <Q, R> CompletableFuture<R> startCall(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
        return connection.sendRequest(method, EtcdConnection.createHeaders(namespace), request, timeout);
    }

    <Q, R> R call(MethodDescriptor<Q, R> method, Q request) {
        try {
            return startCall(method, request, TIMEOUT).join();
        } catch (CompletionException e) {
            throw Status.fromThrowable(e).asRuntimeException();
        }
    }

    /** Returns the revision. */
    long put(String key, ByteString value) {
        return call(
                        EtcdMethods.PUT,
                        Etcd.PutRequest.newBuilder()
                                .setKey(toBytes(key))
                                .setValue(value)
                                .build())
                .getHeader()
                .getRevision();
    }

    long grantLease(long ttlSeconds) {
        return call(
                        EtcdMethods.LEASE_GRANT,
                        Etcd.LeaseGrantRequest.newBuilder()
                                .setTtlSeconds(ttlSeconds)
                                .build())
                .getId();
    }

    WatchStream openWatchStream() {
        return new WatchStream(EtcdConnection.createHeaders(namespace));
    }

    WatchStream openWatchStreamRequiringLeader() {
        return new WatchStream(createLeaderHeaders());
    }

    /** Sends one request, reads at most {@code responseCount} responses, and yields the status that ends the call. */
    <Q, R> CompletableFuture<Status> openStream(
            MethodDescriptor<Q, R> method, Q request, int responseCount, boolean requiresLeader) {
        CompletableFuture<Status> end = new CompletableFuture<>();
        ClientCall<Q, R> call = connection.openStream(
                method,
                requiresLeader ? createLeaderHeaders() : EtcdConnection.createHeaders(namespace),
                _ -> {},
                error -> end.complete(error.getStatus()));
        if (responseCount > 0) {
            call.request(responseCount);
        }
        call.sendMessage(request);
        if (method.getType().clientSendsOneMessage()) {
            call.halfClose();
        }
        return end;
    }

    private Metadata createLeaderHeaders() {
        Metadata headers = EtcdConnection.createHeaders(namespace);
        headers.put(Metadata.Key.of("hasleader", Metadata.ASCII_STRING_MARSHALLER), "true");
        return headers;
    }

    @Override
    public void close() {
        connection.close();
    }

    /** Reads from the connection only while the test asks for responses. */
    final class WatchStream implements AutoCloseable {
        private final BlockingQueue<Supplier<Etcd.WatchResponse>> received = new LinkedBlockingQueue<>();
        private final ClientCall<Etcd.WatchRequest, Etcd.WatchResponse> call;

        private WatchStream(Metadata headers) {
            call = connection.openStream(
                    EtcdMethods.WATCH,
                    headers,
                    response -> received.add(() -> response),
                    error -> received.add(() -> {
                        throw error;
                    }));
            call.request(1);
        }

        void createWatch(Etcd.WatchCreateRequest.Builder request) {
            call.sendMessage(Etcd.WatchRequest.newBuilder().setCreate(request).build());
        }

        void cancelWatch(long watchId) {
            call.sendMessage(Etcd.WatchRequest.newBuilder()
                    .setCancel(Etcd.WatchCancelRequest.newBuilder().setWatchId(watchId))
                    .build());
        }

        void requestProgress() {
            call.sendMessage(Etcd.WatchRequest.newBuilder()
                    .setProgress(Etcd.NoFields.getDefaultInstance())
                    .build());
        }

        Etcd.WatchResponse takeResponse() {
            return pollResponse(TIMEOUT).orElseThrow(() -> new AssertionError("no watch response within " + TIMEOUT));
        }

        Optional<Etcd.WatchResponse> pollResponse(Duration timeout) {
            try {
                Optional<Etcd.WatchResponse> response = Optional.ofNullable(
                                received.poll(timeout.toMillis(), TimeUnit.MILLISECONDS))
                        .map(Supplier::get);
                response.ifPresent(_ -> call.request(1));
                return response;
            } catch (InterruptedException e) {
                throw new AssertionError(e);
            }
        }

        @Override
        public void close() {
            call.cancel("the test has ended", null);
        }
    }
}
