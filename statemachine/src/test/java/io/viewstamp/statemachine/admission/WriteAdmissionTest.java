package io.viewstamp.statemachine.admission;

import static io.viewstamp.statemachine.Requests.activate;
import static io.viewstamp.statemachine.Requests.campaign;
import static io.viewstamp.statemachine.Requests.closeSession;
import static io.viewstamp.statemachine.Requests.compact;
import static io.viewstamp.statemachine.Requests.delete;
import static io.viewstamp.statemachine.Requests.executeAll;
import static io.viewstamp.statemachine.Requests.joinShardSet;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.putEphemeral;
import static io.viewstamp.statemachine.Requests.registerClient;
import static io.viewstamp.statemachine.Requests.resign;
import static io.viewstamp.statemachine.Requests.writeNumbered;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.Requests;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes to a group with a full member, at each feature level. */
@ParameterizedClass
@ValueSource(ints = {FeatureLevel.INITIAL, FeatureLevel.CURRENT})
class WriteAdmissionTest {
    private final TestGroup group = new TestGroup(NamespaceOptions.DEFAULT);
    private final long clientId;

    WriteAdmissionTest(int featureLevel) {
        group.supportedFeatureLevel = featureLevel;
        group.execute(activate(1, 0, 0));
        group.isCallerNode = false;
        clientId = group.execute(registerClient()).getClientId();
    }

    @Test
    void refusalConsumesItsNumberAndSurvivesAViewChange() throws IOException {
        Response firstResult = group.call(writeNumbered(clientId, 1, 1, put("a", "1")));
        group.execute(delete("a", ""));
        group.freeBytes = 0;
        Failure refusal =
                group.call(writeNumbered(clientId, 2, 1, put("b", "2"))).getFailure();
        assertThat(refusal.getCode()).isEqualTo(FailureCode.QUOTA_EXCEEDED);
        assertThat(refusal.getMessage()).contains("n2 lacks memory_bytes");
        assertThat(group.call(writeNumbered(clientId, 3, 1, delete("c", ""))).hasWrite())
                .isTrue();
        assertThat(group.call(writeNumbered(clientId, 1, 1, put("a", "1")))).isEqualTo(firstResult);

        group.freeBytes = Long.MAX_VALUE;
        group.restoreBackup();
        group.changeView(true, 0);
        assertThat(group.getFailureCode(writeNumbered(clientId, 2, 1, put("b", "2"))))
                .isEqualTo(FailureCode.QUOTA_EXCEEDED);
        assertThat(group.primary.getInfo().getKeyCount()).isZero();
    }

    @Test
    void onlyElectionsUseTheReserveAndWritesWithoutGrowthNeedNone() {
        group.execute(put("a", "x".repeat(100)));
        group.freeBytes = 0;
        group.reserveBytes = 1 << 20;
        long sessionId = group.openSession(10_000);
        group.execute(campaign("election", sessionId));
        group.execute(joinShardSet("shards", 4, sessionId));
        group.execute(executeAll(putEphemeral("lock", "", sessionId)));
        for (Command.Builder command : List.of(
                put("a", "x".repeat(200)),
                executeAll(executeAll(put("b", ""))),
                putEphemeral("large", "x".repeat(3000), sessionId),
                joinShardSet("large", 10_000, sessionId))) {
            assertThat(group.getFailureCode(command)).isEqualTo(FailureCode.QUOTA_EXCEEDED);
        }

        group.reserveBytes = 0;
        assertThat(group.getFailureCode(campaign("other", sessionId))).isEqualTo(FailureCode.QUOTA_EXCEEDED);
        assertThat(group.tryRenew(sessionId)).isTrue();
        group.execute(registerClient());
        group.execute(put("a", "y".repeat(100)));
        group.execute(resign("election", sessionId, 0));
        group.execute(closeSession(sessionId));
    }

    @Test
    void smallResultsNeedNoReserve() {
        String longKey = "k".repeat(4096);
        group.execute(put(longKey, "x".repeat(100_000)));
        group.execute(put("small", "1"));
        group.freeBytes = -1;

        assertThat(group.execute(createConditionalWrite("small", 0, put("small", "2")))
                        .getTxn()
                        .getResults(0)
                        .getRange()
                        .getKeyValues(0)
                        .getValue())
                .isEqualTo(Requests.toBytes("1"));
        Command.Builder exchange = put("small", "3");
        exchange.getPutBuilder().setReturnPrevious(true);
        assertThat(group.execute(exchange).getPut().hasPrevious()).isTrue();
        Command.Builder release = createConditionalWrite(longKey, 0, delete(longKey, ""));
        release.getTxnBuilder().getSuccessBuilder(0).getDeleteRangeBuilder().setReturnPrevious(true);
        release.getTxnBuilder().getFailureBuilder(0).getRangeBuilder().setKeysOnly(true);
        assertThat(group.execute(release).getTxn().getResults(0).getRange().getKeyValuesCount())
                .isOne();
        assertThat(group.getFailureCode(createConditionalWrite("new", 0, put("new", ""))))
                .isEqualTo(FailureCode.QUOTA_EXCEEDED);
    }

    @Test
    void largeReadIsRefusedOnlyIfItsBranchRuns() {
        long revision = group.execute(put("large", "x".repeat(100_000))).getRevision();
        group.freeBytes = -1;

        Command.Builder update = createConditionalWrite("large", revision, put("large", "y".repeat(100_000)));
        Response firstResult = group.call(writeNumbered(clientId, 1, 1, update));
        assertThat(firstResult.getWrite().getTxn().getSucceeded()).isTrue();
        assertThat(group.call(writeNumbered(clientId, 1, 1, update))).isEqualTo(firstResult);
        assertThat(group.getFailureCode(writeNumbered(clientId, 2, 1, executeAll(update))))
                .isEqualTo(FailureCode.QUOTA_EXCEEDED);

        group.execute(createConditionalWrite("large", revision + 1, delete("large", "")));
        assertThat(group.primary.getInfo().getKeyCount()).isZero();
    }

    @Test
    void smallResultsAreRefusedFarBeyondTheReserve() {
        long revision = group.execute(put("counter", "0")).getRevision();
        group.execute(put("config", "x".repeat(7000)));
        group.freeBytes = -(2 << 20);

        Command.Builder update = executeAll(put("counter", "1"));
        update.getTxnBuilder().addSuccessBuilder().setRange(Requests.selectRange("config", ""));
        assertThat(group.getFailureCode(update)).isEqualTo(FailureCode.QUOTA_EXCEEDED);
        Command.Builder exchange = put("config", "y".repeat(7000));
        exchange.getPutBuilder().setReturnPrevious(true);
        assertThat(group.getFailureCode(exchange)).isEqualTo(FailureCode.QUOTA_EXCEEDED);

        group.execute(createConditionalWrite("counter", revision, put("counter", "1")));
        Command.Builder release = createConditionalWrite("config", 0, delete("config", ""));
        release.getTxnBuilder().getFailureBuilder(0).getRangeBuilder().setKeysOnly(true);
        assertThat(group.execute(release).getTxn().getResults(0).getRange().getKeyValuesCount())
                .isOne();
    }

    @Test
    void manyReadsOfALongKeyNeedTheReserve() {
        String longKey = "k".repeat(4096);
        group.execute(put(longKey, ""));
        group.freeBytes = -1;

        Command.Builder command = createConditionalWrite(longKey, 0, delete(longKey, ""));
        command.getTxnBuilder().getFailureBuilder(0).getRangeBuilder().setKeysOnly(true);
        for (int index = 0; index < 10; index++) {
            command.getTxnBuilder().addFailure(command.getTxn().getFailure(0));
        }
        assertThat(group.getFailureCode(command)).isEqualTo(FailureCode.QUOTA_EXCEEDED);
    }

    private static Command.Builder createConditionalWrite(String key, long modRevision, Command.Builder operation) {
        Command.Builder command = executeAll(operation);
        command.getTxnBuilder()
                .addComparesBuilder()
                .setKey(Requests.toBytes(key))
                .setModRevision(modRevision);
        command.getTxnBuilder().addFailureBuilder().setRange(Requests.selectRange(key, ""));
        return command;
    }

    @Test
    void resumedWatchContinuesWhereANewOneIsRefused() {
        group.freeBytes = 0;
        group.reserveBytes = 1;
        assertThat(group.openStream(Requests.watch("a", "", 0).setTimeoutMillis(1000))
                        .getFailureCode())
                .isEqualTo(FailureCode.OVERLOADED);
        assertThat(group.openStream(Requests.watch("a", "", 0))
                        .getOnlyResponse()
                        .hasWatch())
                .isTrue();
    }

    @Test
    void resumedWatchEndsOrContinuesDuringALastingShortage() {
        group.freeBytes = 0;
        FailureCode code = FailureCode.OVERLOADED;
        for (int seconds = 0; seconds < 300 && code == FailureCode.OVERLOADED; seconds++) {
            code = group.openStream(Requests.watch("a", "", 0)).getFailureCode();
            group.advanceTime(1000);
        }

        assertThat(code).isNotEqualTo(FailureCode.OVERLOADED);
    }

    @Test
    void resumedWatchOutlastsRepeatedBriefShortages() {
        group.freeBytes = 0;
        for (int shortageIndex = 0; shortageIndex < 4; shortageIndex++) {
            group.reserveBytes = 0;
            for (int seconds = 0; seconds < 50; seconds++) {
                assertThat(group.openStream(Requests.watch("a", "", 0)).getFailureCode())
                        .isEqualTo(FailureCode.OVERLOADED);
                group.advanceTime(1000);
            }
            group.reserveBytes = 1;
            if (shortageIndex % 2 == 0) {
                group.openStream(Requests.watch("a", "", 0));
            } else {
                group.advanceTime(20_000);
            }
        }
    }

    @Test
    void compactionOfAFutureRevisionKeepsItsFailure() {
        assertThat(group.getFailureCode(compact(Long.MAX_VALUE))).isEqualTo(FailureCode.FUTURE_REVISION);
    }
}
