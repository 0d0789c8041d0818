package io.viewstamp.simulator.control;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.server.Node;
import io.viewstamp.server.api.ControlPlane;
import io.viewstamp.server.api.NodeIdentity;
import io.viewstamp.server.api.NodeObserver;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.server.budget.DiskSpace;
import io.viewstamp.server.budget.NodeBudget;
import io.viewstamp.server.budget.ResourceLimits;
import io.viewstamp.simulator.disk.SimulatedDisk;
import io.viewstamp.simulator.runtime.CpuCosts;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.simulator.runtime.SimulatedNodeRuntime;
import io.viewstamp.simulator.runtime.SimulatedProcess;
import io.viewstamp.storage.StorageOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A simulated machine that runs the production node, with faults that a test injects one by one. */
public final class ScriptedNode {
    private static final int CHECKPOINT_HEADER_BYTES = 24;

    public final SimulatedDisk disk;

    private final Map<ProtocolEvent, Runnable> actionsByEvent = new EnumMap<>(ProtocolEvent.class);

    private final ScriptedCluster cluster;
    private final String host;
    private NodeIdentity identity;
    private final SplittableRandom random;
    private final Map<ProtocolEvent, Integer> eventCounts = new EnumMap<>(ProtocolEvent.class);
    private NodeOptions options;
    private SimulatedProcess process;
    private Node node;
    private SimulatedNodeRuntime runtime;
    private int replicaLoopCount = 1;
    private ResourceLimits limits = new ResourceLimits(1L << 40, 1L << 40, 1L << 40, 16_384);
    private NodeBudget budget;
    private Supplier<DiskSpace> diskProbe = () -> DiskSpace.UNLIMITED;
    private int overloadedCount;
    private int largestCommandBytes;
    private int startCount;
    private Runnable nextOpeningAction = () -> {};
    private boolean isSleepVerified = true;
    private long groupTickCount;
    private boolean checkpointDamaged;
    private boolean isExitExpected;
    private boolean isDiskTrusted;
    private String exitMessage = "";
    private @Nullable RuntimeException restartFailure;

    ScriptedNode(ScriptedCluster cluster, String host, NodeIdentity identity, SplittableRandom random) {
        this.cluster = cluster;
        this.host = host;
        this.identity = identity;
        this.random = random;
        options = cluster.nodeOptions;
        disk = new SimulatedDisk(random.split());
    }

    public boolean isRunning() {
        return process != null;
    }

    public void start() {
        SimulatedProcess started = new SimulatedProcess(cluster.scheduler, host, random.split());
        runtime = new SimulatedNodeRuntime(started, cluster.network, replicaLoopCount);
        runtime.setExitHandler(message -> onExit(started, message));
        // A verified group gets every tick, which would hide a clock that stands still while the group sleeps.
        boolean verifiesSleep = (host.hashCode() + startCount++) % 2 == 0;
        NodeObserver observer = new NodeObserver() {
            @Override
            public boolean shouldVerifySleepingGroups() {
                return verifiesSleep && isSleepVerified;
            }

            @Override
            public void onOpened() {
                Runnable action = nextOpeningAction;
                nextOpeningAction = () -> {};
                action.run();
            }

            @Override
            public void onGroupTicked(long groupId) {
                groupTickCount += ControlPlane.isCatalogGroup(groupId) ? 0 : 1;
            }

            @Override
            public void onReplicaChanged(long groupId, ReplicaReport report) {
                cluster.scheduler.printTrace("group " + groupId + " " + report);
                cluster.replicaListener.accept(identity.name(), groupId);
            }

            @Override
            public void onCommandExecuted(long groupId, long opNumber, byte[] command) {
                largestCommandBytes = Math.max(largestCommandBytes, command.length);
            }

            @Override
            public void onProtocolEvent(long groupId, ProtocolEvent event) {
                eventCounts.merge(event, 1, Integer::sum);
                Runnable action = actionsByEvent.remove(event);
                if (action != null) {
                    action.run();
                }
                if (restartFailure != null && event == ProtocolEvent.RESUMED_FROM_DISK) {
                    throw restartFailure;
                }
            }

            @Override
            public void onResponseSent(int loopIndex, @Nullable FailureCode failureCode, int sizeBytes) {
                overloadedCount += failureCode == FailureCode.OVERLOADED ? 1 : 0;
            }

            @Override
            public void onReplicaFailed(long groupId, Throwable cause) {
                if (!cause.equals(restartFailure) && (!(cause instanceof IOException) || !checkpointDamaged)) {
                    onInternalError(cause);
                }
            }

            @Override
            public void onInternalError(Throwable cause) {
                if (started.isAlive()) {
                    cluster.scheduler.reportFailure(cause);
                }
            }
        };
        budget = new NodeBudget(identity.name(), limits, () -> diskProbe.get());
        node = new Node(
                identity,
                options,
                new StorageOptions(identity.name(), isDiskTrusted, 512, 256 * 1024, 4),
                runtime.createStorageEnvironment(disk.mount()),
                runtime,
                budget,
                observer);
        process = started;
        var _ = node.start().exceptionally(error -> {
            if (isExitExpected) {
                onExit(started, error.getMessage());
            } else {
                observer.onInternalError(error);
            }
            return null;
        });
    }

    /** From now on, a process that exits by itself does not fail the test. */
    public void expectExit() {
        isExitExpected = true;
    }

    /** Returns the reason for which a process last exited by itself, or an empty string. */
    public String getExitMessage() {
        return exitMessage;
    }

    private void onExit(SimulatedProcess exiting, String message) {
        if (!isExitExpected) {
            cluster.scheduler.reportFailure(new AssertionError(host + " exited: " + message));
        }
        exitMessage = message;
        cluster.scheduler.schedule(0, () -> {
            if (exiting.isAlive()) {
                kill();
            }
        });
    }

    public void runAtNextEvent(ProtocolEvent event, Runnable action) {
        actionsByEvent.put(event, action);
    }

    /** Counts the events of all groups and all runs. */
    public int countEvents(ProtocolEvent event) {
        return eventCounts.getOrDefault(event, 0);
    }

    /** Counts the ticks of namespaces that were awake, in all runs. The catalog has work after each creation. */
    public long getGroupTickCount() {
        return groupTickCount;
    }

    /** The verification visits every group in every tick, which is slow with thousands of groups. */
    public void skipSleepVerification() {
        isSleepVerified = false;
    }

    /** Returns the size of the largest command that any run has executed. */
    int getLargestCommandBytes() {
        return largestCommandBytes;
    }

    public int getOverloadedCount() {
        return overloadedCount;
    }

    public SimulatedProcess getProcess() {
        return process;
    }

    public void pause(long durationMillis) {
        process.pause(durationMillis * Scheduler.MILLISECOND);
    }

    /** Lasts until the process ends. */
    public void setCpuCosts(CpuCosts costs) {
        process.setCpuCosts(costs);
    }

    /** Lasts until the process ends. */
    public void setSyncMillis(long durationMillis) {
        runtime.setSyncNanos(durationMillis * Scheduler.MILLISECOND);
    }

    public void setIterationMicros(long durationMicros) {
        runtime.setIterationNanos(durationMicros * Scheduler.MICROSECOND);
    }

    /** Applies to the running process. */
    public void simulateManyTlsClients() {
        runtime.simulateManyTlsClients();
    }

    public void stallDisk(long durationMillis) {
        runtime.stallDisk(durationMillis * Scheduler.MILLISECOND);
    }

    /** Delays the decoding of stored checkpoints. */
    public void stallBlockingThread(long durationMillis) {
        runtime.stallBlockingThread(durationMillis * Scheduler.MILLISECOND);
    }

    public void stallCheckpoints(long durationMillis) {
        runtime.stallCheckpoints(durationMillis * Scheduler.MILLISECOND);
    }

    /** Takes effect at the next start. */
    public void setReplicaLoopCount(int count) {
        replicaLoopCount = count;
    }

    /** Takes effect at the next start. */
    public void setLimits(ResourceLimits limits) {
        this.limits = limits;
    }

    /** Takes effect at the next start. */
    public void setFeatureLevel(int level) {
        options = options.withFeatureLevel(level);
    }

    /** Sets what the node measures; its writes are not affected. */
    public void setDiskSpace(DiskSpace diskSpace) {
        setDiskProbe(() -> diskSpace);
    }

    public void setDiskProbe(Supplier<DiskSpace> diskProbe) {
        this.diskProbe = diskProbe;
    }

    public NodeBudget getBudget() {
        return budget;
    }

    /** Runs {@code action} when the node next starts to accept connections, just after the start of its control plane. */
    void runAtNextOpening(Runnable action) {
        nextOpeningAction = action;
    }

    void stallControlLoop(long durationMillis) {
        runtime.stallControlLoop(durationMillis * Scheduler.MILLISECOND);
    }

    public void stallReplicaLoop(int index, long durationMillis) {
        runtime.stallReplicaLoop(index, durationMillis * Scheduler.MILLISECOND);
    }

    public void stallReplicaLoops(long durationMillis) {
        runtime.stallReplicaLoops(durationMillis * Scheduler.MILLISECOND);
    }

    public void chargeReplicaLoops(long durationMillis) {
        runtime.chargeReplicaLoops(durationMillis * Scheduler.MILLISECOND);
    }

    /** Flips a bit in the middle of each checkpoint file. */
    public void damageCheckpoints() {
        editCheckpoints(content -> content[content.length / 2] ^= 1);
    }

    /** Flips a bit at {@code offset} of the snapshot in each checkpoint file, and corrects the file's checksum. */
    public void flipSnapshotBit(int offset) {
        if (isRunning()) {
            // The first verification of a new file would attribute the other checksum to another process.
            cluster.runForMillis(1_200);
        }
        editCheckpoints(content -> {
            content[CHECKPOINT_HEADER_BYTES + offset] ^= 2;
            int checksumOffset = content.length - Integer.BYTES;
            CRC32C checksum = new CRC32C();
            checksum.update(content, 0, checksumOffset);
            ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN).putInt(checksumOffset, (int) checksum.getValue());
        });
    }

    /** From now on, a replica that fails to load a checkpoint does not fail the test. */
    public void expectInvalidCheckpoint() {
        checkpointDamaged = true;
    }

    private void editCheckpoints(Consumer<byte[]> editor) {
        expectInvalidCheckpoint();
        disk.listFiles().stream()
                .filter(name -> name.startsWith("checkpoint-"))
                .forEach(name -> disk.editFile(name, editor));
    }

    /** Delays what this process sends to {@code host} on its current connections, even beyond its own end. */
    public void stallConnections(String host, long durationMillis) {
        process.stallConnections(List.of(host), 100, durationMillis * Scheduler.MILLISECOND);
    }

    /** While {@code failing} is true, every stored replica throws before its first report. */
    void setReplicaRestartsFailing(boolean failing) {
        restartFailure = failing ? new IllegalStateException("injected failure of a replica's restart") : null;
    }

    public void resetConnections() {
        process.resetConnections(100);
    }

    /** Begins to stop as on SIGTERM. */
    public void requestStop() {
        SimulatedProcess stopping = process;
        var _ = node.handOverAndStop()
                .thenRun(() -> cluster.scheduler.schedule(0, () -> {
                    if (stopping.isAlive()) {
                        kill();
                    }
                }));
    }

    void restartAt(String zone, String... labels) {
        identity = identity.withLocation(zone, List.of(labels));
        kill();
        start();
    }

    /** Applies from the next start on. */
    void trustDisk() {
        isDiskTrusted = true;
    }

    public void kill() {
        process.terminate(true);
        process = null;
        disk.unmount();
    }

    /** Restarts the machine, so that its replicas must recover. */
    public void reboot() {
        kill();
        disk.losePower();
        start();
    }

    /** Replaces the machine with an empty one of the same name. */
    public void restartEmpty() {
        if (isRunning()) {
            kill();
        }
        disk.losePower();
        disk.wipe();
        start();
    }

    public void restartFrom(SimulatedDisk.Backup backup) {
        kill();
        disk.losePower();
        disk.restoreBackup(backup);
        start();
    }
}
