package io.viewstamp.client.internal.worker;

import io.viewstamp.client.internal.concurrent.SerialExecutor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the callbacks of one shard listener. Serial tasks run one at a time, until {@link #bypassBlockedTask}: a shard
 * must neither stay with a blocked listener nor move before that listener has been told. Thread-safe.
 */
final class ShardCallbackQueue {
    /** With this many, every further task may block too, and waiting for each in turn would take unbounded time. */
    private static final int MAX_BYPASSED_TASKS = 2;

    /** Consecutive callbacks of one grant. */
    static final class Task {
        private final Runnable body;
        private boolean isWaiting;

        /** When the task last advanced towards running. */
        volatile long startNanos;

        Task(Runnable body) {
            this.body = body;
        }
    }

    private final LongSupplier clock;
    private final Executor executor;

    /** Null if a task counts as started once {@link #executor} has it. */
    private final @Nullable Executor fallbackExecutor;

    /** Serial tasks that no executor has yet. */
    private final Queue<Task> waitingTasks = new ArrayDeque<>();

    /** Tasks that an executor has and has not started. */
    private final Set<Task> dispatchedTasks = new LinkedHashSet<>();

    /** Unfinished serial tasks for which the others do not wait. */
    private final Set<Task> bypassedTasks = new LinkedHashSet<>();

    private @Nullable Task currentSerialTask;
    private int runningTaskCount;
    private long lastFinishNanos;

    ShardCallbackQueue(Executor executor, @Nullable Executor fallbackExecutor, LongSupplier clock) {
        this.clock = clock;
        this.executor = executor;
        this.fallbackExecutor = fallbackExecutor;
    }

    void submitTask(Task task, boolean isSerial) {
        List<Task> tasks;
        boolean isBlocked;
        synchronized (this) {
            task.isWaiting = isSerial;
            (isSerial ? waitingTasks : dispatchedTasks).add(task);
            tasks = isSerial ? takeWaitingTasks() : List.of(task);
            isBlocked = hasBypassedTask();
        }
        executeTasks(tasks, isBlocked);
    }

    synchronized boolean hasStarted(Task task) {
        return !task.isWaiting && (fallbackExecutor == null || !dispatchedTasks.contains(task));
    }

    synchronized boolean hasBypassedTask() {
        return !bypassedTasks.isEmpty();
    }

    synchronized boolean isIdleSince(long sinceNanos) {
        return runningTaskCount == 0 && lastFinishNanos <= sinceNanos;
    }

    /** A serial task that {@link #executor} has discarded would block all later ones. */
    void resubmitSerialTask() {
        Task task;
        synchronized (this) {
            task = currentSerialTask;
        }
        if (task != null) {
            executeTasks(List.of(task), false);
        }
    }

    /** Starts the tasks that wait for the current serial task, or for a thread of the application's executor. */
    void bypassBlockedTask() {
        List<Task> tasks = new ArrayList<>();
        synchronized (this) {
            if (fallbackExecutor != null) {
                tasks.addAll(dispatchedTasks);
            }
            if (currentSerialTask != null && hasStarted(currentSerialTask)) {
                bypassedTasks.add(currentSerialTask);
                currentSerialTask = null;
            }
            tasks.addAll(takeWaitingTasks());
        }
        executeTasks(tasks, true);
    }

    private List<Task> takeWaitingTasks() {
        List<Task> tasks = new ArrayList<>(1);
        while (currentSerialTask == null && !waitingTasks.isEmpty()) {
            Task task = waitingTasks.remove();
            task.isWaiting = false;
            task.startNanos = clock.getAsLong();
            dispatchedTasks.add(task);
            tasks.add(task);
            if (bypassedTasks.size() >= MAX_BYPASSED_TASKS) {
                bypassedTasks.add(task);
            } else {
                currentSerialTask = task;
            }
        }
        return tasks;
    }

    private void executeTasks(List<Task> tasks, boolean isBlocked) {
        Executor target = isBlocked && fallbackExecutor != null ? fallbackExecutor : executor;
        tasks.forEach(task -> target.execute(() -> runTasksFrom(task)));
    }

    private void runTasksFrom(Task first) {
        Queue<Task> tasks = new ArrayDeque<>(List.of(first));
        for (Task task = tasks.poll(); task != null; task = tasks.poll()) {
            if (tryStartTask(task)) {
                SerialExecutor.runListener(task.body);
                tasks.addAll(finishTask(task));
            }
        }
    }

    /** Both executors may have the task. */
    private synchronized boolean tryStartTask(Task task) {
        boolean isFirstStart = dispatchedTasks.remove(task);
        if (isFirstStart) {
            runningTaskCount++;
            task.startNanos = clock.getAsLong();
        }
        return isFirstStart;
    }

    /** Returns the tasks that may start now. */
    private synchronized List<Task> finishTask(Task task) {
        runningTaskCount--;
        lastFinishNanos = clock.getAsLong();
        bypassedTasks.remove(task);
        if (task.equals(currentSerialTask)) {
            currentSerialTask = null;
        }
        return takeWaitingTasks();
    }
}
