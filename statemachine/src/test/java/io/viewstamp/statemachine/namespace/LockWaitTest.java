package io.viewstamp.statemachine.namespace;

import static io.viewstamp.statemachine.Requests.activate;
import static io.viewstamp.statemachine.Requests.campaign;
import static io.viewstamp.statemachine.Requests.executeAll;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.putEphemeral;
import static io.viewstamp.statemachine.Requests.revokeSession;
import static io.viewstamp.statemachine.Requests.seal;
import static io.viewstamp.statemachine.Requests.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.LockWaitInfo;
import io.viewstamp.protocol.LockWaits;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LockWaitTest {
    private static final long GROUP_ID = 7;
    private static final long TWO_DAYS_MILLIS = TimeUnit.DAYS.toMillis(2);

    private final TestGroup group = new TestGroup(NamespaceOptions.DEFAULT);

    @Test
    void unstatedWaitRefusesEveryLeasedWriteAndNothingElse() throws IOException {
        group.execute(activateWith(LockWaits.createUnstated(400_000)));
        long sessionId = group.openSession(60_000);
        Command.Builder chosenId = Command.newBuilder();
        chosenId.getOpenSessionBuilder().setSessionId(5).setTtlMillis(1000);
        group.restoreBackup();
        group.changeView(true, 0);
        group.advanceTime(30_000);

        for (Command.Builder command : List.of(
                putEphemeral("data", "k8s\0event", sessionId),
                executeAll(put("other", ""), executeAll(putEphemeral("data", "", sessionId))),
                chosenId)) {
            Failure failure = group.call(write(command)).getFailure();
            assertThat(failure.getCode()).isEqualTo(FailureCode.FAILED_PRECONDITION);
            assertThat(failure.getMessage()).contains("400s", "viewstamp namespace set-lock-wait orders DURATION");
            assertThat(failure.getRetryDelayMillis()).isZero();
        }
        group.execute(put("plain", ""));
        group.execute(campaign("e", sessionId));
        assertThat(group.getLeader("e").getToken()).isPositive();
        assertThat(group.primary.getInfo().getKeyCount()).isEqualTo(1);
    }

    @Test
    void statedWaitCountsFromTheStatementAcrossASnapshotAndAViewChange() throws IOException {
        group.execute(activateWith(LockWaits.createUnstated(2000)));
        Command.Builder lock = putEphemeral("truck", "", group.openSession(60_000));
        group.advanceTime(5000);
        group.execute(createStatement(2000, false));
        group.restoreBackup();
        group.changeView(true, 0);

        group.advanceTime(2080);
        assertThat(group.call(write(lock)).getFailure().getRetryDelayMillis()).isPositive();
        assertThat(getWait().getRemainingMillis()).isBetween(1L, 100L);
        group.advanceTime(80);
        group.execute(lock);
        assertThat(group.primary.getInfo().hasLockWait()).isFalse();
    }

    @Test
    void statementBelowTheKnownTtlNeedsAnOverride() {
        group.execute(activateWith(LockWaits.createUnstated(400_000)));

        assertThat(group.call(write(createStatement(399_999, false)))
                        .getFailure()
                        .getMessage())
                .contains("400s", "--yes");
        assertThat(getWait().getState()).isEqualTo(LockWaitInfo.State.UNSTATED);

        group.execute(createStatement(0, true));
        group.execute(putEphemeral("truck", "", group.openSession(1000)));
    }

    @Test
    void endOfAReplacedWaitDoesNotEndALongerOne() {
        group.execute(activateWith(LockWaits.createRunning(1000, 0)));
        Command.Builder lock = putEphemeral("truck", "", group.openSession(60_000));

        // The primary logs the end of the first wait behind the uncommitted statement.
        TestCaller operator = group.send(write(createStatement(5000, false)));
        group.runTicks(1200, () -> {});
        group.commitEntries();

        assertThat(operator.getOnlyResponse().hasFailure()).isFalse();
        group.advanceTime(4900);
        assertThat(group.getFailureCode(lock)).isEqualTo(FailureCode.FAILED_PRECONDITION);
        group.advanceTime(500);
        group.execute(lock);
    }

    @Test
    void delayedStatementAppliesToNoLaterWaitAndNoOtherGroup() {
        group.execute(activateWith(LockWaits.createUnstated(0)));
        Command.Builder delayed = createStatement(0, true);
        Command.Builder foreign = createStatement(0, true);
        foreign.getSetLockWaitBuilder().setGroupId(GROUP_ID - 1);

        assertThat(group.getFailureCode(foreign)).isEqualTo(FailureCode.FAILED_PRECONDITION);
        group.execute(createStatement(9000, false));
        assertThat(group.getFailureCode(delayed)).isEqualTo(FailureCode.FAILED_PRECONDITION);
        assertThat(getWait().getWaitMillis()).isEqualTo(9000);
    }

    @Test
    void statementStartsNoWaitInANamespaceThatHasNone() {
        group.execute(activate(1, 0, 0));

        group.execute(createStatement(9000, false));

        group.execute(putEphemeral("truck", "", group.openSession(1000)));
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, Limits.MAX_LOCK_WAIT_MILLIS + 1})
    void statementOutsideItsRangeIsInvalid(long waitMillis) {
        group.execute(activateWith(LockWaits.createUnstated(0)));

        assertThat(group.getFailureCode(createStatement(waitMillis, true))).isEqualTo(FailureCode.INVALID_ARGUMENT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void groupBelowFeatureLevelFourRefusesAnActivationWithAWait(int featureLevel) {
        group.supportedFeatureLevel = featureLevel;

        assertThat(group.getFailureCode(activateWith(LockWaits.createUnstated(0))))
                .isEqualTo(FailureCode.UNSUPPORTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void inferredWaitOfAnEarlierReleaseCoversEveryLeasedKeyAndCanBeRestated(int activationLevel) throws IOException {
        group.supportedFeatureLevel = activationLevel;
        group.execute(activate(1, TWO_DAYS_MILLIS, 0));
        group.supportedFeatureLevel = FeatureLevel.CURRENT;
        long sessionId = group.openSession(60_000);
        group.restoreBackup();
        group.changeView(true, 0);

        assertThat(getWait().getWaitMillis()).isEqualTo(TWO_DAYS_MILLIS);
        assertThat(group.getFailureCode(putEphemeral("data", "", sessionId)))
                .isEqualTo(FailureCode.FAILED_PRECONDITION);
        group.execute(createStatement(0, true));
        group.execute(putEphemeral("data", "", sessionId));
        group.execute(campaign("e", sessionId));
        assertThat(group.getLeader("e").getToken())
                .as("elections keep their delay")
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void sealReportsTheWholeTtlOfEveryLeasedKey(int featureLevel) {
        group.supportedFeatureLevel = featureLevel;
        group.execute(activate(1, 0, 0));
        group.execute(putEphemeral("truck", "k8s\0any value", group.openSession(TWO_DAYS_MILLIS)));
        group.execute(campaign("e", group.openSession(9000)));
        group.openSession(2 * TWO_DAYS_MILLIS);
        assertThat(group.primary.getInfo().getLongestKeyTtlMillis()).isEqualTo(TWO_DAYS_MILLIS);

        NamespaceInfo info = group.execute(seal()).getNamespaceInfo();

        assertThat(info.getLongestKeyTtlMillis()).isEqualTo(TWO_DAYS_MILLIS);
        assertThat(info.getLongestGrantTtlMillis()).isEqualTo(TWO_DAYS_MILLIS);
        assertThat(info.getLongestElectionTtlMillis()).isEqualTo(9000);
        assertThat(info.getLongestTtlMillis()).isEqualTo(2 * TWO_DAYS_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sealReportsTheWholeOfAnUnfinishedWait(boolean isInferred) {
        group.supportedFeatureLevel = isInferred ? 3 : 4;
        group.execute(
                isInferred
                        ? activate(1, TWO_DAYS_MILLIS, 0)
                        : activateWith(LockWaits.createRunning(TWO_DAYS_MILLIS, 0)));

        NamespaceInfo info = group.execute(seal()).getNamespaceInfo();

        assertThat(info.getLockWait().getWaitMillis()).isEqualTo(TWO_DAYS_MILLIS);
        assertThat(info.getLongestGrantTtlMillis()).isEqualTo(TWO_DAYS_MILLIS);
        assertThat(info.getLongestElectionTtlMillis()).isEqualTo(isInferred ? 60_000 : 0);
    }

    /** A catalog of release 0.3.0 infers a successor's wait from this value, so it must cover a lock that a survivor has missed. */
    @ParameterizedTest
    @CsvSource({"2, 600000, 300000", "3, 200000, 200000", "3, 600000, 300000"})
    void endedLockCountsForUpToFiveMinutesAtFeatureLevelThree(int lockLevel, long ttlMillis, long expectedMillis)
            throws IOException {
        group.supportedFeatureLevel = lockLevel;
        group.execute(activate(1, 0, 0));
        long sessionId = group.openSession(ttlMillis);
        group.execute(putEphemeral("/locks/truck", "", sessionId));
        group.supportedFeatureLevel = 3;
        group.runTicks(5000, group::runUntilIdle);
        assertThat(group.primary.getInfo().getLongestTtlMillis()).isEqualTo(ttlMillis);

        group.execute(revokeSession(sessionId));
        group.restoreBackup();
        group.swapPrimary();

        assertThat(group.primary.getInfo().getLongestTtlMillis()).isEqualTo(expectedMillis);
    }

    private static Command.Builder activateWith(LockWaitInfo wait) {
        Command.Builder command = activate(1, 0, 0);
        command.getActivateBuilder()
                .setLockWait(wait.toBuilder().setNamespace("orders").setGroupId(GROUP_ID));
        return command;
    }

    private LockWaitInfo getWait() {
        return group.primary.getInfo().getLockWait();
    }

    private Command.Builder createStatement(long waitMillis, boolean overridesKnownTtl) {
        Command.Builder command = Command.newBuilder();
        command.getSetLockWaitBuilder()
                .setGroupId(getWait().getGroupId())
                .setVersion(getWait().getVersion())
                .getStatementBuilder()
                .setWaitMillis(waitMillis)
                .setOverridesKnownTtl(overridesKnownTtl);
        return command;
    }
}
