package io.viewstamp.client.internal.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.spi.ClientLoop;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LossExecutorTest implements ClientLoop {
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
        timer.execute(task);
    }

    @Override
    public Timer schedule(Runnable task, long delayNanos) {
        Future<?> scheduled = timer.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
        return () -> scheduled.cancel(false);
    }

    @AfterEach
    void stopTimer() {
        timer.shutdownNow();
    }

    @Test
    void callbacksRunWhileNoThreadCanBeStarted() throws InterruptedException {
        AtomicBoolean isAtThreadLimit = new AtomicBoolean();
        LossExecutor executor = new LossExecutor(task -> {
            if (isAtThreadLimit.get()) {
                throw new OutOfMemoryError("scripted failure to start a thread");
            }
            Thread thread = new Thread(task);
            thread.setDaemon(true);
            return thread;
        });
        executor.startThread();
        isAtThreadLimit.set(true);

        CountDownLatch remainingCallbacks = new CountDownLatch(3);
        for (int index = 0; index < 3; index++) {
            SerialExecutor queue = new SerialExecutor(discardedTask -> {});
            queue.execute(remainingCallbacks::countDown);
            executor.ensureStart(this, queue);
        }

        assertThat(remainingCallbacks.await(30, TimeUnit.SECONDS)).isTrue();
    }
}
