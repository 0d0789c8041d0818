package io.viewstamp.simulator.cluster;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.server.Node;
import io.viewstamp.server.api.NodeIdentity;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.server.budget.DiskSpace;
import io.viewstamp.server.budget.NodeBudget;
import io.viewstamp.server.budget.ResourceLimits;
import io.viewstamp.simulator.disk.SimulatedDisk;
import io.viewstamp.simulator.runtime.CpuCosts;
import io.viewstamp.simulator.runtime.Randomness;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.simulator.runtime.SimulatedNodeRuntime;
import io.viewstamp.simulator.runtime.SimulatedProcess;
import io.viewstamp.storage.ShutdownRecord;
import io.viewstamp.storage.StorageOptions;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A host with a disk, which runs at most one node process at a time. */
final class Machine {
    private static final long HEAP_BYTES = 1L << 30;
    private static final long BUFFER_BYTES = 1L << 24;
    private static final int CONNECTION_COUNT = 1024;
    private static final long DISK_BYTES = 1L << 34;

    private final Cluster cluster;
    private final Scheduler scheduler;
    private final NodeIdentity identity;
    private final SplittableRandom random;
    private final SimulatedDisk disk;
    private NodeOptions options;
    private @Nullable Instance instance;
    private Runnable afterNextStart = () -> {};
    private int startedFeatureLevel;
    private long syncNanos;
    private long heapBytes = HEAP_BYTES;
    private long lowDiskEndNanos;
    private boolean restartingGracefully;

    private record Instance(SimulatedProcess process, SimulatedNodeRuntime runtime, Node node) {}

    Machine(Cluster cluster, NodeIdentity identity, NodeOptions options, SplittableRandom random) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.identity = identity;
        this.options = options;
        this.random = random;
        disk = new SimulatedDisk(random.split());
        disk.setCheckpointListener(cluster.getMonitor()::checkCheckpoint);
    }

    String getName() {
        return identity.name();
    }

    /** Returns the level of the running process, or else that of the last one. */
    int getFeatureLevel() {
        return startedFeatureLevel;
    }

    boolean needsUpgrade() {
        return options.featureLevel() < FeatureLevel.CURRENT;
    }

    /** Takes effect at the next start. */
    void upgradeRelease() {
        options = options.withFeatureLevel(FeatureLevel.CURRENT);
    }

    SimulatedDisk getDisk() {
        return disk;
    }

    boolean isRunning() {
        return instance != null;
    }

    /** Returns true from the beginning of a graceful stop until the next process starts. */
    boolean isRestartingGracefully() {
        return restartingGracefully;
    }

    SimulatedProcess getProcess() {
        return Objects.requireNonNull(instance).process;
    }

    SimulatedNodeRuntime getRuntime() {
        return Objects.requireNonNull(instance).runtime;
    }

    void start() {
        scheduler.printTrace("start " + getName());
        startedFeatureLevel = options.featureLevel();
        restartingGracefully = false;
        cluster.getNetwork().setPowered(getName(), true);
        SimulatedProcess process = new SimulatedProcess(scheduler, getName(), random.split());
        if (Randomness.drawPercent(random, 30)) {
            process.setCpuCosts(CpuCosts.createScaled(Randomness.drawLogUniform(random, 1, 30)));
        }
        SimulatedNodeRuntime runtime = new SimulatedNodeRuntime(process, cluster.getNetwork(), random.nextInt(1, 3));
        int blockSizeBytes = 2 * SimulatedDisk.SECTOR_SIZE_BYTES;
        int segmentSizeBytes = blockSizeBytes * (int) Randomness.drawLogUniform(random, 16, 128);
        Node node = new Node(
                identity,
                options,
                new StorageOptions(getName(), false, blockSizeBytes, segmentSizeBytes, random.nextInt(2, 6)),
                runtime.createStorageEnvironment(disk.mount()),
                runtime,
                new NodeBudget(
                        getName(),
                        new ResourceLimits(heapBytes, BUFFER_BYTES, BUFFER_BYTES, CONNECTION_COUNT),
                        this::measureDisk),
                cluster.getMonitor().createObserver(process));
        instance = new Instance(process, runtime, node);
        cluster.getMonitor()
                .getShutdowns()
                .onStarted(getName(), disk.readFile(ShutdownRecord.FILE_NAME), disk.getReplacementCount(), process);
        runtime.setSyncNanos(syncNanos);
        runtime.setExitHandler(message -> scheduler.schedule(0, () -> onExit(process, message)));
        Runnable action = afterNextStart;
        afterNextStart = () -> {};
        action.run();
        // A node that cannot open its disk at the first attempt exits, and its supervisor starts it again.
        onCompletion(node.start(), process, failed -> {
            if (failed) {
                stop(false, Scheduler.SECOND);
            }
        });
    }

    private DiskSpace measureDisk() {
        return new DiskSpace(DISK_BYTES, scheduler.getNowNanos() < lowDiskEndNanos ? 1 << 20 : DISK_BYTES);
    }

    /** Leaves less free space than the node's budget needs, but enough for its writes. */
    void reduceDiskSpace(long durationNanos) {
        lowDiskEndNanos = Math.max(lowDiskEndNanos, scheduler.getNowNanos() + durationNanos);
    }

    /** Restarts the node with a heap that its replicas nearly or more than fill, and later with its usual heap. */
    void reduceHeap(long durationNanos) {
        heapBytes = Randomness.drawLogUniform(random, 8 << 10, 256 << 10);
        stop(false, 0);
        scheduler.schedule(durationNanos, () -> {
            heapBytes = HEAP_BYTES;
            if (isRunning()) {
                stop(false, 0);
            }
        });
    }

    /** Restarts the node with the production limits of transfers, and with no checkpoint below {@code logBytes}. */
    void restartWithLongLogs(long logBytes) {
        options = new NodeOptions(
                options.namespace(),
                logBytes,
                options.maxConcurrentCheckpoints(),
                NodeOptions.DEFAULT.bulkBytesPerSecond(),
                NodeOptions.DEFAULT.maxPeerQueueBytes(),
                options.maxOpenRequests(),
                options.maxParkMillis(),
                options.historyBudgetBytes(),
                options.spreadConnectionCount(),
                options.featureLevel());
        if (isRunning()) {
            stop(false, 0);
        }
    }

    /** Leaves {@code freeBytes} of each budget for buffers, until the returned action runs or the process ends. */
    Runnable occupyBuffers(long freeBytes) {
        NodeBudget budgets = Objects.requireNonNull(instance).node.getBudget();
        long heapAmount = budgets.getBuffers().getLimit() - freeBytes;
        long sendAmount = budgets.getSendBuffers().getLimit() - freeBytes;
        budgets.getBuffers().acquire(heapAmount);
        budgets.getSendBuffers().acquire(sendAmount);
        return () -> {
            budgets.getBuffers().release(heapAmount);
            budgets.getSendBuffers().release(sendAmount);
        };
    }

    /** Occupies one of the budgets for clients, as other clients would. */
    void exhaustClientBudget(long durationNanos) {
        NodeBudget budgets = Objects.requireNonNull(instance).node.getBudget();
        ResourceBudget budget = Randomness.drawElement(
                random, List.of(budgets.getBuffers(), budgets.getSendBuffers(), budgets.getConnections()));
        long amount = 2 * budget.getLimit();
        budget.acquire(amount);
        scheduler.schedule(durationNanos, () -> budget.release(amount));
    }

    /** Also applies to later processes. */
    void setSyncNanos(long durationNanos) {
        syncNanos = durationNanos;
        if (isRunning()) {
            getRuntime().setSyncNanos(durationNanos);
        }
    }

    /** The node's supervisor starts it again. */
    private void onExit(SimulatedProcess process, String message) {
        if (process.isAlive()) {
            cluster.getMonitor().checkExit(getName(), message);
            scheduler.incrementCounter("node.exited_as_superseded");
            stop(false, Scheduler.SECOND);
        }
    }

    /** Ends the process at once, and starts another after {@code downtimeNanos}. */
    void stop(boolean powerLoss, long downtimeNanos) {
        kill(powerLoss);
        scheduler.schedule(downtimeNanos, this::start);
    }

    void kill(boolean powerLoss) {
        scheduler.printTrace((powerLoss ? "power off " : "kill ") + getName());
        getProcess().terminate(!powerLoss);
        instance = null;
        disk.unmount();
        byte[] shutdownRecord = disk.readFile(ShutdownRecord.FILE_NAME);
        if (shutdownRecord.length > 0) {
            cluster.getMonitor().getShutdowns().onShutdown(getName(), shutdownRecord);
        }
        if (powerLoss) {
            disk.losePower();
            cluster.getNetwork().setPowered(getName(), false);
        }
        cluster.getMonitor().onNodeStopped(getName());
    }

    /** Stops as on SIGTERM. {@code onStopped} runs unless another fault ends the process first. */
    void stopGracefully(boolean powerLoss, long downtimeNanos, Runnable onStopped) {
        restartingGracefully = true;
        onCompletion(Objects.requireNonNull(instance).node.handOverAndStop(), getProcess(), _ -> {
            stop(powerLoss, downtimeNanos);
            onStopped.run();
        });
    }

    /** Runs {@code action} when the next process exists, before its first step. */
    void runAfterNextStart(Runnable action) {
        afterNextStart = action;
    }

    /** Passes whether {@code future} failed to {@code action} in a later event, unless the process has ended. */
    private void onCompletion(CompletableFuture<Void> future, SimulatedProcess process, Consumer<Boolean> action) {
        var _ = future.whenComplete((_, error) -> scheduler.schedule(0, () -> {
            if (process.isAlive()) {
                if (error != null) {
                    cluster.getMonitor().checkInjectedFailure(error);
                }
                action.accept(error != null);
            }
        }));
    }
}
