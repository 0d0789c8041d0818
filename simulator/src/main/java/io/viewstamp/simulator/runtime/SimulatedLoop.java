package io.viewstamp.simulator.runtime;

import io.viewstamp.server.runtime.EventLoop;
import io.viewstamp.simulator.disk.SimulatedCrash;
import java.util.ArrayDeque;
import java.util.Queue;

/** One thread of a process. It wakes up after a random latency, and its tasks take no time. */
public final class SimulatedLoop implements EventLoop {
    private final SimulatedProcess process;
    private final Scheduler scheduler;
    private final long maxLatencyNanos;
    private final int maxTasksPerIteration;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Queue<Runnable> tailTasks = new ArrayDeque<>();
    private boolean scheduled;
    private long resumeNanos;

    private SimulatedLoop(SimulatedProcess process, long maxLatencyNanos, int maxTasksPerIteration) {
        this.process = process;
        this.scheduler = process.getScheduler();
        this.maxLatencyNanos = maxLatencyNanos;
        this.maxTasksPerIteration = maxTasksPerIteration;
    }

    public static SimulatedLoop createEventLoop(SimulatedProcess process) {
        long maxLatencyNanos = Randomness.drawLogUniform(process.getRandom(), 20, 1000) * Scheduler.MICROSECOND;
        return new SimulatedLoop(process, maxLatencyNanos, Integer.MAX_VALUE);
    }

    /** Returns a thread on which every task waits for the disk. */
    public static SimulatedLoop createDiskThread(SimulatedProcess process) {
        return new SimulatedLoop(process, Randomness.drawMillisAsNanos(process.getRandom(), 1, 30), 1);
    }

    SimulatedProcess getProcess() {
        return process;
    }

    /** Suspends this thread alone. */
    public void stall(long durationNanos) {
        resumeNanos = Math.max(resumeNanos, scheduler.getNowNanos() + durationNanos);
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        wakeUp(0);
    }

    @Override
    public void executeAfterIteration(Runnable task) {
        tailTasks.add(task);
        wakeUp(0);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        scheduler.schedule(process.toTrueNanos(delayNanos), () -> {
            tasks.add(task);
            if (!scheduled) {
                runIteration();
            }
        });
    }

    private void wakeUp(long delayNanos) {
        if (!scheduled && process.isAlive()) {
            scheduled = true;
            scheduler.schedule(delayNanos + process.getRandom().nextLong(1, maxLatencyNanos), this::runIteration);
        }
    }

    private void runIteration() {
        long suspendedNanos = Math.max(resumeNanos, process.getResumeNanos()) - scheduler.getNowNanos();
        if (suspendedNanos <= 0) {
            scheduled = true;
            scheduler.setCurrentProcessName(process.getHost());
            try {
                runTasks(tasks, Math.min(tasks.size(), maxTasksPerIteration));
                runTasks(tailTasks, tailTasks.size());
            } catch (SimulatedCrash e) {
                // The disk has already ended the process.
            }
        }
        scheduled = false;
        if (!tasks.isEmpty() || !tailTasks.isEmpty()) {
            wakeUp(Math.max(0, suspendedNanos));
        }
    }

    private void runTasks(Queue<Runnable> queue, int count) {
        for (int index = 0; index < count && process.isAlive(); index++) {
            queue.remove().run();
        }
    }
}
