package io.viewstamp.etcd.call;

import io.grpc.Attributes;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.viewstamp.etcd.server.EtcdServer;

/** An open gRPC call that discards its responses. */
public final class StubCall<R> extends ServerCall<EncodedRequest, R> {
    private final MethodDescriptor<?, R> method;
    private final ClientConnection connection;

    public StubCall(MethodDescriptor<?, R> method, ClientConnection connection) {
        this.method = method;
        this.connection = connection;
    }

    @Override
    public void request(int messageCount) {}

    @Override
    public void sendHeaders(Metadata responseHeaders) {}

    @Override
    public void sendMessage(R response) {}

    @Override
    public void close(Status status, Metadata trailers) {}

    @Override
    public boolean isCancelled() {
        return false;
    }

    @Override
    public Attributes getAttributes() {
        return Attributes.newBuilder()
                .set(ClientConnection.ATTRIBUTE, connection)
                .build();
    }

    @Override
    public MethodDescriptor<EncodedRequest, R> getMethodDescriptor() {
        return EncodedRequest.deferParsing(method, EtcdServer.MAX_MESSAGE_BYTES);
    }
}
