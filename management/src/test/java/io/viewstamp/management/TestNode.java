package io.viewstamp.management;

import io.viewstamp.management.node.GossipManager;
import io.viewstamp.management.transport.Codec;
import io.viewstamp.management.wire.Envelope;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** One simulated process, with a disk that outlives it. */
final class TestNode implements ManagerHost {
    static final Duration REPLACEMENT_TIMEOUT = Duration.ofSeconds(10);

    /** The feature level of every group. */
    static final int CURRENT_LEVEL = 2;

    final int index;
    final String name;
    final String zone;
    final Map<String, byte[]> records = new TreeMap<>();
    final Map<Long, LocalReplica> replicas = new TreeMap<>();
    final Map<Long, LocalReplica> collectedReports = new TreeMap<>();
    final Set<String> contactedAddresses = new HashSet<>();
    final Set<String> everSickNodes = new HashSet<>();
    String address;
    long diskId;
    String successorAddress = "";
    Manager manager;
    boolean running;
    long wallClockOffsetMicros;
    long syncStallNanos;
    long capacityBytes = 1L << 50;
    long loopStallNanos;
    /** As a node of release 0.4.0. */
    boolean omitsLoopLoad;

    long loopDelayNanos;
    boolean loading;
    boolean saturated;

    /** The share of a core that the loop uses unless it is {@link #saturated}. */
    double cpuShare;

    /** The share of a core that the other threads use, such as the collector and the compilers. */
    double backgroundCpuShare;

    long eventsPerSecond;
    int featureLevel = CURRENT_LEVEL;
    int clusterFeatureLevel;
    Set<String> impairedNodes = Set.of();
    long sentMessageCount;
    long sentBytes;
    int unreachableVerdictCount;

    private final TestCluster cluster;
    private final Map<String, String> peerAddresses = new HashMap<>();
    private final ArrayDeque<Runnable> dueTimers = new ArrayDeque<>();
    private final ArrayDeque<Runnable> unreadMessages = new ArrayDeque<>();
    private boolean paused;
    private int runNumber;
    private LoopSample loopSample = new LoopSample(0, 0, 0);
    private long loopSampleNanos;
    private long backgroundCpuNanos;

    TestNode(TestCluster cluster, int index) {
        this.cluster = cluster;
        this.index = index;
        name = "n" + index;
        zone = "zone-" + index % cluster.zoneCount;
        address = "address-" + index;
        diskId = index + 1L;
    }

    void start() {
        running = true;
        cluster.nodesByAddress.put(address, this);
        ManagerSettings settings = new ManagerSettings(
                name,
                diskId,
                address,
                zone,
                List.of(),
                List.of(),
                List.of("address-0", "address-1"),
                REPLACEMENT_TIMEOUT,
                ManagerSettings.DEFAULT_FAILURE_TIMEOUT,
                cluster.preferredPeerCount);
        manager = new GossipManager(settings, this, cluster.protocol.createController(this));
        manager.start(records, List.copyOf(replicas.values()));
    }

    void kill() {
        running = false;
        runNumber++;
        peerAddresses.clear();
        cluster.nodesByAddress.remove(address);
    }

    void wipeDisk() {
        diskId += 1000;
        records.clear();
        replicas.clear();
    }

    /** On resumption timers run before messages, which is the order that risks false suspicions. */
    void pauseFor(Duration duration) {
        paused = true;
        cluster.schedule(duration.toNanos(), () -> {
            paused = false;
            while (!dueTimers.isEmpty()) {
                dueTimers.removeFirst().run();
            }
            while (!unreadMessages.isEmpty()) {
                unreadMessages.removeFirst().run();
            }
        });
    }

    boolean isResponsive() {
        return running && !paused;
    }

    @Override
    public long getNanoTime() {
        return cluster.nowNanos;
    }

    @Override
    public long getWallClockMicros() {
        return 1_700_000_000_000_000L + wallClockOffsetMicros + cluster.nowNanos / 1000;
    }

    @Override
    public RandomGenerator getRandom() {
        return cluster.random;
    }

    @Override
    public void schedule(long delayNanos, Runnable action) {
        scheduleInRun(delayNanos, dueTimers, action);
    }

    @Override
    public void setPeerAddress(String node, String peerAddress) {
        peerAddresses.put(node, peerAddress);
    }

    @Override
    public void sendMessage(String node, byte[] message) {
        String peerAddress = peerAddresses.get(node);
        if (!cluster.nodesByAddress.containsKey(peerAddress)) {
            schedule(1_000_000, () -> manager.onPeerRefused(node));
        }
        sendMessageToAddress(peerAddress, message);
    }

    @Override
    public void sendMessageToAddress(String peerAddress, byte[] encoded) {
        byte[] message = omitsLoopLoad ? removeLoopLoad(encoded) : encoded;
        sentMessageCount++;
        sentBytes += message.length;
        contactedAddresses.add(peerAddress);
        TestNode receiver = cluster.nodesByAddress.get(peerAddress);
        if (receiver != null && !cluster.cutLinks.test(this, receiver)) {
            // A constant delay per link keeps its messages in order, as TCP does.
            long delayNanos = 200_000 + (index * 31L + receiver.index) % 20 * 100_000;
            receiver.scheduleInRun(
                    delayNanos, receiver.unreadMessages, () -> receiver.manager.onMessage(name, message));
        }
    }

    private static byte[] removeLoopLoad(byte[] message) {
        Envelope.Builder envelope = Codec.decode(Envelope.parser(), message).toBuilder();
        if (envelope.hasHeartbeat()) {
            envelope.getHeartbeatBuilder().clearLoopLoad();
        }
        return Codec.encode(envelope.build());
    }

    @Override
    public void storeRecord(String key, byte[] value, Runnable onDurable) {
        schedule(2_000_000, () -> {
            records.put(key, value);
            onDurable.run();
        });
    }

    @Override
    public long getSyncStallNanos() {
        return syncStallNanos;
    }

    @Override
    public Traffic pollTraffic(String node) {
        return Traffic.NONE;
    }

    @Override
    public long getLoopStallNanos() {
        return loopStallNanos;
    }

    @Override
    public List<LoopSample> sampleLoops() {
        long elapsedNanos = cluster.nowNanos - loopSampleNanos;
        loopSampleNanos = cluster.nowNanos;
        backgroundCpuNanos += (long) (backgroundCpuShare * (double) elapsedNanos);
        loopSample = new LoopSample(
                loopDelayNanos,
                loopSample.cpuNanos() + (saturated ? elapsedNanos : (long) (cpuShare * (double) elapsedNanos)),
                loopSample.eventCount() + eventsPerSecond * elapsedNanos / 1_000_000_000);
        return List.of(loopSample);
    }

    @Override
    public long getProcessCpuNanos() {
        return loopSample.cpuNanos() + backgroundCpuNanos;
    }

    @Override
    public int getProcessorCount() {
        return 1;
    }

    @Override
    public void onReachabilityChanged(String node, boolean reachable) {
        unreachableVerdictCount += reachable ? 0 : 1;
    }

    /** The disk completes a sync per second, unless it is stalled for longer. */
    @Override
    public int getSyncCount() {
        return syncStallNanos < 1_000_000_000 ? (int) (cluster.nowNanos / 1_000_000_000) : 0;
    }

    @Override
    public long getLastSyncNanos() {
        return syncStallNanos;
    }

    @Override
    public void sendLinkProbe(String node, int connectionIndex, long sentNanos) {
        TestNode receiver = cluster.nodes.get(node);
        sendProbeMessage(
                receiver, () -> receiver.sendProbeMessage(this, () -> manager.onLinkProbeResponse(node, sentNanos)));
    }

    private void sendProbeMessage(TestNode receiver, Runnable onReceived) {
        if (receiver.running && !cluster.cutLinks.test(this, receiver)) {
            // The mean is loopDelayNanos. A constant delay from the start of a process would look like distance.
            long waitNanos = receiver.loopDelayNanos == 0 ? 0 : cluster.random.nextLong(2 * receiver.loopDelayNanos);
            long delayNanos = 200_000 + waitNanos + cluster.linkDelays.applyAsLong(this, receiver);
            receiver.scheduleInRun(delayNanos, receiver.unreadMessages, onReceived);
        }
    }

    @Override
    public void onSlowNodesChanged(Set<String> nodes) {}

    @Override
    public void onHealthChanged(ClusterHealth health) {
        impairedNodes = health.impairedNodes();
        everSickNodes.addAll(health.sickNodes().keySet());
    }

    @Override
    public void onClusterIdChanged(long clusterId) {}

    @Override
    public void onGroupChanged(GroupDescriptor descriptor) {}

    @Override
    public void onMemberChanged(Member member) {}

    @Override
    public void onDiskChanged(NodeDisk disk) {}

    @Override
    public void onOwnDiskSuperseded(String address) {
        successorAddress = address;
    }

    private void scheduleInRun(long delayNanos, ArrayDeque<Runnable> backlog, Runnable action) {
        int scheduledRunNumber = runNumber;
        cluster.schedule(delayNanos, () -> {
            if (scheduledRunNumber == runNumber && paused) {
                backlog.add(action);
            } else if (scheduledRunNumber == runNumber) {
                action.run();
            }
        });
    }
}
