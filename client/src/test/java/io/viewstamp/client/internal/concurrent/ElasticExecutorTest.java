package io.viewstamp.client.internal.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class ElasticExecutorTest {
    private final Queue<Runnable> startingWorkers = new ArrayDeque<>();
    private final ElasticExecutor executor = new ElasticExecutor(startingWorkers::add);
    private final List<Integer> finishedTasks = new ArrayList<>();

    @Test
    void burstStartsOneWorkerAtATime() {
        for (int index = 0; index < 1000; index++) {
            executor.execute(() -> finishedTasks.add(startingWorkers.size()));
        }
        startingWorkers.remove().run();
        assertThat(finishedTasks).hasSize(1000).containsOnly(1);
    }

    @Test
    void anotherWorkerRunsTheTasksBehindABlockedOne() {
        executor.execute(() -> {
            startingWorkers.remove().run();
            executor.execute(() -> finishedTasks.add(3));
            startingWorkers.remove().run();
            finishedTasks.add(1);
        });
        executor.execute(() -> finishedTasks.add(2));
        startingWorkers.remove().run();
        assertThat(finishedTasks).containsExactly(2, 3, 1);
    }

    @Test
    void interruptAndExceptionDoNotReachTheNextTask() {
        executor.execute(() -> {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("expected by the test");
        });
        executor.execute(() -> finishedTasks.add(Thread.currentThread().isInterrupted() ? 1 : 0));
        startingWorkers.remove().run();
        assertThat(finishedTasks).containsExactly(0);
    }
}
