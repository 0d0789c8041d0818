package io.viewstamp.statemachine.clients;

import static io.viewstamp.statemachine.Requests.campaign;
import static io.viewstamp.statemachine.Requests.delete;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.registerClient;
import static io.viewstamp.statemachine.Requests.toFence;
import static io.viewstamp.statemachine.Requests.writeNumbered;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientTableTest {
    private final TestGroup group =
            TestGroup.createActive(new NamespaceOptions(1 << 20, 60_000, 3, 40_000, 1 << 20), 0);
    private final long clientId = group.execute(registerClient()).getClientId();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void retryAfterAViewChangeAppliesOnce(boolean firstAttemptCommits) throws IOException {
        Request.Builder request = writeNumbered(clientId, 1, 1, put("k", "v"));
        TestCaller firstAttempt = group.send(request);
        group.changeView(firstAttemptCommits, 0);
        assertThat(firstAttempt.getFailureCode()).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
        Response result = group.call(request);
        group.restoreBackup();
        group.changeView(true, 0);
        assertThat(group.call(request)).isEqualTo(result);
        assertThat(result.getWrite().getRevision()).isEqualTo(2);
        assertThat(group.getRevision()).isEqualTo(2);
    }

    @Test
    void requestsExecuteInOrderAndAbandonedOnesNever() {
        assertThat(group.getFailureCode(writeNumbered(clientId, 2, 1, put("k", "2"))))
                .isEqualTo(FailureCode.OUT_OF_ORDER);
        assertThat(group.call(writeNumbered(clientId, 2, 2, put("k", "2")))
                        .getWrite()
                        .getRevision())
                .isEqualTo(2);
        assertThat(group.getFailureCode(writeNumbered(clientId, 1, 1, put("k", "1"))))
                .isEqualTo(FailureCode.OUTCOME_UNKNOWN);
        for (long number = 3; number < 50; number++) {
            long lowest = Math.max(2, number - 5);
            assertThat(group.call(writeNumbered(clientId, number, lowest, put("k", "v")))
                            .getWrite()
                            .getRevision())
                    .isEqualTo(number);
            assertThat(group.call(writeNumbered(clientId, lowest, 1, put("k", "v")))
                            .getWrite()
                            .getRevision())
                    .isEqualTo(lowest);
        }
    }

    @Test
    void failureIsACachedResult() {
        long sessionId = group.openSession(1000);
        Request.Builder request = writeNumbered(clientId, 1, 1, put("k", "v").setFence(toFence("e", 2)));
        assertThat(group.getFailureCode(request)).isEqualTo(FailureCode.FENCED);
        assertThat(group.execute(campaign("e", sessionId)).getLeader().getToken())
                .isEqualTo(2);
        assertThat(group.getFailureCode(request)).isEqualTo(FailureCode.FENCED);
    }

    @Test
    void delayedRegistrationDoesNotReviveAnEvictedClient() throws IOException {
        Request.Builder request = writeNumbered(clientId, 1, 1, put("k", "v"));
        long activeClientId = group.execute(registerClient()).getClientId();
        group.call(request);
        group.restoreBackup();
        for (long number = 1; number <= 3; number++) {
            assertThat(group.call(writeNumbered(activeClientId, number, number, delete("absent", "")))
                            .hasWrite())
                    .isTrue();
            assertThat(group.execute(registerClient()).getClientId()).isGreaterThan(activeClientId);
        }
        assertThat(group.getFailureCode(request)).isEqualTo(FailureCode.CLIENT_EVICTED);
        assertThat(group.getRevision()).isEqualTo(2);
        group.restoreBackup();
    }

    @Test
    void clientWithLargeResultsLosesItsOwnResultsOnly() {
        long otherClientId = group.execute(registerClient()).getClientId();
        Request.Builder otherRequest = writeNumbered(otherClientId, 1, 1, put("k", "v".repeat(9000)));
        Response otherResult = group.call(otherRequest);
        Command.Builder command = put("k", "v".repeat(9000));
        command.getPutBuilder().setReturnPrevious(true);
        for (long number = 1; number <= 10; number++) {
            group.call(writeNumbered(clientId, number, 1, command));
        }
        assertThat(group.getFailureCode(writeNumbered(clientId, 1, 1, command))).isEqualTo(FailureCode.CLIENT_EVICTED);
        assertThat(group.call(writeNumbered(clientId, 10, 1, command))
                        .getWrite()
                        .getRevision())
                .isEqualTo(12);
        assertThat(group.call(otherRequest)).isEqualTo(otherResult);
    }

    @Test
    void fullLogRejectsAWriteWithoutUsingItsNumber() {
        group.isLogFull = true;
        assertThat(group.getFailureCode(writeNumbered(clientId, 1, 1, put("k", "v"))))
                .isEqualTo(FailureCode.OVERLOADED);
        group.isLogFull = false;
        assertThat(group.call(writeNumbered(clientId, 1, 1, put("k", "v")))
                        .getWrite()
                        .getRevision())
                .isEqualTo(2);
    }
}
