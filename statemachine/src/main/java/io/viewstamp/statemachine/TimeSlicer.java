package io.viewstamp.statemachine;

import java.util.SequencedCollection;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Works through a queue, and yields the event loop whenever that has taken one time slice. */
final class TimeSlicer<T> {
    private static final long TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final ServiceContext context;
    private final SequencedCollection<T> queue;
    private final Consumer<T> handler;
    private long usedNanos;

    TimeSlicer(ServiceContext context, SequencedCollection<T> queue, Consumer<T> handler) {
        this.context = context;
        this.queue = queue;
        this.handler = handler;
    }

    /** Passes each element to the handler, now or in a later iteration of the event loop. */
    void drainQueue() {
        while (usedNanos < TIME_SLICE_NANOS && !queue.isEmpty()) {
            long startNanos = context.getNanoTime();
            handler.accept(queue.removeFirst());
            usedNanos += context.getNanoTime() - startNanos;
            if (usedNanos >= TIME_SLICE_NANOS) {
                context.runInNextIteration(this::startTimeSlice);
            }
        }
    }

    private void startTimeSlice() {
        usedNanos = 0;
        drainQueue();
    }
}
