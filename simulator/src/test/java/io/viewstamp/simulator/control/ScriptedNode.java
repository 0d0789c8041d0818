package io.viewstamp.simulator.control;

import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.server.Node;
import io.viewstamp.server.NodeIdentity;
import io.viewstamp.server.NodeObserver;
import io.viewstamp.server.NodeOptions;
import io.viewstamp.simulator.disk.SimulatedDisk;
import io.viewstamp.simulator.runtime.SimulatedNodeRuntime;
import io.viewstamp.simulator.runtime.SimulatedProcess;
import io.viewstamp.storage.StorageOptions;
import java.util.SplittableRandom;

/** A simulated machine that runs the production node, with faults that a test injects one by one. */
final class ScriptedNode {
    final SimulatedDisk disk;

    private final ScriptedCluster cluster;
    private final NodeIdentity identity;
    private final SplittableRandom random;
    private SimulatedProcess process;

    ScriptedNode(ScriptedCluster cluster, NodeIdentity identity, SplittableRandom random) {
        this.cluster = cluster;
        this.identity = identity;
        this.random = random;
        disk = new SimulatedDisk(random.split());
    }

    boolean isRunning() {
        return process != null;
    }

    void start() {
        SimulatedProcess started = new SimulatedProcess(cluster.scheduler, identity.name(), random.split());
        SimulatedNodeRuntime runtime = new SimulatedNodeRuntime(started, cluster.network, 1);
        NodeObserver observer = new NodeObserver() {
            @Override
            public void onReplicaChanged(long groupId, ReplicaReport report) {
                cluster.scheduler.printTrace("group " + groupId + " " + report);
                cluster.replicaListener.accept(identity.name(), groupId);
            }

            @Override
            public void onReplicaFailed(long groupId, Throwable cause) {
                onInternalError(cause);
            }

            @Override
            public void onInternalError(Throwable cause) {
                if (started.isAlive()) {
                    cluster.scheduler.reportFailure(cause);
                }
            }
        };
        Node node = new Node(
                identity,
                NodeOptions.DEFAULT,
                new StorageOptions(identity.name(), false, 512, 256 * 1024, 4),
                runtime.createStorageEnvironment(disk.mount()),
                runtime,
                observer);
        process = started;
        var _ = node.start().exceptionally(error -> {
            observer.onInternalError(error);
            return null;
        });
    }

    void kill() {
        process.terminate(true);
        process = null;
        disk.unmount();
    }

    /** Restarts the machine, so that its replicas must recover. */
    void reboot() {
        kill();
        disk.losePower();
        start();
    }

    /** Replaces the machine with an empty one of the same name. */
    void restartEmpty() {
        if (isRunning()) {
            kill();
        }
        disk.losePower();
        disk.wipe();
        start();
    }

    void restartFrom(SimulatedDisk.Backup backup) {
        kill();
        disk.losePower();
        disk.restoreBackup(backup);
        start();
    }
}
