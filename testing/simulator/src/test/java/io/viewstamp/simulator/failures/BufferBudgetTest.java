package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.spi.Transport;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.server.budget.NodeBudget;
import io.viewstamp.server.budget.ResourceLimits;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.simulator.runtime.SimulatedClientRuntime;
import io.viewstamp.simulator.runtime.SimulatedNetwork;
import io.viewstamp.simulator.runtime.SimulatedProcess;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Clients whose buffered requests and responses together exceed a node's budget. */
class BufferBudgetTest extends ScriptedFailureTest {
    private static final int BUDGET_BYTES = 1 << 20;
    private static final String VALUE = "x".repeat(100_000);

    private NodeBudget budget;
    private int closedCount;

    @BeforeEach
    void startSmallCluster() {
        startCluster(new ResourceLimits(1L << 30, BUDGET_BYTES, BUDGET_BYTES, 1000));
        budget = cluster.getNode(primary).getBudget();
        client.put("key", VALUE);
    }

    /** Each connection requests the value 20 times, and reads nothing. */
    private void connectStalledReaders(int connectionCount) {
        long groupId = cluster.getStatus(primary, ScriptedClient.NAMESPACE).getGroupId();
        SimulatedProcess process = new SimulatedProcess(cluster.scheduler, "readers", new SplittableRandom(seed));
        SimulatedClientRuntime runtime = new SimulatedClientRuntime(process, cluster.network);
        List<Transport.Connection> connections = new ArrayList<>();
        while (connections.size() < connectionCount) {
            connections.add(runtime.connect(SimulatedNetwork.getAddress(primary), new Transport.Listener() {
                @Override
                public void onFrame(ByteBuffer frame) {}

                @Override
                public void onClosed(String reason) {
                    closedCount++;
                }
            }));
            connections
                    .getLast()
                    .send(Hello.newBuilder()
                            .setProtocolVersion(Limits.PROTOCOL_VERSION)
                            .build());
        }
        cluster.runForMillis(500);
        cluster.getNode(primary).pause(50);
        for (int requestId = 1; requestId <= 20; requestId++) {
            Request read = Request.newBuilder()
                    .setId(requestId)
                    .setGroupId(groupId)
                    .setRange(RangeRequest.newBuilder().setKey(ByteString.copyFromUtf8("key")))
                    .build();
            connections.forEach(connection -> connection.send(read));
        }
        cluster.runForMillis(20);
        process.pause(30 * Scheduler.SECOND);
    }

    @Test
    void stalledReadersStayWithinTheBudgetAndAreClosed() {
        Leadership leadership = client.becomeLeader();
        connectStalledReaders(50);
        long peakBytes = 0;
        for (int step = 0; step < 500; step++) {
            cluster.runForMillis(2);
            peakBytes = Math.max(
                    peakBytes,
                    budget.getSendBuffers().getUsed() + budget.getBuffers().getUsed());
        }
        assertThat(peakBytes).isBetween(BUDGET_BYTES * 3L / 4, 3L * BUDGET_BYTES);

        long startMillis = cluster.getNowMillis();
        assertThat(client.getValue("key")).isEqualTo(VALUE);
        assertThat(cluster.getNowMillis() - startMillis).isLessThan(10_000);
        cluster.runForMillis(35_000);
        assertThat(leadership.isLeader()).isTrue();
        assertThat(closedCount).isPositive();
        assertThat(budget.getSendBuffers().getUsed()).isZero();
        assertThat(budget.getBuffers().getUsed()).isZero();
    }

    @Test
    void largeRequestIsRefusedWhileSmallOnesPass() {
        List<ResourceBudget> buffers = cluster.getNodeNames().stream()
                .map(node -> cluster.getNode(node).getBudget().getBuffers())
                .toList();
        buffers.forEach(buffer -> buffer.acquire(BUDGET_BYTES));
        assertThatThrownBy(() -> client.await(
                        client.namespace.withTimeout(Duration.ofSeconds(2)).putAsync("large", VALUE.repeat(2))))
                .hasCauseInstanceOf(ViewstampException.class);
        client.put("small", "value");
        assertThat(client.getValue("large")).isNull();

        buffers.forEach(buffer -> buffer.release(BUDGET_BYTES));
        client.put("large", VALUE.repeat(2));
        assertThat(budget.getBuffers().getUsed()).isZero();
    }

    @Test
    void forwardedRequestIsChargedToThePrimary() {
        ScriptedClient remote = new ScriptedClient(cluster, "remote");
        remote.disconnectFrom(List.of(primary), 600_000);
        budget.getBuffers().acquire(BUDGET_BYTES);

        remote.put("small", "value");
        assertThatThrownBy(() -> remote.await(
                        remote.namespace.withTimeout(Duration.ofSeconds(2)).putAsync("large", VALUE)))
                .hasCauseInstanceOf(ViewstampException.class);
        budget.getBuffers().release(BUDGET_BYTES);
        remote.put("large", VALUE);
        assertThat(budget.getBuffers().getUsed()).isZero();
    }

    @Test
    void reopeningReleasesTheBuffersOfForwardedRequests() {
        ScriptedClient remote = new ScriptedClient(cluster, "remote");
        remote.disconnectFrom(List.of(primary), 600_000);
        remote.put("small", "value");
        backups.forEach(backup -> cluster.getNode(backup).stallDisk(500));
        cluster.getNode(primary).disk.scheduleFailure(0);

        CompletableFuture<Long> write = remote.namespace.putAsync("large", VALUE.repeat(5));
        for (int step = 0; budget.getBuffers().getUsed() == 0; step++) {
            assertThat(step).as("steps until the put is charged").isLessThan(100_000);
            cluster.scheduler.runFor(Scheduler.MILLISECOND / 100);
        }
        remote.await(write);
        cluster.runForMillis(30_000);

        assertThat(budget.getBuffers().getUsed()).isZero();
    }
}
