package io.viewstamp.etcd.call;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.viewstamp.etcd.budget.BufferBudget.Priority;
import io.viewstamp.etcd.keyspace.Keyspace;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Passes gRPC's events to a handler, which exists only once the call's namespace has been found. */
public final class CallListener<Q, R> extends ServerCall.Listener<EncodedRequest> {
    public final EtcdCall<R> call;
    public final ClientConnection connection;
    private final MethodDescriptor<Q, R> method;
    private final BiConsumer<EtcdCall<R>, Q> accessCheck;
    private @Nullable CallHandler<Q, R> handler;

    /** Null until the namespace has been found. */
    @Nullable
    public Keyspace keyspace;

    /** The first request, if it has arrived before the handler. */
    private @Nullable Q earlyRequest;

    private boolean hasRequest;
    private boolean isHalfClosed;
    private boolean isEnded;

    private CallListener(
            EtcdCall<R> call,
            ClientConnection connection,
            MethodDescriptor<Q, R> method,
            BiConsumer<EtcdCall<R>, Q> accessCheck) {
        this.method = method;
        this.call = call;
        this.connection = connection;
        this.accessCheck = accessCheck;
    }

    /** Registers a call and requests its first message, or throws if the budget has no room for it. */
    public static <Q, R> CallListener<Q, R> admitCall(
            MethodDescriptor<Q, R> method,
            ServerCall<EncodedRequest, R> call,
            Metadata headers,
            Priority priority,
            BiConsumer<EtcdCall<R>, Q> accessCheck) {
        ClientConnection connection = call.getAttributes().get(ClientConnection.ATTRIBUTE);
        if (connection == null || !connection.channel.isOpen() || connection.loopConnections.isStopping()) {
            throw EtcdErrors.SERVER_STOPPED.asRuntimeException();
        }
        connection.checkEmptyCallCount();
        CallListener<Q, R> listener = new CallListener<>(
                new EtcdCall<>(call, headers, connection.loopConnections, priority), connection, method, accessCheck);
        connection.calls.add(listener);
        connection.emptyCalls.add(listener);
        connection.limitUnauthenticatedBytes();
        RequestMeter.setListener(listener::onRequestBytes);
        call.request(1);
        return listener;
    }

    public void attachHandler(CallHandler<Q, R> newHandler) {
        if (isEnded) {
            return;
        }
        handler = newHandler;
        boolean missedHalfClose = isHalfClosed;
        Q request = earlyRequest;
        earlyRequest = null;
        newHandler.onStart();
        if (request != null) {
            deliverRequest(newHandler, request);
        }
        if (missedHalfClose) {
            onHalfClose();
        }
    }

    public void failCall(Throwable error) {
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
            connection.limitUnauthenticatedBytes();
        } catch (RuntimeException e) {
            failCall(e);
        }
    }

    @Override
    public void onMessage(EncodedRequest encoded) {
        hasRequest = true;
        connection.emptyCalls.remove(this);
        if (isEnded || (handler != null && handler.isEnded())) {
            return;
        }
        Q request;
        try {
            request = encoded.parseMessage(method, call::reserveParsedRequest);
        } catch (RuntimeException e) {
            failCall(e);
            return;
        }
        if (handler == null) {
            earlyRequest = request;
        } else {
            deliverRequest(handler, request);
        }
    }

    private void deliverRequest(CallHandler<Q, R> target, Q request) {
        call.onRequestComplete();
        try {
            if (!target.isEnded()) {
                accessCheck.accept(call, request);
                target.onRequest(request);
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
        connection.emptyCalls.remove(this);
        call.onStreamClosed();
        connection.limitUnauthenticatedBytes();
    }
}
