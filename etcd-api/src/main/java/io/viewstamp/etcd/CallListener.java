package io.viewstamp.etcd;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.viewstamp.etcd.BufferBudget.Priority;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes gRPC's events to a handler, which exists only once the call's namespace has been found. */
final class CallListener<Q, R> extends ServerCall.Listener<Q> {
    final EtcdCall<Q, R> call;
    final ClientConnection connection;
    private final Consumer<Q> accessCheck;
    private @Nullable CallHandler<Q, R> handler;

    /** Null until the namespace has been found. */
    @Nullable
    Keyspace keyspace;

    /** The first request, if it has arrived before the handler. */
    private @Nullable Q earlyRequest;

    private boolean hasRequest;
    private boolean isHalfClosed;
    private boolean isEnded;

    private CallListener(EtcdCall<Q, R> call, ClientConnection connection, Consumer<Q> accessCheck) {
        this.call = call;
        this.connection = connection;
        this.accessCheck = accessCheck;
    }

    /** Registers a call and requests its first message, or throws if the budget has no room for it. */
    static <Q, R> CallListener<Q, R> admitCall(
            ServerCall<Q, R> call, Metadata headers, Priority priority, Consumer<Q> accessCheck) {
        ClientConnection connection = call.getAttributes().get(ClientConnection.ATTRIBUTE);
        if (connection == null || connection.loopConnections.isStopping()) {
            throw EtcdErrors.SERVER_STOPPED.asRuntimeException();
        }
        CallListener<Q, R> listener = new CallListener<>(
                new EtcdCall<>(call, headers, connection.loopConnections, priority), connection, accessCheck);
        connection.calls.add(listener);
        RequestMeter.setListener(listener::onRequestBytes);
        call.request(1);
        return listener;
    }

    void attachHandler(CallHandler<Q, R> newHandler) {
        if (isEnded) {
            return;
        }
        handler = newHandler;
        boolean missedHalfClose = isHalfClosed;
        Q request = earlyRequest;
        earlyRequest = null;
        newHandler.onStart();
        if (request != null) {
            onMessage(request);
        }
        if (missedHalfClose) {
            onHalfClose();
        }
    }

    void failCall(Throwable error) {
        if (handler != null) {
            handler.failCall(error);
        } else if (!isEnded) {
            isEnded = true;
            EtcdErrors.closeCall(call, error);
        }
    }

    private void onRequestBytes(long byteCount) {
        try {
            call.onRequestBytes(byteCount);
        } catch (RuntimeException e) {
            failCall(e);
        }
    }

    @Override
    public void onMessage(Q request) {
        hasRequest = true;
        if (handler == null) {
            earlyRequest = isEnded ? null : request;
            return;
        }
        call.onRequestComplete();
        try {
            if (!handler.isEnded()) {
                accessCheck.accept(request);
                handler.onRequest(request);
            }
        } catch (RuntimeException e) {
            failCall(e);
        }
    }

    @Override
    public void onHalfClose() {
        isHalfClosed = true;
        if (handler == null) {
            return;
        }
        if (!hasRequest && call.getMethodDescriptor().getType().clientSendsOneMessage()) {
            handler.failCall(Status.INVALID_ARGUMENT
                    .withDescription("the call has no request message")
                    .asRuntimeException());
        } else {
            handler.onHalfClose();
        }
    }

    @Override
    public void onReady() {
        if (call.releaseSentResponses() && handler != null && !handler.isEnded()) {
            handler.onReady();
        }
    }

    @Override
    public void onCancel() {
        onComplete();
        if (handler != null) {
            handler.onCancel();
        }
    }

    @Override
    public void onComplete() {
        isEnded = true;
        earlyRequest = null;
        connection.calls.remove(this);
        call.onStreamClosed();
    }
}
