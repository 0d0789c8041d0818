package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.spi.Transport;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.server.budget.ResourceLimits;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.simulator.runtime.SimulatedClientRuntime;
import io.viewstamp.simulator.runtime.SimulatedNetwork;
import io.viewstamp.simulator.runtime.SimulatedProcess;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams whose send window shrinks and grows, because other clients fill the buffers for short periods. */
class BufferShortageTest extends ScriptedFailureTest {
    /** The first watch fills the small window, and the response to the put enlarges it before any credit arrives. */
    @Test
    void watchesContinueAsSoonAsAShortageEnds() {
        startCluster();
        long revision = client.put("key", "v".repeat(500_000));
        client.disconnectFrom(backups, 600_000);
        ResourceBudget buffers = cluster.getNode(primary).getBudget().getBuffers();
        long shortageBytes = buffers.getLimit() / 5 * 4;
        buffers.acquire(shortageBytes);
        cluster.getNodeNames().forEach(node -> cluster.getNode(node).stallDisk(100));
        cluster.getNode(primary).pause(20);
        List<Long> eventRevisions = new ArrayList<>();
        client.startCalls(
                2,
                0,
                _ -> client.namespace.watchAsync(
                        KeyRange.prefix("key"), revision, event -> eventRevisions.add(event.revision())));
        CompletableFuture<Long> put = client.namespace.putAsync("other", "");
        cluster.runForMillis(10);
        client.process.pause(150 * Scheduler.MILLISECOND);
        cluster.runForMillis(50);

        buffers.release(shortageBytes);
        client.await(put);
        cluster.runForMillis(100);

        assertThat(eventRevisions).containsExactly(revision, revision);
    }

    @Test
    void watchContinuesAsSoonAsExhaustedBuffersAreFree() {
        startCluster();
        long revision = client.put("key", "value");
        List<ResourceBudget> budgets = cluster.getNodeNames().stream()
                .map(node -> cluster.getNode(node).getBudget().getBuffers())
                .toList();
        long excessBytes = 2 * budgets.getFirst().getLimit();
        // Two rounds within one second, so the periodic pass over all streams can end at most one of them.
        for (int round = 0; round < 2; round++) {
            List<Long> eventRevisions = new ArrayList<>();
            budgets.forEach(buffers -> buffers.acquire(excessBytes));
            client.startCalls(
                    1,
                    0,
                    _ -> client.namespace.watchAsync(
                            KeyRange.prefix("key"), revision, event -> eventRevisions.add(event.revision())));
            cluster.runForMillis(100);
            assertThat(eventRevisions).isEmpty();

            budgets.forEach(buffers -> buffers.release(excessBytes));
            cluster.runForMillis(100);

            assertThat(eventRevisions).containsExactly(revision);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void streamsOfManyPausedClientsCatchUpWithinTheBudget(boolean observesShards) {
        int budgetBytes = 1 << 20;
        startCluster(new ResourceLimits(1L << 30, budgetBytes, budgetBytes, 1000));
        List<Long> revisions = IntStream.range(0, 60)
                .mapToObj(index -> client.put("key" + index + "/", "v".repeat(200_000)))
                .toList();
        long sessionId = client.await(client.namespace.openSessionAsync(Duration.ofSeconds(60)))
                .getId();
        client.await(client.namespace
                .getRaw()
                .execute(Command.newBuilder()
                        .setJoinShardSet(JoinShardSetRequest.newBuilder()
                                .setShardSet("set")
                                .setShardCount(200)
                                .setValue(ByteString.copyFrom(new byte[1000]))
                                .setSession(SessionRef.newBuilder().setSessionId(sessionId)))
                        .build()));
        cluster.runForMillis(10_000);
        long groupId = cluster.getStatus(primary, ScriptedClient.NAMESPACE).getGroupId();
        SimulatedProcess process = new SimulatedProcess(cluster.scheduler, "readers", new SplittableRandom(seed));
        SimulatedClientRuntime runtime = new SimulatedClientRuntime(process, cluster.network);
        Set<Integer> finishedIndexes = new HashSet<>();
        List<Transport.Connection> connections = IntStream.range(0, revisions.size())
                .mapToObj(index -> runtime.connect(SimulatedNetwork.getAddress(primary), new Transport.Listener() {
                    @Override
                    public void onFrame(ByteBuffer frame) {
                        if (frame.remaining() >= 200_000) {
                            finishedIndexes.add(index);
                        }
                    }

                    @Override
                    public void onClosed(String reason) {
                        finishedIndexes.add(index);
                    }
                }))
                .toList();
        connections.forEach(connection -> connection.send(
                Hello.newBuilder().setProtocolVersion(Limits.PROTOCOL_VERSION).build()));
        cluster.runForMillis(500);

        for (int index = 0; index < connections.size(); index++) {
            Request.Builder request = Request.newBuilder().setId(1).setGroupId(groupId);
            if (observesShards) {
                request.getObserveShardSetBuilder().setShardSet("set");
            } else {
                request.getWatchBuilder()
                        .setKey(ByteString.copyFromUtf8("key" + index + "/"))
                        .setStartRevision(revisions.get(index));
            }
            connections.get(index).send(request.build());
        }
        cluster.getNode(primary).pause(50);
        cluster.runForMillis(20);
        process.pause(Scheduler.SECOND);
        long peakBytes = 0;
        for (int step = 0; step < 500; step++) {
            cluster.runForMillis(2);
            peakBytes = Math.max(
                    peakBytes, cluster.getNode(primary).getBudget().getBuffers().getUsed());
        }

        assertThat(peakBytes).isBetween(budgetBytes / 2L, 4L * budgetBytes);
        cluster.waitUntil("each stream has caught up or ended", () -> finishedIndexes.size() == connections.size());
    }
}
