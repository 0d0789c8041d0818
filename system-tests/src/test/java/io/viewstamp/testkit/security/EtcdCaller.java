package io.viewstamp.testkit.security;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.handler.ssl.SslContextBuilder;
import io.viewstamp.cli.security.Credential;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.security.TlsFiles;
import io.viewstamp.testkit.cluster.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One gRPC connection to an etcd listener. It checks the node's host name, as etcd's clients do. */
final class EtcdCaller implements AutoCloseable {
    static final ByteString KEY = ByteString.copyFromUtf8("key");

    record Call<R>(CompletableFuture<R> firstResponse, CompletableFuture<Status> status) {
        Status.Code waitForCode() {
            return status.join().getCode();
        }
    }

    private final ManagedChannel channel;
    private final String token;
    private String tokenHeader = "token";

    /** {@code caFile} is null for no TLS, and {@code files} is null for no certificate. */
    EtcdCaller(String address, Path caFile, TlsFiles files, String token) throws IOException {
        NettyChannelBuilder builder = NettyChannelBuilder.forAddress(
                "127.0.0.1", HostAndPort.parse(address).port());
        if (caFile == null) {
            builder.usePlaintext();
        } else {
            SslContextBuilder tls = GrpcSslContexts.forClient().trustManager(caFile.toFile());
            if (files != null) {
                tls.keyManager(new FixedKeyManager(Credential.readFiles(files)));
            }
            builder.sslContext(tls.build());
        }
        this.channel = builder.build();
        this.token = token;
    }

    EtcdCaller setTokenHeader(String name) {
        tokenHeader = name;
        return this;
    }

    /** Connects without a call. */
    void waitUntilConnected() {
        Polling.waitUntil(
                "the connection",
                Duration.ofMillis(RawConnection.TIMEOUT_MILLIS),
                () -> channel.getState(true) == ConnectivityState.READY);
    }

    /** A closed connection is replaced only by a call. */
    boolean isConnected() {
        return channel.getState(false) == ConnectivityState.READY;
    }

    <Q, R> Call<R> startCall(MethodDescriptor<Q, R> method, String namespace, Q request) {
        Call<R> result = new Call<>(new CompletableFuture<>(), new CompletableFuture<>());
        Metadata headers = new Metadata();
        headers.put(Metadata.Key.of("viewstamp-namespace", Metadata.ASCII_STRING_MARSHALLER), namespace);
        if (!token.isEmpty()) {
            headers.put(Metadata.Key.of(tokenHeader, Metadata.ASCII_STRING_MARSHALLER), token);
        }
        ClientCall<Q, R> call = channel.newCall(
                method, CallOptions.DEFAULT.withDeadlineAfter(RawConnection.TIMEOUT_MILLIS, TimeUnit.MILLISECONDS));
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onMessage(R response) {
                        result.firstResponse.complete(response);
                    }

                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        result.firstResponse.completeExceptionally(status.asException());
                        result.status.complete(status);
                    }
                },
                headers);
        call.request(Integer.MAX_VALUE);
        call.sendMessage(request);
        if (method.getType().clientSendsOneMessage()) {
            call.halfClose();
        }
        return result;
    }

    Call<Etcd.RangeResponse> readKey(String namespace) {
        return startCall(
                EtcdMethods.RANGE,
                namespace,
                Etcd.RangeRequest.newBuilder().setKey(KEY).build());
    }

    Call<Etcd.PutResponse> writeKey(String namespace) {
        return startCall(
                EtcdMethods.PUT,
                namespace,
                Etcd.PutRequest.newBuilder().setKey(KEY).build());
    }

    Call<Etcd.WatchResponse> watchKey(String namespace) {
        return startCall(
                EtcdMethods.WATCH,
                namespace,
                Etcd.WatchRequest.newBuilder()
                        .setCreate(Etcd.WatchCreateRequest.newBuilder().setKey(KEY))
                        .build());
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }
}
