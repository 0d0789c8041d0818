package io.viewstamp.statemachine.namespace;

import static io.viewstamp.statemachine.Requests.campaign;
import static io.viewstamp.statemachine.Requests.closeSession;
import static io.viewstamp.statemachine.Requests.joinShardSet;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Short log entries with a long execution count toward the next checkpoint. */
class ReplayCostTest {
    private static final int ELEMENT_COUNT = 500;

    private final TestFleet fleet = new TestFleet(ELEMENT_COUNT);
    private final TestGroup group = fleet.group;

    private void assertChargesEachElement(Runnable action) {
        long initialCount = group.backup.getProcessedRecordCount();
        action.run();
        assertThat(group.backup.getProcessedRecordCount())
                .isGreaterThanOrEqualTo(initialCount + ELEMENT_COUNT)
                .isEqualTo(group.primary.getProcessedRecordCount());
    }

    @Test
    void shardCommandsChargeEachShard() {
        assertChargesEachElement(() -> fleet.start(1));
        assertChargesEachElement(() -> fleet.manage(request -> request.setDrain("w0")));
        assertChargesEachElement(() -> fleet.manage(request -> request.setResize(2 * ELEMENT_COUNT)));
        assertChargesEachElement(() -> fleet.manage(request -> request.setResume("w0")));
    }

    @Test
    void refusedJoinChargesEachCheckedName() {
        long sessionId = group.openSession(10_000);
        group.execute(campaign("routes/" + ELEMENT_COUNT, sessionId));
        assertChargesEachElement(
                () -> assertThat(group.getFailureCode(joinShardSet("routes", ELEMENT_COUNT + 1, sessionId)))
                        .isEqualTo(FailureCode.ALREADY_EXISTS));
    }

    @Test
    void sessionEndChargesEachElection() {
        long sessionId = group.openSession(10_000);
        for (int index = 0; index < ELEMENT_COUNT; index++) {
            group.execute(campaign("e" + index, sessionId));
        }
        assertChargesEachElement(() -> group.execute(closeSession(sessionId)));
    }

    @Test
    void timerProgressChargesEachTimer() {
        for (int index = 0; index < ELEMENT_COUNT; index++) {
            long sessionId = group.openSession(10_000);
            Command.Builder join = joinShardSet("routes", 1, sessionId);
            join.setJoinShardSet(join.getJoinShardSet().toBuilder()
                    .setInstanceId("w" + index)
                    .setRejoinTimeoutMillis(60_000));
            group.execute(join);
            group.execute(closeSession(sessionId));
        }
        fleet.runFor(5000);
        assertChargesEachElement(() -> fleet.runFor(1100));
    }

    @Test
    void valueComparisonChargesItsLength() {
        String value = "x".repeat(64 * ELEMENT_COUNT);
        group.execute(put("key", value));
        assertChargesEachElement(() -> group.execute(Command.newBuilder()
                .setTxn(TxnRequest.newBuilder()
                        .addCompares(Compare.newBuilder().setKey(toBytes("key")).setValue(toBytes(value)))
                        .addSuccess(TxnOperation.newBuilder()
                                .setPut(put("other", "").getPut())))));
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "UNRECOGNIZED")
    void valueComparisonChargesTheCommonPrefixWhateverItsResult(Compare.Operator operator) {
        String prefix = "x".repeat(64 * ELEMENT_COUNT);
        group.execute(put("key", prefix + "b"));
        TxnOperation operation =
                TxnOperation.newBuilder().setPut(put("other", "").getPut()).build();
        for (String suffix : List.of("a", "b", "c")) {
            assertChargesEachElement(() -> group.execute(Command.newBuilder()
                    .setTxn(TxnRequest.newBuilder()
                            .addCompares(Compare.newBuilder()
                                    .setKey(toBytes("key"))
                                    .setOperator(operator)
                                    .setValue(toBytes(prefix + suffix)))
                            .addSuccess(operation)
                            .addFailure(operation))));
        }
    }

    @Test
    void loadingASnapshotChargesNothing() throws IOException {
        fleet.start(1);
        group.restoreBackup();
        group.openSession(10_000);
        assertThat(group.backup.getProcessedRecordCount()).isZero();
    }
}
