package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.KeyRange;
import io.viewstamp.server.budget.ResourceLimits;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConnectionShareTest extends ScriptedFailureTest {
    private static final int CONNECTION_LIMIT = 8;

    @Test
    void clientIsServedWhileAnotherHostOpensEveryConnection() {
        startCluster(new ResourceLimits(1L << 30, 1 << 24, 1 << 24, CONNECTION_LIMIT));
        for (int index = 0; index < 10 * CONNECTION_LIMIT; index++) {
            var _ = new ScriptedClient(cluster, "leaking").namespace.watchAsync(KeyRange.prefix("key"), 0, _ -> {});
        }
        cluster.runForMillis(10_000);

        CompletableFuture<Long> put = new ScriptedClient(cluster, "other").namespace.putAsync("key", "value");
        cluster.runForMillis(10_000);

        assertThat(put).isCompleted();
    }
}
