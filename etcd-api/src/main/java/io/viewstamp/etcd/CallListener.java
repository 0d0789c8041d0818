package io.viewstamp.etcd;

import static java.util.Objects.requireNonNull;

import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes gRPC's events to a handler, which exists only once the call's namespace has been found. */
final class CallListener<Q, R> extends ServerCall.Listener<Q> {
    private final ServerCall<Q, R> call;
    private final Consumer<Q> accessCheck;
    private @Nullable CallHandler<Q, R> handler;
    private boolean hasRequest;
    private boolean isHalfClosed;
    private boolean isCancelled;

    CallListener(ServerCall<Q, R> call, Consumer<Q> accessCheck) {
        this.call = call;
        this.accessCheck = accessCheck;
    }

    void attachHandler(CallHandler<Q, R> newHandler) {
        if (!isCancelled) {
            handler = newHandler;
            boolean missedHalfClose = isHalfClosed;
            newHandler.onStart();
            if (missedHalfClose) {
                onHalfClose();
            }
        }
    }

    @Override
    public void onMessage(Q request) {
        CallHandler<Q, R> receiver = requireNonNull(handler, "only a handler requests messages");
        hasRequest = true;
        try {
            if (!receiver.isEnded()) {
                accessCheck.accept(request);
                receiver.onRequest(request);
            }
        } catch (RuntimeException e) {
            receiver.failCall(e);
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
        if (handler != null && !handler.isEnded()) {
            handler.onReady();
        }
    }

    @Override
    public void onCancel() {
        isCancelled = true;
        if (handler != null) {
            handler.onCancel();
        }
    }
}
