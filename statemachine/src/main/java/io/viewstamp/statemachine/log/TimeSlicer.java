package io.viewstamp.statemachine.log;

import io.viewstamp.statemachine.ServiceContext;
import java.util.SequencedCollection;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Works through a queue, and yields the event loop whenever that has taken one time slice. The slice grows with the rest
 * of the iteration, so that a busy loop does not starve the queue.
 */
public final class TimeSlicer<T> {
    private static final long MIN_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int ITERATION_TO_SLICE_RATIO = 8;
    private static final int MAX_FULL_STEPS_PER_MIN_SLICE = 8;

    private final ServiceContext context;
    private final SequencedCollection<T> queue;
    private final BooleanSupplier isReady;
    private final Consumer<T> handler;
    private long sliceNanos = MIN_SLICE_NANOS;
    private long usedNanos;
    private long yieldNanos;
    private long minStepNanos;

    /** Creates a slicer. While {@code isReady} is false, the queue waits for a later call of {@link #drainQueue}. */
    public TimeSlicer(
            ServiceContext context, SequencedCollection<T> queue, BooleanSupplier isReady, Consumer<T> handler) {

        this.context = context;
        this.queue = queue;
        this.isReady = isReady;
        this.handler = handler;
    }

    /** Passes each element to the handler, now or in a later iteration of the event loop. */
    public void drainQueue() {
        while (usedNanos < sliceNanos && !queue.isEmpty() && isReady.getAsBoolean()) {
            long startNanos = context.getNanoTime();
            minStepNanos = 0;
            handler.accept(queue.removeFirst());
            usedNanos += Math.max(minStepNanos, context.getNanoTime() - startNanos);
            if (usedNanos >= sliceNanos) {
                yieldNanos = context.getNanoTime();
                context.runInNextIteration(this::startTimeSlice);
            }
        }
    }

    /** Called by a handler that has exhausted its {@code WorkBudget}, so that a slice ends on a coarse or simulated clock too. */
    public void chargeFullStep() {
        minStepNanos = MIN_SLICE_NANOS / MAX_FULL_STEPS_PER_MIN_SLICE;
    }

    private void startTimeSlice() {
        sliceNanos = Math.clamp(
                (context.getNanoTime() - yieldNanos) / ITERATION_TO_SLICE_RATIO, MIN_SLICE_NANOS, MAX_SLICE_NANOS);
        usedNanos = 0;
        drainQueue();
    }
}
