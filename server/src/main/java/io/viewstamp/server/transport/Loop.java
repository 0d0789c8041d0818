package io.viewstamp.server.transport;

import io.viewstamp.server.runtime.EventLoop;
import io.viewstamp.server.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * An event loop as one run of the node uses it. It batches output until the end of the iteration, and runs nothing
 * once it is stopped. Only {@link #execute}, {@link #schedule} and {@link #stop} may be called from other threads.
 */
public final class Loop implements Executor {
    private static final int MAX_SCRATCH_BYTES = 64 * 1024;

    /** Deferred tasks may defer others; after this many rounds the network gets its turn. */
    private static final int MAX_DEFERRED_ROUNDS = 8;

    private final EventLoop eventLoop;
    private final NodeRuntime runtime;
    private final int index;
    private final Consumer<Throwable> errorHandler;
    private final RandomGenerator random;
    private final Set<FramedChannel> channels = new LinkedHashSet<>();
    private final SequencedSet<FramedChannel> evictableChannels = new LinkedHashSet<>();
    private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
    private final ArrayDeque<FramedChannel> unflushedChannels = new ArrayDeque<>();
    private final Set<Timer> timers = ConcurrentHashMap.newKeySet();
    private final Outbox[] outboxes;
    private final AtomicLong startedTaskCount = new AtomicLong();
    private byte[] scratch = new byte[0];
    private long iterationNumber;
    private boolean iterationEndRequested;
    private volatile boolean stopped;

    /** Refers to its task only until the loop stops, so that the event loop does not keep a closed run reachable. */
    private static final class Timer implements Runnable {
        private volatile Runnable task = () -> {};

        void cancel() {
            task = () -> {};
        }

        @Override
        public void run() {
            task.run();
        }
    }

    /** The tasks that this loop posts to one target. */
    private static final class Outbox {
        private final Loop target;
        private final AtomicLong handedOverWeight = new AtomicLong();
        private List<Runnable> tasks = new ArrayList<>();
        private long weight;

        Outbox(Loop target) {
            this.target = target;
        }

        void handOver() {
            List<Runnable> batch = tasks;
            long batchWeight = weight;
            tasks = new ArrayList<>(batch.size());
            weight = 0;
            handedOverWeight.addAndGet(batchWeight);
            target.execute(() -> {
                batch.forEach(Runnable::run);
                handedOverWeight.addAndGet(-batchWeight);
            });
        }
    }

    /** @param index below {@code loopCount}, and unique among the node's loops */
    Loop(EventLoop eventLoop, NodeRuntime runtime, int index, int loopCount, Consumer<Throwable> errorHandler) {
        this.eventLoop = eventLoop;
        this.runtime = runtime;
        this.index = index;
        this.errorHandler = errorHandler;
        this.random = runtime.createRandom();
        this.outboxes = new Outbox[loopCount];
    }

    /** Replica loops count from 0, and the control loop follows them. */
    public int getIndex() {
        return index;
    }

    public long getNanoTime() {
        return runtime.getNanoTime();
    }

    /** Counts tasks and network events. Any thread may call it. */
    public long getStartedTaskCount() {
        return startedTaskCount.getOpaque();
    }

    /** See {@link EventLoop#getCpuNanos}. */
    public long getCpuNanos() {
        return eventLoop.getCpuNanos();
    }

    /** See {@link EventLoop#getUnreadNanos}. */
    public long getUnreadNanos() {
        return eventLoop.getUnreadNanos();
    }

    /** Increases at the end of each iteration that had output or deferred tasks. */
    public long getIterationNumber() {
        return iterationNumber;
    }

    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        eventLoop.execute(() -> runGuarded(task));
    }

    public void schedule(long delayNanos, Runnable task) {
        Timer timer = new Timer();
        timer.task = () -> {
            timers.remove(timer);
            runGuarded(task);
        };
        timers.add(timer);
        if (!stopped) {
            eventLoop.schedule(delayNanos, timer);
        }
    }

    /** Runs {@code task} at the end of this iteration, before the connections are flushed. */
    public void defer(Runnable task) {
        deferredTasks.add(task);
        requestIterationEnd();
    }

    /** Runs {@code task} once this iteration's output has been flushed and the network has been polled. */
    public void runInNextIteration(Runnable task) {
        defer(() -> schedule(0, task));
    }

    /** Runs {@code task} on {@code target}. All tasks of one iteration are handed over together, in order. */
    public void post(Loop target, Runnable task) {
        getOutbox(target).tasks.add(task);
        requestIterationEnd();
    }

    /** Posts unless the weights of this loop's tasks that {@code target} has not run yet add up to {@code maxWeight}. */
    public boolean tryPost(Loop target, int weight, long maxWeight, Runnable task) {
        Outbox outbox = getOutbox(target);
        if (outbox.weight + outbox.handedOverWeight.get() >= maxWeight) {
            return false;
        }
        outbox.weight += weight;
        post(target, task);
        return true;
    }

    private Outbox getOutbox(Loop target) {
        if (outboxes[target.index] == null) {
            outboxes[target.index] = new Outbox(target);
        }
        return outboxes[target.index];
    }

    /** Stops running tasks at once. Then, on the loop, closes its connections and runs {@code onStopped}. */
    public void stop(Runnable onStopped) {
        stopped = true;
        timers.forEach(Timer::cancel);
        eventLoop.execute(() -> {
            List.copyOf(channels).forEach(FramedChannel::close);
            onStopped.run();
        });
    }

    boolean isStopped() {
        return stopped;
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Returns a buffer of at least {@code minBytes}, which the next call may return again. */
    public byte[] getScratch(int minBytes) {
        if (minBytes > MAX_SCRATCH_BYTES) {
            return new byte[minBytes];
        }
        if (minBytes > scratch.length) {
            scratch = new byte[Math.min(2 * minBytes, MAX_SCRATCH_BYTES)];
        }
        return scratch;
    }

    SequencedSet<FramedChannel> getEvictableChannels() {
        return evictableChannels;
    }

    Set<FramedChannel> getChannels() {
        return channels;
    }

    /** Peers are flushed first, so that they answer while this loop writes to its clients. */
    void requestFlush(FramedChannel channel, boolean toPeer) {
        if (toPeer) {
            unflushedChannels.addFirst(channel);
        } else {
            unflushedChannels.addLast(channel);
        }
        requestIterationEnd();
    }

    /** An exception that gets this far may have left shared structures half updated, so it ends this run. */
    void runGuarded(Runnable task) {
        if (stopped) {
            return;
        }
        countStartedTask();
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            errorHandler.accept(e);
        }
    }

    void countStartedTask() {
        startedTaskCount.setOpaque(startedTaskCount.getPlain() + 1);
    }

    private void requestIterationEnd() {
        if (!iterationEndRequested) {
            iterationEndRequested = true;
            eventLoop.executeAfterIteration(() -> runGuarded(this::finishIteration));
        }
    }

    private void finishIteration() {
        for (int round = 0; round < MAX_DEFERRED_ROUNDS && !deferredTasks.isEmpty(); round++) {
            for (int taskCount = deferredTasks.size(); taskCount > 0; taskCount--) {
                deferredTasks.remove().run();
            }
        }
        for (Outbox outbox : outboxes) {
            if (outbox != null && !outbox.tasks.isEmpty()) {
                outbox.handOver();
            }
        }
        while (!unflushedChannels.isEmpty()) {
            unflushedChannels.remove().flush();
        }
        iterationNumber++;
        iterationEndRequested = false;
        if (!deferredTasks.isEmpty()) {
            schedule(0, this::requestIterationEnd);
        }
    }
}
