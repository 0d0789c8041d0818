package io.viewstamp.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestQueueTest {
    private static final int QUANTUM_WEIGHT = 512;

    private final TestLoop loop = new TestLoop();
    private final RequestLimit.GroupShare share = new RequestLimit(1 << 20).createGroupShare();
    private final TestSource first = new TestSource(loop, share);
    private final TestSource second = new TestSource(loop, share);
    private final List<OpenRequest> dispatched = new ArrayList<>();
    private boolean blocked;
    private final RequestQueue queue = new RequestQueue(loop.loop, request -> !blocked && dispatched.add(request));

    private void addRequests(TestSource source, int count, int weight, int timeoutMillis) {
        for (int index = 0; index < count; index++) {
            queue.add(source.tryOpen(TestSource.createRead().setTimeoutMillis(timeoutMillis), weight));
        }
    }

    private int sumDispatchedWeight(TestSource source) {
        return dispatched.stream()
                .filter(request -> request.caller.equals(source.caller))
                .mapToInt(request -> request.weight)
                .sum();
    }

    @Test
    void backlogIsDispatchedInOrderAtOneQuantumPerIteration() {
        addRequests(first, 1500, 1, 0);
        assertThat(dispatched).hasSize(RequestQueue.FREE_WEIGHT + QUANTUM_WEIGHT);
        loop.startNextIteration();
        assertThat(dispatched).hasSize(RequestQueue.FREE_WEIGHT + 2 * QUANTUM_WEIGHT);
        loop.startNextIteration();
        assertThat(dispatched.stream().map(open -> open.request.id()))
                .hasSize(1500)
                .isSorted();
        assertThat(queue.isEmpty()).isTrue();
        assertThat(loop.isIdle()).isTrue();
    }

    @Test
    void callerWithFewRequestsPassesTheBacklogOfAnother() {
        addRequests(first, 5000, 1, 0);
        addRequests(second, RequestQueue.FREE_WEIGHT + 1, 1, 0);
        assertThat(sumDispatchedWeight(second)).isEqualTo(RequestQueue.FREE_WEIGHT);
    }

    @Test
    void callersShareAQuantumByWeightWhateverTheirBacklogs() {
        blocked = true;
        addRequests(first, 5000, 1, 0);
        addRequests(second, 100, 4, 0);
        loop.startNextIteration();
        blocked = false;
        queue.drain();
        assertThat(List.of(first, second)).map(this::sumDispatchedWeight).containsOnly(QUANTUM_WEIGHT / 2);
    }

    @Test
    void blockedQueueSchedulesNoTaskAndSkipsFinishedRequests() {
        blocked = true;
        addRequests(first, 3, 1, 0);
        assertThat(loop.isIdle()).isTrue();
        first.caller.finish(first.caller.findRequest(2));
        blocked = false;
        addRequests(first, 1, 1, 0);
        assertThat(dispatched).map(open -> open.request.id()).containsExactly(1L, 3L, 4L);
    }

    @Test
    void requestIsRefusedOnceItsTimeoutHasPassed() {
        blocked = true;
        addRequests(first, 1, 1, 100);
        addRequests(first, 1, 1, 101);
        loop.nowMillis += 101;
        blocked = false;
        queue.drain();
        assertThat(first.responses)
                .map(response -> response.getFailure().getCode())
                .containsExactly(FailureCode.OVERLOADED);
        assertThat(dispatched).map(open -> open.request.id()).containsExactly(2L);
        first.caller.send(Response.newBuilder().setId(2).build());
        assertThat(first.responses.getLast().getQueueDelayMillis()).isEqualTo(101);
    }

    @Test
    void requestIsRefusedOnArrivalOnlyBehindAnOldBacklogOfItsOwnCaller() {
        addRequests(first, 5000, 1, 0);
        loop.nowMillis += 51;
        addRequests(first, 1, 1, 100);
        addRequests(first, 1, 1, 102);
        addRequests(second, 10, 1, 100);
        assertThat(first.responses).map(Response::getId).containsExactly(5001L);
        assertThat(second.responses).isEmpty();
    }
}
