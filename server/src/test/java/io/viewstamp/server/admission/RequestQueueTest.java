package io.viewstamp.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RequestQueueTest {
    private static final int QUANTUM_WEIGHT = 512;

    private final TestLoop loop = new TestLoop();
    private final RequestLimit.GroupShare share = new RequestLimit(1 << 20).createGroupShare();
    private final TestSource first = new TestSource(loop, share);
    private final TestSource second = new TestSource(loop, share);
    private final List<OpenRequest> dispatched = new ArrayList<>();
    private boolean blocked;
    private final RequestQueue queue = new RequestQueue(
            loop.loop, request -> !blocked && dispatched.add(request), () -> "the dispatcher is blocked");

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
    void forwardedRenewalsAreNotLimitedToAQuantum() {
        first.forwardingMember = true;
        for (int index = 0; index < 3 * QUANTUM_WEIGHT; index++) {
            queue.add(
                    first.tryOpen(Request.newBuilder().setRenewSessions(RenewSessionsRequest.getDefaultInstance()), 1));
        }
        assertThat(dispatched).hasSize(3 * QUANTUM_WEIGHT);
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
    void callersTakeTurnsAlthoughTheDispatcherInterruptsEachTurn() {
        int[] capacity = {0};
        RequestQueue slowQueue = new RequestQueue(
                loop.loop, request -> capacity[0]-- > 0 && dispatched.add(request), () -> "no capacity");
        for (TestSource source : List.of(first, second)) {
            for (int index = 0; index < 1000; index++) {
                slowQueue.add(source.tryOpen(TestSource.createRead(), 1));
            }
        }
        for (int iteration = 0; iteration < RequestQueue.TURN_WEIGHT; iteration++) {
            loop.startNextIteration();
            capacity[0] = 4;
            slowQueue.drain();
        }
        assertThat(List.of(first, second)).map(this::sumDispatchedWeight).containsOnly(2 * RequestQueue.TURN_WEIGHT);
    }

    @Test
    void sharedNodeLimitsTheWeightInFlightUntilAResponseOrATimeout() {
        RequestQueue sharedQueue = new RequestQueue(loop.loop, dispatched::add, () -> "never blocked", _ -> true);
        for (int index = 0; index < 5; index++) {
            sharedQueue.add(first.tryOpen(TestSource.createRead(), InFlightLimit.MAX_WEIGHT));
            loop.startNextIteration();
        }
        assertThat(dispatched).hasSize(1);
        assertThat(loop.isIdle()).isTrue();

        first.caller.finish(dispatched.getFirst());
        loop.startNextIteration();
        assertThat(dispatched).hasSize(2);

        sharedQueue.add(second.tryOpen(TestSource.createRead(), 1));
        assertThat(sumDispatchedWeight(second)).isOne();

        loop.nowMillis += TimeUnit.NANOSECONDS.toMillis(InFlightLimit.MAX_BLOCKING_NANOS);
        loop.startNextIteration();
        sharedQueue.drain();
        assertThat(sumDispatchedWeight(first)).isEqualTo(3 * InFlightLimit.MAX_WEIGHT);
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
        assertThat(first.responses.getFirst().getFailure().getMessage()).isEqualTo("the dispatcher is blocked");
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
