package io.viewstamp.monitoring;

import io.viewstamp.client.ClientBuilder;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ShardSetStatus;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.ListElectionsRequest;
import io.viewstamp.protocol.ListElectionsResponse;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.Request;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Reads a namespace's counters, a page of its elections and one of its shard sets, with a client that lasts for one page. Blocks. */
final class NamespaceReader {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final int MAX_CLIENT_COUNT = 4;

    private final MonitoringOptions options;
    private final Semaphore clientPermits = new Semaphore(MAX_CLIENT_COUNT);

    sealed interface Result {}

    /** {@code shardSet} is empty if the namespace has none, {@code owners} is null if that set does not exist, and {@code elections} is null below feature level 2. */
    record Contents(
            NamespaceInfo info,
            String shardSet,
            @Nullable ShardSetStatus owners,
            @Nullable ListElectionsResponse elections)
            implements Result {}

    record Unavailable(String reason) implements Result {}

    NamespaceReader(MonitoringOptions options) {
        this.options = options;
    }

    /** An empty {@code requestedSet} selects the first. */
    Result readContents(NamespaceStatus group, String requestedSet, String afterElection) {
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
            return new Contents(
                    info,
                    shardSet,
                    shardSet.isEmpty() ? null : findShardSet(namespace, shardSet),
                    info.getFeatureLevel() >= FeatureLevel.ELECTION_LISTS
                            ? listElections(namespace, afterElection)
                            : null);
        } catch (ViewstampException e) {
            return new Unavailable(String.valueOf(e.getMessage()));
        } catch (CompletionException e) {
            return new Unavailable(
                    String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage()));
        } finally {
            clientPermits.release();
        }
    }

    private static @Nullable ShardSetStatus findShardSet(Namespace namespace, String shardSet) {
        try {
            return namespace.getShardSetStatus(shardSet);
        } catch (ViewstampException e) {
            if (e.getCode() == FailureCode.NOT_FOUND) {
                return null;
            }
            throw e;
        }
    }

    private static ListElectionsResponse listElections(Namespace namespace, String afterElection) {
        Request request = Request.newBuilder()
                .setListElections(ListElectionsRequest.newBuilder().setAfterElection(afterElection))
                .build();
        return namespace.getRaw().call(request).join().getListElections();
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
