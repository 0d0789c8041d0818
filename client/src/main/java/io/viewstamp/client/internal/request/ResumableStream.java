package io.viewstamp.client.internal.request;

import com.google.protobuf.MessageLite;
import io.viewstamp.client.StreamListener;
import io.viewstamp.client.Subscription;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.core.call.Call;
import io.viewstamp.client.core.runtime.Completion;
import io.viewstamp.client.internal.concurrent.ClientFuture;
import io.viewstamp.client.internal.concurrent.SerialExecutor;
import io.viewstamp.client.internal.concurrent.Signal;
import io.viewstamp.client.internal.concurrent.VoidFuture;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Delivers a stream to a listener with a bounded backlog. When the listener falls behind, the stream is cancelled at
 * the node and reopened later, exactly as after a failover, so the connection never stops reading.
 */
public abstract class ResumableStream<T> implements Subscription, Completion {
    static final long MAX_BACKLOG_BYTES = 4L * 1024 * 1024;

    /** An estimate of a queued message's memory beyond its serialized size. */
    private static final int MESSAGE_OVERHEAD_BYTES = 256;

    final ClientContext context;
    private final DefaultRawNamespace namespace;
    private final StreamListener<T> listener;
    private final SerialExecutor listenerExecutor;
    private final VoidFuture endedFuture;
    private final Signal established = new Signal();
    private final AtomicLong backlogBytes = new AtomicLong();
    private volatile boolean closedByApplication;
    private volatile boolean throttled;
    private boolean paused;
    private boolean ended;
    private boolean awaitingFirstMessage;

    /** The group that established the stream; 0 until then. */
    private long groupId;

    /** Null while the stream is suspended. */
    private @Nullable Call call;

    public ResumableStream(DefaultRawNamespace namespace, StreamListener<T> listener) {
        this.context = namespace.getContext();
        this.namespace = namespace;
        this.listener = listener;
        this.listenerExecutor = context.createStreamExecutor();
        this.endedFuture = context.createEventFuture();
    }

    /** Returns the request that continues after the last delivered message. */
    protected abstract Request.Builder createRequest();

    /** Passes what is new in {@code response} to {@link #deliver}. {@code reopened} marks a later attempt's first. */
    protected abstract void handleResponse(Response response, boolean reopened);

    /** Opens the stream and returns a future that yields {@code handle} once it is established. */
    public final <H> CompletableFuture<H> open(H handle, MessageLite body) {
        ClientFuture<H> future = new ClientFuture<>(context.getResultExecutor());
        future.runUnlessDelivered(this::close);
        established.addListener(failure -> {
            if (failure == null) {
                future.succeed(handle);
            } else {
                future.fail(failure);
            }
        });
        call = createCall();
        namespace.submitCall(call, body, this);
        return future;
    }

    @Override
    public final CompletableFuture<Void> whenEnded() {
        return endedFuture.copy();
    }

    @Override
    public final void close() {
        closedByApplication = true;
        context.runOnLoop(() -> {
            if (!ended) {
                ended = true;
                updateCall();
                endedFuture.finish(null);
            }
        });
    }

    @Override
    public final void onSuccess(Response response) {
        boolean reopened = awaitingFirstMessage && groupId != 0;
        awaitingFirstMessage = false;
        groupId = namespace.getChannel().getGroupId();
        handleResponse(response, reopened);
        established.fire(null);
    }

    @Override
    public final void onFailure(Failure failure) {
        call = null;
        ended = true;
        if (groupId == 0) {
            established.fire(failure);
            return;
        }
        listenerExecutor.execute(() -> {
            endedFuture.fail(failure);
            if (!closedByApplication) {
                listener.onError(ViewstampException.from(failure));
            }
        });
    }

    /** Callable from any thread. */
    public final boolean isClosedByApplication() {
        return closedByApplication;
    }

    final void setPaused(boolean newPaused) {
        paused = newPaused;
        updateCall();
    }

    final void sendProgressRequest() {
        if (call != null) {
            call.requestProgress();
        }
    }

    protected final void deliver(T message, int messageBytes) {
        long sizeBytes = (long) messageBytes + MESSAGE_OVERHEAD_BYTES;
        if (backlogBytes.addAndGet(sizeBytes) > MAX_BACKLOG_BYTES) {
            throttled = true;
            updateCall();
        }
        listenerExecutor.execute(() -> {
            if (!closedByApplication) {
                SerialExecutor.runListener(() -> listener.onMessage(message));
            }
            if (backlogBytes.addAndGet(-sizeBytes) == 0 && throttled) {
                context.runOnLoop(() -> {
                    throttled = false;
                    updateCall();
                });
            }
        });
    }

    private void updateCall() {
        boolean shouldRun = !ended && !paused && !throttled;
        context.setStreamSuspended(this, !ended && !shouldRun);
        if (!shouldRun && call != null) {
            call.cancelStream();
            call = null;
        } else if (shouldRun && call == null) {
            call = createCall().pinToGroup(groupId);
            call.start();
        }
    }

    private Call createCall() {
        return Call.createStream(
                namespace.getChannel(),
                () -> {
                    awaitingFirstMessage = true;
                    return createRequest();
                },
                this);
    }
}
