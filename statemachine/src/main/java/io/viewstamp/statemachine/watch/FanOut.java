package io.viewstamp.statemachine.watch;

import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.namespace.NamespaceState;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Decides when each stream of a namespace sends. Streams of grants go first. The others that are behind take turns by
 * connection, within the delivery capacity that the event loop shares between namespaces. See journal/decisions/fan-out.md.
 */
final class FanOut {
    /** Each connection costs a system call, so a request that arrives during a slice waits for about 0.3 ms. */
    private static final int MIN_CALLERS_PER_SLICE = 12;

    /** Bounds the iterations that slices add to one change, whatever the number of callers. */
    static final int MAX_SLICE_COUNT = 8;

    /** After a longer wait for the next slice, the loop is busy, and further slices would only delay the streams. */
    private static final long MAX_YIELD_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    final EncodingCache encodings = new EncodingCache();

    private final ServiceContext context;
    private final NamespaceState state;
    private final Consumer<ResponseStream> catchUpStep;
    private final SequencedSet<ResponseStream> priorityStreams = new LinkedHashSet<>();

    /** The streams that are behind, in round-robin order of their callers and within each caller. No set is empty. */
    private final SequencedMap<Caller, SequencedSet<ResponseStream>> queuesByCaller = new LinkedHashMap<>();

    /** Callers with a stream that waits for the node's buffers, in round-robin order. */
    private final SequencedSet<Caller> callersAwaitingBuffers = new LinkedHashSet<>();

    private boolean isDeliveryScheduled;

    /** The streams to serve before the loop may yield to requests. It only grows until no stream is queued. */
    private int sliceSize = MIN_CALLERS_PER_SLICE;

    private int servedCountInSlice;

    /** {@code catchUpStep} makes a stream that is behind send one response, or ends it. */
    FanOut(ServiceContext context, NamespaceState state, Consumer<ResponseStream> catchUpStep) {
        this.context = context;
        this.state = state;
        this.catchUpStep = catchUpStep;
    }

    boolean canSendNow(ResponseStream stream) {
        return (stream.hasPriority() || context.hasDeliveryCapacity()) && canReceive(stream);
    }

    /** If this returns false, a notification or a tick schedules the stream again. */
    private boolean canReceive(ResponseStream stream) {
        if (!stream.caller.isWritable()) {
            return false;
        }
        if (stream.isBulk() && !stream.caller.hasBufferCapacity()) {
            callersAwaitingBuffers.add(stream.caller);
            return false;
        }
        return true;
    }

    /** Queues {@code stream} if it is behind. Sends nothing within the call. */
    void scheduleCatchUp(ResponseStream stream) {
        if (!stream.isBehind) {
            return;
        }
        if (stream.hasPriority()) {
            priorityStreams.add(stream);
        } else {
            queuesByCaller
                    .computeIfAbsent(stream.caller, _ -> new LinkedHashSet<>(2))
                    .add(stream);
            scheduleDelivery();
        }
        stream.onCatchUpScheduled();
    }

    /** Serves the queued streams of grants, and continues with the others. No stream is served in the middle of an entry. */
    void resumeDelivery() {
        while (!priorityStreams.isEmpty() && !state.isSuspended()) {
            serveStream(priorityStreams.removeFirst());
        }
        scheduleDelivery();
    }

    private void scheduleDelivery() {
        if (!isDeliveryScheduled && hasNextStream()) {
            isDeliveryScheduled = true;
            context.scheduleDelivery(this::serveNextStream);
        }
    }

    private boolean hasNextStream() {
        return !queuesByCaller.isEmpty() && !state.isSuspended();
    }

    private boolean serveNextStream() {
        if (hasNextStream()) {
            Map.Entry<Caller, SequencedSet<ResponseStream>> queue = queuesByCaller.pollFirstEntry();
            ResponseStream stream = queue.getValue().removeFirst();
            if (!queue.getValue().isEmpty()) {
                queuesByCaller.put(queue.getKey(), queue.getValue());
            }
            serveStream(stream);
        }
        isDeliveryScheduled = hasNextStream();
        if (queuesByCaller.isEmpty()) {
            sliceSize = MIN_CALLERS_PER_SLICE;
            servedCountInSlice = 0;
        }
        return isDeliveryScheduled && !tryEndSlice();
    }

    /** Lets the requests that follow a grant, such as the successor's first read, overtake the updates of many routers. */
    private boolean tryEndSlice() {
        sliceSize = Math.max(sliceSize, Math.ceilDiv(queuesByCaller.size(), MAX_SLICE_COUNT));
        if (++servedCountInSlice < sliceSize || queuesByCaller.size() < MIN_CALLERS_PER_SLICE) {
            return false;
        }
        servedCountInSlice = 0;
        long yieldNanos = context.getNanoTime();
        context.runInNextIteration(() -> {
            if (context.getNanoTime() - yieldNanos > MAX_YIELD_NANOS) {
                sliceSize = Integer.MAX_VALUE;
            }
            isDeliveryScheduled = false;
            scheduleDelivery();
        });
        return true;
    }

    private void serveStream(ResponseStream stream) {
        if (stream.isBehind && canReceive(stream)) {
            catchUpStep.accept(stream);
        }
    }

    void removeStream(ResponseStream stream) {
        priorityStreams.remove(stream);
        SequencedSet<ResponseStream> queue = queuesByCaller.get(stream.caller);
        if (queue != null && queue.remove(stream) && queue.isEmpty()) {
            queuesByCaller.remove(stream.caller);
        }
    }

    void removeCaller(Caller caller) {
        callersAwaitingBuffers.remove(caller);
    }

    /** Passes the callers that have waited for the node's buffers to {@code action}, if those are free again. */
    void pollCallersAwaitingBuffers(Consumer<Caller> action) {
        for (int count = callersAwaitingBuffers.size();
                count > 0 && callersAwaitingBuffers.getFirst().hasBufferCapacity();
                count--) {
            action.accept(callersAwaitingBuffers.removeFirst());
        }
    }

    boolean hasCallersAwaitingBuffers() {
        return !callersAwaitingBuffers.isEmpty();
    }
}
