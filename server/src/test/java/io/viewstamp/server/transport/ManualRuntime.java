package io.viewstamp.server.transport;

import io.viewstamp.server.runtime.EventLoop;
import io.viewstamp.server.runtime.Network;
import io.viewstamp.server.runtime.NodeRuntime;
import java.lang.reflect.Proxy;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** One loop whose tasks run in the order of their due times, while the test advances its clock. */
final class ManualRuntime implements EventLoop {
    private record Task(long dueNanos, long number, Runnable action) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::number));
    private long taskCount;
    private long nowNanos;

    /** Returns a runtime in which this is the only replica loop, and the control loop too. */
    NodeRuntime createRuntime(Network network) {
        return (NodeRuntime) Proxy.newProxyInstance(
                NodeRuntime.class.getClassLoader(),
                new Class<?>[] {NodeRuntime.class},
                (_, method, _) -> switch (method.getName()) {
                    case "getNanoTime" -> nowNanos;
                    case "createRandom" -> new SplittableRandom(1);
                    case "getReplicaLoops" -> List.of(this);
                    case "getControlLoop" -> this;
                    case "getNetwork" -> network;
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }

    Loop createLoop() {
        return new Loop(this, createRuntime(null), 0, 1, error -> {
            throw new AssertionError(error);
        });
    }

    void advanceTime(long nanos) {
        long endNanos = nowNanos + nanos;
        while (!tasks.isEmpty() && tasks.peek().dueNanos() <= endNanos) {
            Task task = tasks.remove();
            nowNanos = task.dueNanos();
            task.action().run();
        }
        nowNanos = endNanos;
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        tasks.add(new Task(nowNanos + delayNanos, taskCount++, task));
    }
}
