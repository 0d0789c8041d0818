package io.viewstamp.server.admission;

import static io.viewstamp.server.admission.RequestScheduler.BURST_WEIGHT;
import static io.viewstamp.server.admission.RequestScheduler.MIN_BUDGET_WEIGHT;
import static io.viewstamp.server.admission.RequestScheduler.TARGET_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.codec.ClientRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The queues of one loop, with their {@link RequestScheduler}. */
class RequestQueueTest implements RequestQueue.Dispatcher<OpenRequest> {
    private final TestLoop loop = new TestLoop();
    private final RequestScheduler scheduler = new RequestScheduler(loop.loop);
    private final RequestLimit.GroupShare share = new RequestLimit(1 << 20, scheduler).createGroupShare();
    private final TestSource first = new TestSource(loop, share);
    private final TestSource second = new TestSource(loop, share);
    private final List<OpenRequest> dispatched = new ArrayList<>();
    private final RequestQueue<OpenRequest> queue = new RequestQueue<>(scheduler, this);

    /** The number of requests that the dispatcher accepts before it declines. */
    private int capacity = Integer.MAX_VALUE;

    private long millisPerDispatch;

    @Override
    public boolean tryDispatch(OpenRequest request) {
        loop.nowMillis += millisPerDispatch;
        return capacity-- > 0 && dispatched.add(request);
    }

    @Override
    public void refuse(OpenRequest request, Failure refusal) {
        request.refuse(refusal);
    }

    @Override
    public String describeBlockingCause() {
        return "the dispatcher is blocked";
    }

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

    /** Charges {@code nanosPerRequest} for each request of the last period, and returns the number in the next one. */
    private int runPeriod(long nanosPerRequest) {
        loop.cpuNanos += nanosPerRequest * dispatched.size();
        dispatched.clear();
        loop.startNextIteration();
        return dispatched.size();
    }

    @Test
    void backlogIsDispatchedInOrderAtOneBudgetPerIteration() {
        addRequests(first, 4 * BURST_WEIGHT, 1, 0);
        assertThat(dispatched).hasSize(BURST_WEIGHT);
        loop.startNextIteration();
        assertThat(dispatched).hasSize(3 * BURST_WEIGHT);
        loop.startNextIteration();
        assertThat(dispatched.stream().map(open -> open.request.id()))
                .hasSize(4 * BURST_WEIGHT)
                .isSorted();
        assertThat(queue.isEmpty()).isTrue();
        assertThat(loop.isIdle()).isTrue();
    }

    @Test
    void budgetFollowsTheCpuTimeOfTheRequestsAndIgnoresAPause() {
        addRequests(first, 100_000, 1, 0);
        assertThat(runPeriod(TARGET_NANOS / 200)).isEqualTo(200);

        loop.nowMillis += 3000;
        assertThat(runPeriod(TARGET_NANOS / 200)).isEqualTo(200);

        assertThat(runPeriod(TARGET_NANOS)).isEqualTo(MIN_BUDGET_WEIGHT);
        for (int period = 0; period < 50; period++) {
            runPeriod(TARGET_NANOS / 2000);
        }
        assertThat(dispatched).hasSizeBetween(1990, 2000);
    }

    @Test
    void shortPeriodWithFewRequestsBoundsTheFirstOneOfAnOverload() {
        addRequests(first, 50, 1, 0);
        loop.nowMillis += 5;
        runPeriod(TARGET_NANOS / 200);

        addRequests(second, 10_000, 1, 0);

        assertThat(dispatched).hasSizeBetween(200, 204);
    }

    @Test
    void thousandsOfClientsAndQueuesShareOneBudget() {
        Stream.generate(() -> new TestSource(loop, share))
                .limit(5000)
                .forEach(source -> new RequestQueue<>(scheduler, this).add(source.tryOpen(TestSource.createRead(), 1)));

        assertThat(dispatched).hasSize(BURST_WEIGHT);
        assertThat(runPeriod(TARGET_NANOS)).isEqualTo(MIN_BUDGET_WEIGHT);
    }

    @Test
    void expensiveDispatchEndsThePeriodWhateverItsWeight() {
        millisPerDispatch = TimeUnit.NANOSECONDS.toMillis(TARGET_NANOS) / 2;
        addRequests(first, 100, 1, 0);

        assertThat(dispatched).hasSize(2);
        assertThat(runPeriod(0)).isEqualTo(2);
    }

    @Test
    void queuesTakeTurnsWhateverTheirNumbersOfClients() {
        Stream.generate(() -> new TestSource(loop, share)).limit(1000).forEach(source -> addRequests(source, 10, 1, 0));
        RequestQueue<OpenRequest> otherQueue = new RequestQueue<>(scheduler, this);
        for (int index = 0; index < 10_000; index++) {
            otherQueue.add(second.tryOpen(TestSource.createRead(), 1));
        }

        assertThat(runPeriod(0)).isEqualTo(2 * sumDispatchedWeight(second));
    }

    @Test
    void callersShareABudgetByWeightWhateverTheirBacklogsAndSizes() {
        capacity = 0;
        addRequests(first, 5000, 1, 0);
        addRequests(second, 100, 4 * RequestQueue.TURN_WEIGHT, 0);
        capacity = Integer.MAX_VALUE;
        queue.resume();
        assertThat(List.of(first, second)).map(this::sumDispatchedWeight).containsOnly(BURST_WEIGHT / 2);
    }

    @Test
    void callerWithOneLargeRequestAtATimeGetsNoLargerShare() {
        int largeWeight = 16 * RequestQueue.TURN_WEIGHT;
        capacity = 0;
        addRequests(first, 5000, 1, 0);
        int addedWeight = 0;
        while (sumDispatchedWeight(first) < 2 * largeWeight) {
            capacity = 0;
            if (sumDispatchedWeight(second) == addedWeight) {
                addRequests(second, 1, largeWeight, 0);
                addedWeight += largeWeight;
            }
            loop.startNextIteration();
            capacity = 1;
            queue.resume();
        }
        assertThat(sumDispatchedWeight(second)).isLessThanOrEqualTo(3 * largeWeight);
    }

    @Test
    void smallRequestWaitsForAtMostOneOfHundredsOfLargeOnes() {
        capacity = 0;
        Stream.generate(() -> new TestSource(loop, share)).limit(500).forEach(source -> addRequests(source, 1, 500, 0));
        capacity = 3;
        queue.resume();
        runPeriod(0);

        capacity = 0;
        addRequests(first, 1, 1, 0);
        capacity = 2;
        queue.resume();
        loop.startNextIteration();

        assertThat(sumDispatchedWeight(first)).isOne();
    }

    @Test
    void largeRequestWaitsForAtMostOneRoundOfSmallOnes() {
        capacity = 0;
        Stream.generate(() -> new TestSource(loop, share)).limit(20).forEach(source -> addRequests(source, 1000, 1, 0));
        addRequests(first, 2, 100, 0);
        capacity = 20 * RequestQueue.TURN_WEIGHT + 2;
        queue.resume();

        assertThat(sumDispatchedWeight(first)).isEqualTo(200);
    }

    @Test
    void requestsOfMixedSizesKeepTheOrderOfTheirCaller() {
        capacity = 0;
        for (int index = 0; index < 20; index++) {
            addRequests(first, 1, index % 3 == 0 ? 2 * RequestQueue.TURN_WEIGHT : 1, 0);
        }
        capacity = Integer.MAX_VALUE;
        queue.resume();

        assertThat(dispatched.stream().map(open -> open.request.id()))
                .hasSize(20)
                .isSorted();
        assertThat(queue.isEmpty()).isTrue();
    }

    @Test
    void callerWithFewRequestsPassesTheBacklogOfAnotherInTheNextPeriod() {
        addRequests(first, 5000, 1, 0);
        addRequests(second, RequestQueue.TURN_WEIGHT, 1, 0);

        assertThat(runPeriod(TARGET_NANOS)).isEqualTo(MIN_BUDGET_WEIGHT);
        assertThat(sumDispatchedWeight(second)).isEqualTo(RequestQueue.TURN_WEIGHT);
    }

    @Test
    void callersTakeTurnsAlthoughTheDispatcherInterruptsEachTurn() {
        capacity = 0;
        addRequests(first, 1000, 1, 0);
        addRequests(second, 1000, 1, 0);
        for (int iteration = 0; iteration < RequestQueue.TURN_WEIGHT; iteration++) {
            loop.startNextIteration();
            capacity = 4;
            queue.resume();
        }
        assertThat(List.of(first, second)).map(this::sumDispatchedWeight).containsOnly(2 * RequestQueue.TURN_WEIGHT);
    }

    @Test
    void blockedQueueSchedulesNoTaskAndSkipsFinishedRequests() {
        capacity = 0;
        addRequests(first, 3, 1, 0);
        assertThat(loop.isIdle()).isTrue();
        first.caller.finish(first.caller.findRequest(2));
        capacity = Integer.MAX_VALUE;
        addRequests(first, 1, 1, 0);
        assertThat(dispatched).map(open -> open.request.id()).containsExactly(1L, 3L, 4L);
    }

    @Test
    void requestIsRefusedAfterAThirdOfItsTimeout() {
        capacity = 0;
        addRequests(first, 1, 1, 902);
        addRequests(first, 1, 1, 903);
        loop.nowMillis += 301;
        capacity = Integer.MAX_VALUE;
        queue.resume();
        loop.startNextIteration();
        assertThat(first.responses)
                .map(response -> response.getFailure().getCode())
                .containsExactly(FailureCode.OVERLOADED);
        assertThat(first.responses.getFirst().getFailure().getMessage()).isEqualTo("the dispatcher is blocked");
        assertThat(dispatched).map(open -> open.request.id()).containsExactly(2L);
        first.caller.send(Response.newBuilder().setId(2).build());
        assertThat(first.responses.getLast().getQueueDelayMillis()).isEqualTo(301);
    }

    @Test
    void requestWithAShortTimeoutWaitsForTwoThirdsOfIt() {
        addRequests(first, BURST_WEIGHT, 1, 0);
        addRequests(second, 1, 1, 149);
        addRequests(second, 1, 1, 150);
        loop.nowMillis += 100;

        assertThat(runPeriod(0)).isOne();
        assertThat(second.responses).map(Response::getId).containsExactly(1L);
    }

    @Test
    void refusedClientGoesFirstWhenItReturns() {
        addRequests(first, BURST_WEIGHT, 1, 0);
        addRequests(second, 1, 1, 1);
        loop.nowMillis += 1;
        runPeriod(0);
        assertThat(second.responses).hasSize(1);
        Stream.generate(() -> new TestSource(loop, share))
                .limit(10_000)
                .forEach(source -> addRequests(source, 1, 1, 0));

        addRequests(second, 1, 1, 0);
        runPeriod(0);

        assertThat(dispatched.getFirst().caller).isSameAs(second.caller);
    }

    @Test
    void staleCallOfAReturningClientCausesNoFurtherLongPause() {
        addRequests(first, 100_000, 1, 0);
        runPeriod(TARGET_NANOS / 100);
        drawRetryDelays(10_000);

        for (int count = 0; count < 3; count++) {
            addRequests(second, 1, 1, 1);
            loop.nowMillis += 1;
            runPeriod(TARGET_NANOS / 100);
        }

        assertThat(second.responses)
                .map(response -> response.getFailure().getRetryDelayMillis() == 20)
                .containsExactly(false, true, true);
    }

    @Test
    void requestThatWasLateInItsSocketIsRefusedWithoutATurn() {
        addRequests(first, 10_000, 1, 0);

        Request read = TestSource.createRead().setId(1).setTimeoutMillis(900).build();
        queue.add(second.caller.tryOpen(ClientRequest.fromMessage(read), 1, -TimeUnit.MILLISECONDS.toNanos(301)));

        assertThat(second.responses).hasSize(1);
    }

    @Test
    void loopThatIsBehindItsSocketsServesItsOwnControlPlane() {
        addRequests(first, 10_000, 1, 0);
        runPeriod(TARGET_NANOS / 100);
        loop.unreadNanos = RequestScheduler.MAX_UNREAD_NANOS + 1;
        second.node = true;

        addRequests(second, 1, 1, 0);
        loop.unreadNanos = 0;
        runPeriod(0);

        assertThat(sumDispatchedWeight(second)).isOne();
    }

    @Test
    void saturatedLoopThatIsBehindItsSocketsRefusesNewRequests() {
        addRequests(first, 10_000, 1, 0);
        runPeriod(TARGET_NANOS / 100);
        loop.unreadNanos = RequestScheduler.MAX_UNREAD_NANOS;
        addRequests(first, 1, 1, 0);
        loop.unreadNanos++;
        addRequests(first, 1, 1, 0);

        assertThat(first.responses).map(Response::getId).containsExactly(10_002L);
    }

    @Test
    void firstPeriodOfAnOverloadRefusesRequestsUnlessTheProcessWasPaused() {
        addRequests(first, 10_000, 1, 0);
        loop.unreadNanos = 2 * RequestScheduler.MAX_UNREAD_NANOS;
        addRequests(first, 1, 1, 0);
        loop.cpuNanos += loop.unreadNanos;
        addRequests(first, 1, 1, 0);

        assertThat(first.responses).map(Response::getId).containsExactly(10_002L);
    }

    @Test
    void periodLastsUntilTheSocketsThatWereReadableAtItsStartAreRead() {
        addRequests(first, 10_000, 1, 0);
        loop.nowMillis += 30;
        loop.unreadNanos = TimeUnit.MILLISECONDS.toNanos(31);
        assertThat(runPeriod(0)).isZero();

        loop.unreadNanos = TimeUnit.MILLISECONDS.toNanos(29);
        assertThat(runPeriod(0)).isPositive();
    }

    @Test
    void saturatedLoopRefusesOnArrivalOnlyTheClientWhoseBacklogExceedsAThirdOfTheTimeout() {
        addRequests(first, 10_000, 1, 0);
        runPeriod(TARGET_NANOS / 100);

        addRequests(first, 1, 1, 1000);
        addRequests(first, 1, 1, 10_000);
        addRequests(second, 100, 1, 1000);

        assertThat(first.responses).map(Response::getId).containsExactly(10_001L);
        assertThat(second.responses).isEmpty();
    }

    @Test
    void streamsSeeASaturatedLoopOnlyWhileALastingBacklogExists() {
        DeliveryWindow window = new DeliveryWindow(loop.loop, List.of(loop.loop), scheduler);
        addRequests(first, 10_000, 1, 0);
        assertThat(window.isLoopSaturated()).isFalse();

        int dispatchedCount = runPeriod(TARGET_NANOS / 100);
        assertThat(window.isLoopSaturated()).isTrue();

        while (dispatchedCount > 0) {
            dispatchedCount = runPeriod(TARGET_NANOS / 100);
        }
        assertThat(window.isLoopSaturated()).isFalse();
    }

    @Test
    void retryDelaysSpreadOverATimeThatGrowsWithEachRefusalAndThenFalls() {
        addRequests(first, BURST_WEIGHT + 1, 1, 0);
        runPeriod(TARGET_NANOS / 100);

        assertThat(drawRetryDelays(20)).containsOnly(20);
        assertThat(drawRetryDelays(10_000))
                .allMatch(delayMillis -> delayMillis >= 20 && delayMillis <= 2000)
                .contains(100, 1000, 1900);
        loop.nowMillis += 1900;
        assertThat(drawRetryDelays(20)).allMatch(delayMillis -> delayMillis <= 120);
    }

    @Test
    void refusalsOfLargeRequestsDoNotLengthenTheRetryDelayOfSmallOnes() {
        addRequests(first, BURST_WEIGHT + 1, 1, 0);
        runPeriod(TARGET_NANOS / 100);
        for (int count = 0; count < 100; count++) {
            var _ = share.createRefusal(500);
        }

        assertThat(share.createRefusal(500).getRetryDelayMillis()).isGreaterThan(600);
        assertThat(drawRetryDelays(20)).containsOnly(20);
    }

    private List<Integer> drawRetryDelays(int count) {
        return Stream.generate(() -> share.createRefusal(1).getRetryDelayMillis())
                .limit(count)
                .toList();
    }
}
