package io.viewstamp.statemachine.commands;

import static io.viewstamp.statemachine.Requests.activate;
import static io.viewstamp.statemachine.Requests.closeSession;
import static io.viewstamp.statemachine.Requests.delete;
import static io.viewstamp.statemachine.Requests.executeAll;
import static io.viewstamp.statemachine.Requests.increment;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.putEphemeral;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CountersTest {
    private final TestGroup group = TestGroup.createActive(NamespaceOptions.DEFAULT, 0);

    @Test
    void absentKeyCountsAsZeroAndTheSumSurvivesAFailover() throws IOException {
        assertThat(incrementKey(group, -3)).isEqualTo(-3);
        group.restoreBackup();
        group.swapPrimary();
        assertThat(incrementKey(group, 10)).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(strings = {"41", "41\n", " +041\r\n"})
    void acceptsPaddedValue(String value) {
        group.execute(put("key", value));
        assertThat(incrementKey(group, 1)).isEqualTo(42);
    }

    @ParameterizedTest
    @CsvSource({
        "'', 1",
        "abc, 1",
        "1.5, 1",
        "\u0664, 1",
        "9223372036854775808, -1",
        "9223372036854775807, 1",
        "-9223372036854775808, -1"
    })
    void invalidValueOrOverflowFailsTheWholeTransaction(String value, long delta) {
        group.execute(put("key", value));
        assertThat(group.getFailureCode(executeAll(put("other", ""), increment("key", delta))))
                .isEqualTo(FailureCode.FAILED_PRECONDITION);
        assertThat(group.primary.getInfo().getKeyCount()).isEqualTo(1);
    }

    @Test
    void ephemeralKeyKeepsItsSession() {
        long sessionId = group.openSession(60_000);
        group.execute(putEphemeral("key", "1", sessionId));
        assertThat(incrementKey(group, 1)).isEqualTo(2);
        group.execute(closeSession(sessionId));
        assertThat(group.primary.getInfo().getKeyCount()).isZero();
    }

    @Test
    void refusesEmptyKeyAndSecondChangeOfTheKey() {
        assertThat(group.getFailureCode(increment("", 1))).isEqualTo(FailureCode.INVALID_ARGUMENT);
        assertThat(group.getFailureCode(executeAll(increment("key", 1), increment("key", 1))))
                .isEqualTo(FailureCode.INVALID_ARGUMENT);
        assertThat(group.getFailureCode(executeAll(delete("a", "z"), increment("key", 1))))
                .isEqualTo(FailureCode.INVALID_ARGUMENT);
    }

    @Test
    void needsFeatureLevel() {
        TestGroup mixedGroup = new TestGroup(NamespaceOptions.DEFAULT);
        mixedGroup.supportedFeatureLevel = FeatureLevel.MIN_SUPPORTED;
        mixedGroup.execute(activate(1, 0, 0));
        assertThat(mixedGroup.getFailureCode(executeAll(increment("key", 1)))).isEqualTo(FailureCode.UNSUPPORTED);
    }

    private static long incrementKey(TestGroup group, long delta) {
        return group.execute(increment("key", delta))
                .getTxn()
                .getResults(0)
                .getIncrement()
                .getValue();
    }
}
