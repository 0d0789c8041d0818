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
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link Namespace#runWorker} against a node process. */
@Timeout(120)
class RunWorkerTest {
    private static final Duration TTL = Duration.ofSeconds(5);

    /** No stall of the machine ends such a session. */
    private static final Duration LONG_TTL = Duration.ofSeconds(60);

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

    /** Each handler stops only after the other has learned of its loss, and then needs the executor for its last write. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stoppingHandlersHoldNoThreadOfTheExecutor(boolean isDirect) throws Exception {
        CountDownLatch servingHandlers = new CountDownLatch(2);
        BlockingQueue<Long> lastRevisions = new LinkedBlockingQueue<>();
        ExecutorService singleThread =
                Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
        ViewstampClient boundedClient = cluster.newClientBuilder()
                .timeout(Duration.ofSeconds(60))
                .callbackExecutor(isDirect ? Runnable::run : singleThread)
                .build();
        FutureTask<Boolean> result = startWorker(boundedClient, 2, LONG_TTL, ShardOptions.defaults(), shard -> {
            grants.add(shard);
            shard.waitUntilLost(Duration.ofHours(1));
            servingHandlers.countDown();
            servingHandlers.await();
            lastRevisions.add(shard.getNamespace().putAsync(shardSet, "").join());
        });
        grants.take();
        grants.take();

        boundedClient.closeAsync().get();

        result.get();
        assertThat(lastRevisions).hasSize(2);
        singleThread.shutdown();
    }

    @Test
    void handlerThatOutlastsTheReleaseTimeoutLosesItsShard() throws Exception {
        CountDownLatch unblocked = new CountDownLatch(1);
        var _ = startWorker(
                client, 1, LONG_TTL, ShardOptions.defaults().withReleaseTimeout(Duration.ofMillis(200)), shard -> {
                    grants.add(shard);
                    unblocked.await();
                });
        grants.take();

        client.close();

        assertThat(observer.getLeader(shardSet + "/0")).isEmpty();
        unblocked.countDown();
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
        return startWorker(client, 1, TTL, ShardOptions.defaults(), handler);
    }

    private FutureTask<Boolean> startWorker(
            ViewstampClient workerClient, int shardCount, Duration ttl, ShardOptions options, ShardHandler handler) {
        FutureTask<Boolean> result = new FutureTask<>(() -> {
            workerClient.getNamespace("default").runWorker(shardSet, shardCount, "a", ttl, options, handler);
            return true;
        });
        Thread.ofPlatform().daemon().start(result);
        return result;
    }
}
