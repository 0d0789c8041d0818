package io.viewstamp.replication;

import static io.viewstamp.replication.StoredReplica.Condition.CURRENT;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A proof of a current disk can outlive a later run, which recovered on another path or unseen by the witnesses. */
class ResumptionTest extends ScriptedGroupTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void obsoleteDiskIsPassiveUntilItRecoversWithoutAnExit(boolean epochChanges) {
        b.diskTrusted = false;
        TestNode.Disk oldDisk = b.durableDisk;
        if (epochChanges) {
            group.reconfigure("A", "B", "D");
        }
        b.reboot();
        group.run(1_000);
        group.commit("w");

        group.isolate("B");
        b.restart(oldDisk, CURRENT);
        b.replica.onConfigurationAnnounced(a.replica.getConfiguration());
        group.run(70_000);
        assertThat(b.getStatus()).isEqualTo(ReplicaStatus.TRANSITIONING);

        group.assertConverges("w");
        assertThat(b.exited).isFalse();
    }

    /** E registers its next incarnation with A, B and D. C misses it, and a rollback makes D forget it. */
    @Test
    void unverifiedDiskConfirmsNoIncarnation() {
        var five = new TestGroup(1, "A", "B", "C", "D", "E");
        TestNode node = five.getNode("E");
        node.diskTrusted = false;
        TestNode.Disk obsoleteDisk = node.durableDisk;
        TestNode.Disk unverifiedDisk = five.getNode("D").durableDisk;
        five.dropRule = packet -> packet.from().equals("C") || packet.to().equals("C");
        node.reboot();
        five.run(1_000);
        five.commit("w");

        five.dropRule = packet -> "AB".contains(packet.from()) != "AB".contains(packet.to());
        five.getNode("D").restart(unverifiedDisk, StoredReplica.Condition.UNVERIFIED);
        node.restart(obsoleteDisk, CURRENT);
        five.run(10_000);

        assertThat(node.getStatus()).isEqualTo(ReplicaStatus.TRANSITIONING);
        five.assertConverges("w");
        assertThat(node.exited).isFalse();
    }

    @Test
    void resumingMemberSuppliesItsLogToAGroupRecovery() {
        commitWithoutC("w");
        a.wipe(group.initial);
        c.reboot();
        b.restart();

        group.assertConverges("w");
    }

    /** B has not heard from C, so the first later incarnation may be that of an abandoned recovery. */
    @Test
    void secondSupersessionEndsAProcessThatLacksACrashVector() {
        b.diskTrusted = false;
        group.dropRule = packet -> packet.from().equals("C");
        b.restart();
        group.run(1_000);

        supersedeB(10);
        assertThat(b.getStatus()).isEqualTo(ReplicaStatus.RECOVERING);
        group.assertConverges();
        assertThat(b.exited).isFalse();

        supersedeB(10_000);
        assertThat(b.exited).isTrue();
    }

    @Test
    void firstSupersessionEndsAProcessThatHasAllCrashVectors() {
        b.diskTrusted = false;
        b.restart();
        group.run(1_000);

        supersedeB(10);

        assertThat(b.exited).isTrue();
    }

    private void supersedeB(long incarnation) {
        b.replica.onMessage("A", new Envelope(0, 0, 0, new Message.Superseded(new long[] {0, incarnation, 0})));
        group.runUntilIdle();
    }

    @Test
    void majorityResumesWithoutTheOtherMember() {
        commitWithoutC("w");
        a.kill();
        b.restart();
        c.restart();
        group.assertConverges("w");
        assertThat(group.countEvents(ProtocolEvent.RECOVERY_STARTED)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void abandonedRecoveriesDoNotSupersedeTheRecoveryAfterAWipe(boolean isDiskTrusted) {
        assertNoExitAfterAbandonedRecoveries(true, isDiskTrusted);
    }

    /** A trusted disk is never rolled back. */
    @Test
    void abandonedRecoveriesDoNotSupersedeTheRecoveryAfterARollback() {
        assertNoExitAfterAbandonedRecoveries(false, false);
    }

    /** Only B hears of the incarnations of two recoveries that E never completes. */
    private static void assertNoExitAfterAbandonedRecoveries(boolean wipesDisk, boolean isDiskTrusted) {
        var five = new TestGroup(1, "A", "B", "C", "D", "E");
        TestNode node = five.getNode("E");
        node.diskTrusted = isDiskTrusted;
        TestNode.Disk oldDisk = node.durableDisk;
        five.dropRule = packet -> packet.from().equals("E")
                && !packet.to().equals("B")
                && packet.envelope().incarnation() > 0;
        for (int count = 0; count < 2; count++) {
            node.reboot();
            five.run(100);
        }
        five.dropRule = packet -> packet.from().equals("B") || packet.to().equals("B");
        if (wipesDisk) {
            node.wipe(five.initial);
        } else {
            node.restart(oldDisk, StoredReplica.Condition.UNVERIFIED);
        }
        five.run(1_000);
        assertThat(node.getStatus()).isEqualTo(ReplicaStatus.NORMAL);

        five.heal();
        raiseView(five, "B", "A", 1);
        five.assertConverges();
        assertThat(node.exited).isFalse();
    }
}
