package io.viewstamp.statemachine.log;

import io.viewstamp.statemachine.ServiceContext;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/**
 * A committed entry that needs several steps, and the entries and actions that wait behind it. The event loop serves
 * renewals, the replication protocol and other groups between the steps.
 */
public final class ApplyQueue {
    /** Above this size, the queue is applied without yielding. Only a backup far slower than its primary reaches it. */
    private static final long MAX_QUEUED_BYTES = 64L << 20;

    private static final int TASK_OVERHEAD_BYTES = 64;

    /** A queued entry or action, whose {@code step} returns true when it is finished. */
    private record Task(BooleanSupplier step, int sizeBytes) {}

    private final ArrayDeque<Task> tasks = new ArrayDeque<>(0);
    private final TimeSlicer<Task> slicer;
    private long queuedBytes;
    private boolean isFirstTaskUnfinished;

    public ApplyQueue(ServiceContext context) {
        slicer = new TimeSlicer<>(context, tasks, () -> true, this::runStep);
    }

    public boolean isEmpty() {
        return tasks.isEmpty();
    }

    public long getQueuedBytes() {
        return queuedBytes;
    }

    public void addEntry(BooleanSupplier step, int sizeBytes) {
        tasks.add(new Task(step, sizeBytes + TASK_OVERHEAD_BYTES));
        queuedBytes += sizeBytes + TASK_OVERHEAD_BYTES;
        slicer.drainQueue();
        // Two short tasks per new one empty the queue at any request rate.
        for (int count = 0;
                !tasks.isEmpty() && ((count < 2 && !isFirstTaskUnfinished) || queuedBytes > MAX_QUEUED_BYTES);
                count++) {
            runStep(tasks.remove());
        }
    }

    /** Runs {@code action} on the state after exactly the entries that were added so far. */
    public void runAfterEntries(Runnable action) {
        if (tasks.isEmpty()) {
            action.run();
            return;
        }
        addEntry(
                () -> {
                    action.run();
                    return true;
                },
                0);
    }

    private void runStep(Task task) {
        isFirstTaskUnfinished = !task.step().getAsBoolean();
        if (isFirstTaskUnfinished) {
            tasks.addFirst(task);
            slicer.chargeFullStep();
        } else {
            queuedBytes -= task.sizeBytes();
        }
    }
}
