package io.viewstamp.management;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import java.util.function.ToLongBiFunction;

/** Managers on a simulated clock and network. Everything follows from the seed. */
final class TestCluster {
    static final long CLUSTER_ID = 0x5eed;

    private record Event(long timeNanos, long sequence, Runnable action) {}

    final SplittableRandom random;
    final OracleProtocol protocol = new OracleProtocol(this);
    final Map<String, TestNode> nodes = new LinkedHashMap<>();
    final Map<String, TestNode> nodesByAddress = new HashMap<>();
    int zoneCount = 3;
    int preferredPeerCount = ManagerSettings.DEFAULT_PREFERRED_PEER_COUNT;

    /** True for a directed link that drops all messages. */
    BiPredicate<TestNode, TestNode> cutLinks = (_, _) -> false;

    /** The extra delay of the replication connection of a directed link, in nanoseconds. */
    ToLongBiFunction<TestNode, TestNode> linkDelays = (_, _) -> 0;

    /** Starts below zero, as {@link System#nanoTime} may. */
    long nowNanos = -Duration.ofSeconds(15).toNanos();

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
    private long eventCount;
    private long lastGroupId;

    TestCluster(long seed) {
        random = new SplittableRandom(seed);
        protocol.start();
    }

    /** Returns a cluster whose nodes all know each other and all groups. */
    static TestCluster create(long seed, int nodeCount, int groupCount) {
        return new TestCluster(seed).populate(nodeCount, groupCount);
    }

    TestCluster populate(int nodeCount, int groupCount) {
        addNodes(nodeCount);
        getNode(0).manager.initializeClusterId(CLUSTER_ID);
        runUntil(Duration.ofSeconds(10), this::haveNodesAgreed);
        createGroups(groupCount, 1);
        runUntil(Duration.ofSeconds(10), this::haveNodesAgreed);
        return this;
    }

    void addNodes(int count) {
        for (int index = 0; index < count; index++) {
            TestNode node = new TestNode(this, nodes.size());
            nodes.put(node.name, node);
            node.start();
            runFor(Duration.ofMillis(3));
        }
    }

    /** Creates 100 groups a second through {@code creatorCount} nodes; every fifth has 5 members. */
    void createGroups(int count, int creatorCount) {
        for (int index = 0; index < count; index++) {
            long groupId = ++lastGroupId;
            TestNode creator = getNode(random.nextInt(creatorCount));
            int replicaCount = groupId % 5 == 0 && nodes.size() >= 5 ? 5 : 3;
            List<String> members = creator.manager.chooseMembers("namespace-" + groupId, replicaCount);
            GroupDescriptor descriptor = protocol.createGroup(groupId, members);
            schedule(Duration.ofMillis(100).toNanos(), () -> creator.manager.publishDescriptor(descriptor));
            runFor(Duration.ofMillis(10));
        }
        runFor(Duration.ofMillis(100));
    }

    TestNode getNode(int index) {
        return nodes.get("n" + index);
    }

    List<TestNode> getRunningNodes() {
        return nodes.values().stream().filter(node -> node.running).toList();
    }

    boolean isConnected(TestNode first, TestNode second) {
        return first.isResponsive()
                && second.isResponsive()
                && !cutLinks.test(first, second)
                && !cutLinks.test(second, first);
    }

    void splitAt(int nodeIndex) {
        cutLinks = (from, to) -> (from.index < nodeIndex) != (to.index < nodeIndex);
    }

    void heal() {
        cutLinks = (_, _) -> false;
    }

    void schedule(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + delayNanos, eventCount++, action));
    }

    void runFor(Duration duration) {
        long endNanos = nowNanos + duration.toNanos();
        while (!events.isEmpty() && events.peek().timeNanos() <= endNanos) {
            Event event = events.poll();
            nowNanos = event.timeNanos();
            event.action().run();
        }
        nowNanos = endNanos;
    }

    /** Returns the simulated time that passed, in steps of a fiftieth of {@code timeout}. */
    Duration runUntil(Duration timeout, BooleanSupplier condition) {
        long startNanos = nowNanos;
        for (int step = 0; !condition.getAsBoolean(); step++) {
            assertThat(step).as("condition not met within %s", timeout).isLessThan(50);
            runFor(timeout.dividedBy(50));
        }
        return Duration.ofNanos(nowNanos - startNanos);
    }

    /** Runs until no group has changed for 20 s, and returns the time of the last change. */
    Duration runUntilStable(Duration timeout) {
        long startNanos = nowNanos;
        long stableNanos = Duration.ofSeconds(20).toNanos();
        runUntil(
                timeout.plusNanos(stableNanos),
                () -> nowNanos - Math.max(startNanos, protocol.lastChangeNanos) >= stableNanos);
        return Duration.ofNanos(Math.max(0, protocol.lastChangeNanos - startNanos));
    }

    /** True if every running node has the cluster id, the true descriptors, and sees all running nodes alive. */
    boolean haveNodesAgreed() {
        List<GroupDescriptor> expected = protocol.getDescriptors();
        List<TestNode> runningNodes = getRunningNodes();
        for (TestNode node : runningNodes) {
            if (node.manager.getClusterId() != CLUSTER_ID
                    || !node.manager.getDescriptors().equals(expected)) {
                return false;
            }
            for (TestNode other : runningNodes) {
                Member member = node.manager.findMember(other.name);
                if (member == null
                        || member.state() != Member.State.ALIVE
                        || member.processId() != other.manager.getProcessId()) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Returns statistics over the alive and active members, as the first running node sees them. */
    IntSummaryStatistics summarizeMembers(ToIntFunction<Member> metric) {
        List<Member> members =
                new ArrayList<>(getRunningNodes().getFirst().manager.getMembers());
        members.removeIf(member -> member.state() != Member.State.ALIVE || member.intent() != NodeIntent.ACTIVE);
        return members.stream().mapToInt(metric).summaryStatistics();
    }

    int getSpread(ToIntFunction<Member> metric) {
        IntSummaryStatistics statistics = summarizeMembers(metric);
        return statistics.getMax() - statistics.getMin();
    }
}
