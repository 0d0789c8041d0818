package io.viewstamp.monitoring;

import io.viewstamp.client.ClientBuilder;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.ShardSetInfo;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** Reads a namespace's counters and one of its shard sets, with a client that lasts for one page. Blocks. */
final class ShardReader {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final int MAX_CLIENT_COUNT = 4;

    private final MonitoringOptions options;
    private final Semaphore clientPermits = new Semaphore(MAX_CLIENT_COUNT);

    sealed interface Result {}

    /** {@code shardSet} is empty if the namespace has none. */
    record Shards(NamespaceInfo info, String shardSet, ShardSetInfo owners) implements Result {}

    record Unavailable(String reason) implements Result {}

    ShardReader(MonitoringOptions options) {
        this.options = options;
    }

    /** An empty {@code requestedSet} selects the first. */
    Result readShards(NamespaceStatus group, String requestedSet) {
        if (!group.getServing()) {
            return new Unavailable("the namespace is not serving");
        }
        if (!clientPermits.tryAcquire()) {
            return new Unavailable(MAX_CLIENT_COUNT + " other pages are loading");
        }
        try (ViewstampClient client = createClient()) {
            Namespace namespace = client.getNamespace(group.getName());
            NamespaceInfo info = namespace.getInfo();
            String shardSet =
                    requestedSet.isEmpty() && info.getShardSetsCount() > 0 ? info.getShardSets(0) : requestedSet;
            return new Shards(
                    info,
                    shardSet,
                    shardSet.isEmpty() ? ShardSetInfo.getDefaultInstance() : namespace.getShardSet(shardSet));
        } catch (ViewstampException e) {
            return new Unavailable(String.valueOf(e.getMessage()));
        } finally {
            clientPermits.release();
        }
    }

    private ViewstampClient createClient() {
        ClientBuilder builder =
                ViewstampClient.builder().endpoints(options.nodeAddress()).timeout(TIMEOUT);
        if (options.security() != null) {
            builder.tls(options.security().getClientTls());
        }
        return builder.build();
    }
}
