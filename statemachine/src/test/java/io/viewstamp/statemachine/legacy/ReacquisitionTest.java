package io.viewstamp.statemachine.legacy;

import static io.viewstamp.statemachine.Requests.activate;
import static io.viewstamp.statemachine.Requests.delete;
import static io.viewstamp.statemachine.Requests.executeAll;
import static io.viewstamp.statemachine.Requests.putEphemeral;
import static io.viewstamp.statemachine.Requests.read;
import static io.viewstamp.statemachine.Requests.revokeSession;
import static io.viewstamp.statemachine.Requests.selectRange;
import static io.viewstamp.statemachine.Requests.toBytes;
import static io.viewstamp.statemachine.Requests.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.Requests;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The execution at feature level 3, which stored logs and a rolling upgrade from 0.3.0 need. */
class ReacquisitionTest {
    @Test
    void comparisonSeesOnlyAcquisitionsAlsoAfterASnapshot() throws IOException {
        TestGroup group = createGroup(NamespaceOptions.DEFAULT);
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

    /** The keys before the lock take several steps. */
    @Test
    void commandThatWouldDeleteALaterAcquisitionHasNoEffect() {
        TestGroup group = createGroup(new NamespaceOptions(16 << 20, 300_000, 10, 10_000, 1 << 20, 100));
        long sessionId = group.openSession(60_000);
        String key = "lock/" + Long.toHexString(sessionId);
        acquireLock(group, key, sessionId);
        for (int index = 0; index < 5000; index++) {
            group.execute(putEphemeral("data" + index, "", sessionId));
        }
        long acquisitionRevision = acquireLock(group, key, sessionId);
        long revision =
                group.execute(putEphemeral(key, "proclaimed", sessionId)).getRevision();

        for (Command.Builder release :
                List.of(revokeSession(sessionId), executeAll(delete("d", "e"), delete(key, "")))) {
            assertThat(group.getFailureCode(release.setMaxAcquisitionRevision(acquisitionRevision - 1)))
                    .isEqualTo(FailureCode.FENCED);
            assertThat(group.getRevision()).isEqualTo(revision);
            assertThat(countKeys(group)).isEqualTo(5001);
            assertThat(group.tryRenew(sessionId)).isTrue();
        }

        group.execute(revokeSession(sessionId).setMaxAcquisitionRevision(acquisitionRevision));
        assertThat(countKeys(group)).isZero();
        assertThat(group.hasSession(sessionId)).isFalse();
    }

    /** A compare-and-set has its own execution path, which a nested one does not take. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void transactionWithAPutOfALeasedKeyIsAnAcquisition(boolean isNested, boolean isPutExecuted) throws IOException {
        TestGroup group = createGroup(NamespaceOptions.DEFAULT);
        long sessionId = group.openSession(60_000);
        long revision = group.execute(putEphemeral("key", "", sessionId)).getRevision();
        TxnRequest.Builder txn =
                executeAll(putEphemeral("key", "value", sessionId)).getTxnBuilder();
        txn.addComparesBuilder().setKey(toBytes("key")).setModRevision(isPutExecuted ? revision : 0);
        txn.addFailureBuilder().setRange(selectRange("key", ""));
        group.execute(Command.newBuilder()
                .setTxn(
                        isNested
                                ? TxnRequest.newBuilder()
                                        .addSuccess(TxnOperation.newBuilder().setTxn(txn))
                                : txn));
        assertThat(group.getRevision()).isEqualTo(isPutExecuted ? revision + 1 : revision);
        group.restoreBackup();
        group.swapPrimary();

        long confirmationNumber = 0;
        for (Command.Builder release :
                List.of(revokeSession(sessionId), delete("key", ""), executeAll(delete("key", "")))) {
            Failure failure = group.call(write(release.setMaxAcquisitionRevision(revision)))
                    .getFailure();
            assertThat(failure.getCode()).isEqualTo(FailureCode.FENCED);
            confirmationNumber = failure.getLastConfirmationNumber();
        }

        group.execute(delete("key", "")
                .setMaxAcquisitionRevision(group.getRevision())
                .setMaxConfirmationNumber(confirmationNumber));
        assertThat(countKeys(group)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void transactionWithAPutThatKeepsTheSessionIsAnAcquisition(boolean isPutExecuted) {
        TestGroup group = createGroup(NamespaceOptions.DEFAULT);
        long sessionId = group.openSession(60_000);
        long revision = group.execute(putEphemeral("key", "", sessionId)).getRevision();
        Command.Builder acquisition = executeAll(createPutWithKeptSession("key"));
        acquisition
                .getTxnBuilder()
                .addComparesBuilder()
                .setKey(toBytes("key"))
                .setModRevision(isPutExecuted ? revision : 0);

        group.execute(acquisition);

        assertReleasesAreFenced(group, "key", sessionId, revision);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void acquisitionOutlastsAChangeOfTheSession(boolean isPutExecuted, boolean keepsValue) {
        TestGroup group = createGroup(NamespaceOptions.DEFAULT);
        long firstId = group.openSession(60_000);
        long secondId = group.openSession(60_000);
        long revision = group.execute(putEphemeral("key", "", firstId)).getRevision();
        group.execute(isPutExecuted ? executeAll(putEphemeral("key", "", firstId)) : createPutIfAbsent("key", firstId));
        Command.Builder change = putEphemeral("key", "", secondId);
        change.getPutBuilder().setKeepValue(keepsValue);

        group.execute(change);

        assertReleasesAreFenced(group, "key", secondId, revision);
    }

    @Test
    void unexecutedPutsFenceTheirKeysButNoOtherKeyOfTheSession() throws IOException {
        TestGroup group = createGroup(NamespaceOptions.DEFAULT);
        long sessionId = group.openSession(60_000);
        List<String> locks = List.of("owner", "leader");
        List<String> jobs =
                IntStream.range(0, 20).mapToObj(index -> "job" + index).toList();
        locks.forEach(key -> group.execute(putEphemeral(key, "", sessionId)));
        jobs.forEach(key -> group.execute(putEphemeral(key, "", sessionId)));
        long revision = group.getRevision();

        locks.forEach(key -> group.execute(createPutIfAbsent(key, sessionId)));
        group.restoreBackup();
        group.swapPrimary();

        locks.forEach(key -> assertReleasesAreFenced(group, key, sessionId, revision));
        jobs.forEach(key -> group.execute(delete(key, "").setMaxAcquisitionRevision(revision)));
        assertThat(countKeys(group)).isEqualTo(locks.size());
    }

    @Test
    void unexecutedPutDoesNotFenceAKeyOfAnEarlierOne() {
        TestGroup group = createGroup(NamespaceOptions.DEFAULT);
        long sessionId = group.openSession(60_000);
        List.of("first", "second", "first", "second").forEach(key -> group.execute(createPutIfAbsent(key, sessionId)));

        group.call(write(delete("first", "")
                .setMaxAcquisitionRevision(group.getRevision())
                .setMaxConfirmationNumber(1)));

        assertThat(countKeys(group)).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateRangeDeletionKeepsALaterAcquisition(boolean usesTransaction) {
        TestGroup group = createGroup(NamespaceOptions.DEFAULT);
        long sessionId = group.openSession(60_000);
        Command.Builder deletion = usesTransaction ? executeAll(delete("lock/", "lock0")) : delete("lock/", "lock0");
        deletion.setMaxAcquisitionRevision(group.getRevision());
        acquireLock(group, "lock/" + Long.toHexString(sessionId), sessionId);

        group.call(write(deletion));

        assertThat(countKeys(group)).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateReleaseKeepsAKeyThatWasDetachedFromItsSession(boolean usesTransaction) {
        TestGroup group = createGroup(NamespaceOptions.DEFAULT);
        group.execute(putEphemeral("key", "", group.openSession(60_000)));
        Command.Builder release = usesTransaction ? executeAll(delete("key", "")) : delete("key", "");
        release.setMaxAcquisitionRevision(group.getRevision());
        group.execute(executeAll(putEphemeral("key", "persistent", 0)));

        group.call(write(release));

        assertThat(countKeys(group)).isOne();
    }

    /** The larger count evicts the first two keys from the tables of recent keys. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1100})
    void detachmentAndConfirmationOutlastThoseOfOtherKeys(int otherKeyCount) throws IOException {
        TestGroup group = createGroup(NamespaceOptions.DEFAULT);
        long sessionId = group.openSession(60_000);
        group.execute(putEphemeral("detached", "", sessionId));
        long revision = group.execute(putEphemeral("confirmed", "", sessionId)).getRevision();
        group.execute(putEphemeral("detached", "", 0));
        group.execute(createPutIfAbsent("confirmed", sessionId));
        for (int index = 0; index < otherKeyCount; index++) {
            group.execute(putEphemeral("other" + index, "", sessionId));
            group.execute(createPutIfAbsent("other" + index, sessionId));
            group.execute(putEphemeral("other" + index, "", 0));
        }
        group.restoreBackup();
        group.swapPrimary();

        for (String key : List.of("detached", "confirmed")) {
            for (long maxRevision : List.of(0L, revision)) {
                assertThat(group.getFailureCode(delete(key, "").setMaxAcquisitionRevision(maxRevision)))
                        .isEqualTo(FailureCode.FENCED);
                assertThat(group.getFailureCode(delete(key, key + "0").setMaxAcquisitionRevision(maxRevision)))
                        .isEqualTo(FailureCode.FENCED);
            }
            group.execute(delete(key, "")
                    .setMaxAcquisitionRevision(group.getRevision())
                    .setMaxConfirmationNumber(1L + otherKeyCount));
        }
        assertThat(countKeys(group)).isEqualTo(otherKeyCount);
    }

    @Test
    void contendedReleaseKeepsADetachedKey() {
        assertThat(runContendedReleaseAfterDetachments(0)).isEqualTo(FailureCode.FENCED);
    }

    /** A node of 0.3.0 sets ignores_evicted_detachments, and its log entries must replay as they executed. */
    @Test
    void limitOfThePreviousReleaseIgnoresAnEvictedDetachment() {
        assertThat(runContendedReleaseAfterDetachments(512)).isEqualTo(FailureCode.FAILURE_CODE_UNSPECIFIED);
    }

    private static FailureCode runContendedReleaseAfterDetachments(int otherKeyCount) {
        TestGroup group = createGroup(NamespaceOptions.DEFAULT);
        long sessionId = group.openSession(60_000);
        long revision = group.execute(putEphemeral("key", "", sessionId)).getRevision();
        group.execute(putEphemeral("key", "", 0));
        for (int index = 0; index < otherKeyCount; index++) {
            group.execute(putEphemeral("other" + index, "", sessionId));
            group.execute(putEphemeral("other" + index, "", 0));
        }
        return group.call(write(delete("key", "")
                        .setMaxAcquisitionRevision(revision)
                        .setExemptsRanges(true)
                        .setIgnoresEvictedDetachments(true)))
                .getFailure()
                .getCode();
    }

    @Test
    void keyThatNeverHadASessionFencesNoDeletion() {
        TestGroup group = createGroup(NamespaceOptions.DEFAULT);
        List.of("data1", "data2").forEach(key -> group.execute(Requests.put(key, "")));
        group.execute(putEphemeral("key", "", group.openSession(60_000)));
        List.of("key", "data1", "data2").forEach(key -> group.execute(Requests.put(key, "")));

        group.execute(delete("data1", "").setMaxAcquisitionRevision(0));
        group.execute(delete("d", "e").setMaxAcquisitionRevision(0));

        assertThat(countKeys(group)).isOne();
    }

    @Test
    void longRangeDeletionChecksItsLastKey() {
        TestGroup group = createGroup(new NamespaceOptions(16 << 20, 300_000, 10, 10_000, 1 << 20, 100));
        for (int index = 0; index < 5000; index++) {
            group.execute(Requests.put("data" + index, ""));
        }
        long revision = acquireLock(group, "lock", group.openSession(60_000));

        assertThat(group.getFailureCode(delete("a", "z").setMaxAcquisitionRevision(revision - 1)))
                .isEqualTo(FailureCode.FENCED);
        assertThat(countKeys(group)).isEqualTo(5001);

        group.execute(delete("a", "z").setMaxAcquisitionRevision(revision));
        assertThat(countKeys(group)).isZero();
    }

    private static TestGroup createGroup(NamespaceOptions options) {
        TestGroup group = new TestGroup(options);
        group.supportedFeatureLevel = FeatureLevel.ACQUISITION_LIMITS;
        group.execute(activate(1, 0, 0));
        return group;
    }

    private static void assertReleasesAreFenced(TestGroup group, String key, long sessionId, long maxRevision) {
        for (Command.Builder release :
                List.of(revokeSession(sessionId), delete(key, ""), executeAll(delete(key, "")))) {
            assertThat(group.getFailureCode(release.setMaxAcquisitionRevision(maxRevision)))
                    .isEqualTo(FailureCode.FENCED);
        }
    }

    private static Command.Builder createPutWithKeptSession(String key) {
        Command.Builder command = Command.newBuilder();
        command.getPutBuilder().setKey(toBytes(key)).setKeepSession(true);
        return command;
    }

    private static Command.Builder createPutIfAbsent(String key, long sessionId) {
        Command.Builder command = executeAll(putEphemeral(key, "", sessionId));
        command.getTxnBuilder().addComparesBuilder().setKey(toBytes(key)).setCreateRevision(0);
        return command;
    }

    private static long countKeys(TestGroup group) {
        return group.call(read(selectRange("a", "z").setCountOnly(true)))
                .getRange()
                .getCount();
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
