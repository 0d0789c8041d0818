package io.viewstamp.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.WatchRequest;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestLimitTest {
    private static final int MAX_WEIGHT = 1000;

    private final TestLoop loop = new TestLoop();
    private final RequestLimit limit = loop.createLimit(MAX_WEIGHT);
    private final RequestLimit.GroupShare busyGroup = limit.createGroupShare();
    private final RequestLimit.GroupShare quietGroup = limit.createGroupShare();
    private final Request.Builder read = TestSource.createRead();
    private final Request.Builder renewal =
            Request.newBuilder().setRenewSessions(RenewSessionsRequest.getDefaultInstance());

    private static int openUntilRefused(TestSource source, Request.Builder request) {
        int openedCount = 0;
        while (source.tryOpen(request, 1) != null) {
            openedCount++;
        }
        assertThat(source.responses.getLast().getFailure().getCode()).isEqualTo(FailureCode.OVERLOADED);
        return openedCount;
    }

    private int openFromManyCallers(RequestLimit.GroupShare group, Request.Builder request) {
        return Stream.generate(() -> new TestSource(loop, group))
                .limit(5 * MAX_WEIGHT)
                .mapToInt(source -> openUntilRefused(source, request))
                .sum();
    }

    @Test
    void deepPipelineLeavesAnEqualShareToAnotherCallerOfItsGroup() {
        assertThat(openUntilRefused(new TestSource(loop, busyGroup), read)).isEqualTo(MAX_WEIGHT);
        assertThat(openUntilRefused(new TestSource(loop, busyGroup), read)).isEqualTo(MAX_WEIGHT / 2);
    }

    @Test
    void groupWithManyCallersLeavesCapacityForAnotherGroup() {
        assertThat(openFromManyCallers(busyGroup, read)).isEqualTo(3 * MAX_WEIGHT);
        assertThat(openUntilRefused(new TestSource(loop, quietGroup), read)).isGreaterThan(MAX_WEIGHT / 5);
    }

    @Test
    void callersWithOneLargeRequestEachLeaveCapacityForSmallRequests() {
        long openedCount = Stream.generate(() -> new TestSource(loop, busyGroup))
                .limit(500)
                .filter(source -> source.tryOpen(read, MAX_WEIGHT / 10) != null)
                .count();

        assertThat(openedCount).isEqualTo(20);
        assertThat(openFromManyCallers(busyGroup, read)).isEqualTo(MAX_WEIGHT);
    }

    @Test
    void groupWithinItsShareIsNotLimitedPerCaller() {
        openUntilRefused(new TestSource(loop, busyGroup), read);
        for (int index = 0; index < 100; index++) {
            new TestSource(loop, quietGroup).tryOpen(read, 1);
        }
        assertThat(openUntilRefused(new TestSource(loop, quietGroup), read))
                .isGreaterThanOrEqualTo(MAX_WEIGHT / 4 - 100);
    }

    @Test
    void fullLoopRefusesOnlyTheRenewalsOfACallerThatFloodsIt() {
        int readCount = openFromManyCallers(busyGroup, read);
        for (int index = 0; index < MAX_WEIGHT; index++) {
            readCount += openUntilRefused(new TestSource(loop, limit.createGroupShare()), read);
        }
        assertThat(openUntilRefused(new TestSource(loop, busyGroup), renewal))
                .isEqualTo(MAX_WEIGHT / 2)
                .isEqualTo(4 * MAX_WEIGHT - readCount);
        assertThat(openFromManyCallers(busyGroup, renewal))
                .isEqualTo(5 * MAX_WEIGHT * RequestLimit.GUARANTEED_PRIORITY_WEIGHT);
    }

    @Test
    void forwardedRequestsDisplaceNoRenewal() {
        List<TestSource> backups = List.of(new TestSource(loop, busyGroup), new TestSource(loop, busyGroup));
        for (TestSource backup : backups) {
            backup.forwardingMember = true;
            openUntilRefused(backup, read);
        }
        assertThat(backups.getFirst().tryOpen(renewal, 1)).isNotNull();
        assertThat(new TestSource(loop, quietGroup).tryOpen(renewal, 1)).isNotNull();
    }

    @Test
    void responsesAndEstablishedStreamsReleaseTheirWeightOnce() {
        TestSource source = new TestSource(loop, busyGroup);
        source.tryOpen(read, 300);
        OpenRequest stream = source.tryOpen(Request.newBuilder().setWatch(WatchRequest.getDefaultInstance()), 300);
        for (long requestId : new long[] {1, 1, 2, 2}) {
            source.caller.send(Response.newBuilder().setId(requestId).build());
        }
        source.caller.finish(stream);
        assertThat(source.responses).map(Response::getId).containsExactly(1L, 2L, 2L);
        assertThat(openUntilRefused(source, read)).isEqualTo(MAX_WEIGHT);
    }
}
