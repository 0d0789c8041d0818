package io.viewstamp.server.admission;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.server.runtime.EventLoop;
import io.viewstamp.server.runtime.NodeRuntime;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.server.transport.Transport;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** An event loop with a manual clock. The test decides when an iteration ends. */
public final class TestLoop implements EventLoop {
    public final Loop loop;
    long nowMillis;
    long cpuNanos;
    long unreadNanos;

    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

    public TestLoop() {
        NodeRuntime runtime = (NodeRuntime) Proxy.newProxyInstance(
                NodeRuntime.class.getClassLoader(),
                new Class<?>[] {NodeRuntime.class},
                (_, method, _) -> switch (method.getName()) {
                    case "getNanoTime" -> TimeUnit.MILLISECONDS.toNanos(nowMillis);
                    case "createRandom" -> new SplittableRandom(1);
                    case "getReplicaLoops" -> List.of();
                    case "getControlLoop" -> this;
                    default -> null;
                });
        loop = new Transport(
                        new Transport.Settings("n1", "n1:1", FeatureLevel.CURRENT, null, null, 1, 1),
                        runtime,
                        null,
                        error -> {
                            throw new AssertionError(error);
                        })
                .getControlLoop();
    }

    /** Runs the end of this iteration, and the tasks that it schedules for the next. */
    void startNextIteration() {
        loop.defer(() -> {});
        tasks.remove().run();
        for (int taskCount = tasks.size(); taskCount > 0; taskCount--) {
            tasks.remove().run();
        }
    }

    @Override
    public long getCpuNanos() {
        return cpuNanos;
    }

    @Override
    public long getUnreadNanos() {
        return unreadNanos;
    }

    RequestLimit createLimit(int maxWeight) {
        return new RequestLimit(maxWeight, new RequestScheduler(loop));
    }

    boolean isIdle() {
        return tasks.isEmpty();
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    /** A timer of a second or more never elapses. */
    @Override
    public void schedule(long delayNanos, Runnable task) {
        if (delayNanos < TimeUnit.SECONDS.toNanos(1)) {
            tasks.add(task);
        }
    }
}
