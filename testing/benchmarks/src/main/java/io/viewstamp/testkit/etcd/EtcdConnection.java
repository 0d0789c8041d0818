package io.viewstamp.testkit.etcd;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.viewstamp.protocol.HostAndPort;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A gRPC connection to one etcd endpoint. It retries nothing. Futures and listeners run on its event loop. */
public final class EtcdConnection implements AutoCloseable {
    static final String NAMESPACE_HEADER = "viewstamp-namespace";

    private final EventLoop loop;
    private final ManagedChannel channel;

    /** @param endpoint HOST:PORT */
    public EtcdConnection(String endpoint, EventLoop loop) {
        this(endpoint, loop, _ -> {});
    }

    EtcdConnection(String endpoint, EventLoop loop, Consumer<NettyChannelBuilder> settings) {
        HostAndPort target = HostAndPort.parse(endpoint);
        boolean isEpoll = loop instanceof IoEventLoop ioLoop && ioLoop.isIoType(EpollIoHandler.class);
        this.loop = loop;
        NettyChannelBuilder builder = NettyChannelBuilder.forAddress(
                        new InetSocketAddress(target.host(), target.port()))
                .overrideAuthority(endpoint)
                .channelType(isEpoll ? EpollSocketChannel.class : NioSocketChannel.class)
                .eventLoopGroup(loop)
                .directExecutor()
                .usePlaintext()
                .disableRetry()
                .maxInboundMessageSize(Integer.MAX_VALUE);
        settings.accept(builder);
        this.channel = builder.build();
    }

    boolean isConnected(boolean requestConnection) {
        return channel.getState(requestConnection) == ConnectivityState.READY;
    }

    /** Returns the metadata that selects {@code namespace} on Viewstamp, or none if that is empty. */
    public static Metadata createHeaders(String namespace) {
        Metadata headers = new Metadata();
        if (!namespace.isEmpty()) {
            headers.put(Metadata.Key.of(NAMESPACE_HEADER, Metadata.ASCII_STRING_MARSHALLER), namespace);
        }
        return headers;
    }

    /** Sends one request and yields the first response. Cancelling the future cancels a call without a timeout. */
    public <Q, R> CompletableFuture<R> sendRequest(
            MethodDescriptor<Q, R> method, Metadata headers, Q request, @Nullable Duration timeout) {
        CallOptions options = timeout == null ? CallOptions.DEFAULT : CallOptions.DEFAULT.withDeadlineAfter(timeout);
        ClientCall<Q, R> call = channel.newCall(method, options);
        CompletableFuture<R> response = new CompletableFuture<>() {
            @Override
            public boolean cancel(boolean mayInterruptIfRunning) {
                loop.execute(() -> call.cancel("cancelled by the caller", null));
                return super.cancel(mayInterruptIfRunning);
            }
        };
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onMessage(R message) {
                        response.complete(message);
                    }

                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        if (!response.isDone()) {
                            reportEnd(status, trailers, response::completeExceptionally);
                        }
                    }
                },
                headers);
        call.request(2);
        call.sendMessage(request);
        call.halfClose();
        return response;
    }

    /** Starts a stream, from which the caller must request responses. */
    public <Q, R> ClientCall<Q, R> openStream(
            MethodDescriptor<Q, R> method,
            Metadata headers,
            Consumer<R> onResponse,
            Consumer<StatusRuntimeException> onEnd) {
        ClientCall<Q, R> call = channel.newCall(method, CallOptions.DEFAULT);
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onMessage(R message) {
                        onResponse.accept(message);
                    }

                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        reportEnd(status, trailers, onEnd);
                    }
                },
                headers);
        return call;
    }

    private void reportEnd(Status status, Metadata trailers, Consumer<StatusRuntimeException> receiver) {
        if (status.getCode() == Status.Code.UNAVAILABLE) {
            // gRPC's backoff grows to 2 minutes, for which a restarted server would stay unused.
            channel.resetConnectBackoff();
        }
        if (!loop.isShuttingDown()) {
            loop.execute(() -> receiver.accept(status.asRuntimeException(trailers)));
        }
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }
}
