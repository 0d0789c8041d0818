package io.viewstamp.statemachine.serving;

import static io.viewstamp.statemachine.Requests.joinShardSet;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.read;
import static io.viewstamp.statemachine.Requests.selectRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.GetShardSetRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Write;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ScanSchedulingTest {
    private static final int KEY_COUNT = 100;

    private final TestGroup group =
            TestGroup.createActive(new NamespaceOptions(1 << 20, 300_000, 10, 10_000, 100_000, 4), 0);
    private final TestCaller busyCaller = new TestCaller();

    @BeforeEach
    void createKeys() {
        for (int index = 0; index < KEY_COUNT; index++) {
            group.execute(put("k" + index, "v"));
        }
    }

    private void sendScans(Caller caller, int timeoutMillis) {
        for (int requestId = 1; requestId <= 50; requestId++) {
            group.primary.handle(
                    read(selectRange("k", "l"))
                            .setId(requestId)
                            .setTimeoutMillis(timeoutMillis)
                            .build(),
                    caller);
        }
    }

    @Test
    void scanPassesTheBacklogOfAnotherCaller() {
        sendScans(busyCaller, 0);
        TestCaller other = group.send(read(selectRange("k", "l").setLimit(1)));
        other.onSend = () -> assertThat(busyCaller.responses.size()).isLessThanOrEqualTo(1);

        group.runUntilIdle();

        assertThat(other.getOnlyResponse().getRange().getKeyValuesCount()).isOne();
        assertThat(busyCaller.responses)
                .hasSize(50)
                .allMatch(response -> response.getRange().getKeyValuesCount() == KEY_COUNT);
    }

    @Test
    void getsAndPutsPassTheLongScansOfManyCallers() {
        group.execute(joinShardSet("set", 1, group.openSession(60_000)));
        int[] scanCount = {0};
        group.workNanos = () -> TimeUnit.MILLISECONDS.toNanos(10L * scanCount[0]);
        List<Integer> precedingScanCounts = new ArrayList<>();
        for (int index = 0; index < 50; index++) {
            group.send(Request.newBuilder()
                                    .setGetShardSet(
                                            GetShardSetRequest.newBuilder().setShardSet("set")))
                            .onSend =
                    () -> scanCount[0]++;
        }
        group.send(read(selectRange("k0", ""))).onSend = () -> precedingScanCounts.add(scanCount[0]);
        group.send(Request.newBuilder().setWrite(Write.newBuilder().setCommand(put("k0", "w")))).onSend =
                () -> precedingScanCounts.add(scanCount[0]);

        group.runUntilIdle();

        assertThat(scanCount[0]).isEqualTo(50);
        assertThat(precedingScanCounts).hasSize(2).allMatch(count -> count <= 1);
    }

    @Test
    void infoOfManyShardSetsIsRefusedOnceItsCallerIsNotWritable() {
        long sessionId = group.openSession(60_000);
        for (int index = 0; index < 100; index++) {
            group.execute(joinShardSet("set" + index, 1, sessionId));
        }
        busyCaller.responseLimit = 1;
        for (int index = 0; index < 3; index++) {
            group.send(Request.newBuilder().setGetNamespaceInfo(Empty.getDefaultInstance()), busyCaller);
        }

        group.runUntilIdle();

        assertThat(busyCaller.responses.getFirst().getGetNamespaceInfo().getShardSetsCount())
                .isEqualTo(100);
        assertThat(busyCaller.responses.subList(1, 3))
                .map(response -> response.getFailure().getCode())
                .containsOnly(FailureCode.OVERLOADED);
    }

    @Test
    void scansEndAtTheirTimeout() {
        sendScans(busyCaller, 1_000);
        group.runConfirmations();
        group.nowMillis += 1_001;

        group.runUntilIdle();

        assertThat(busyCaller.responses)
                .hasSize(50)
                .map(response -> response.getFailure().getCode())
                .containsOnly(FailureCode.OVERLOADED);
    }

    @Test
    void scansOfAClosedConnectionAreNotExecuted() {
        sendScans(
                new Caller() {
                    @Override
                    public void send(Response response) {
                        busyCaller.send(response);
                    }

                    @Override
                    public boolean isRequestOpen(long requestId) {
                        return false;
                    }

                    @Override
                    public boolean isWritable() {
                        return true;
                    }

                    @Override
                    public boolean isNode() {
                        return false;
                    }
                },
                0);

        group.runUntilIdle();

        assertThat(busyCaller.responses).hasSize(50).map(Response::hasRange).containsOnly(false);
    }
}
