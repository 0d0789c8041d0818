package io.viewstamp.statemachine.log;

import io.viewstamp.statemachine.ServiceContext;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * A committed entry that needs several steps, and the entries and actions that wait behind it. The event loop serves
 * renewals, the replication protocol and other groups between the steps. It also does so after each long step, because one
 * commit or confirmation can release any number of those.
 */
public final class ApplyQueue {
    /** Above this size, the queue is applied without yielding. Only a backup far slower than its primary reaches it. */
    private static final long MAX_QUEUED_BYTES = 64L << 20;

    private static final int TASK_OVERHEAD_BYTES = 64;
    private static final long LONG_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** A queued entry or action, whose {@code step} returns true when it is finished. */
    private record Task(BooleanSupplier step, int sizeBytes, long queuedNanos) {}

    private final ArrayDeque<Task> tasks = new ArrayDeque<>(0);
    private final ServiceContext context;
    private final TimeSlicer<Task> slicer;
    private long queuedBytes;
    private boolean isFirstTaskUnfinished;

    /** A long step has run in this iteration. */
    private boolean isYielding;

    public ApplyQueue(ServiceContext context) {
        this.context = context;
        slicer = new TimeSlicer<>(context, tasks, () -> !isYielding, this::runStep);
    }

    public boolean isEmpty() {
        return tasks.isEmpty();
    }

    /** Returns true if a step may run without the queue. The caller must then call {@link #onStepFinished}. */
    public boolean canBypass() {
        return tasks.isEmpty() && !isYielding;
    }

    public void onStepFinished(long startNanos) {
        if (!isYielding && context.getNanoTime() - startNanos >= LONG_STEP_NANOS) {
            isYielding = true;
            context.runInNextIteration(() -> {
                isYielding = false;
                slicer.drainQueue();
            });
        }
    }

    /** Returns how long the oldest task has been in the queue, or 0 if that is empty. */
    public long getLagNanos() {
        return tasks.isEmpty() ? 0 : context.getNanoTime() - tasks.element().queuedNanos();
    }

    public long getQueuedBytes() {
        return queuedBytes;
    }

    public void addEntry(BooleanSupplier step, int sizeBytes) {
        tasks.add(new Task(step, sizeBytes + TASK_OVERHEAD_BYTES, context.getNanoTime()));
        queuedBytes += sizeBytes + TASK_OVERHEAD_BYTES;
        slicer.drainQueue();
        // Two short tasks per new one empty the queue at any request rate.
        for (int count = 0;
                !tasks.isEmpty()
                        && ((count < 2 && !isFirstTaskUnfinished && !isYielding) || queuedBytes > MAX_QUEUED_BYTES);
                count++) {
            runStep(tasks.remove());
        }
    }

    /** Runs {@code action} on the state after exactly the entries that were added so far. */
    public void runAfterEntries(Runnable action) {
        if (tasks.isEmpty()) {
            action.run();
        } else {
            addAction(action);
        }
    }

    /** As {@link #runAfterEntries}, for the answer to a client's request, which may be a long step. */
    public void runReadAfterEntries(Runnable action) {
        if (canBypass()) {
            long startNanos = context.getNanoTime();
            action.run();
            onStepFinished(startNanos);
        } else {
            addAction(action);
        }
    }

    private void addAction(Runnable action) {
        addEntry(
                () -> {
                    action.run();
                    return true;
                },
                0);
    }

    private void runStep(Task task) {
        long startNanos = context.getNanoTime();
        isFirstTaskUnfinished = !task.step().getAsBoolean();
        onStepFinished(startNanos);
        if (isFirstTaskUnfinished) {
            tasks.addFirst(task);
            slicer.chargeFullStep();
        } else {
            queuedBytes -= task.sizeBytes();
        }
    }
}
