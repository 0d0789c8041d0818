package io.viewstamp.replication;

import static io.viewstamp.replication.StoredReplica.Condition.CURRENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.testsupport.ExpectedFailure;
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

    @Test
    void majorityResumesWithoutTheOtherMember() {
        commitWithoutC("w");
        a.kill();
        b.restart();
        c.restart();
        group.assertConverges("w");
        assertThat(group.countEvents(ProtocolEvent.RECOVERY_STARTED)).isZero();
    }

    @Test
    void abandonedRecoveriesDoNotSupersedeTheRecoveryAfterAWipe() {
        assertNoExitAfterAbandonedRecoveries(true);
    }

    @Test
    @ExpectedFailure(
            "in a group of five, recoveries that a node abandoned before a rollback of its disk can make it exit once")
    void abandonedRecoveriesDoNotSupersedeTheRecoveryAfterARollback() {
        assertNoExitAfterAbandonedRecoveries(false);
    }

    /** Only B hears of the incarnations of two recoveries that E never completes. */
    private static void assertNoExitAfterAbandonedRecoveries(boolean wipesDisk) {
        var five = new TestGroup(1, "A", "B", "C", "D", "E");
        TestNode node = five.getNode("E");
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
