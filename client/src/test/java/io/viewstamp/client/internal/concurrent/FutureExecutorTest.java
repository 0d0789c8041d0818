package io.viewstamp.client.internal.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FutureExecutorTest {
    private static final ThreadFactory THREAD_FACTORY = new DefaultThreadFactory("future-executor-test", true);

    @Test
    void taskRunsWhileManyCallbacksBlockInIo() throws IOException, InterruptedException {
        var executor = new FutureExecutor(THREAD_FACTORY);
        List<Pipe> pipes = new ArrayList<>();
        try {
            for (int index = 0; index < 700; index++) {
                Pipe pipe = Pipe.open();
                pipes.add(pipe);
                executor.execute(() -> readUntilClosed(pipe));
            }
            var started = new CountDownLatch(1);

            executor.execute(started::countDown);

            assertThat(started.await(20, TimeUnit.SECONDS)).isTrue();
        } finally {
            for (Pipe pipe : pipes) {
                pipe.sink().close();
            }
        }
    }

    /** Callbacks that compute after their I/O must not get one platform thread each, which would delay renewals. */
    @Test
    void blockedCallbacksGetFewPlatformThreads() throws InterruptedException {
        var threadCount = new AtomicInteger();
        var executor = new FutureExecutor(task -> {
            threadCount.incrementAndGet();
            return THREAD_FACTORY.newThread(task);
        });

        assertAllBlockedTasksStart(executor, 2000);

        assertThat(threadCount).hasValueLessThan(300);
    }

    @Test
    void waitingCallbacksDelayNoOtherWithoutVirtualThreads() throws InterruptedException {
        assertAllBlockedTasksStart(new FutureExecutor(THREAD_FACTORY, null), 400);
    }

    @Test
    void tasksRunWhileNoVirtualThreadIsScheduled() throws InterruptedException {
        assertAllBlockedTasksStart(new FutureExecutor(THREAD_FACTORY, worker -> {}), 12);
    }

    private static void assertAllBlockedTasksStart(FutureExecutor executor, int taskCount) throws InterruptedException {
        var started = new CountDownLatch(taskCount);
        var permits = new Semaphore(0);
        try {
            for (int index = 0; index < taskCount; index++) {
                executor.execute(() -> {
                    started.countDown();
                    permits.acquireUninterruptibly();
                });
            }
            assertThat(started.await(20, TimeUnit.SECONDS))
                    .as("all tasks have started")
                    .isTrue();
        } finally {
            permits.release(taskCount);
        }
    }

    private static void readUntilClosed(Pipe pipe) {
        try (Pipe.SourceChannel source = pipe.source()) {
            source.read(ByteBuffer.allocate(1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
