package io.viewstamp.server.netty;

import com.sun.management.OperatingSystemMXBean;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.viewstamp.security.NodeSecurity;
import io.viewstamp.server.runtime.EventLoop;
import io.viewstamp.server.runtime.Network;
import io.viewstamp.server.runtime.NodeRuntime;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The real clocks, threads and sockets of one node. */
public final class NettyRuntime implements NodeRuntime, AutoCloseable {
    private static final int RESOLVER_THREAD_COUNT = 4;
    private static final long IDLE_THREAD_TIMEOUT_SECONDS = 30;

    private final String nodeName;
    private final Consumer<String> exitHandler;
    private final SecureRandom seedSource = new SecureRandom();
    private final List<ExecutorService> executors = new ArrayList<>();

    /**
     * Netty's epoll transport accepts one connection per iteration. On a busy loop, the clients of a failed node would
     * time out in the kernel's queue and connect again, without end.
     */
    private final EventLoopGroup acceptorGroup;

    private final EventLoopGroup controlGroup;
    private final EventLoopGroup replicaGroup;
    private final Executor blockingExecutor;
    private final Network network;
    private volatile boolean closing;

    /** With a null {@code security}, connections have neither TLS nor authentication. */
    public NettyRuntime(
            String nodeName,
            InetSocketAddress listenAddress,
            int replicaLoopCount,
            @Nullable NodeSecurity security,
            Consumer<String> exitHandler) {
        this.nodeName = nodeName;
        this.exitHandler = exitHandler;
        IoHandlerFactory ioHandler = Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
        acceptorGroup = new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory(nodeName + "-accept"), ioHandler);
        controlGroup = new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory(nodeName + "-control"), ioHandler);
        replicaGroup = PacedEventLoop.createGroup(
                replicaLoopCount, new DefaultThreadFactory(nodeName + "-replica"), ioHandler);
        blockingExecutor = createExecutor("blocking", replicaLoopCount + 1);
        network = new NettyNetwork(
                listenAddress,
                acceptorGroup,
                replicaGroup,
                createExecutor("resolver", RESOLVER_THREAD_COUNT),
                security,
                this::exitUnlessClosing);
        for (EventLoopGroup group : List.of(acceptorGroup, controlGroup, replicaGroup)) {
            for (EventExecutor loop : group) {
                var _ = loop.terminationFuture()
                        .addListener(
                                ended -> exitUnlessClosing("an event loop has terminated, cause=" + ended.cause()));
            }
        }
    }

    /** After some errors Netty ends a loop or closes a listening socket, and the node would stay alive without it. */
    private void exitUnlessClosing(String message) {
        if (!closing) {
            exitProcess(message);
        }
    }

    /** Returns an executor that {@link #close} ends. With one thread it runs its tasks in order. */
    public Executor createExecutor(String purpose, int threadCount) {
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                IDLE_THREAD_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory(nodeName + "-" + purpose, true),
                new ThreadPoolExecutor.DiscardPolicy());
        executor.allowCoreThreadTimeOut(true);
        executors.add(executor);
        return executor;
    }

    @Override
    public long getProcessCpuNanos() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof OperatingSystemMXBean system
                ? Math.max(0, system.getProcessCpuTime())
                : 0;
    }

    @Override
    public int getProcessorCount() {
        return Runtime.getRuntime().availableProcessors();
    }

    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public long getWallClockMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    @Override
    public RandomGenerator createRandom() {
        return new SplittableRandom(seedSource.nextLong());
    }

    @Override
    public EventLoop getControlLoop() {
        return new NettyEventLoop((SingleThreadEventLoop) controlGroup.next());
    }

    @Override
    public List<EventLoop> getReplicaLoops() {
        List<EventLoop> loops = new ArrayList<>();
        for (EventExecutor executor : replicaGroup) {
            loops.add(new NettyEventLoop((SingleThreadEventLoop) executor));
        }
        return loops;
    }

    @Override
    public Network getNetwork() {
        return network;
    }

    @Override
    public Executor getBlockingExecutor() {
        return blockingExecutor;
    }

    @Override
    public void exitProcess(String message) {
        exitHandler.accept(message);
    }

    /** Ends all threads and closes all sockets. Must not be called on one of those threads. */
    @Override
    public void close() {
        closing = true;
        executors.forEach(ExecutorService::shutdown);
        // A loop that is shutting down rejects the connections that the acceptor has passed to it.
        acceptorGroup.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly(10, TimeUnit.SECONDS);
        for (EventExecutor loop : replicaGroup) {
            if (!loop.isShuttingDown()) {
                loop.submit(() -> {}).awaitUninterruptibly(10, TimeUnit.SECONDS);
            }
        }
        List<Future<?>> terminations = List.of(
                controlGroup.shutdownGracefully(0, 5, TimeUnit.SECONDS),
                replicaGroup.shutdownGracefully(0, 5, TimeUnit.SECONDS));
        terminations.forEach(termination -> termination.awaitUninterruptibly(10, TimeUnit.SECONDS));
    }
}
