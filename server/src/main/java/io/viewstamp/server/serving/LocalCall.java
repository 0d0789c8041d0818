package io.viewstamp.server.serving;

import io.viewstamp.protocol.Response;
import io.viewstamp.server.admission.RequestSource;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.statemachine.codec.ClientResponse;
import java.util.function.Consumer;

/** One unary request from this node's control plane. */
public final class LocalCall extends RequestSource {
    private final Loop replicaLoop;
    private final Loop controlLoop;
    private final Consumer<Response> callback;

    public LocalCall(Loop replicaLoop, Loop controlLoop, Consumer<Response> callback) {
        this.replicaLoop = replicaLoop;
        this.controlLoop = controlLoop;
        this.callback = callback;
    }

    @Override
    public void send(ClientResponse response) {
        replicaLoop.post(controlLoop, () -> callback.accept(response.toMessage()));
        replicaLoop.defer(this::notifyClosed);
    }

    @Override
    public boolean isWritable() {
        return true;
    }

    /** The control plane addresses the primary, and expects nothing but the response. */
    @Override
    public boolean acceptsAnyMember() {
        return false;
    }

    @Override
    public boolean isNode() {
        return true;
    }

    @Override
    public void abort(String detail) {
        throw new IllegalStateException(detail);
    }
}
