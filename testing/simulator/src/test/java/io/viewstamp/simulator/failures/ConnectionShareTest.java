package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Leadership;
import io.viewstamp.server.budget.ResourceLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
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

    @Test
    void otherHostsReplaceTheConnectionsThatHaveNoSession() {
        int limit = 32;
        startCluster(new ResourceLimits(1L << 30, 1 << 24, 1 << 24, limit));
        startWatchers(limit / 2, _ -> "leaking");
        List<Leadership> leaderships = IntStream.range(0, 4)
                .mapToObj(index -> {
                    ScriptedClient client = new ScriptedClient(cluster, "leaking");
                    return client.await(client.openSession().campaignAsync("election" + index, "value"));
                })
                .toList();
        startWatchers(4 * limit, _ -> "leaking");

        List<CompletableFuture<?>> puts = new ArrayList<>();
        for (ScriptedClient client : startWatchers(limit / 2, index -> "other" + index)) {
            puts.add(client.namespace.putAsync("other", "value"));
        }
        cluster.runForMillis(10_000);

        assertThat(puts).allSatisfy(put -> assertThat(put).isCompleted());
        assertThat(leaderships).allMatch(Leadership::isLeader);
    }

    private List<ScriptedClient> startWatchers(int clientCount, IntFunction<String> getHost) {
        List<ScriptedClient> clients = IntStream.range(0, clientCount)
                .mapToObj(index -> new ScriptedClient(cluster, getHost.apply(index)))
                .toList();
        for (ScriptedClient client : clients) {
            var _ = client.namespace.watchAsync(KeyRange.prefix("key"), 0, _ -> {});
        }
        cluster.runForMillis(5_000);
        return clients;
    }
}
