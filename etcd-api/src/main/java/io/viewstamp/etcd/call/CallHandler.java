package io.viewstamp.etcd.call;

import io.grpc.Metadata;
import io.grpc.Status;
import io.viewstamp.etcd.keyspace.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The server's side of one call. After the first message, it receives only those that it requests from {@link #call}. */
public abstract class CallHandler<Q, R> {
    public final EtcdCall<R> call;

    private boolean hasSentHeaders;
    private boolean isEnded;

    protected CallHandler(EtcdCall<R> call) {
        this.call = call;
    }

    protected void onStart() {}

    protected abstract void onRequest(Q request);

    /** The client will send no more requests. */
    protected void onHalfClose() {}

    /** The connection's buffer is writable again. */
    protected void onReady() {}

    /** Runs once, when this side ends the call or the client cancels it. */
    protected void onEnd(boolean isSuccessful) {}

    public final boolean isEnded() {
        return isEnded;
    }

    final void sendHeaders() {
        if (!hasSentHeaders) {
            hasSentHeaders = true;
            call.sendHeaders(new Metadata());
        }
    }

    public final void sendResponse(R response) {
        if (!isEnded) {
            sendHeaders();
            call.sendMessage(response);
        }
    }

    protected final void completeCall(R response) {
        sendResponse(response);
        completeCall();
    }

    protected final void completeCall() {
        if (!isEnded) {
            isEnded = true;
            call.close(Status.OK, new Metadata());
            onEnd(true);
        }
    }

    public final void failCall(Throwable error) {
        if (!isEnded) {
            isEnded = true;
            EtcdErrors.closeCall(call, error);
            onEnd(false);
        }
    }

    public final void onCancel() {
        if (!isEnded) {
            isEnded = true;
            onEnd(false);
        }
    }

    /** Runs {@code action} with the future's value unless the call has ended. A failure of either ends the call. */
    protected final <T> void continueWith(CompletableFuture<T> future, Consumer<T> action) {
        Futures.onCompletion(
                future,
                value -> {
                    if (!isEnded) {
                        action.accept(value);
                    }
                },
                this::failCall);
    }
}
