package io.viewstamp.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Replicas on a scripted network. It fails as soon as two replicas execute different commands at one position, or a
 * confirmed read misses a command that was executed before the read began.
 */
final class TestGroup {
    static final long TICK_MILLIS = 20;

    record Packet(String from, String to, Envelope envelope) {
        boolean is(Class<? extends Message> type) {
            return type.isInstance(envelope.message());
        }
    }

    final Map<String, TestNode> nodes = new TreeMap<>();
    final Map<ProtocolEvent, Integer> eventCounts = new EnumMap<>(ProtocolEvent.class);
    final List<String> committed = new ArrayList<>();
    final List<Packet> inFlight = new ArrayList<>();
    final List<Packet> held = new ArrayList<>();
    final SplittableRandom random;
    final Configuration initial;
    long nowMillis;
    long sentCount;

    /** Matching packets are lost or moved to {@link #held}. The failure detector sees neither. */
    Predicate<Packet> dropRule = _ -> false;

    Predicate<Packet> holdRule = _ -> false;

    /** Directed links, such as "A>B", that lose everything. The failure detector sees them. */
    final List<String> cutLinks = new ArrayList<>();

    /** Nodes that the failure detector reports although their messages arrive, as it does for a stalled disk. */
    final List<String> reportedNodes = new ArrayList<>();

    /** Nodes that are reported as loading or slow. */
    final List<String> impairedNodes = new ArrayList<>();

    TestGroup(long seed, String... members) {
        random = new SplittableRandom(seed);
        initial = Configuration.createInitial(List.of(members));
        for (String member : members) {
            getNode(member).replica = ViewstampedReplica.startInitial(getNode(member), initial);
        }
        runUntilIdle();
    }

    TestNode getNode(String name) {
        return nodes.computeIfAbsent(name, _ -> new TestNode(this, name));
    }

    void send(String from, String to, Envelope envelope) {
        sentCount++;
        try {
            byte[] bytes = Encoder.toBytes(output -> MessageCodec.encode(envelope, output));
            var packet =
                    new Packet(from, to, MessageCodec.decode(new DataInputStream(new ByteArrayInputStream(bytes))));
            if (holdRule.test(packet)) {
                held.add(packet);
            } else if (!dropRule.test(packet) && !cutLinks.contains(from + ">" + to)) {
                inFlight.add(packet);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean isReachable(String observer, String node) {
        return getNode(node).isRunning() && !cutLinks.contains(node + ">" + observer) && !reportedNodes.contains(node);
    }

    void isolate(String name) {
        for (String other : List.of("A", "B", "C", "D", "E", "F", "G")) {
            cutLinks.add(name + ">" + other);
            cutLinks.add(other + ">" + name);
        }
    }

    void heal() {
        cutLinks.clear();
        dropRule = _ -> false;
        holdRule = _ -> false;
    }

    void deliver(Packet packet) {
        TestNode node = getNode(packet.to());
        if (node.isRunning()) {
            node.replica.onMessage(packet.from(), packet.envelope());
        }
    }

    void deliverHeld() {
        List.copyOf(held).forEach(this::deliver);
        held.clear();
        runUntilIdle();
    }

    List<TestNode> getRunningNodes() {
        return nodes.values().stream().filter(TestNode::isRunning).toList();
    }

    /** Delivers messages and completes disk work until nothing is left. No time passes. */
    void runUntilIdle() {
        for (int round = 0; round < 10_000; round++) {
            List<Packet> packets = List.copyOf(inFlight);
            inFlight.clear();
            packets.forEach(this::deliver);
            boolean worked = !packets.isEmpty();
            for (TestNode node : getRunningNodes()) {
                worked |= node.flush();
                worked |= node.completeDiskWork();
            }
            if (!worked) {
                return;
            }
        }
        throw new AssertionError("the replicas exchange messages forever: " + inFlight);
    }

    void run(long millis) {
        for (long end = nowMillis + millis; nowMillis < end; ) {
            nowMillis += TICK_MILLIS;
            getRunningNodes().forEach(node -> node.replica.tick());
            runUntilIdle();
        }
    }

    void checkExecution(TestNode node) {
        int index = node.commands.size() - 1;
        if (index == committed.size()) {
            committed.add(node.commands.getLast());
        } else if (!committed.get(index).equals(node.commands.getLast())) {
            throw new AssertionError(node.name + " executed " + node.commands.getLast() + " at index " + index
                    + ", where " + committed.get(index) + " was committed");
        }
    }

    /** Returns the running primary that serves the latest view, or null. */
    TestNode findPrimary() {
        return getRunningNodes().stream()
                .filter(node -> node.serving)
                .max(Comparator.comparingLong((TestNode node) ->
                                node.replica.getConfiguration().epoch())
                        .thenComparingLong(node -> node.replica.getReport().view()))
                .orElse(null);
    }

    void submit(TestNode node, String command) {
        assertThat(node.replica.submit(command.getBytes(UTF_8))).isPositive();
        runUntilIdle();
    }

    void commit(String command) {
        assertThat(findPrimary()).as("the serving primary").isNotNull();
        submit(findPrimary(), command);
        assertThat(committed).last().isEqualTo(command);
    }

    /** Starts a read that only the present period as primary may confirm, as for a session renewal. */
    AtomicBoolean startRead(TestNode node) {
        return startRead(node, node.replica::confirmPrimary);
    }

    private AtomicBoolean startRead(TestNode node, Consumer<Runnable> confirmation) {
        int committedCount = committed.size();
        var confirmed = new AtomicBoolean();
        confirmation.accept(() -> {
            assertThat(node.commands.size()).as("commands read on " + node.name).isGreaterThanOrEqualTo(committedCount);
            confirmed.set(true);
        });
        return confirmed;
    }

    AtomicBoolean startMemberRead(TestNode node) {
        return startRead(node, node.replica::awaitCurrentState);
    }

    /** Starts the learners and requests the reconfiguration once. */
    void requestMembers(String... members) {
        TestNode primary = findPrimary();
        Configuration current = primary.replica.getConfiguration();
        assertThat(primary.replica.requestReconfiguration(current.epoch(), List.of(members)))
                .isTrue();
        for (String member : members) {
            if (!current.members().contains(member)) {
                getNode(member).startLearner(current);
            }
        }
    }

    void reconfigure(String... members) {
        requestMembers(members);
        run(1_000);
        assertThat(findPrimary().replica.getConfiguration().members()).containsExactlyInAnyOrder(members);
    }

    int countEvents(ProtocolEvent event) {
        return eventCounts.getOrDefault(event, 0);
    }

    /** Lifts all faults, and requires a further commit and that every running member holds every command. */
    void assertConverges(String... expectedPrefix) {
        heal();
        run(15_000);
        commit("final" + committed.size());
        run(1_000);
        if (expectedPrefix.length > 0) {
            assertThat(committed).startsWith(expectedPrefix);
        }
        for (String member : findPrimary().replica.getConfiguration().members()) {
            TestNode node = getNode(member);
            if (node.isRunning()) {
                assertThat(node.getStatus()).as(member).isEqualTo(ReplicaStatus.NORMAL);
                assertThat(node.commands).as(member).isEqualTo(committed);
            }
        }
    }
}
