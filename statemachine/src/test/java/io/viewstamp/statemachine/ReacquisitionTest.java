package io.viewstamp.statemachine;

import static io.viewstamp.statemachine.Requests.activate;
import static io.viewstamp.statemachine.Requests.putEphemeral;
import static io.viewstamp.statemachine.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.TxnRequest;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ReacquisitionTest {
    @Test
    void comparisonSeesOnlyAcquisitionsAlsoAfterASnapshot() throws IOException {
        TestGroup group = TestGroup.createActive();
        long sessionId = group.openSession(60_000);
        String key = "lock/" + Long.toHexString(sessionId);
        long createRevision = acquireLock(group, key, sessionId);
        acquireLock(group, "other/" + Long.toHexString(sessionId), sessionId);
        group.execute(putEphemeral(key, "proclaimed", sessionId));
        assertThat(hasAcquisitionRevision(group, key, createRevision)).isTrue();

        long reacquisitionRevision = acquireLock(group, key, sessionId);
        group.execute(putEphemeral(key, "proclaimed", sessionId));
        group.restoreBackup();
        group.swapPrimary();
        assertThat(hasAcquisitionRevision(group, key, reacquisitionRevision)).isTrue();

        acquireLock(group, "no lock", sessionId);
        assertThat(hasAcquisitionRevision(group, "no lock", 0)).isTrue();
        assertThat(hasAcquisitionRevision(group, "absent", 0)).isTrue();
    }

    @Test
    void levelTwoIgnoresBothFields() {
        TestGroup group = new TestGroup(NamespaceOptions.DEFAULT);
        group.supportedFeatureLevel = 2;
        group.execute(activate(1, 0, 0));
        long sessionId = group.openSession(60_000);
        String key = "lock/" + Long.toHexString(sessionId);
        long createRevision = acquireLock(group, key, sessionId);
        long modRevision = acquireLock(group, key, sessionId);
        assertThat(hasAcquisitionRevision(group, key, modRevision)).isTrue();

        group.supportedFeatureLevel = 3;
        group.runTicks(5000, group::runUntilIdle);
        assertThat(hasAcquisitionRevision(group, key, createRevision)).isTrue();
    }

    private static long acquireLock(TestGroup group, String key, long sessionId) {
        Command.Builder command = putEphemeral(key, "", sessionId);
        command.getPutBuilder().setReacquiresLock(true);
        return group.execute(command).getRevision();
    }

    private static boolean hasAcquisitionRevision(TestGroup group, String key, long revision) {
        Compare.Builder compare = Compare.newBuilder()
                .setKey(toBytes(key))
                .setModRevision(revision)
                .setAcquisitionsOnly(true);
        return group.execute(Command.newBuilder().setTxn(TxnRequest.newBuilder().addCompares(compare)))
                .getTxn()
                .getSucceeded();
    }
}
