package io.viewstamp.server.frontend;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.server.admission.Failures;
import io.viewstamp.server.api.NodeObserver;
import io.viewstamp.server.hosting.HostingContext;
import io.viewstamp.server.transport.FramedChannel;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.statemachine.codec.ClientResponse;
import io.viewstamp.statemachine.codec.SharedResponse;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The responses of one client connection that the kernel has not accepted. Those in the send buffer count against the
 * node's direct memory, and those in the backlog before it against its heap. Used on the connection's loop.
 */
final class ResponseBuffer {
    /** A connection that holds part of an exhausted budget for this long is closed. */
    static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** What any connection may have in its send buffer, so that renewals and grants never wait for the budget. */
    private static final int UNCHARGED_BYTES = 8 * 1024;

    private static final long MAX_BACKLOG_BYTES = 8L * 1024 * 1024;
    private static final int MESSAGE_OVERHEAD_BYTES = 160;
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private record QueuedResponse(ClientResponse response, long heapBytes) {}

    private final FramedChannel channel;
    private final Loop loop;
    private final ResourceBudget heapBudget;
    private final ResourceBudget sendBudget;
    private final NodeObserver observer;
    private final Runnable onDrained;

    /** The connection reads nothing while there are any. */
    private final ArrayDeque<QueuedResponse> backlog = new ArrayDeque<>(0);

    private long backlogBytes;

    /** An upper bound of the bytes in the send buffer. */
    private long unsentBytes;

    private long chargedBytes;
    private long chargedSinceNanos;
    private boolean pollScheduled;
    private boolean closed;

    /** @param onDrained runs when {@link #isWritable} may have become true */
    ResponseBuffer(FramedChannel channel, HostingContext context, Runnable onDrained) {
        this.channel = channel;
        this.loop = channel.getLoop();
        this.heapBudget = context.budget().getBuffers();
        this.sendBudget = context.budget().getSendBuffers();
        this.observer = context.observer();
        this.onDrained = onDrained;
    }

    boolean isWritable() {
        return backlog.isEmpty() && channel.getConnection().isWritable();
    }

    boolean isBacklogFull() {
        return backlogBytes >= MAX_BACKLOG_BYTES;
    }

    void send(ClientResponse response) {
        if (closed) {
            return;
        }
        boolean writable = isWritable();
        if (writable && tryWrite(response)) {
            return;
        }
        long heapBytes = response.getSerializedSize() + MESSAGE_OVERHEAD_BYTES * (1L + response.countElements());
        // A read has changed nothing, so its result can be withdrawn.
        Failure refusal = response.isRead() ? findRefusal(heapBytes, writable) : null;
        if (refusal != null) {
            send(ClientResponse.fromMessage(Failures.createOverloaded(response.getId(), refusal)));
            return;
        }
        if (backlog.isEmpty()) {
            channel.getConnection().setReading(false);
        }
        backlog.add(new QueuedResponse(response.retain(), heapBytes));
        addBacklogBytes(heapBytes);
        schedulePoll();
    }

    private @Nullable Failure findRefusal(long heapBytes, boolean writable) {
        if (isBacklogFull()) {
            return Failure.newBuilder()
                    .setCode(FailureCode.OVERLOADED)
                    .setMessage("the client does not read its responses fast enough")
                    .build();
        } else if (heapBytes < UNCHARGED_BYTES) {
            return null;
        } else if (writable) {
            return sendBudget.createRefusal();
        }
        return heapBudget.getUsed() + heapBytes > heapBudget.getLimit() ? heapBudget.createRefusal() : null;
    }

    private void addBacklogBytes(long bytes) {
        backlogBytes += bytes;
        heapBudget.acquire(bytes);
    }

    private boolean tryWrite(ClientResponse response) {
        int responseBytes = response.getSerializedSize();
        if (unsentBytes + responseBytes >= chargedBytes + UNCHARGED_BYTES) {
            unsentBytes = channel.getConnection().getUnsentBytes();
            long unchargedBytes = unsentBytes + responseBytes - chargedBytes;
            if (unchargedBytes >= UNCHARGED_BYTES) {
                if (!sendBudget.tryAcquire(unchargedBytes)) {
                    return false;
                }
                chargedSinceNanos = chargedBytes == 0 ? loop.getNanoTime() : chargedSinceNanos;
                chargedBytes += unchargedBytes;
                schedulePoll();
            }
        }
        unsentBytes += responseBytes;
        if (response instanceof SharedResponse shared) {
            byte[] prefix = loop.getScratch(responseBytes - shared.getSharedFields().length);
            channel.sendShared(prefix, shared.writePrefix(prefix), shared.getSharedFields());
        } else {
            byte[] frame = loop.getScratch(responseBytes);
            response.writeTo(frame);
            channel.send(frame, 0, responseBytes);
        }
        observer.onResponseSent(loop.getIndex(), response.getFailureCode(), responseBytes);
        return true;
    }

    void drainBacklog() {
        while (!backlog.isEmpty()
                && channel.getConnection().isWritable()
                && tryWrite(backlog.element().response())) {
            addBacklogBytes(-backlog.remove().heapBytes());
        }
        if (backlog.isEmpty()) {
            channel.getConnection().setReading(true);
            onDrained.run();
        }
    }

    /** The flush at the end of this iteration usually empties the send buffer. */
    private void schedulePoll() {
        if (!pollScheduled) {
            pollScheduled = true;
            loop.runInNextIteration(this::pollSendBuffer);
        }
    }

    private void pollSendBuffer() {
        if (closed) {
            return;
        }
        unsentBytes = channel.getConnection().getUnsentBytes();
        reduceCharge(Math.min(chargedBytes, unsentBytes));
        if (!backlog.isEmpty()) {
            drainBacklog();
        }
        ResourceBudget exhausted = findBlockedBudget();
        if (exhausted != null) {
            channel.abort("the client does not read its responses, and " + exhausted.describeRefusal());
        } else if (chargedBytes > 0 || !backlog.isEmpty()) {
            loop.schedule(POLL_INTERVAL_NANOS, this::pollSendBuffer);
        } else {
            pollScheduled = false;
        }
    }

    /** Returns a budget that this connection keeps from others by not reading. */
    private @Nullable ResourceBudget findBlockedBudget() {
        if (chargedBytes == 0) {
            return null;
        }
        boolean stalled = loop.getNanoTime() - chargedSinceNanos >= STALL_TIMEOUT_NANOS;
        // Events and the results of writes cannot be refused, so only this bounds their sum.
        boolean overdrawn = heapBudget.getUsed() > 2 * heapBudget.getLimit()
                && !channel.getConnection().isWritable();
        if (!backlog.isEmpty() && (overdrawn || (stalled && heapBudget.isAboveHighWatermark()))) {
            return heapBudget;
        }
        return stalled && sendBudget.isAboveHighWatermark() ? sendBudget : null;
    }

    private void reduceCharge(long remainingBytes) {
        sendBudget.release(chargedBytes - remainingBytes);
        chargedBytes = remainingBytes;
    }

    void close() {
        closed = true;
        backlog.clear();
        addBacklogBytes(-backlogBytes);
        reduceCharge(0);
    }
}
