package io.viewstamp.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FutureExecutorTest {
    private final List<Pipe> pipes = new ArrayList<>();

    @AfterEach
    void closePipes() throws IOException {
        for (Pipe pipe : pipes) {
            pipe.sink().close();
        }
    }

    /** With one new thread per check, the task would wait for 69 s. */
    @Test
    void taskRunsWhileManyCallbacksBlockInIo() throws IOException, InterruptedException {
        var executor = new FutureExecutor(new DefaultThreadFactory("future-executor-test", true));
        blockWorkers(executor, 700);
        var started = new CountDownLatch(1);

        executor.execute(started::countDown);

        assertThat(started.await(20, TimeUnit.SECONDS)).isTrue();
    }

    @Test
    void taskRunsWhileMostCallbacksBlockInIoAndOthersEnd() throws IOException, InterruptedException {
        var executor = new FutureExecutor(new DefaultThreadFactory("future-executor-test", true), thread -> 0);
        var started = new CountDownLatch(1);
        // Eight threads would need 100 s.
        for (int index = 0; index < 16_000; index++) {
            executor.execute(() -> {
                if (started.getCount() > 0) {
                    selectUntilTimeout(50);
                }
            });
        }

        executor.execute(started::countDown);

        try {
            assertThat(started.await(60, TimeUnit.SECONDS)).isTrue();
        } finally {
            started.countDown();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void workersThatMayBeComputingAddOneThreadPerCheck(boolean isCpuTimeKnown)
            throws IOException, InterruptedException {
        var cpuNanos = new AtomicLong();
        var executor = new FutureExecutor(
                new DefaultThreadFactory("future-executor-test", true),
                thread -> isCpuTimeKnown ? cpuNanos.addAndGet(10_000_000) : -1);
        long startNanos = System.nanoTime();
        blockWorkers(executor, 18);
        var started = new CountDownLatch(1);

        executor.execute(started::countDown);

        assertThat(started.await(60, TimeUnit.SECONDS)).isTrue();
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(1));
    }

    private void blockWorkers(FutureExecutor executor, int taskCount) throws IOException {
        for (int index = 0; index < taskCount; index++) {
            Pipe pipe = Pipe.open();
            pipes.add(pipe);
            executor.execute(() -> readUntilClosed(pipe));
        }
    }

    private static void selectUntilTimeout(long timeoutMillis) {
        try (Selector selector = Selector.open()) {
            selector.select(timeoutMillis);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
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
