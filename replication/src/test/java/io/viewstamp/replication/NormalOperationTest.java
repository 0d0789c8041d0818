package io.viewstamp.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.viewstamp.replication.Message.ConfirmViewOk;
import io.viewstamp.replication.Message.Prepare;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class NormalOperationTest extends ScriptedGroupTest {
    @Test
    void nextReadAsksAnotherBackupWithoutATickIfTheFirstIsSilent() {
        group.holdRule = packet -> packet.is(Message.ConfirmView.class);
        AtomicBoolean first = group.startRead(a);
        group.runUntilIdle();
        String silentBackup = group.held.getFirst().to();
        group.holdRule = packet -> packet.to().equals(silentBackup);

        group.nowMillis += 10;
        group.startRead(a);
        group.runUntilIdle();
        assertThat(first).isFalse();

        group.nowMillis += 1;
        group.startRead(a);
        group.runUntilIdle();
        assertThat(first).isTrue();
    }

    @Test
    void commitsOnlyWhatAQuorumHasSynced() {
        b.diskStalled = true;
        c.diskStalled = true;
        group.submit(a, "w");
        group.run(500);
        assertThat(group.committed).isEmpty();

        b.diskStalled = false;
        group.runUntilIdle();
        assertThat(group.committed).containsExactly("w");
    }

    @Test
    void countsThePrimaryOnlyAfterItsOwnSync() {
        a.diskStalled = true;
        c.diskStalled = true;
        group.submit(a, "w");
        assertThat(group.committed).isEmpty();

        c.diskStalled = false;
        group.runUntilIdle();
        assertThat(group.committed).containsExactly("w");
    }

    @Test
    void confirmsAReadOnlyWithARoundThatBeganAfterIt() {
        group.holdRule = packet -> packet.is(ConfirmViewOk.class);
        var first = group.startRead(a);
        group.runUntilIdle();
        group.holdRule = _ -> false;
        group.isolate("A");
        var second = group.startRead(a);
        group.deliverHeld();

        assertThat(first).isTrue();
        assertThat(second).isFalse();
    }

    @Test
    void asksOneBackupForAReadAndAnotherOnceThatOneIsSilent() {
        group.holdRule = packet -> packet.is(Message.ConfirmView.class);
        var first = group.startRead(a);
        group.runUntilIdle();
        assertThat(group.held).hasSize(1);
        String unresponsiveBackup = group.held.getFirst().to();
        group.holdRule = packet -> packet.to().equals(unresponsiveBackup);
        group.run(3 * TestGroup.TICK_MILLIS);
        assertThat(first).isTrue();

        var second = group.startRead(a);
        group.runUntilIdle();
        assertThat(second).isTrue();
    }

    @Test
    void neverConfirmsAReadOnADeposedPrimary() {
        a.paused = true;
        group.run(200);
        group.commit("w");
        a.paused = false;
        var read = group.startRead(a);
        // Without a tick first, nothing but the answer to this round can tell A of the later view.
        group.runUntilIdle();
        group.run(1_000);

        assertThat(read).isFalse();
        assertThat(a.serving).isFalse();
    }

    @Test
    void limitsUncommittedBytesForASlowLinkButNotForSlowDisks() {
        b.diskStalled = true;
        c.diskStalled = true;
        group.submit(a, "x".repeat(100_000));
        group.run(1_000);
        assertThat(a.replica.isAcceptingCommands()).isTrue();

        group.holdRule = packet -> packet.from().equals("A");
        group.run(500);
        assertThat(a.replica.isAcceptingCommands()).isFalse();
        group.submit(a, "expiry");

        group.holdRule = _ -> false;
        group.deliverHeld();
        group.run(100);
        assertThat(a.replica.isAcceptingCommands()).isTrue();
    }

    @Test
    void sendsNothingWhileIdle() {
        group.commit("w");
        group.run(1_000);
        long sentCount = group.sentCount;
        group.run(10_000);

        assertThat(group.sentCount).isEqualTo(sentCount);
        assertThat(c.commands).containsExactly("w");
    }

    @Test
    void wakesAMemberThatMissedAViewChangeAndTheLastCommit() {
        group.isolate("A");
        group.run(100);
        group.commit("w");
        group.run(10_000);
        group.heal();
        group.run(1_000);

        assertThat(a.commands).containsExactly("w");
    }

    @Test
    void resendsALostPrepare() {
        group.dropRule = packet -> packet.is(Prepare.class);
        group.submit(a, "w");
        group.assertConverges("w");
        assertThat(a.replica.getReport().view()).isZero();
    }

    @Test
    void transfersOneCheckpointWhileWritesAndCheckpointsContinue() {
        c.kill();
        group.commit("x".repeat(20_000_000 / 4));
        for (int index = 0; index < 4; index++) {
            group.commit(index + "y".repeat(4_000_000));
        }
        a.writeCheckpoint();
        group.run(2_000);
        c.wipe(group.initial);
        group.holdRule = packet -> packet.envelope().message().isBulk();
        for (int step = 0; step < 30 && c.getStatus() != ReplicaStatus.NORMAL; step++) {
            group.commit("w" + step);
            a.writeCheckpoint();
            group.run(600);
            group.deliverHeld();
        }

        assertThat(c.getStatus()).isEqualTo(ReplicaStatus.NORMAL);
        assertThat(group.countEvents(ProtocolEvent.CHECKPOINT_DOWNLOAD_STARTED)).isEqualTo(1);
        group.assertConverges();
    }

    @Test
    void rejectsACommandThatLooksLikeAProtocolEntry() {
        assertThatIllegalArgumentException().isThrownBy(() -> a.replica.submit(new byte[] {0, 1}));
    }
}
