package io.viewstamp.testkit.security;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import io.grpc.netty.GrpcSslContexts;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.viewstamp.cli.security.Credential;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.security.TlsFiles;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.etcd.EtcdClient;
import io.viewstamp.testkit.etcd.EtcdClient.Call;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Calls an etcd listener with one credential. It checks the node's host name, as etcd's clients do. */
final class EtcdCaller implements AutoCloseable {
    static final ByteString KEY = ByteString.copyFromUtf8("key");

    private final EtcdClient client;
    private final String token;
    private String tokenHeader = "token";

    /** {@code caFile} is null for no TLS, and {@code files} is null for no certificate. */
    EtcdCaller(String address, Path caFile, TlsFiles files, String token) throws IOException {
        this.token = token;
        if (caFile == null) {
            client = new EtcdClient(address, "");
        } else {
            SslContextBuilder tls = GrpcSslContexts.forClient().trustManager(caFile.toFile());
            if (files != null) {
                tls.keyManager(new FixedKeyManager(Credential.readFiles(files)));
            }
            SslContext context = tls.build();
            client = new EtcdClient(
                    address, "", builder -> builder.useTransportSecurity().sslContext(context));
        }
    }

    EtcdCaller setTokenHeader(String name) {
        tokenHeader = name;
        return this;
    }

    /** Connects without a call. */
    void waitUntilConnected() {
        Polling.waitUntil(
                "the connection", Duration.ofMillis(RawConnection.TIMEOUT_MILLIS), () -> client.isConnected(true));
    }

    /** A closed connection is replaced only by a call. */
    boolean isConnected() {
        return client.isConnected(false);
    }

    <Q, R> Call<R> startCall(MethodDescriptor<Q, R> method, String namespace, Q request) {
        EtcdClient authenticated = token.isEmpty() ? client : client.withHeader(tokenHeader, token);
        Call<R> call = authenticated.withNamespace(namespace).startCall(method, request, Integer.MAX_VALUE);
        return new Call<>(
                call.firstResponse().orTimeout(RawConnection.TIMEOUT_MILLIS, TimeUnit.MILLISECONDS),
                call.status().orTimeout(RawConnection.TIMEOUT_MILLIS, TimeUnit.MILLISECONDS));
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
        client.close();
    }
}
