package io.viewstamp.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.client.FencedException;
import io.viewstamp.client.LossReason;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.OwnedShard;
import io.viewstamp.client.ShardHandler;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.UnavailableException;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** {@link Namespace#runWorker} against a node process. */
@Timeout(120)
class RunWorkerTest {
    private static final Duration TTL = Duration.ofSeconds(5);

    private static LocalCluster cluster;

    private final ViewstampClient client =
            cluster.newClientBuilder().timeout(Duration.ofSeconds(60)).build();
    private final Namespace observer = cluster.getClient().getNamespace("default");
    private final String shardSet = UUID.randomUUID().toString();
    private final BlockingQueue<OwnedShard> grants = new LinkedBlockingQueue<>();

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(new ClusterOptions(1));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void closeClient() {
        client.close();
    }

    @Test
    void workerRejoinsAndHandsOverAtTheClose() throws Exception {
        BlockingQueue<String> lastWrites = new LinkedBlockingQueue<>();
        FutureTask<Boolean> result = startWorker(shard -> {
            grants.add(shard);
            shard.waitUntilLost(Duration.ofHours(1));
            try {
                shard.getNamespace().put(shardSet, "");
                lastWrites.add("applied");
            } catch (FencedException e) {
                lastWrites.add("fenced");
            }
        });

        OwnedShard first = grants.take();
        observer.revokeSession(observer.getLeader(shardSet + "/0").orElseThrow().sessionId());
        assertThat(lastWrites.take()).isEqualTo("fenced");
        assertThat(grants.take().getToken()).isGreaterThan(first.getToken());
        assertThat(first.isOwner()).isFalse();

        client.close();
        result.get();
        assertThat(lastWrites).containsExactly("applied");
        assertThat(observer.getLeader(shardSet + "/0")).isEmpty();
    }

    @Test
    void earlyReturnGivesTheShardUp() throws Exception {
        FutureTask<Boolean> result = startWorker(grants::add);
        OwnedShard first = grants.take();
        assertThat(grants.take().getToken()).isGreaterThan(first.getToken());
        assertThat(first.getLossReason()).contains(LossReason.RESIGNED);
        client.close();
        result.get();
    }

    @Test
    void failureOfTheFirstJoinEndsTheWorker() throws IOException {
        try (ServerSocket silentServer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                ViewstampClient unconnected = ViewstampClient.builder()
                        .endpoints("127.0.0.1:" + silentServer.getLocalPort())
                        .timeout(Duration.ofMillis(100))
                        .build()) {
            assertThatThrownBy(() -> unconnected
                            .getNamespace("default")
                            .runWorker(shardSet, 1, "a", TTL, ShardOptions.defaults(), grants::add))
                    .isInstanceOf(UnavailableException.class);
        }
    }

    private FutureTask<Boolean> startWorker(ShardHandler handler) {
        FutureTask<Boolean> result = new FutureTask<>(() -> {
            client.getNamespace("default").runWorker(shardSet, 1, "a", TTL, ShardOptions.defaults(), handler);
            return true;
        });
        Thread.ofPlatform().daemon().start(result);
        return result;
    }
}
