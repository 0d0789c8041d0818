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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes to a group with a full member, with and without logged allocations. */
@ParameterizedClass
@ValueSource(ints = {FeatureLevel.MIN_SUPPORTED, FeatureLevel.CURRENT})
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
        group.limitMemory(0, 0);
        Failure refusal =
                group.call(writeNumbered(clientId, 2, 1, put("b", "2"))).getFailure();
        assertThat(refusal.getCode()).isEqualTo(FailureCode.QUOTA_EXCEEDED);
        assertThat(refusal.getMessage()).contains("n2 lacks memory_bytes");
        assertThat(group.call(writeNumbered(clientId, 3, 1, delete("c", ""))).hasWrite())
                .isTrue();
        assertThat(group.call(writeNumbered(clientId, 1, 1, put("a", "1")))).isEqualTo(firstResult);

        group.limitMemory(1 << 30, 0);
        group.restoreBackup();
        group.changeView(true, 0);
        assertThat(group.getFailureCode(writeNumbered(clientId, 2, 1, put("b", "2"))))
                .isEqualTo(FailureCode.QUOTA_EXCEEDED);
        assertThat(group.primary.getInfo().getKeyCount()).isZero();
    }

    @Test
    void onlyElectionsUseTheReserveAndWritesWithoutGrowthNeedNone() {
        group.execute(put("a", "x".repeat(100)));
        group.limitMemory(0, 1 << 20);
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

        group.limitMemory(0, 0);
        // The headroom of the allocation has room for a few more.
        assertThat(IntStream.range(0, 20).mapToObj(index -> group.getFailureCode(campaign("other" + index, sessionId))))
                .endsWith(FailureCode.QUOTA_EXCEEDED);
        assertThat(group.tryRenew(sessionId)).isTrue();
        group.execute(registerClient());
        group.execute(put("a", "y".repeat(100)));
        group.execute(resign("election", sessionId, 0));
        group.execute(closeSession(sessionId));
    }

    @ParameterizedTest
    @CsvSource({"1, true", "1, false", "300, true", "300, false"})
    void largeResultsInFlightStayWithinTheFreeMemory(int smallCount, boolean isValueApplied) {
        IntStream.range(0, smallCount).forEach(index -> group.execute(put("k" + index, "")));
        group.limitMemory(4 << 20, 0);
        group.isCallerNode = false;
        long initialBytes = group.backup.getStateBytes();
        group.send(Requests.write(put("kz", "x".repeat(500_000))));
        if (isValueApplied) {
            group.runUntilIdle();
        }
        Command.Builder txn = executeAll(put("own", ""));
        txn.getTxnBuilder().addSuccessBuilder().setRange(Requests.selectRange("k", "l"));

        for (int number = 1; number <= 30; number++) {
            group.send(writeNumbered(clientId, number, 1, txn));
        }
        group.runUntilIdle();

        assertThat(group.backup.getStateBytes() - initialBytes).isBetween(500_000L, 4L << 20);
    }

    @Test
    void resumedWatchContinuesWhereANewOneIsRefused() {
        group.limitMemory(0, 1);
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
        group.limitMemory(0, 0);
        FailureCode code = FailureCode.OVERLOADED;
        for (int seconds = 0; seconds < 300 && code == FailureCode.OVERLOADED; seconds++) {
            code = group.openStream(Requests.watch("a", "", 0)).getFailureCode();
            group.advanceTime(1000);
        }

        assertThat(code).isNotEqualTo(FailureCode.OVERLOADED);
    }

    @Test
    void resumedWatchOutlastsRepeatedBriefShortages() {
        group.limitMemory(0, 0);
        for (int shortageIndex = 0; shortageIndex < 4; shortageIndex++) {
            group.limitMemory(0, 0);
            for (int seconds = 0; seconds < 50; seconds++) {
                assertThat(group.openStream(Requests.watch("a", "", 0)).getFailureCode())
                        .isEqualTo(FailureCode.OVERLOADED);
                group.advanceTime(1000);
            }
            group.limitMemory(0, 1);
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
