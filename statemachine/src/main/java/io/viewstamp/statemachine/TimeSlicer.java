package io.viewstamp.statemachine;

import java.util.SequencedCollection;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Works through a queue, and yields the event loop whenever that has taken one time slice. The slice grows with the rest
 * of the iteration, so that a busy loop does not starve the queue.
 */
final class TimeSlicer<T> {
    private static final long MIN_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int ITERATION_TO_SLICE_RATIO = 8;

    private final ServiceContext context;
    private final SequencedCollection<T> queue;
    private final Consumer<T> handler;
    private long sliceNanos = MIN_SLICE_NANOS;
    private long usedNanos;
    private long yieldNanos;

    TimeSlicer(ServiceContext context, SequencedCollection<T> queue, Consumer<T> handler) {
        this.context = context;
        this.queue = queue;
        this.handler = handler;
    }

    /** Passes each element to the handler, now or in a later iteration of the event loop. */
    void drainQueue() {
        while (usedNanos < sliceNanos && !queue.isEmpty()) {
            long startNanos = context.getNanoTime();
            handler.accept(queue.removeFirst());
            usedNanos += context.getNanoTime() - startNanos;
            if (usedNanos >= sliceNanos) {
                yieldNanos = context.getNanoTime();
                context.runInNextIteration(this::startTimeSlice);
            }
        }
    }

    private void startTimeSlice() {
        sliceNanos = Math.clamp(
                (context.getNanoTime() - yieldNanos) / ITERATION_TO_SLICE_RATIO, MIN_SLICE_NANOS, MAX_SLICE_NANOS);
        usedNanos = 0;
        drainQueue();
    }
}
