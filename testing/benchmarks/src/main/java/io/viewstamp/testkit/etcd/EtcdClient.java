package io.viewstamp.testkit.etcd;

import com.google.protobuf.ByteString;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection to an etcd endpoint with the headers of its calls, for callers outside an event loop. */
public final class EtcdClient implements AutoCloseable {
    /** The timeout of blocking calls. */
    public static final Duration TIMEOUT = Duration.ofMinutes(1);

    private static final EventLoopGroup SHARED_LOOP = createLoop();

    /** A call that may have several responses. */
    public record Call<R>(CompletableFuture<R> firstResponse, CompletableFuture<Status> status) {
        public Status.Code waitForCode() {
            return status.join().getCode();
        }
    }

    private final EventLoopGroup loop;
    private final EtcdConnection connection;
    private final Map<String, String> headers;

    /** The open streams on this connection, which may have unread responses. */
    private final Set<ClientCall<?, ?>> openStreams;

    /** Runs on an event loop that such clients share. An empty {@code namespace} sends no header. */
    public EtcdClient(String endpoint, String namespace) {
        this(endpoint, namespace, _ -> {});
    }

    public EtcdClient(String endpoint, String namespace, Consumer<NettyChannelBuilder> settings) {
        this(endpoint, namespace, settings, SHARED_LOOP);
    }

    private EtcdClient(String endpoint, String namespace, Consumer<NettyChannelBuilder> settings, EventLoopGroup loop) {
        this(
                loop,
                new EtcdConnection(endpoint, loop.next(), settings),
                namespace.isEmpty() ? Map.of() : Map.of(EtcdConnection.NAMESPACE_HEADER, namespace),
                ConcurrentHashMap.newKeySet());
    }

    private EtcdClient(
            EventLoopGroup loop,
            EtcdConnection connection,
            Map<String, String> headers,
            Set<ClientCall<?, ?>> openStreams) {
        this.openStreams = openStreams;
        this.loop = loop;
        this.connection = connection;
        this.headers = headers;
    }

    public static EtcdClient createWithOwnLoop(String endpoint, String namespace) {
        return new EtcdClient(endpoint, namespace, _ -> {}, createLoop());
    }

    private static EventLoopGroup createLoop() {
        return new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory("etcd-client", true), NioIoHandler.newFactory());
    }

    /** Returns a view of the same connection. */
    public EtcdClient withHeader(String name, String value) {
        Map<String, String> extended = new HashMap<>(headers);
        extended.put(name, value);
        return new EtcdClient(loop, connection, extended, openStreams);
    }

    public EtcdClient withNamespace(String namespace) {
        return withHeader(EtcdConnection.NAMESPACE_HEADER, namespace);
    }

    public EtcdClient withLeaderRequired() {
        return withHeader("hasleader", "true");
    }

    /** A closed connection is replaced only by a call or by {@code requestConnection}. */
    public boolean isConnected(boolean requestConnection) {
        return connection.isConnected(requestConnection);
    }

    public <Q, R> CompletableFuture<R> callAsync(MethodDescriptor<Q, R> method, Q request) {
        return callAsync(method, request, null);
    }

    public <Q, R> CompletableFuture<R> callAsync(MethodDescriptor<Q, R> method, Q request, @Nullable Duration timeout) {
        return connection.sendRequest(method, createHeaders(), request, timeout);
    }

    /** Throws {@link StatusRuntimeException} if the call fails. */
    public <Q, R> R call(MethodDescriptor<Q, R> method, Q request) {
        try {
            return callAsync(method, request, TIMEOUT).join();
        } catch (CompletionException e) {
            throw Status.fromThrowable(e).asRuntimeException();
        }
    }

    /** Returns the revision. */
    public long put(String key, ByteString value) {
        return call(
                        EtcdMethods.PUT,
                        Etcd.PutRequest.newBuilder()
                                .setKey(ByteString.copyFromUtf8(key))
                                .setValue(value)
                                .build())
                .getHeader()
                .getRevision();
    }

    public long grantLease(long ttlSeconds) {
        return call(
                        EtcdMethods.LEASE_GRANT,
                        Etcd.LeaseGrantRequest.newBuilder()
                                .setTtlSeconds(ttlSeconds)
                                .build())
                .getId();
    }

    /** Starts a stream, from which the caller must request responses. */
    public <Q, R> ClientCall<Q, R> openStream(
            MethodDescriptor<Q, R> method, Consumer<R> onResponse, Consumer<StatusRuntimeException> onEnd) {
        CompletableFuture<StatusRuntimeException> end = new CompletableFuture<>();
        ClientCall<Q, R> call = connection.openStream(method, createHeaders(), onResponse, status -> {
            end.complete(status);
            onEnd.accept(status);
        });
        openStreams.add(call);
        var _ = end.thenRun(() -> openStreams.remove(call));
        return call;
    }

    /** Starts a stream that accepts any number of responses. */
    public ClientCall<Etcd.WatchRequest, Etcd.WatchResponse> openWatchStream(
            Consumer<Etcd.WatchResponse> onResponse, Consumer<RuntimeException> onEnd) {
        ClientCall<Etcd.WatchRequest, Etcd.WatchResponse> stream =
                openStream(EtcdMethods.WATCH, onResponse, onEnd::accept);
        stream.request(Integer.MAX_VALUE);
        return stream;
    }

    /** Sends one request without a timeout, and reads at most {@code responseCount} responses. */
    public <Q, R> Call<R> startCall(MethodDescriptor<Q, R> method, Q request, int responseCount) {
        Call<R> result = new Call<>(new CompletableFuture<>(), new CompletableFuture<>());
        ClientCall<Q, R> call = openStream(method, result.firstResponse::complete, end -> {
            result.firstResponse.completeExceptionally(end);
            // The cause has the trailers.
            result.status.complete(end.getStatus().withCause(end));
        });
        if (responseCount > 0) {
            call.request(responseCount);
        }
        call.sendMessage(request);
        if (method.getType().clientSendsOneMessage()) {
            call.halfClose();
        }
        return result;
    }

    private Metadata createHeaders() {
        Metadata metadata = new Metadata();
        headers.forEach((name, value) -> metadata.put(Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER), value));
        return metadata;
    }

    @Override
    public void close() {
        // gRPC never releases the unread responses of a stream that the node has ended.
        openStreams.forEach(call -> call.request(Integer.MAX_VALUE));
        connection.close();
        if (!loop.equals(SHARED_LOOP)) {
            loop.shutdownGracefully(100, 1000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
        }
    }
}
