package io.viewstamp.replication;

import static io.viewstamp.replication.StoredReplica.Condition.CORRUPT;
import static io.viewstamp.replication.StoredReplica.Condition.CURRENT;
import static io.viewstamp.replication.StoredReplica.Condition.UNVERIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.replication.Message.CheckpointChunk;
import io.viewstamp.replication.Message.DoGroupRecovery;
import io.viewstamp.replication.Message.DoViewChange;
import io.viewstamp.replication.Message.PrepareOk;
import io.viewstamp.replication.Message.RecoveryPollResponse;
import io.viewstamp.replication.Message.StartView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest extends ScriptedGroupTest {
    private void rebootAll() {
        List.of(a, b, c).forEach(TestNode::reboot);
    }

    /** Leaves a DoViewChange of {@code voter} for {@code view} in {@code group.held}; nobody else hears of the view. */
    private void holdVote(TestNode voter, long view) {
        group.holdRule = packet -> packet.is(DoViewChange.class);
        group.dropRule = packet -> packet.from().equals(voter.name);
        raiseView(voter, voter.name.equals("A") ? "B" : "A", view);
        assertThat(group.held).hasSize(1);
        group.heal();
    }

    @Test
    void sourceWithoutSpareMemorySendsItsLogInSmallReplies() {
        String[] commands = Collections.nCopies(30, "x".repeat(100_000)).toArray(String[]::new);
        for (int index = 0; index < commands.length; index++) {
            commands[index] += index;
            group.commit(commands[index]);
        }
        List.of(a, b).forEach(node -> node.maxDownloadWindowBytes = 0);
        List<Integer> replySizesBytes = new ArrayList<>();
        group.dropRule = packet -> {
            if (packet.envelope().message() instanceof Message.NewState reply) {
                replySizesBytes.add(
                        reply.entries().stream().mapToInt(entry -> entry.length).sum());
            }
            return false;
        };

        c.wipe(group.initial);
        group.run(1000);

        assertThat(c.getStatus()).isEqualTo(ReplicaStatus.NORMAL);
        assertThat(replySizesBytes).isNotEmpty().allMatch(sizeBytes -> sizeBytes < 256 * 1024 + 100_000);
        group.assertConverges(commands);
    }

    /** With two wipes, an incarnation derived from the disk alone would repeat. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void discardsTheVoteOfAnEarlierIncarnation(int wipeCount) {
        if (wipeCount == 2) {
            c.wipe(group.initial);
            group.run(200);
        }
        holdVote(c, 1);
        c.wipe(group.initial);
        group.run(200);
        assertThat(c.getStatus()).isEqualTo(ReplicaStatus.NORMAL);
        group.dropRule = packet -> packet.to().equals("B") || packet.from().equals("B");
        group.commit("w");
        group.deliverHeld();

        assertThat(b.replica.getReport().lastNormalView()).isZero();
        group.assertConverges("w");
    }

    @Test
    void oldDiskWaitsWhileTheOtherHolderOfAWriteIsCutOff() {
        TestNode.Disk oldDisk = b.durableDisk;
        commitWithoutC("w");
        group.isolate("A");
        b.restart(oldDisk, UNVERIFIED);
        group.run(30_000);

        assertThat(b.getStatus()).isEqualTo(ReplicaStatus.RECOVERING);
        assertThat(group.findPrimary()).isNull();
        group.assertConverges("w");
    }

    @Test
    void groupRecoveryNeedsEveryMember() {
        TestNode.Disk oldDisk = b.durableDisk;
        commitWithoutC("w");
        a.kill();
        b.restart(oldDisk, UNVERIFIED);
        c.reboot();
        group.run(30_000);
        assertThat(group.findPrimary()).isNull();

        a.reboot();
        group.assertConverges("w");
    }

    @Test
    void answersToAnEarlierGroupRecoveryStartNoLaterView() {
        group.holdRule = packet -> packet.is(DoGroupRecovery.class) || packet.is(RecoveryPollResponse.class);
        rebootAll();
        for (int step = 0; step < 20; step++) {
            group.run(100);
            List.copyOf(group.held).stream()
                    .filter(packet -> packet.is(RecoveryPollResponse.class))
                    .forEach(group::deliver);
        }
        assertThat(group.held).anyMatch(packet -> packet.is(DoGroupRecovery.class));
        group.dropRule = group.holdRule;
        group.holdRule = _ -> false;
        group.run(3_000);
        group.assertConverges();
        commitWithoutC("w");
        group.deliverHeld();
        group.assertConverges("final0", "w");
    }

    @Test
    void groupRecoveryVoidsADelayedVoteAtEveryMember() {
        holdVote(a, 2);
        group.dropRule = packet -> packet.is(Message.Recovery.class);
        a.wipe(group.initial);
        b.reboot();
        group.run(1_000);
        assertThat(b.serving).isTrue();
        assertThat(b.replica.getReport().view()).isEqualTo(1);
        group.dropRule = packet -> packet.to().equals("C") || packet.from().equals("C");
        group.commit("w");
        group.deliverHeld();

        assertThat(c.replica.getReport().view()).isEqualTo(1);
        group.assertConverges("w");
    }

    /** Only the vote of E, which carries its crash vector, tells B that C has been wiped since C voted. */
    @Test
    void discardsACollectedVoteOnceAnotherVoteRevealsALaterIncarnation() {
        var five = new TestGroup(1, "A", "B", "C", "D", "E");
        five.dropRule = packet -> !packet.to().equals("B");
        raiseView(five, "C", "A", 1);
        five.dropRule = packet -> packet.to().equals("B") || packet.from().equals("B");
        five.getNode("C").wipe(five.initial);
        five.run(200);
        five.dropRule = five.dropRule.or(packet -> packet.to().equals("E"));
        five.commit("w");

        five.dropRule = packet -> !packet.to().equals("B");
        raiseView(five, "E", "A", 1);

        assertThat(five.getNode("B").getStatus()).isEqualTo(ReplicaStatus.VIEW_CHANGE);
        five.assertConverges("w");
    }

    @Test
    void doesNotRecoverFromADeposedPrimary() {
        a.paused = true;
        group.run(200);
        group.commit("w");
        group.dropRule = packet -> packet.from().equals("B") && !packet.is(RecoveryPollResponse.class);
        c.wipe(group.initial);
        a.paused = false;
        group.run(200);

        assertThat(a.serving).isTrue();
        assertThat(c.getStatus()).isEqualTo(ReplicaStatus.RECOVERING);
        group.assertConverges("w");
    }

    /** A asks C for the log of its vote, which holds "w". By then C runs on an old disk with other entries. */
    @Test
    void rolledBackVoterServesNoUncommittedEntries() {
        a.diskStalled = true;
        group.dropRule = packet -> packet.to().equals("B");
        group.submit(a, "discarded1");
        group.submit(a, "discarded2");
        TestNode.Disk oldDisk = c.durableDisk;
        group.heal();
        group.isolate("C");
        a.restart();
        group.runUntilIdle();
        group.heal();
        group.run(1_000);
        group.dropRule = packet -> packet.to().equals("A");
        group.commit("w");

        group.heal();
        group.isolate("B");
        group.holdRule = packet -> packet.is(Message.GetState.class);
        raiseView(c, "A", 3);
        assertThat(group.held).hasSize(1);
        c.restart(oldDisk, UNVERIFIED);
        group.deliverHeld();

        assertThat(a.getStatus()).isEqualTo(ReplicaStatus.VIEW_CHANGE);
        group.assertConverges("w");
    }

    /** The first entry fills a state transfer message, so "w" arrives only if the recovery asks for it. */
    @Test
    void recoversTheLogThatThePrimaryHoldsOnlyInMemory() {
        String large = "x".repeat(1_100_000);
        group.holdRule = packet -> packet.is(PrepareOk.class) && packet.from().equals("C");
        group.dropRule = packet -> packet.to().equals("B") && packet.is(Message.Prepare.class);
        a.diskStalled = true;
        group.submit(a, large);
        group.submit(a, "w");
        group.dropRule = packet -> packet.is(Message.Prepare.class);
        c.wipe(group.initial);
        group.runUntilIdle();
        a.diskStalled = false;
        group.run(200);

        assertThat(c.getStatus()).isEqualTo(ReplicaStatus.NORMAL);
        assertThat(c.replica.getReport().opNumber())
                .isEqualTo(a.replica.getReport().opNumber());
        group.deliverHeld();
        a.kill();
        group.assertConverges(large, "w");
    }

    /** C gets no Prepare after the wipe, so only the recovery can give it the entry that it had acknowledged. */
    @Test
    void recoveryIncludesAnEntryThatThePrimaryHadNotSyncedWhenItAnswered() {
        // This entry fills a reply, so C gets "w" only if it asks for more.
        String large = "x".repeat(2 << 20);
        group.commit(large);
        a.diskStalled = true;
        group.dropRule = packet -> packet.to().equals("B") && packet.is(Message.Prepare.class);
        group.submit(a, "w");
        long acknowledgedOpNumber = c.replica.getReport().opNumber();

        group.dropRule = packet -> packet.is(Message.Prepare.class);
        c.wipe(group.initial);
        group.run(50);
        a.diskStalled = false;
        group.run(200);

        assertThat(c.getStatus()).isEqualTo(ReplicaStatus.NORMAL);
        assertThat(c.replica.getReport().opNumber()).isEqualTo(acknowledgedOpNumber);
        group.assertConverges(large, "w");
    }

    @Test
    void rolledBackMemberIgnoresADuplicateStartViewOfAGroupRecovery() {
        group.holdRule = packet -> packet.is(StartView.class) && packet.to().equals("B");
        rebootAll();
        group.run(1_000);
        TestNode.Disk oldDisk = b.durableDisk;
        List<TestGroup.Packet> startViews = List.copyOf(group.held);
        assertThat(startViews).isNotEmpty();
        group.heal();
        group.deliverHeld();
        commitWithoutC("w");

        // B chooses its incarnation, but gets no further.
        group.dropRule = packet -> packet.is(Message.Recovery.class);
        b.restart(oldDisk, UNVERIFIED);
        startViews.forEach(group::deliver);
        group.run(100);
        group.isolate("A");
        startViews.forEach(group::deliver);
        group.run(10_000);
        assertThat(b.getStatus()).isEqualTo(ReplicaStatus.RECOVERING);
        group.assertConverges("w");
    }

    @Test
    void rebootedReplicaKeepsItsUncommittedSuffix() {
        commitWithoutC("w");
        a.wipe(group.initial);
        b.reboot();
        group.assertConverges("w");
    }

    @Test
    void secondRestartDoesNotCompleteARecovery() {
        group.isolate("B");
        b.reboot();
        group.run(100);
        b.restart();
        assertThat(b.getStatus()).isEqualTo(ReplicaStatus.RECOVERING);
    }

    @Test
    void powerLossOfAllMembersIsNoLossOfState() {
        group.commit("w");
        List.of(a, b, c).forEach(node -> node.diskStalled = true);
        group.submit(a, "torn");
        rebootAll();
        group.assertConverges("w");
    }

    @Test
    void corruptLogNeverWinsGroupRecovery() {
        commitWithoutC("w");
        group.dropRule = packet -> packet.is(StartView.class);
        raiseView(b, "A", 1);
        assertThat(b.replica.getReport().lastNormalView()).isEqualTo(1);
        rebootAll();
        b.restart(b.durableDisk, CORRUPT);
        group.assertConverges("w");
    }

    @Test
    void refusesServiceAfterMoreThanFKnownLosses() {
        group.commit("w");
        a.wipe(group.initial);
        b.wipe(group.initial);
        c.reboot();
        group.run(30_000);

        assertThat(group.findPrimary()).isNull();
        assertThat(group.countEvents(ProtocolEvent.GROUP_RECOVERY_REFUSED)).isPositive();
    }

    @Test
    void declarationLetsTheRemainingMembersRecover() {
        commitWithoutC("w");
        a.kill();
        b.reboot();
        group.run(5_000);
        assertThat(group.findPrimary()).isNull();

        b.replica.declareLost(0, "A");
        c.replica.declareLost(0, "A");
        group.assertConverges("w");

        a.restart();
        group.assertConverges("w");
        assertThat(a.exited).isTrue();
    }

    @Test
    void earlierCopyOfAMemberConfirmsNoRead() {
        TestNode.Disk firstCopy = b.durableDisk;
        b.wipe(group.initial);
        group.run(200);
        a.paused = true;
        group.run(200);
        group.commit("w");

        group.isolate("C");
        b.restart(firstCopy, CURRENT);
        a.paused = false;
        var read = group.startRead(a);
        group.run(200);

        assertThat(read).isFalse();
        assertThat(b.exited).isTrue();
        group.assertConverges("w");
    }

    @Test
    void recoveryOfABackupChangesNoView() {
        group.commit("w");
        c.wipe(group.initial);
        group.assertConverges("w");
        assertThat(group.countEvents(ProtocolEvent.VIEW_CHANGE_STARTED)).isZero();
    }

    @Test
    void singleMemberRecoversAndGrows() {
        var single = new TestGroup(1, "A");
        single.commit("w");
        single.getNode("A").reboot();
        single.run(100);
        single.reconfigure("A", "B", "C");
        single.assertConverges("w");
    }

    @ParameterizedTest
    @CsvSource({"40, 25, 23", "700, 13, 13", "1200, 13, 7"})
    void growsTheWindowOfACheckpointDownloadOnAFastLinkAndShrinksItOnASlowOne(
            long roundTripMillis, int expectedMaxChunkCount, int expectedThirdChunkCount) {
        for (int index = 0; index < 60; index++) {
            group.commit("x".repeat(CheckpointDownload.CHUNK_BYTES) + index);
        }
        a.writeCheckpoint();
        group.run(2 * Timeouts.LOG_TRIM_DELAY_MILLIS);
        group.holdRule = packet -> packet.envelope().message().isBulk();
        c.wipe(group.initial);
        List<Integer> chunkCounts = new ArrayList<>();
        for (int round = 0; round < 20; round++) {
            group.run(roundTripMillis);
            chunkCounts.add((int) group.held.stream()
                    .filter(packet -> packet.is(CheckpointChunk.class))
                    .count());
            group.deliverHeld();
        }

        assertThat(c.getStatus()).isEqualTo(ReplicaStatus.NORMAL);
        assertThat(Collections.max(chunkCounts)).isEqualTo(expectedMaxChunkCount);
        assertThat(chunkCounts.get(2)).isEqualTo(expectedThirdChunkCount);
    }
}
