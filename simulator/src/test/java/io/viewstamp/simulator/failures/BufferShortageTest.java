package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.KeyRange;
import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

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
}
