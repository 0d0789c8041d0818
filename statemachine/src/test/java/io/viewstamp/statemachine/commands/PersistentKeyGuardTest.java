package io.viewstamp.statemachine.commands;

import static io.viewstamp.statemachine.Requests.activate;
import static io.viewstamp.statemachine.Requests.delete;
import static io.viewstamp.statemachine.Requests.executeAll;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.putEphemeral;
import static io.viewstamp.statemachine.Requests.revokeSession;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PersistentKeyGuardTest {
    /** The keys before the ephemeral one take several steps. A limit of level 3 would permit each of these releases. */
    @Test
    void guardedCommandDeletesNoEphemeralKeyWhateverItsLimit() {
        TestGroup group = TestGroup.createActive(new NamespaceOptions(16 << 20, 300_000, 10, 10_000, 1 << 20, 100), 0);
        long sessionId = group.openSession(60_000);
        for (int index = 0; index < 5000; index++) {
            group.execute(put("data" + index, ""));
        }
        long revision = group.execute(putEphemeral("key", "", sessionId)).getRevision();

        for (Command.Builder release : List.of(
                revokeSession(sessionId),
                delete("key", ""),
                delete("a", "z"),
                executeAll(delete("d", "e"), delete("key", "")))) {
            assertThat(group.getFailureCode(
                            release.setMaxAcquisitionRevision(revision).setExemptsRanges(true)))
                    .isEqualTo(FailureCode.FENCED);
        }

        assertThat(group.primary.getInfo().getKeyCount()).isEqualTo(5001);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1100, false", "0, true", "1100, true"})
    void guardedDeletionKeepsADetachedKey(int laterDetachmentCount, boolean isDetachedBeforeUpgrade)
            throws IOException {
        TestGroup group = new TestGroup(NamespaceOptions.DEFAULT);
        group.supportedFeatureLevel = isDetachedBeforeUpgrade ? FeatureLevel.MIN_SUPPORTED : FeatureLevel.CURRENT;
        group.execute(activate(1, 0, 0));
        long sessionId = group.openSession(60_000);
        group.execute(putEphemeral("key", "", sessionId));
        group.execute(put("key", ""));
        for (int index = 0; index < laterDetachmentCount; index++) {
            group.execute(putEphemeral("other" + index, "", sessionId));
            group.execute(executeAll(put("other" + index, "")));
        }
        group.supportedFeatureLevel = FeatureLevel.CURRENT;
        group.advanceTime(TestGroup.TICK_MILLIS);
        group.restoreBackup();
        group.swapPrimary();

        for (Command.Builder release : List.of(delete("key", ""), delete("k", "l"), executeAll(delete("key", "")))) {
            assertThat(group.getFailureCode(release.setMaxAcquisitionRevision(0).setIgnoresEvictedDetachments(true)))
                    .isEqualTo(FailureCode.FENCED);
        }
    }

    @Test
    void guardedDeletionDeletesKeysThatProvablyNeverHadASession() {
        TestGroup group = TestGroup.createActive();
        group.execute(put("data1", ""));
        group.execute(putEphemeral("key", "", group.openSession(60_000)));
        List.of("key", "data2", "data2").forEach(key -> group.execute(put(key, "")));

        assertThat(group.execute(delete("d", "e").setMaxAcquisitionRevision(0))
                        .getDeleteRange()
                        .getDeletedCount())
                .isEqualTo(2);
    }
}
