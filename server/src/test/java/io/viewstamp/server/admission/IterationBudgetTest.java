package io.viewstamp.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Failure;
import io.viewstamp.statemachine.codec.ClientRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IterationBudgetTest {
    private static final int INITIAL_WEIGHT = 2048;
    private static final int MIN_WEIGHT = 32;
    private static final int MAX_WAITING_WEIGHT = 20_000;

    private final TestLoop loop = new TestLoop();
    private final IterationBudget budget = new IterationBudget(loop.loop, MAX_WAITING_WEIGHT);
    private final Client first = new Client();
    private final Client second = new Client();

    private final class Client implements IterationBudget.Listener {
        final IterationBudget.Connection connection = budget.addConnection(this);
        final List<ClientRequest> dispatched = new ArrayList<>();
        final List<Failure> refusals = new ArrayList<>();
        private long lastRequestId;

        void sendGets(int count, long groupId, int timeoutMillis) {
            for (int index = 0; index < count; index++) {
                ClientRequest get = new ClientRequest.Get(++lastRequestId, groupId, timeoutMillis, new byte[1]);
                if (connection.tryAdmit(get, 1)) {
                    dispatched.add(get);
                }
            }
        }

        @Override
        public void dispatchRequest(ClientRequest request, int weight, long waitNanos) {
            dispatched.add(request);
        }

        @Override
        public void refuseRequest(ClientRequest request, Failure refusal) {
            refusals.add(refusal);
        }
    }

    /** Ends the iteration after {@code durationMillis}, and returns the calls of {@code client} that it then dispatches. */
    private int finishIteration(long durationMillis, Client client) {
        int initialCount = client.dispatched.size();
        loop.nowMillis += durationMillis;
        loop.startNextIteration();
        return client.dispatched.size() - initialCount;
    }

    @Test
    void budgetFallsWithALongIterationAndDoublesWithEachShortOne() {
        first.sendGets(10_000, 1, 0);
        assertThat(first.dispatched).hasSize(INITIAL_WEIGHT);

        assertThat(finishIteration(320, first)).isEqualTo(INITIAL_WEIGHT / 8);
        assertThat(finishIteration(40, first)).isEqualTo(INITIAL_WEIGHT / 8);
        assertThat(finishIteration(1, first)).isEqualTo(INITIAL_WEIGHT / 4);
        for (int iteration = 0; iteration < 4; iteration++) {
            finishIteration(1, first);
        }

        assertThat(first.dispatched.stream().map(ClientRequest::id))
                .hasSize(10_000)
                .isSorted();
        assertThat(first.refusals).isEmpty();
        assertThat(loop.isIdle()).isTrue();
    }

    @Test
    void shortIterationWithFewCallsBoundsTheFirstOneOfAnOverload() {
        first.sendGets(50, 1, 0);
        finishIteration(20, first);

        second.sendGets(10_000, 1, 0);

        assertThat(second.dispatched).hasSize(100);
    }

    @Test
    void connectionsAndTheirGroupsTakeTurns() {
        first.sendGets(10_000, 1, 0);
        first.sendGets(4, 2, 0);
        second.sendGets(8, 1, 0);

        assertThat(finishIteration(10_000, first)).isEqualTo(MIN_WEIGHT - 8);

        assertThat(second.dispatched).hasSize(8);
        assertThat(first.dispatched)
                .filteredOn(request -> request.groupId() == 2)
                .hasSize(4);
    }

    @Test
    void budgetCoversOneCallForEachConnectionThatWasRead() {
        first.sendGets(10_000, 1, 0);
        List<Client> others = Stream.generate(Client::new).limit(199).toList();
        others.forEach(other -> other.sendGets(1, 1, 0));

        finishIteration(10_000, first);

        assertThat(others).filteredOn(other -> !other.dispatched.isEmpty()).hasSize(200 - 8);
    }

    @Test
    void callIsRefusedAfterAThirdOfItsTimeout() {
        first.sendGets(INITIAL_WEIGHT, 1, 0);
        second.sendGets(1, 1, 299);
        second.sendGets(1, 1, 301);

        assertThat(finishIteration(100, second)).isOne();
        assertThat(second.refusals)
                .singleElement()
                .satisfies(refusal -> assertThat(refusal.getMessage()).contains("timeout_millis=299"));
    }

    @Test
    void fullBacklogRefusesOnlyItsOwnConnectionAndEndsWithIt() {
        first.sendGets(INITIAL_WEIGHT + MAX_WAITING_WEIGHT + 1, 1, 0);
        second.sendGets(1, 1, 0);
        assertThat(first.refusals).hasSize(1);

        first.connection.close();
        assertThat(finishIteration(1, first)).isZero();
        assertThat(second.dispatched).hasSize(1);

        second.sendGets(MAX_WAITING_WEIGHT, 1, 0);
        assertThat(second.refusals).isEmpty();
    }
}
