package io.viewstamp.statemachine.serving;

import static io.viewstamp.statemachine.Requests.toBytes;
import static io.viewstamp.statemachine.Requests.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.statemachine.TestGroup;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InvalidWriteTest {
    private static Request.Builder createPut(long clientId, long requestNumber, String key) {
        Request.Builder request =
                write(Command.newBuilder().setPut(PutRequest.newBuilder().setKey(toBytes(key))));
        request.getWriteBuilder()
                .setClientId(clientId)
                .setRequestNumber(requestNumber)
                .setLowestPendingNumber(1);
        return request;
    }

    /** A client infers from this refusal that the writes behind it were not applied either. */
    @Test
    void deniedWriteKeepsItsSuccessorsFromExecuting() {
        TestGroup group = TestGroup.createActive();
        long clientId = group.execute(Command.newBuilder().setRegisterClient(Empty.getDefaultInstance()))
                .getClientId();
        group.isCallerNode = false;
        Request.Builder seal = createPut(clientId, 1, "key");
        seal.getWriteBuilder().getCommandBuilder().getSealBuilder();

        assertThat(group.send(seal).getOnlyResponse().getFailure().getCode()).isEqualTo(FailureCode.PERMISSION_DENIED);
        assertThat(group.call(createPut(clientId, 2, "key")).getFailure().getCode())
                .isEqualTo(FailureCode.OUT_OF_ORDER);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void invalidWriteFailsAtOnceAndLeavesNoGapInItsPipeline(boolean isAtInitialLevel) {
        TestGroup group = isAtInitialLevel ? TestGroup.createActiveAtInitialLevel() : TestGroup.createActive();
        long clientId = group.execute(Command.newBuilder().setRegisterClient(Empty.getDefaultInstance()))
                .getClientId();

        assertThat(group.send(createPut(clientId, 1, ""))
                        .getOnlyResponse()
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.INVALID_ARGUMENT);
        assertThat(group.send(createPut(clientId, 2, "k".repeat(5000)))
                        .getOnlyResponse()
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.LIMIT_EXCEEDED);
        assertThat(group.call(createPut(clientId, 3, "key")).getWrite().getRevision())
                .isEqualTo(2);
    }
}
