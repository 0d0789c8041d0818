package io.viewstamp.replication;

import static io.viewstamp.replication.StoredReplica.Condition.UNVERIFIED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.viewstamp.replication.Message.PrepareOk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReconfigurationTest extends ScriptedGroupTest {
    /** A and B commit "w" and the move to B, C and D. Only A knows it; neither C nor D holds "w". */
    private void commitMoveOnAAndBAlone() {
        group.requestMembers("B", "C", "D");
        // The proposal waits for C's acknowledgement of the no-op that precedes "w".
        group.holdRule = packet -> packet.from().equals("C");
        group.runUntilIdle();
        group.dropRule = packet -> packet.to().equals("C") || packet.to().equals("D");
        group.commit("w");
        group.holdRule = _ -> false;
        group.dropRule = packet -> packet.to().equals("C")
                || packet.to().equals("D")
                || packet.envelope().epoch() > 0;
        group.deliverHeld();
        assertThat(a.getStatus()).isEqualTo(ReplicaStatus.RETIRING);
        assertThat(d.commands).isEmpty();
        assertThat(c.durableDisk.entries()).noneMatch(LogEntries::isCommand);
    }

    @Test
    void swapsResizesAndLeavesTombstones() {
        group.commit("w");
        group.reconfigure("B", "C", "D");
        group.reconfigure("B", "C", "D", "E", "F");
        group.reconfigure("D", "E", "F");
        assertThat(List.of(a, b, c)).allMatch(node -> node.getStatus() == ReplicaStatus.RETIRED);
        group.reconfigure("A", "E", "F");
        group.assertConverges("w");
        assertThat(group.countEvents(ProtocolEvent.VIEW_CHANGE_STARTED)).isZero();
    }

    @Test
    void doesNotShrinkToMembersWhoseFailureIsNotYetDetected() {
        group.reconfigure("A", "B", "C", "D", "E");
        group.dropRule = packet -> packet.to().equals("B") || packet.to().equals("C");
        group.requestMembers("A", "B", "C");
        group.run(1_000);
        group.commit("w");
        assertThat(a.replica.getConfiguration().members()).hasSize(5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shrinksOnlyWhileEveryRemainingMemberSyncs(boolean failureDetected) {
        group.reconfigure("A", "B", "C", "D", "E");
        if (failureDetected) {
            group.isolate("C");
        } else {
            group.dropRule = packet -> packet.to().equals("C");
        }
        group.requestMembers("A", "B", "C");
        group.run(4_000);
        assertThat(a.replica.getConfiguration().members()).hasSize(5);

        group.heal();
        group.run(1_000);
        group.reconfigure("A", "B", "C");
    }

    /** B, D and E are a quorum without A and C. B, D and F are none, as F reaches only A. */
    @Test
    void keepsAWorkingMemberWhileOthersHaveUndetectedFailures() {
        group.reconfigure("A", "B", "C", "D", "E");
        a.diskStalled = true;
        group.dropRule = packet -> packet.to().equals("C");
        cutLinksBetween(List.of("F"), List.of("B", "D"));
        group.requestMembers("A", "B", "C", "D", "F");
        assertCommitsAfterStallOfAIsDetected();
    }

    @Test
    void primaryWithAStalledDiskDoesNotGrowItsGroup() {
        a.diskStalled = true;
        cutLinksBetween(List.of("D", "E"), List.of("B", "C"));
        group.requestMembers("A", "B", "C", "D", "E");
        assertCommitsAfterStallOfAIsDetected();
    }

    /** A's proposal would still reach B and C, and commit after their view change. */
    @Test
    void primaryThatReceivesNothingFromItsBackupsDoesNotReplaceOne() {
        group.cutLinks.addAll(List.of("B>A", "C>A"));
        cutLinksBetween(List.of("D"), List.of("B"));
        group.requestMembers("A", "B", "D");
        group.run(15_000);
        assertThat(group.countEvents(ProtocolEvent.RECONFIGURATION_PROPOSED)).isZero();
        group.commit("w");
    }

    private void cutLinksBetween(List<String> learners, List<String> backups) {
        for (String learner : learners) {
            backups.forEach(backup -> group.cutLinks.addAll(List.of(learner + ">" + backup, backup + ">" + learner)));
        }
    }

    private void assertCommitsAfterStallOfAIsDetected() {
        group.run(500);
        group.reportedNodes.add("A");
        group.run(15_000);
        group.commit("w");
        assertThat(group.findPrimary()).isNotSameAs(a);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void replacesTwoFailedMembersOfFive(boolean failuresDetected) {
        group.reconfigure("A", "B", "C", "D", "E");
        List<String> failedNodes = List.of("D", "E");
        if (failuresDetected) {
            failedNodes.forEach(group::isolate);
        } else {
            group.dropRule = packet -> failedNodes.contains(packet.to());
        }
        group.requestMembers("A", "B", "C", "D", "F");
        group.run(4_000);
        assertThat(a.replica.getConfiguration().members()).contains("F");
        group.reconfigure("A", "B", "C", "F", "G");
        group.commit("w");
    }

    @Test
    void growsAndRemovesAFailedMemberByShrinking() {
        c.kill();
        group.reconfigure("A", "B", "C", "D", "E");
        group.reconfigure("A", "D", "E");
        group.commit("w");
    }

    @Test
    void rejectsAStepOfTwoSwaps() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> a.replica.requestReconfiguration(0, List.of("A", "D", "E")));
    }

    @Test
    void replacedMemberKeepsItsStateUntilANewMajorityHasIt() {
        commitMoveOnAAndBAlone();
        b.wipe(a.replica.getConfiguration());
        group.assertConverges("w");
        assertThat(a.getStatus()).isEqualTo(ReplicaStatus.RETIRED);
    }

    @Test
    void newMembersThatRebootWithoutTheEpochsStateFetchItFromThePreviousOnes() {
        commitMoveOnAAndBAlone();
        List.of(a, c, d).forEach(TestNode::reboot);
        b.wipe(a.replica.getConfiguration());
        group.assertConverges("w");
        assertThat(group.countEvents(ProtocolEvent.GROUP_RECOVERY_FETCHED_EPOCH_START))
                .isPositive();
    }

    @Test
    void reconfigurationStaysTheLastEntryAfterAViewChange() {
        group.dropRule =
                packet -> packet.is(PrepareOk.class) && group.countEvents(ProtocolEvent.RECONFIGURATION_PROPOSED) > 0;
        group.requestMembers("A", "B", "D");
        group.run(100);
        assertThat(a.replica.isAcceptingCommands()).isFalse();
        a.kill();
        group.assertConverges();

        assertThat(group.countEvents(ProtocolEvent.RECONFIGURATION_INHERITED)).isEqualTo(1);
        assertThat(d.getStatus()).isEqualTo(ReplicaStatus.NORMAL);
    }

    @Test
    void newsOfALaterEpochAbortsARecoveryOfTheOldOne() {
        TestNode.Disk oldA = a.durableDisk;
        group.isolate("B");
        group.reconfigure("A", "C", "D");
        group.reconfigure("C", "D", "E");
        group.isolate("C");
        group.run(1_000);
        group.commit("w");

        group.heal();
        List.of("D", "E").forEach(group::isolate);
        a.restart(oldA, UNVERIFIED);
        b.reboot();
        group.run(10_000);
        assertThat(List.of(a, b)).allMatch(node -> node.getStatus() == ReplicaStatus.RETIRED);
        group.assertConverges("w");
    }

    /** A votes in the new epoch, is wiped, and recovers in the old epoch, whose other members missed the commit. */
    @Test
    void memberThatRecoveredInTheOldEpochRecoversAgainInTheNewOne() {
        group.dropRule = packet -> packet.envelope().epoch() > 0
                && (packet.to().equals("B") || packet.to().equals("C"));
        group.requestMembers("A", "B", "D");
        group.run(300);
        group.commit("w");

        group.isolate("D");
        a.wipe(group.initial);
        group.dropRule = _ -> false;
        group.run(10_000);
        assertThat(a.replica.getConfiguration().epoch()).isEqualTo(1);
        assertThat(group.findPrimary()).isNull();
        group.assertConverges("w");
    }

    @Test
    void learnerThatNobodyNeedsRetires() {
        d.startLearner(group.initial);
        group.run(15_000);
        assertThat(d.getStatus()).isEqualTo(ReplicaStatus.RETIRED);
    }

    /**
     * The configuration names an incarnation of C that only A has seen. C votes in the new epoch, is rolled back, and
     * chooses that number again in a group recovery of the old epoch. A and C are the two losses that five tolerate.
     */
    @Test
    void memberThatReusesTheNamedIncarnationRecoversAgainInTheNewEpoch() {
        TestNode.Disk oldDisk = c.durableDisk;
        group.dropRule = packet -> packet.to().equals("B")
                && (packet.envelope().epoch() > 0
                        || (packet.from().equals("C") && packet.envelope().incarnation() > 0));
        c.reboot();
        group.runUntilIdle();
        group.reconfigure("A", "B", "C", "D", "E");
        group.dropRule = packet -> packet.to().equals("B") || packet.to().equals("E");
        group.commit("w");

        a.kill();
        group.isolate("D");
        group.dropRule = packet -> packet.from().equals("E");
        c.restart(oldDisk, UNVERIFIED);
        List.of(b, c).forEach(node -> node.replica.declareLost(0, "A"));
        group.run(3_000);

        assertThat(group.countEvents(ProtocolEvent.GROUP_RECOVERY_COMPLETED)).isEqualTo(1);
        assertThat(c.replica.getConfiguration().epoch()).isEqualTo(1);
        assertThat(c.getStatus()).isEqualTo(ReplicaStatus.RECOVERING);
        group.assertConverges("w");
    }
}
