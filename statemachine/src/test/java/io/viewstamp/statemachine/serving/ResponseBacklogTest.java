package io.viewstamp.statemachine.serving;

import static io.viewstamp.statemachine.Requests.joinShardSet;
import static io.viewstamp.statemachine.Requests.putEphemeral;
import static io.viewstamp.statemachine.Requests.read;
import static io.viewstamp.statemachine.Requests.selectRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.GetShardSetRequest;
import io.viewstamp.protocol.ListSessionsRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestGroup;
import io.viewstamp.statemachine.codec.ClientResponse;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What bounds the memory of the responses to a client that does not read. */
class ResponseBacklogTest {
    private static final int ELEMENT_COUNT = 200;

    private final TestGroup group = TestGroup.createActive();

    static Stream<Request.Builder> listLargeReads() {
        TxnRequest txn = TxnRequest.newBuilder()
                .addSuccess(TxnOperation.newBuilder().setRange(selectRange("k", "l")))
                .build();
        return Stream.of(
                read(selectRange("k", "l")),
                Request.newBuilder().setReadTxn(txn),
                Request.newBuilder()
                        .setReadTxn(TxnRequest.newBuilder()
                                .addSuccess(TxnOperation.newBuilder().setTxn(txn))),
                Request.newBuilder().setListSessions(ListSessionsRequest.getDefaultInstance()),
                Request.newBuilder()
                        .setGetShardSet(GetShardSetRequest.newBuilder().setShardSet("set")));
    }

    @BeforeEach
    void createElements() {
        for (int index = 0; index < ELEMENT_COUNT; index++) {
            group.execute(putEphemeral("k" + index, "", group.openSession(60_000)));
        }
        group.execute(joinShardSet("set", ELEMENT_COUNT, group.openSession(60_000)));
    }

    @ParameterizedTest
    @MethodSource("listLargeReads")
    void largeReadIsRefusedWhileItsCallerIsNotWritable(Request.Builder request) {
        TestCaller caller = group.send(request);
        caller.responseLimit = 0;
        group.runUntilIdle();
        assertThat(caller.getFailureCode()).isEqualTo(FailureCode.OVERLOADED);
    }

    @ParameterizedTest
    @MethodSource("listLargeReads")
    void resultCanBeWithdrawnAndCountsItsElements(Request.Builder request) {
        ClientResponse response = ClientResponse.fromMessage(group.call(request));
        assertThat(response.isRead()).isTrue();
        assertThat(response.countElements()).isBetween(ELEMENT_COUNT, 3 * ELEMENT_COUNT);
    }
}
