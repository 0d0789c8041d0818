package io.viewstamp.server.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.server.api.NodeObserver;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.server.budget.NodeBudget;
import io.viewstamp.server.budget.ResourceLimits;
import io.viewstamp.server.hosting.HostingContext;
import io.viewstamp.server.hosting.ReplicaLoop;
import io.viewstamp.server.runtime.EventLoop;
import io.viewstamp.server.runtime.NodeRuntime;
import io.viewstamp.server.serving.RouteTable;
import io.viewstamp.server.transport.Transport;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.codec.ClientResponse;
import io.viewstamp.statemachine.codec.GetBatch;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The node hosts no group, and its loops run only when the test says so. Admitted gets stay open until then. */
class GetDispatcherTest {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final List<ClientResponse> responses = new ArrayList<>();
    private final GetDispatcher dispatcher = createDispatcher();
    private long lastRequestId;

    private GetDispatcher createDispatcher() {
        EventLoop eventLoop = new EventLoop() {
            @Override
            public void execute(Runnable task) {
                tasks.add(task);
            }

            @Override
            public void schedule(long delayNanos, Runnable task) {
                // Only the timers of the request scheduler are that short.
                if (delayNanos < TimeUnit.MILLISECONDS.toNanos(10)) {
                    tasks.add(task);
                }
            }
        };
        NodeRuntime runtime = (NodeRuntime) Proxy.newProxyInstance(
                NodeRuntime.class.getClassLoader(),
                new Class<?>[] {NodeRuntime.class},
                (_, method, _) -> switch (method.getName()) {
                    case "getNanoTime" -> 0L;
                    case "createRandom" -> new SplittableRandom(1);
                    case "getReplicaLoops" -> List.of(eventLoop, eventLoop);
                    case "getControlLoop" -> eventLoop;
                    default -> null;
                });
        Transport transport = new Transport(
                new Transport.Settings("n1", "n1:1", FeatureLevel.CURRENT, null, null, 1, 1), runtime, null, error -> {
                    throw new AssertionError(error);
                });
        HostingContext context = new HostingContext(
                "n1",
                NodeOptions.DEFAULT,
                new NodeBudget("n1", ResourceLimits.UNLIMITED),
                null,
                NodeObserver.NONE,
                transport,
                null,
                null,
                new RouteTable(transport),
                null,
                null,
                null,
                null,
                null,
                null);
        List<ReplicaLoop> loops = transport.getReplicaLoops().stream()
                .map(loop -> new ReplicaLoop(loop, context))
                .toList();
        return new GetDispatcher(loops.getFirst(), loops, context);
    }

    private int countAdmittedGets(GetDispatcher.Client client) {
        int admittedCount = 0;
        int initialCount = responses.size();
        while (admittedCount < 100_000) {
            client.addGet(new ClientRequest.Get(++lastRequestId, 1, 0, new byte[1]), 1);
            if (responses.size() > initialCount) {
                assertThat(responses.removeLast().getFailureCode()).isEqualTo(FailureCode.OVERLOADED);
                break;
            }
            admittedCount++;
        }
        return admittedCount;
    }

    @Test
    void fullLoopAdmitsAnotherConnectionWithinItsShareAndFailuresFreeTheLimit() {
        int limit = NodeOptions.DEFAULT.maxOpenRequests();
        GetDispatcher.Client first = dispatcher.addClient(responses::add, () -> true, _ -> {}, (_, _) -> {});
        GetDispatcher.Client second = dispatcher.addClient(responses::add, () -> true, _ -> {}, (_, _) -> {});

        assertThat(countAdmittedGets(first)).isEqualTo(limit);
        assertThat(countAdmittedGets(second)).isEqualTo(limit / 2);
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }

        assertThat(responses)
                .hasSize(limit + limit / 2)
                .allMatch(response -> response.getFailureCode() == FailureCode.NOT_PRIMARY);
        assertThat(countAdmittedGets(first)).isEqualTo(limit);
    }

    @Test
    void waitingGetsOfAClosedConnectionFreeTheLimit() {
        int limit = NodeOptions.DEFAULT.maxOpenRequests();
        GetDispatcher.Client first = dispatcher.addClient(responses::add, () -> true, _ -> {}, (_, _) -> {});
        assertThat(countAdmittedGets(first)).isEqualTo(limit);

        first.close();
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }

        assertThat(countAdmittedGets(dispatcher.addClient(responses::add, () -> true, _ -> {}, (_, _) -> {})))
                .isEqualTo(limit);
    }

    @ParameterizedTest
    @CsvSource({"10, 20, 20", "20, 10, 20", "10, 0, 0", "0, 10, 0", "10, -1, -1"})
    void batchHasTheLongestTimeoutOfItsGets(int firstMillis, int secondMillis, int expectedMillis) {
        GetBatch batch = new GetBatch();
        batch.addGet(new ClientRequest.Get(1, 1, firstMillis, new byte[1]));
        batch.addGet(new ClientRequest.Get(2, 1, secondMillis, new byte[1]));

        assertThat(batch.timeoutMillis()).isEqualTo(expectedMillis);
    }
}
