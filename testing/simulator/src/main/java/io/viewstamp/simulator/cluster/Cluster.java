package io.viewstamp.simulator.cluster;

import static io.viewstamp.simulator.runtime.Randomness.drawLogUniform;
import static io.viewstamp.simulator.runtime.Randomness.drawPercent;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.server.api.NodeIdentity;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.simulator.runtime.SimulatedNetwork;
import io.viewstamp.statemachine.NamespaceOptions;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A seeded topology of 3 to 7 nodes, with limits so small that short runs reach them. */
public final class Cluster {
    /** Every node but one has it. */
    public static final String COMMON_LABEL = "pool=common";

    private final Scheduler scheduler;
    private final SimulatedNetwork network;
    private final ReplicaMonitor monitor;
    private final List<String> nodeNames;
    private final List<Machine> machines;

    public Cluster(Scheduler scheduler, SplittableRandom random) {
        this.scheduler = scheduler;
        network = new SimulatedNetwork(scheduler, random.split());
        monitor = new ReplicaMonitor(scheduler, this::getFeatureLevel);
        nodeNames = IntStream.rangeClosed(1, random.nextInt(3, 8))
                .mapToObj(number -> "n" + number)
                .toList();
        List<String> outdatedNodes = drawPercent(random, 20)
                ? nodeNames.stream().filter(_ -> drawPercent(random, 50)).toList()
                : List.of();
        if (drawPercent(random, 20)) {
            nodeNames.forEach(node -> network.limitPacketRate(node, drawLogUniform(random, 8_000, 100_000)));
        }
        NodeOptions options = createOptions(random);
        Duration replacementTimeout = Duration.ofMillis(drawLogUniform(random, 1000, 30_000));
        Duration removalTimeout = drawPercent(random, 30)
                ? Duration.ofMillis(drawLogUniform(random, 1000, 30_000))
                : NodeIdentity.DEFAULT_REMOVAL_TIMEOUT;
        int zoneCount = drawPercent(random, 50) ? 1 : 3;
        machines = IntStream.range(0, nodeNames.size())
                .mapToObj(index -> new NodeIdentity(
                                nodeNames.get(index),
                                SimulatedNetwork.getAddress(nodeNames.get(index)),
                                "",
                                listAddresses(),
                                replacementTimeout)
                        .withLocation("zone" + index % zoneCount, index == 1 ? List.of() : List.of(COMMON_LABEL))
                        .withRemovalTimeout(removalTimeout))
                .map(identity -> new Machine(
                        this,
                        identity,
                        outdatedNodes.contains(identity.name())
                                ? options.withFeatureLevel(
                                        random.nextInt(FeatureLevel.MIN_SUPPORTED, FeatureLevel.CURRENT))
                                : options,
                        random.split()))
                .toList();
        scheduler.printTrace("nodes=" + nodeNames + " replacementTimeout=" + replacementTimeout + " removalTimeout="
                + removalTimeout + " " + options);
    }

    private static NodeOptions createOptions(SplittableRandom random) {
        NamespaceOptions namespace = new NamespaceOptions(
                drawLogUniform(random, 2 << 10, 1 << 20),
                drawLogUniform(random, 1000, 100_000),
                drawPercent(random, 20) ? 3 : 1000,
                drawLogUniform(random, 1 << 10, 1 << 20),
                NamespaceOptions.DEFAULT.maxResponseBytes(),
                drawPercent(random, 50) ? 1 : NamespaceOptions.DEFAULT.recordsPerStep());
        return new NodeOptions(
                namespace,
                drawLogUniform(random, 256, 32 << 10),
                1,
                drawLogUniform(random, 64 << 10, 64 << 20),
                (int) drawLogUniform(random, 64 << 10, 1 << 20),
                drawPercent(random, 20) ? 32 : 1024,
                NodeOptions.DEFAULT.maxParkMillis(),
                2 * namespace.maxHistoryBytes(),
                drawPercent(random, 50) ? 2 : NodeOptions.DEFAULT.spreadConnectionCount(),
                FeatureLevel.CURRENT);
    }

    private int getFeatureLevel(String node) {
        return machines.get(nodeNames.indexOf(node)).getFeatureLevel();
    }

    public void start() {
        machines.forEach(Machine::start);
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public ReplicaMonitor getMonitor() {
        return monitor;
    }

    public List<String> getNodeNames() {
        return nodeNames;
    }

    public List<String> listAddresses() {
        return nodeNames.stream().map(SimulatedNetwork::getAddress).toList();
    }

    /** A stop that waits for witnesses can outlast the other faults, while the node's last reports remain normal. */
    public List<String> listGracefullyRestartingNodes() {
        return machines.stream()
                .filter(Machine::isRestartingGracefully)
                .map(Machine::getName)
                .toList();
    }

    public boolean hasNodeOfEarlierRelease() {
        return getMachines().stream().anyMatch(Machine::needsUpgrade);
    }

    List<Machine> getMachines() {
        return machines;
    }
}
