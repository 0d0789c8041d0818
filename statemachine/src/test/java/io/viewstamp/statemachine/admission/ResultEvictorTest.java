package io.viewstamp.statemachine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.Requests;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ResultEvictorTest {
    private final TestGroup group = TestGroup.createActive();
    private final long clientId = group.execute(Requests.registerClient()).getClientId();

    private int timeoutMillis = 10_000;

    private Response deleteWithPreviousValue() {
        Command.Builder deletion = Requests.delete("key", "");
        deletion.getDeleteRangeBuilder().setReturnPrevious(true);
        return group.call(Requests.writeNumbered(clientId, 1, 1, deletion).setTimeoutMillis(timeoutMillis));
    }

    @BeforeEach
    void putLargeValue() {
        group.execute(Requests.put("key", "x".repeat(1_000_000)));
    }

    @Test
    void registrationsBeyondTheReserveDisplaceTheLeastRecentClients() {
        for (int index = 0; index < 1000; index++) {
            group.execute(Requests.registerClient());
        }
        Response first = deleteWithPreviousValue();
        group.limitMemory(-1, 0);
        long stateBytes = group.backup.getStateBytes();

        for (int index = 0; index < 1000; index++) {
            group.execute(Requests.registerClient());
        }

        assertThat(group.backup.getStateBytes()).isEqualTo(stateBytes);
        assertThat(deleteWithPreviousValue()).isEqualTo(first);
    }

    @Test
    void resultStaysOnAFullNodeUntilItsRequestTimesOut() {
        timeoutMillis = 90_000;
        deleteWithPreviousValue();
        group.limitMemory(0, 0);
        group.advanceTime(89_000);
        assertThat(group.backup.getStateBytes()).isGreaterThan(1_000_000);
        group.advanceTime(17_000);

        assertThat(group.backup.getStateBytes()).isLessThan(10_000);
    }

    @Test
    void resultStaysUntilItsRequestTimesOutAlsoAfterAViewChange() throws IOException {
        timeoutMillis = 90_000;
        deleteWithPreviousValue();
        group.limitMemory(0, 0);
        group.restoreBackup();
        group.changeView(true, 0);
        group.advanceTime(60_000);

        assertThat(deleteWithPreviousValue().getWrite().getDeleteRange().getDeletedCount())
                .isOne();
        group.changeView(true, 0);
        group.advanceTime(106_000);
        assertThat(group.backup.getStateBytes()).isLessThan(10_000);
    }

    /** A client would repeat the request under the same number for ever after OUTCOME_UNKNOWN. */
    @Test
    void retryWithoutATimeoutLearnsOfTheEvictionAlsoFromARestoredMember() throws IOException {
        timeoutMillis = 0;
        deleteWithPreviousValue();
        group.limitMemory(0, 0);
        group.advanceTime(31_000);
        group.restoreBackup();
        group.changeView(true, 0);

        assertThat(deleteWithPreviousValue().getFailure().getCode()).isEqualTo(FailureCode.CLIENT_EVICTED);
    }

    @Test
    void resultStaysWhileMemorySuffices() {
        Response first = deleteWithPreviousValue();
        group.advanceTime(60_000);

        assertThat(deleteWithPreviousValue()).isEqualTo(first);
    }

    @Test
    void idleClientLosesItsResultOnAFullNodeButNeverExecutesTwice() throws IOException {
        deleteWithPreviousValue();
        group.execute(Requests.put("key", "later"));
        group.limitMemory(0, 0);
        group.advanceTime(15_000);
        assertThat(group.backup.getStateBytes()).isGreaterThan(1_000_000);
        group.advanceTime(16_000);

        assertThat(group.backup.getStateBytes()).isLessThan(10_000);
        assertThat(deleteWithPreviousValue().getFailure().getCode()).isEqualTo(FailureCode.CLIENT_EVICTED);
        assertThat(group.call(Requests.writeNumbered(clientId, 2, 1, Requests.delete("key", "")))
                        .getWrite()
                        .getDeleteRange()
                        .getDeletedCount())
                .isOne();
        group.restoreBackup();
    }
}
