package io.viewstamp.etcd;

import io.grpc.Metadata;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The server's side of one call. After the first message, it receives only those that it requests from {@link #call}. */
abstract class CallHandler<Q, R> {
    final EtcdCall<R> call;

    private boolean hasSentHeaders;
    private boolean isEnded;

    CallHandler(EtcdCall<R> call) {
        this.call = call;
    }

    void onStart() {}

    abstract void onRequest(Q request);

    /** The client will send no more requests. */
    void onHalfClose() {}

    /** The connection's buffer is writable again. */
    void onReady() {}

    /** Runs once, when this side ends the call or the client cancels it. */
    void onEnd(boolean isSuccessful) {}

    final boolean isEnded() {
        return isEnded;
    }

    final void sendHeaders() {
        if (!hasSentHeaders) {
            hasSentHeaders = true;
            call.sendHeaders(new Metadata());
        }
    }

    final void sendResponse(R response) {
        if (!isEnded) {
            sendHeaders();
            call.sendMessage(response);
        }
    }

    final void completeCall(R response) {
        sendResponse(response);
        completeCall();
    }

    final void completeCall() {
        if (!isEnded) {
            isEnded = true;
            call.close(Status.OK, new Metadata());
            onEnd(true);
        }
    }

    final void failCall(Throwable error) {
        if (!isEnded) {
            isEnded = true;
            EtcdErrors.closeCall(call, error);
            onEnd(false);
        }
    }

    final void onCancel() {
        if (!isEnded) {
            isEnded = true;
            onEnd(false);
        }
    }

    /** Runs {@code action} with the future's value unless the call has ended. A failure of either ends the call. */
    final <T> void continueWith(CompletableFuture<T> future, Consumer<T> action) {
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
