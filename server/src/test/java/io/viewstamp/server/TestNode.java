package io.viewstamp.server;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.replication.Replica;
import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.server.api.NodeIdentity;
import io.viewstamp.server.api.NodeObserver;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.server.budget.NodeBudget;
import io.viewstamp.server.budget.ResourceLimits;
import io.viewstamp.server.netty.NettyRuntime;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.storage.StorageEnvironment;
import io.viewstamp.storage.StorageOptions;
import io.viewstamp.storage.WatermarkStore;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** A node with real sockets and files, small thresholds and injectable faults. Each restart is like a reboot. */
final class TestNode implements NodeObserver {
    static final String FAILING_KEY = "failing-key";

    private static final NodeOptions OPTIONS = new NodeOptions(
            NamespaceOptions.DEFAULT,
            64 * 1024,
            1,
            100_000_000,
            4 << 20,
            1024,
            500,
            1L << 30,
            512,
            FeatureLevel.CURRENT);

    final String name;
    final int port;
    final Path dataDirectory;
    final FillableDirectory disk;
    final Map<Long, ReplicaReport> reports = new ConcurrentHashMap<>();
    final List<Throwable> replicaFailures = new CopyOnWriteArrayList<>();
    final List<Throwable> internalErrors = new CopyOnWriteArrayList<>();
    final List<String> exitMessages = new CopyOnWriteArrayList<>();
    final AtomicInteger storageFailureCount = new AtomicInteger();
    final AtomicInteger openCount = new AtomicInteger();

    /** Fails the next command that contains {@link #FAILING_KEY}. A primary also logs commands of its own. */
    final AtomicBoolean failNextCommand = new AtomicBoolean();

    volatile WeakReference<Replica> lastReplica;

    private final List<String> seeds;
    private final int loopCount;
    private NettyRuntime runtime;
    private Node node;

    TestNode(String name, int port, Path dataDirectory, List<String> seeds, int loopCount) {
        this.name = name;
        this.port = port;
        this.dataDirectory = dataDirectory;
        this.disk = new FillableDirectory(dataDirectory);
        this.seeds = seeds;
        this.loopCount = loopCount;
    }

    static String formatAddress(int port) {
        return "127.0.0.1:" + port;
    }

    void start() {
        start(false);
    }

    void start(boolean trustDisk) {
        reports.clear();
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
        runtime = new NettyRuntime(name, address, loopCount, null, exitMessages::add);
        StorageEnvironment environment = new StorageEnvironment(
                disk,
                WatermarkStore.NONE,
                runtime.createExecutor("wal", 1),
                runtime.createExecutor("checkpoint", 1),
                runtime::getNanoTime,
                runtime.createRandom());
        NodeIdentity identity = new NodeIdentity(name, formatAddress(port), "", seeds, Duration.ofMinutes(10));
        node = new Node(
                identity,
                OPTIONS,
                new StorageOptions(name, trustDisk, 4096, 256 << 10, 4),
                environment,
                runtime,
                new NodeBudget(name, ResourceLimits.UNLIMITED),
                this);
        node.start().join();
    }

    boolean isRunning() {
        return node != null;
    }

    void stop() {
        if (node != null) {
            node.stop().join();
            runtime.close();
            node = null;
        }
    }

    /** Returns once each event loop has run the tasks that were queued before the call. */
    void awaitQueuedTasks() {
        runtime.getReplicaLoops()
                .forEach(loop -> CompletableFuture.runAsync(() -> {}, loop).join());
        node.pingControlLoop().join();
    }

    void handOverAndStop() {
        node.handOverAndStop().join();
        stop();
    }

    @Override
    public void onCommandExecuted(long groupId, long opNumber, byte[] command) {
        if (failNextCommand.get()
                && new String(command, StandardCharsets.ISO_8859_1).contains(FAILING_KEY)
                && failNextCommand.getAndSet(false)) {
            throw new IllegalStateException("injected failure");
        }
    }

    @Override
    public void onReplicaChanged(long groupId, ReplicaReport report) {
        reports.put(groupId, report);
    }

    @Override
    public void onReplicaFailed(long groupId, Throwable cause) {
        replicaFailures.add(cause);
    }

    @Override
    public void onStorageFailed(Throwable cause) {
        reports.clear();
        storageFailureCount.incrementAndGet();
    }

    @Override
    public void onInternalError(Throwable cause) {
        internalErrors.add(cause);
    }

    @Override
    public void onOpened() {
        openCount.incrementAndGet();
    }

    @Override
    public void onReplicaOutput(long groupId, Replica replica) {
        lastReplica = new WeakReference<>(replica);
    }
}
