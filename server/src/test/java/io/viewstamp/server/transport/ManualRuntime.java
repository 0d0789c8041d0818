package io.viewstamp.server.transport;

import io.viewstamp.server.runtime.EventLoop;
import io.viewstamp.server.runtime.NodeRuntime;
import java.lang.reflect.Proxy;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** One loop whose tasks run in the order of their due times, while the test advances its clock. */
final class ManualRuntime implements EventLoop {
    private record Task(long dueNanos, long number, Runnable action) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::number));
    private long taskCount;
    private long nowNanos;

    Loop createLoop() {
        NodeRuntime runtime = (NodeRuntime) Proxy.newProxyInstance(
                NodeRuntime.class.getClassLoader(),
                new Class<?>[] {NodeRuntime.class},
                (_, method, _) -> method.getName().equals("getNanoTime") ? nowNanos : new SplittableRandom(1));
        return new Loop(this, runtime, 0, 1, error -> {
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
