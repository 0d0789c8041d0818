package io.viewstamp.security;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Runs the slow steps of TLS handshakes off the event loops, where a burst of connections would delay all others. Those
 * are the validation of certificates and all cryptography of an accepted connection.
 *
 * <p>In arrival order, a backlog longer than the handshake timeout lets every handshake start and none finish, and the
 * retries sustain that backlog. So started handshakes come first, a long backlog is served from its newest end, and the
 * tasks of closed channels are dropped. An open channel has at most one task. See journal/decisions/security.md.
 *
 * <p>After a restart of all nodes, no group serves until the nodes are connected, so a handshake that offers
 * {@link #PEER_PROTOCOL_NAME} counts as started. See journal/experiments/restart-time.md.
 */
final class HandshakeScheduler {
    /** The ALPN name that a node offers to another, which never selects it. It is no proof of identity. */
    static final String PEER_PROTOCOL_NAME = "viewstamp-peer";

    private static final byte[] PEER_PROTOCOL_BYTES = PEER_PROTOCOL_NAME.getBytes(StandardCharsets.US_ASCII);

    /** A node's ClientHello, which includes a post-quantum key share, is shorter than this. */
    private static final int MAX_PEER_HELLO_BYTES = 4096;

    private static final long IDLE_THREAD_TIMEOUT_SECONDS = 30;

    private static final int THREAD_COUNT = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

    /** Far below the 10 s after which a node closes an unauthenticated connection. */
    private static final long MAX_IN_ORDER_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /**
     * A listener closes its oldest pending connection at a limit of 128 or more. Near that limit, a handshake that started
     * from the old end would be the next one to be closed.
     */
    static final int MAX_IN_ORDER_TASK_COUNT = 64;

    /** Input is buffered while a task waits. This allows for the requests that a client sends before any answer. */
    private static final int MAX_BUFFERED_INPUT_BYTES = 256 * 1024;

    /** Only {@link #MAX_LARGE_INPUT_COUNT} handshakes may buffer more than this, which exceeds one TLS record. */
    private static final int SMALL_INPUT_BYTES = 32 * 1024;

    static final int MAX_LARGE_INPUT_COUNT = 1024;

    private record Task(Runnable action, long queuedNanos) {}

    private final Executor threads;
    private final LongSupplier nanoClock;

    // By sequence number.
    private final TreeMap<Long, Task> firstTasks = new TreeMap<>();
    private final TreeMap<Long, Task> priorityTasks = new TreeMap<>();

    private final Semaphore largeInputPermits = new Semaphore(MAX_LARGE_INPUT_COUNT);
    private long lastSequence;

    /** Uses daemon threads, which end when idle. */
    HandshakeScheduler(String threadName) {
        this(createThreadPool(threadName), System::nanoTime);
    }

    HandshakeScheduler(Executor threads, LongSupplier nanoClock) {
        this.threads = threads;
        this.nanoClock = nanoClock;
    }

    /** Each submission runs all tasks, so one that finds the pool's queue full is redundant. */
    private static Executor createThreadPool(String threadName) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                THREAD_COUNT,
                THREAD_COUNT,
                IDLE_THREAD_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(THREAD_COUNT),
                new DefaultThreadFactory(threadName, true),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    /** Appends a TLS handler to {@code channel}. With {@code prioritized}, its handshake counts as started at once. */
    @SuppressWarnings("FutureReturnValueIgnored") // The channel's close future reports the outcome.
    SslHandler addTlsHandler(Channel channel, SslContext tlsContext, boolean prioritized) {
        ChannelExecutor executor = new ChannelExecutor(prioritized);
        SslHandler handler = new SslHandler(tlsContext.newEngine(channel.alloc()), executor) {
            private boolean hasLargeInputPermit;

            private boolean tryKeepInput(int inputBytes) {
                if (inputBytes > SMALL_INPUT_BYTES && !hasLargeInputPermit && largeInputPermits.tryAcquire()) {
                    hasLargeInputPermit = true;
                    // A close fails the handshake.
                    handshakeFuture().addListener(future -> largeInputPermits.release());
                }
                return inputBytes <= (hasLargeInputPermit ? MAX_BUFFERED_INPUT_BYTES : SMALL_INPUT_BYTES);
            }

            @Override
            public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
                super.channelRead(context, message);
                if (!handshakeFuture().isDone() && !tryKeepInput(actualReadableBytes())) {
                    context.close();
                }
            }

            @Override
            protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
                    throws SSLException {
                // After a timeout or a failed write the engine could still finish, and deliver a request of the closed
                // channel that appears to have no certificate.
                if (handshakeFuture().cause() == null) {
                    executor.prioritized =
                            executor.prioritized || (!handshakeFuture().isDone() && isPeerHello(input));
                    super.decode(context, input, output);
                } else {
                    input.skipBytes(input.readableBytes());
                }
            }

            @Override
            public void close(ChannelHandlerContext context, ChannelPromise promise) throws Exception {
                // The superclass would keep the channel open until the handshake can send a closing alert.
                if (!handshakeFuture().isDone()) {
                    context.close(promise);
                } else {
                    super.close(context, promise);
                }
            }
        };
        // NodeSecurity and the client have their own timeouts.
        handler.setHandshakeTimeoutMillis(0);
        channel.closeFuture().addListener(future -> executor.cancelTask());
        channel.pipeline().addLast(handler);
        return handler;
    }

    /** Searches the raw bytes, because the JDK's TLS parses the ClientHello only in the task that is to be ordered. */
    static boolean isPeerHello(ByteBuf input) {
        ByteBuf hello = input.slice(input.readerIndex(), Math.min(input.readableBytes(), MAX_PEER_HELLO_BYTES));
        return ByteBufUtil.indexOf(Unpooled.wrappedBuffer(PEER_PROTOCOL_BYTES), hello) >= 0;
    }

    private void runTasks() {
        for (Task task = pollTask(); task != null; task = pollTask()) {
            try {
                task.action().run();
            } catch (RejectedExecutionException e) {
                // The channel's event loop has shut down.
            }
        }
    }

    private synchronized @Nullable Task pollTask() {
        Map.Entry<Long, Task> entry = priorityTasks.pollFirstEntry();
        if (entry == null && !firstTasks.isEmpty()) {
            long waitNanos =
                    nanoClock.getAsLong() - firstTasks.firstEntry().getValue().queuedNanos();
            boolean isBacklogLong = waitNanos > MAX_IN_ORDER_WAIT_NANOS || firstTasks.size() > MAX_IN_ORDER_TASK_COUNT;
            entry = isBacklogLong ? firstTasks.pollLastEntry() : firstTasks.pollFirstEntry();
        }
        return entry == null ? null : entry.getValue();
    }

    /** Queues the delegated tasks of one channel's TLS engine. Used on that channel's event loop. */
    final class ChannelExecutor implements Executor {
        private boolean prioritized;
        private long sequence;

        ChannelExecutor(boolean prioritized) {
            this.prioritized = prioritized;
        }

        @Override
        public void execute(Runnable action) {
            synchronized (HandshakeScheduler.this) {
                sequence = ++lastSequence;
                (prioritized ? priorityTasks : firstTasks).put(sequence, new Task(action, nanoClock.getAsLong()));
            }
            prioritized = true;
            threads.execute(HandshakeScheduler.this::runTasks);
        }

        /** Returns true if a task was queued. */
        boolean cancelTask() {
            synchronized (HandshakeScheduler.this) {
                return firstTasks.remove(sequence) != null || priorityTasks.remove(sequence) != null;
            }
        }
    }
}
