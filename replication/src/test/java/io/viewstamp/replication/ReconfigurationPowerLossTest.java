package io.viewstamp.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.replication.Message.EpochStarted;
import io.viewstamp.replication.Message.LearnerProgress;
import io.viewstamp.replication.Message.NewState;
import io.viewstamp.replication.StoredReplica.Condition;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A reconfiguration is proposed before its learners hold the barrier entry. No power loss makes that unsafe. */
class ReconfigurationPowerLossTest {
    @ParameterizedTest
    @CsvSource({"ABD,false", "BCD,true", "ABCDE,true"})
    void keepsCommitsAfterAPowerLossAtEveryStep(String nextMembers, boolean learnersEmpty) {
        // CURRENT after a power loss is the verdict of --trust-disk.
        for (Condition condition : List.of(Condition.UNVERIFIED, Condition.CURRENT)) {
            for (String corruptNode : List.of("none", "A", "B", "C", "D")) {
                boolean interrupted = true;
                for (int stepCount = 0; interrupted; stepCount++) {
                    TestGroup group = startReconfiguration(nextMembers, learnersEmpty);
                    try {
                        interrupted = runSteps(group, stepCount);
                        if (!interrupted) {
                            assertThat(group.getNode("D").getStatus()).isEqualTo(ReplicaStatus.NORMAL);
                        }
                        losePower(group, condition, corruptNode);
                        group.assertConverges("w");
                    } catch (AssertionError | RuntimeException e) {
                        throw new AssertionError(
                                "stepCount=" + stepCount + " condition=" + condition + " corruptNode=" + corruptNode,
                                e);
                    }
                }
            }
        }
    }

    private static TestGroup startReconfiguration(String nextMembers, boolean learnersEmpty) {
        var group = new TestGroup(1, "A", "B", "C");
        group.commit("w");
        group.dropRule = packet -> {
            assertReportedStateIsDurable(
                    group.getNode(packet.from()), packet.envelope().message());
            return learnersEmpty
                    && packet.is(NewState.class)
                    && packet.envelope().epoch() == 0;
        };
        group.requestMembers(nextMembers.chars().mapToObj(Character::toString).toArray(String[]::new));
        return group;
    }

    private static void assertReportedStateIsDurable(TestNode sender, Message message) {
        if (message instanceof LearnerProgress progress) {
            assertThat(sender.durableDisk.commitNumber()).isGreaterThanOrEqualTo(progress.commitNumber());
        } else if (message instanceof EpochStarted) {
            assertThat(sender.durableDisk.commitNumber())
                    .isGreaterThanOrEqualTo(sender.replica.getConfiguration().startOpNumber());
        }
    }

    /** A step is one delivery, flush or sync, and syncs come last. Returns false if the group became idle earlier. */
    private static boolean runSteps(TestGroup group, int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            if (!group.inFlight.isEmpty()) {
                group.deliver(group.inFlight.removeFirst());
            } else if (group.getRunningNodes().stream().noneMatch(TestNode::flush)
                    && group.getRunningNodes().stream().noneMatch(TestNode::completeDiskWork)) {
                return false;
            }
        }
        return true;
    }

    private static void losePower(TestGroup group, Condition condition, String corruptNode) {
        group.inFlight.clear();
        for (TestNode node : group.nodes.values()) {
            node.restart(node.durableDisk, node.name.equals(corruptNode) ? Condition.CORRUPT : condition);
        }
    }
}
