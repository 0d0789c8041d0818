package io.viewstamp.testkit.calls;

import io.grpc.ClientCall;
import io.grpc.MethodDescriptor;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.testkit.etcd.EtcdConnection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One connection to one namespace through the etcd API. */
public final class EtcdClient implements AutoCloseable {
    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final EtcdConnection connection;
    private final String namespace;

    public EtcdClient(String endpoint, String namespace) {
        this.connection = new EtcdConnection(endpoint, loops.next());
        this.namespace = namespace;
    }

    public <Q, R> CompletableFuture<R> callAsync(MethodDescriptor<Q, R> method, Q request) {
        return connection.sendRequest(method, EtcdConnection.createHeaders(namespace), request, null);
    }

    <Q, R> R call(MethodDescriptor<Q, R> method, Q request) {
        return Answers.awaitAnswer(callAsync(method, request));
    }

    ClientCall<Etcd.WatchRequest, Etcd.WatchResponse> openWatchStream(
            Consumer<Etcd.WatchResponse> onResponse, Consumer<RuntimeException> onEnd) {
        ClientCall<Etcd.WatchRequest, Etcd.WatchResponse> stream = connection.openStream(
                EtcdMethods.WATCH, EtcdConnection.createHeaders(namespace), onResponse, onEnd::accept);
        stream.request(Integer.MAX_VALUE);
        return stream;
    }

    @Override
    public void close() {
        connection.close();
        loops.shutdownGracefully(100, 1000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
    }
}
