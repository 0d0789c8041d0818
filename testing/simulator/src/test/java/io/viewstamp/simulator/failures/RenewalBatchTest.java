package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Leadership;
import io.viewstamp.simulator.control.Requests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RenewalBatchTest extends ScriptedFailureTest {
    private static final int NAMESPACE_COUNT = 12;
    private static final int CLIENT_COUNT = 40;
    private static final int DURATION_SECONDS = 4;

    /** One per 8 ms, and the heartbeats and probes. Each link carries about 480 messages of renewals per second. */
    private static final int MAX_WRITES_PER_SECOND = 200;

    @Test
    void renewalsOfManyNamespacesShareTheWritesOfEachLink() {
        startCluster();
        for (int index = 0; index < NAMESPACE_COUNT; index++) {
            cluster.run(primary, Requests.create("ns" + index));
        }
        List<Leadership> leaderships = new ArrayList<>();
        for (int clientIndex = 0; clientIndex < CLIENT_COUNT; clientIndex++) {
            ScriptedClient worker = new ScriptedClient(cluster, "worker" + clientIndex);
            for (int index = 0; index < NAMESPACE_COUNT; index++) {
                leaderships.add(worker.await(worker.client
                        .getNamespace("ns" + index)
                        .openSessionAsync(Duration.ofSeconds(2))
                        .thenCompose(session -> session.campaignAsync(worker.host, ""))));
            }
        }
        cluster.runForMillis(1000);

        long initialWriteCount = cluster.network.getWriteCount(primary, backups.getFirst());
        cluster.runForMillis(DURATION_SECONDS * 1000L);

        assertThat((cluster.network.getWriteCount(primary, backups.getFirst()) - initialWriteCount) / DURATION_SECONDS)
                .isLessThan(MAX_WRITES_PER_SECOND);
        assertThat(leaderships).allMatch(Leadership::isLeader);
    }
}
