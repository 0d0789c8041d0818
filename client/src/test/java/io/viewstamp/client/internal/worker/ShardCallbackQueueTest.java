package io.viewstamp.client.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardCallbackQueueTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void tasksThatABlockedExecutorDoesNotStartRunOnceOnTheFallback(boolean isSerial) {
        List<Runnable> blockedExecutorQueue = new ArrayList<>();
        ShardCallbackQueue queue = new ShardCallbackQueue(blockedExecutorQueue::add, Runnable::run, () -> 0);
        List<String> calls = new ArrayList<>();
        List<ShardCallbackQueue.Task> tasks = Stream.of("first", "second")
                .map(name -> new ShardCallbackQueue.Task(() -> calls.add(name)))
                .toList();
        tasks.forEach(task -> queue.submitTask(task, isSerial));
        assertThat(tasks).noneMatch(queue::hasStarted);

        queue.bypassBlockedTask();
        assertThat(tasks).allMatch(queue::hasStarted);
        blockedExecutorQueue.forEach(Runnable::run);
        assertThat(calls).containsExactly("first", "second");
    }
}
