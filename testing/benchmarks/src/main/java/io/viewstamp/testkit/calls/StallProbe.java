package io.viewstamp.testkit.calls;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.viewstamp.client.ClientBuilder;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ViewstampClient;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Reads an absent key every millisecond. Its longest latency is an upper bound of the stalls of the primary's event
 * loop: it includes queueing and the garbage collections of both processes.
 */
final class StallProbe implements AutoCloseable {
    /** Not the loops that clients share by default, which the measured calls keep busy. */
    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

    private final ViewstampClient client;
    private final Namespace namespace;

    /** Held during each read, and fair, so that a read counts for the interval in which it began. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private final CompletableFuture<Void> ended;
    private volatile boolean isClosed;
    private long maxLatencyNanos;

    StallProbe(ClientBuilder builder, String namespaceName) {
        this.client = builder.eventLoopGroup(loops).build();
        this.namespace = client.getNamespace(namespaceName);
        readAbsentKey();
        this.ended = CompletableFuture.runAsync(
                this::probeUntilClosed,
                task -> Thread.ofPlatform().name("stall-probe").daemon().start(task));
    }

    /** Returns the longest latency since the previous call. */
    long takeMaxLatencyNanos() {
        lock.lock();
        try {
            long latencyNanos = maxLatencyNanos;
            maxLatencyNanos = 0;
            return latencyNanos;
        } finally {
            lock.unlock();
        }
    }

    private void probeUntilClosed() {
        while (!isClosed) {
            lock.lock();
            try {
                long startNanos = System.nanoTime();
                readAbsentKey();
                maxLatencyNanos = Math.max(maxLatencyNanos, System.nanoTime() - startNanos);
            } finally {
                lock.unlock();
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
    }

    private void readAbsentKey() {
        Responses.checkEqual("the probe's key", Optional.empty(), namespace.get("absent"));
    }

    /** Rethrows the failure of any read. */
    @Override
    public void close() {
        isClosed = true;
        try (client) {
            Responses.awaitResponse(ended);
        } finally {
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }
}
