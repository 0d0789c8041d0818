package io.viewstamp.simulator.runtime;

import io.viewstamp.server.runtime.EventLoop;
import io.viewstamp.simulator.disk.SimulatedCrash;
import java.util.ArrayDeque;
import java.util.Queue;

/** One thread of a process. It wakes up after a random latency, and is busy for the {@link CpuCosts} of its tasks. */
public final class SimulatedLoop implements EventLoop {
    /** The clock stands still during an event, so a longer iteration is divided into several. */
    private static final long MAX_CPU_NANOS_PER_EVENT = 200 * Scheduler.MICROSECOND;

    private record DeferredRead(Runnable task, long readableNanos) {}

    private final SimulatedProcess process;
    private final Scheduler scheduler;
    private final long maxLatencyNanos;
    private final int maxTasksPerIteration;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Queue<Runnable> tailTasks = new ArrayDeque<>();
    private final Queue<DeferredRead> deferredReads = new ArrayDeque<>();
    private boolean scheduled;
    private long taskNanos;
    private long taskStartNanos;
    private long taskEndNanos;
    private long resumeNanos;
    private long chargedNanos;
    private long cpuNanos;
    private boolean iterating;
    private int remainingTaskCount;
    private int remainingReadCount;
    private long readNanos;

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

    /** Called by the running task. */
    void chargeCpuTime(long durationNanos) {
        chargedNanos += durationNanos;
        cpuNanos += durationNanos;
    }

    @Override
    public long getCpuNanos() {
        return cpuNanos;
    }

    long getTaskNanos() {
        return taskNanos;
    }

    /** Makes each task take {@code durationNanos}, after which the tasks that it has submitted begin. */
    void setTaskNanos(long durationNanos) {
        taskNanos = durationNanos;
    }

    /** Returns how much of the duration of {@link #setTaskNanos} the running task has spent, or 0 if none runs. */
    long getTaskAgeNanos() {
        return scheduler.getNowNanos() < taskEndNanos ? scheduler.getNowNanos() - taskStartNanos : 0;
    }

    /** Suspends this thread alone. */
    public void stall(long durationNanos) {
        resumeNanos = Math.max(resumeNanos, scheduler.getNowNanos() + durationNanos);
    }

    @Override
    public void execute(Runnable task) {
        if (process.submissionDelayNanos > 0) {
            scheduler.schedule(process.submissionDelayNanos, () -> execute(task));
            return;
        }
        tasks.add(task);
        wakeUp(0);
    }

    void addDeferredRead(Runnable task) {
        deferredReads.add(new DeferredRead(task, process.getNanoTime()));
        wakeUp(0);
    }

    @Override
    public long getUnreadNanos() {
        return deferredReads.isEmpty()
                ? 0
                : process.getNanoTime() - deferredReads.element().readableNanos();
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
            process.submissionDelayNanos = taskNanos;
            taskStartNanos = scheduler.getNowNanos();
            taskEndNanos = taskStartNanos + taskNanos;
            try {
                runTasks();
            } catch (SimulatedCrash e) {
                // The disk has already ended the process.
            }
            process.submissionDelayNanos = 0;
            chargedNanos += taskNanos;
        }
        long busyNanos = chargedNanos;
        chargedNanos = 0;
        stall(busyNanos);
        boolean hasWork = iterating || !tasks.isEmpty() || !deferredReads.isEmpty() || !tailTasks.isEmpty();
        scheduled = hasWork && busyNanos > 0;
        if (scheduled) {
            scheduler.schedule(busyNanos, this::runIteration);
        } else if (hasWork) {
            wakeUp(Math.max(0, suspendedNanos));
        }
    }

    private void runTasks() {
        if (!iterating) {
            iterating = true;
            remainingTaskCount = Math.min(tasks.size(), maxTasksPerIteration);
            remainingReadCount = deferredReads.size();
            readNanos = 0;
        }
        while (remainingTaskCount > 0 && process.isAlive()) {
            remainingTaskCount--;
            tasks.remove().run();
            if (chargedNanos >= MAX_CPU_NANOS_PER_EVENT) {
                return;
            }
        }
        while (remainingReadCount > 0 && readNanos < READ_SLICE_NANOS && process.isAlive()) {
            remainingReadCount--;
            long startCpuNanos = cpuNanos;
            deferredReads.remove().task().run();
            readNanos += cpuNanos - startCpuNanos;
            if (chargedNanos >= MAX_CPU_NANOS_PER_EVENT) {
                return;
            }
        }
        iterating = false;
        for (int count = tailTasks.size(); count > 0 && process.isAlive(); count--) {
            tailTasks.remove().run();
        }
    }
}
