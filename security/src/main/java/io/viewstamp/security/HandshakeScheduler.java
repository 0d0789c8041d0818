package io.viewstamp.security;

import io.netty.channel.Channel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Comparator;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs the cryptography of TLS handshakes off the event loops, where a burst of connections would delay all others.
 *
 * <p>In first-in, first-out order, a backlog longer than the handshake timeout lets every handshake start and none
 * finish, and the retries sustain that backlog. So started handshakes come first, then the newest ones, and those of
 * closed channels are dropped. The queue holds at most one task per open channel. See journal/security.md.
 */
final class HandshakeScheduler implements AutoCloseable {
    private static final long IDLE_THREAD_TIMEOUT_SECONDS = 30;

    private final ThreadPoolExecutor threads;
    private final AtomicLong taskCount = new AtomicLong();

    private record Task(Runnable action, boolean continuation, long sequence) implements Runnable, Comparable<Task> {
        private static final Comparator<Task> ORDER = Comparator.comparing(Task::continuation)
                .thenComparingLong(Task::sequence)
                .reversed();

        @Override
        public void run() {
            action.run();
        }

        @Override
        public int compareTo(Task other) {
            return ORDER.compare(this, other);
        }
    }

    HandshakeScheduler(String threadName) {
        this(threadName, Math.max(1, Runtime.getRuntime().availableProcessors() / 2));
    }

    HandshakeScheduler(String threadName, int threadCount) {
        threads = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                IDLE_THREAD_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new PriorityBlockingQueue<>(),
                new DefaultThreadFactory(threadName, true));
        threads.allowCoreThreadTimeOut(true);
    }

    /** Returns the executor for the delegated tasks of {@code channel}'s TLS engine. */
    @SuppressWarnings("FutureReturnValueIgnored") // The listener methods return their own future.
    Executor createExecutor(Channel channel) {
        AtomicBoolean started = new AtomicBoolean();
        AtomicReference<@Nullable Task> queuedTask = new AtomicReference<>();
        channel.closeFuture().addListener(future -> {
            Task task = queuedTask.getAndSet(null);
            if (task != null) {
                threads.remove(task);
            }
        });
        return action -> {
            Task task = new Task(
                    () -> {
                        queuedTask.set(null);
                        action.run();
                    },
                    started.getAndSet(true),
                    taskCount.incrementAndGet());
            queuedTask.set(task);
            threads.execute(task);
        };
    }

    @Override
    public void close() {
        threads.shutdown();
    }
}
