package io.viewstamp.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Reads on any member. {@link TestGroup} fails a read that misses a command which was executed before it began. */
class BackupReadTest extends ScriptedGroupTest {
    @Test
    void backupExecutesUpToThePrimarysCommitNumberFirst() {
        group.dropRule = packet -> packet.to().equals("C") && packet.is(Message.Prepare.class);
        group.commit("w");
        AtomicBoolean read = group.startMemberRead(c);
        group.run(200);
        assertThat(read).isFalse();

        group.heal();
        group.run(600);
        assertThat(read).isTrue();
    }

    @Test
    void responseToAnEarlierRunOfTheBackupConfirmsNothing() {
        group.holdRule = packet -> packet.is(Message.CommitNumber.class);
        group.startMemberRead(c);
        group.runUntilIdle();
        assertThat(group.held).hasSize(1);
        c.restart();
        commitWithoutC("w");

        group.dropRule = packet -> packet.from().equals("C");
        AtomicBoolean read = group.startMemberRead(c);
        group.runUntilIdle();
        group.deliverHeld();

        assertThat(read).isFalse();
    }

    @Test
    void newPrimaryRespondsOnlyAfterItsFirstEntryHasCommitted() {
        commitWithoutC("w");
        a.kill();
        group.holdRule = packet -> packet.is(Message.PrepareOk.class);
        AtomicBoolean read = group.startMemberRead(c);
        group.run(200);
        assertThat(c.getStatus()).isEqualTo(ReplicaStatus.NORMAL);
        assertThat(c.replica.getReport().view()).isEqualTo(1);
        assertThat(read).isFalse();

        group.heal();
        group.deliverHeld();
        assertThat(read).isTrue();
    }

    @Test
    void deposedPrimaryAndOneBackupAreNoQuorumOfFive() {
        var five = new TestGroup(1, "A", "B", "C", "D", "E");
        for (String inside : List.of("A", "B")) {
            for (String outside : List.of("C", "D", "E")) {
                five.cutLinks.addAll(List.of(inside + ">" + outside, outside + ">" + inside));
            }
        }
        five.run(100);
        five.commit("w");
        assertThat(five.getNode("A").serving).isTrue();
        int initialAbandonedCount = five.getNode("B").abandonedReadsCount;

        AtomicBoolean minorityRead = five.startMemberRead(five.getNode("B"));
        AtomicBoolean majorityRead = five.startMemberRead(five.getNode("E"));
        five.run(2_000);

        assertThat(majorityRead).isTrue();
        assertThat(minorityRead).isFalse();
        assertThat(five.getNode("B").abandonedReadsCount).isEqualTo(initialAbandonedCount + 1);
    }

    @Test
    void backupKeepsSlowReadsWhileItsPrimaryAnswers() {
        group.commit("w");
        group.dropRule = packet -> packet.is(Message.CommitNumber.class);
        AtomicBoolean read = group.startMemberRead(b);
        group.run(3 * Timeouts.READ_MILLIS);
        assertThat(b.abandonedReadsCount).isZero();

        group.run(Timeouts.SLOW_READ_MILLIS);
        assertThat(b.abandonedReadsCount).isEqualTo(1);
        assertThat(read).isFalse();
    }

    @Test
    void cutOffMemberAbandonsItsReadsOnceAndWithoutATimeout() {
        group.isolate("C");
        group.run(TestGroup.TICK_MILLIS);
        assertThat(c.abandonedReadsCount).isEqualTo(1);

        group.run(2_000);
        assertThat(c.abandonedReadsCount).isEqualTo(1);
        assertThat(b.abandonedReadsCount).isZero();
    }

    @Test
    void readsOutlastAPrimaryTransfer() {
        List<AtomicBoolean> reads =
                Stream.of(a, b, c).map(group::startMemberRead).toList();
        assertThat(a.replica.transferPrimary("B")).isTrue();
        group.runUntilIdle();

        assertThat(b.serving).isTrue();
        assertThat(reads).allMatch(AtomicBoolean::get);
    }

    @Test
    void onlyABackupWithRecentReadsIsSentEachCommitNumberAtOnce() {
        group.startMemberRead(b);
        group.run(1_000);
        group.commit("w");

        assertThat(b.commands).containsExactly("w");
        assertThat(c.commands).isEmpty();
    }
}
