package io.viewstamp.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.replication.StoredReplica.Condition;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Runs one group under schedules that no TCP network produces: any message may be reordered, duplicated or delayed
 * across restarts and epochs. {@code -Dseed.first} and {@code -Dseed.count} select other seeds.
 */
class RandomScheduleTest {
    private static final List<String> NODE_NAMES = List.of("A", "B", "C", "D", "E", "F", "G");

    @Test
    void losesNoCommitAndConvergesAfterTheFaults() {
        Set<ProtocolEvent> events = runSchedules(false);

        // Scripted tests cover the three events that are rare or outside the fault model.
        assertThat(events)
                .containsAll(EnumSet.complementOf(EnumSet.of(
                        ProtocolEvent.GROUP_RECOVERY_FETCHED_EPOCH_START,
                        ProtocolEvent.INCARNATION_SUPERSEDED,
                        ProtocolEvent.GROUP_RECOVERY_REFUSED,
                        // Needs a small disk.
                        ProtocolEvent.REDUNDANT_STATE_DISCARDED)));
    }

    @Test
    void losesNoCommitIfMembersDiscardTheirStateForDiskSpace() {
        assertThat(runSchedules(true)).contains(ProtocolEvent.REDUNDANT_STATE_DISCARDED);
    }

    private static Set<ProtocolEvent> runSchedules(boolean areDisksSmall) {
        long firstSeed = Long.getLong("seed.first", 0);
        Set<ProtocolEvent> events = ConcurrentHashMap.newKeySet();
        LongStream.range(firstSeed, firstSeed + Long.getLong("seed.count", 1_000))
                .parallel()
                .forEach(seed -> events.addAll(new Schedule(seed).run(areDisksSmall)));
        return events;
    }

    private static final class Schedule {
        private final long seed;
        private final SplittableRandom random;
        private final TestGroup group;
        private final boolean resizing;
        private final int maxLossCount;
        private final List<Configuration> configurations = new ArrayList<>();
        private final Map<String, List<TestNode.Disk>> diskCopies = new HashMap<>();

        /** The nodes that count toward the f losses, with the latest epoch at the time of the loss. */
        private final Map<String, Long> lossEpochs = new HashMap<>();

        private final int faultPercent;
        private int commandCount;

        Schedule(long seed) {
            this.seed = seed;
            random = new SplittableRandom(seed);
            int memberCount = random.nextInt(3) == 0 ? 5 : 3;
            group = new TestGroup(seed, NODE_NAMES.subList(0, memberCount).toArray(String[]::new));
            resizing = random.nextBoolean();
            maxLossCount = resizing ? 1 : memberCount / 2;
            faultPercent = 1 << random.nextInt(6);
            configurations.add(group.initial);
            NODE_NAMES.forEach(group::getNode);
        }

        Set<ProtocolEvent> run(boolean areDisksSmall) {
            try {
                group.nodes.values().forEach(node -> node.isDiskSmall = areDisksSmall);
                for (int tick = 0; tick < 1_000; tick++) {
                    runTick();
                }
                group.nodes.values().forEach(node -> node.isDiskSmall = false);
                liftFaults();
                group.assertConverges();
                return group.eventCounts.keySet();
            } catch (AssertionError | RuntimeException e) {
                List<String> reports = group.getRunningNodes().stream()
                        .map(node -> "\n" + node.name + " " + node.replica.getReport())
                        .toList();
                throw new AssertionError("seed " + seed + " at " + group.nowMillis + " ms: " + reports, e);
            }
        }

        private void runTick() {
            group.nowMillis += TestGroup.TICK_MILLIS;
            group.getRunningNodes().forEach(node -> node.replica.tick());
            for (int step = random.nextInt(40); step > 0; step--) {
                movePacket();
                TestNode node = group.getNode(chooseElement(NODE_NAMES));
                if (node.isRunning()) {
                    runNodeStep(node);
                }
            }
            recordProgress();
            if (random.nextInt(100) < faultPercent) {
                injectFault(group.getNode(chooseElement(NODE_NAMES)));
            }
        }

        private void movePacket() {
            if (!group.held.isEmpty() && random.nextInt(200) == 0) {
                group.deliver(group.held.remove(random.nextInt(group.held.size())));
            }
            for (int count = 1 + group.inFlight.size() / 16; count > 0 && !group.inFlight.isEmpty(); count--) {
                TestGroup.Packet packet = group.inFlight.remove(random.nextInt(Math.min(4, group.inFlight.size())));
                int percentile = random.nextInt(100);
                if (percentile < 4) {
                    group.held.add(packet);
                }
                if (percentile >= 2 && percentile < 98) {
                    group.deliver(packet);
                }
            }
        }

        private void runNodeStep(TestNode node) {
            if (node.serving && random.nextInt(4) == 0) {
                node.replica.submit(("c" + commandCount++).getBytes(UTF_8));
                group.startRead(node);
            }
            group.startMemberRead(node);
            node.flush();
            if (random.nextBoolean()) {
                node.completeDiskWork();
            }
            if (random.nextInt(150) == 0) {
                node.writeCheckpoint();
            }
        }

        private void recordProgress() {
            for (TestNode node : group.getRunningNodes()) {
                Configuration configuration = node.replica.getConfiguration();
                if (configuration.epoch() == configurations.size()) {
                    configurations.add(configuration);
                } else if (configuration.epoch() < configurations.size()) {
                    assertThat(configuration).isEqualTo(configurations.get((int) configuration.epoch()));
                }
                if (lossEpochs.containsKey(node.name) && hasDurablyRecovered(node)) {
                    lossEpochs.remove(node.name);
                }
            }
        }

        private boolean hasDurablyRecovered(TestNode node) {
            if (node.durableDisk == null) {
                return false;
            }
            Metadata metadata = Metadata.decode(node.durableDisk.metadata());
            // Until the epoch ends, a reconfiguration may still name the learner that the node was.
            boolean retired = metadata.mode == Metadata.Mode.RETIRED
                    && metadata.configuration.epoch() > lossEpochs.get(node.name);
            return metadata.configuration.equals(configurations.getLast())
                    && !metadata.nextEpochRequiresRecovery
                    && (metadata.mode == Metadata.Mode.MEMBER || retired)
                    && group.findPrimary() != null
                    && group.findPrimary().replica.isAcceptingCommands()
                    && group.findPrimary().replica.getConfiguration().equals(metadata.configuration);
        }

        private void injectFault(TestNode node) {
            switch (random.nextInt(20)) {
                case 0 -> node.restart();
                case 1 -> node.reboot();
                case 2 -> node.paused = node.replica != null;
                case 3 -> node.diskStalled = true;
                case 4 -> group.isolate(node.name);
                case 5 -> group.cutLinks.add(node.name + ">" + chooseElement(NODE_NAMES));
                case 6 ->
                    group.nodes.values().stream()
                            .filter(_ -> random.nextInt(3) > 0)
                            .forEach(TestNode::reboot);
                case 7, 8 -> loseState(node);
                case 9, 10 -> {
                    if (node.durableDisk != null) {
                        diskCopies
                                .computeIfAbsent(node.name, _ -> new ArrayList<>())
                                .add(node.durableDisk);
                    }
                }
                case 11, 12, 13 -> changeMembers(node);
                case 14, 15 -> announce(node, chooseElement(configurations));
                default -> liftFaults();
            }
        }

        private void loseState(TestNode node) {
            if (node.durableDisk == null || (!lossEpochs.containsKey(node.name) && lossEpochs.size() >= maxLossCount)) {
                return;
            }
            lossEpochs.put(node.name, configurations.getLast().epoch());
            List<TestNode.Disk> copies = diskCopies.getOrDefault(node.name, List.of());
            if (!copies.isEmpty() && random.nextBoolean()) {
                node.restart(chooseElement(copies), random.nextBoolean() ? Condition.UNVERIFIED : Condition.STALE);
            } else if (random.nextBoolean()) {
                node.wipe(chooseElement(configurations));
            } else {
                node.restart(node.durableDisk, Condition.CORRUPT);
            }
        }

        private void changeMembers(TestNode node) {
            TestNode primary = group.findPrimary();
            if (primary == null || primary.replica.transferPrimary(random.nextInt(4) == 0 ? node.name : "")) {
                return;
            }
            var members = new ArrayList<>(primary.replica.getConfiguration().members());
            var others = new ArrayList<>(NODE_NAMES);
            others.removeAll(members);
            int removedCount = resizing && random.nextBoolean() ? members.size() - 3 : 1;
            for (int change = 0; change < 2; change++) {
                if (change < removedCount) {
                    members.remove(random.nextInt(members.size()));
                } else {
                    members.add(others.remove(random.nextInt(others.size())));
                }
            }
            group.requestMembers(members.toArray(String[]::new));
        }

        private void announce(TestNode node, Configuration configuration) {
            if (node.isRunning()) {
                node.replica.onConfigurationAnnounced(configuration);
            } else if (node.replica == null
                    && configuration.members().contains(node.name)
                    && (lossEpochs.containsKey(node.name) || node.durableDisk == null)) {
                node.wipe(configuration);
            }
        }

        private void liftFaults() {
            group.heal();
            for (TestNode node : group.nodes.values()) {
                node.paused = false;
                node.diskStalled = false;
                if (node.replica == null && lossEpochs.containsKey(node.name)) {
                    node.wipe(configurations.getLast());
                }
                announce(node, configurations.getLast());
            }
        }

        private <T> T chooseElement(List<T> values) {
            return values.get(random.nextInt(values.size()));
        }
    }
}
