package io.viewstamp.simulator.cluster;

import io.viewstamp.server.Node;
import io.viewstamp.server.api.NodeIdentity;
import io.viewstamp.server.api.NodeObserver;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.server.budget.DiskSpace;
import io.viewstamp.server.budget.NodeBudget;
import io.viewstamp.server.budget.ResourceLimits;
import io.viewstamp.simulator.disk.SimulatedDisk;
import io.viewstamp.simulator.runtime.SimulatedNetwork;
import io.viewstamp.simulator.runtime.SimulatedNodeRuntime;
import io.viewstamp.simulator.runtime.SimulatedProcess;
import io.viewstamp.storage.StorageOptions;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** The disk that a node had before it was wiped. It starts under the same name on another host. */
public final class SupersededDisk {
    private static final String HOST = "superseded";

    private final Cluster cluster;
    private final String nodeName;
    private final SplittableRandom random;
    private final SimulatedDisk disk;
    private String exitMessage = "";

    SupersededDisk(Cluster cluster, String nodeName, SimulatedDisk.Backup content, SplittableRandom random) {
        this.cluster = cluster;
        this.nodeName = nodeName;
        this.random = random;
        disk = new SimulatedDisk(random.split());
        disk.restoreBackup(content);
    }

    public void startNode() {
        SimulatedProcess process = new SimulatedProcess(cluster.getScheduler(), HOST, random.split());
        SimulatedNodeRuntime runtime = new SimulatedNodeRuntime(process, cluster.getNetwork(), 1);
        runtime.setExitHandler(message -> exitMessage = message);
        Node node = new Node(
                new NodeIdentity(
                        nodeName, SimulatedNetwork.getAddress(HOST), "", cluster.listAddresses(), Duration.ofHours(1)),
                NodeOptions.DEFAULT,
                new StorageOptions(nodeName, false, 2 * SimulatedDisk.SECTOR_SIZE_BYTES, 16 << 10, 4),
                runtime.createStorageEnvironment(disk.mount()),
                runtime,
                new NodeBudget(
                        nodeName, new ResourceLimits(1L << 30, 1L << 24, 1L << 24, 1024), () -> DiskSpace.UNLIMITED),
                NodeObserver.NONE);
        var _ = node.start();
    }

    public List<String> listMissingExit() {
        return exitMessage.contains("is superseded") ? List.of() : List.of("the exit of the superseded " + nodeName);
    }
}
