package io.viewstamp.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.client.CompactedException;
import io.viewstamp.client.Condition;
import io.viewstamp.client.Entry;
import io.viewstamp.client.FencedException;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Leader;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.NamespaceNotFoundException;
import io.viewstamp.client.Operation;
import io.viewstamp.client.PrefixCache;
import io.viewstamp.client.Session;
import io.viewstamp.client.SessionEndedException;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.Transaction;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.Watch;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The Java client against three node processes. */
@Timeout(120)
class ClientClusterTest {
    private static final Duration TTL = Duration.ofSeconds(20);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private static LocalCluster cluster;

    private final ViewstampClient client =
            cluster.newClientBuilder().timeout(Duration.ofSeconds(30)).build();
    private final Namespace namespace = client.getNamespace("default");

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(new ClusterOptions(3));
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
    void keysSupportConditionsPastRevisionsAndCaching() {
        try (PrefixCache cache = namespace.openCache("keys/")) {
            long first = namespace.put("keys/a", "1");
            assertThat(namespace.compareAndSet("keys/a", "2", 0).current())
                    .map(Entry::modRevision)
                    .contains(first);
            assertThat(namespace.compareAndSet("keys/a", "2", first).succeeded())
                    .isTrue();
            assertThat(namespace.atRevision(first).get("keys/a"))
                    .map(Entry::valueString)
                    .contains("1");
            assertThat(namespace
                            .commit(Transaction.when(Condition.exists("keys/a")).then(Operation.get("keys/a")))
                            .getEntries(0))
                    .map(Entry::valueString)
                    .containsExactly("2");
            namespace.put("keys/b", "3");
            long deleted = namespace.delete("keys/a").revision();
            Polling.waitUntil("the cache to catch up", TIMEOUT, () -> cache.getRevision() >= deleted);
            assertThat(cache.getSnapshot().entries())
                    .isEqualTo(namespace.list("keys/").entries())
                    .hasSize(1);
        }
    }

    @Test
    void successorGetsAGreaterTokenAndFencesItsPredecessor() {
        Session session = namespace.openSession(TTL);
        Leadership first = session.campaign("handoff", "first");
        namespace.withSession(session).put("ephemeral", "first");
        assertThat(namespace.openSession(TTL).tryCampaign("handoff", "withdrawn", Duration.ofMillis(100)))
                .isEmpty();
        CompletableFuture<Leadership> second = namespace.openSession(TTL).campaignAsync("handoff", "second");
        session.close();
        assertThat(second.join().getToken()).isGreaterThan(first.getToken());
        assertThat(namespace.getLeader("handoff")).map(Leader::valueString).contains("second");
        assertThat(namespace.get("ephemeral")).isEmpty();
        assertThatThrownBy(() -> namespace.withFence(first.getFencingToken()).put("key", "stale"))
                .isInstanceOf(FencedException.class);
    }

    @Test
    void shardsMoveWithoutOverlap() {
        Set<Integer> runningShards = ConcurrentHashMap.newKeySet();
        List<Integer> overlaps = new CopyOnWriteArrayList<>();
        ShardListener listener = new ShardListener() {
            @Override
            public void onAcquired(int shard, long token) {
                if (!runningShards.add(shard)) {
                    overlaps.add(shard);
                }
            }

            @Override
            public void onReleased(int shard) {
                runningShards.remove(shard);
            }
        };
        ShardMembership first = namespace.openSession(TTL).joinShardSet("shards", 100, "first", listener);
        Polling.waitUntil("all shards to start", TIMEOUT, () -> runningShards.size() == 100);
        ShardMembership second = namespace.openSession(TTL).joinShardSet("shards", 100, "second", listener);
        Polling.waitUntil(
                "half of the shards to move",
                TIMEOUT,
                () -> second.getOwnedShards().size() == 50);
        first.leave();
        Polling.waitUntil(
                "all shards to move",
                TIMEOUT,
                () -> second.getOwnedShards().size() == 100 && runningShards.size() == 100);
        assertThat(overlaps).isEmpty();
    }

    @Test
    void writesSucceedAfterPrimaryCrash() {
        LocalNode primary = writeThroughFault("killed", LocalNode::kill);
        primary.start();
        cluster.waitUntilHealthy();
    }

    @Test
    void writesSucceedAfterPrimaryPause() {
        LocalNode primary = writeThroughFault("paused", LocalNode::pause);
        primary.resume();
        cluster.waitUntilHealthy();
    }

    /** Expects each pipelined write once and in order, in the store and in a watch, and an unbroken leadership. */
    private LocalNode writeThroughFault(String key, Consumer<LocalNode> fault) {
        int writeCount = 2000;
        LocalNode primary = cluster.findPrimary("default");
        Leadership leadership = namespace.openSession(TTL).campaign(key, "worker");
        List<String> watchedValues = new CopyOnWriteArrayList<>();
        namespace.watch(key, event -> watchedValues.add(event.entry().valueString()));
        List<String> values = new ArrayList<>();
        List<CompletableFuture<Long>> puts = new ArrayList<>();
        for (int index = 0; index < writeCount; index++) {
            values.add(Integer.toString(index));
            puts.add(namespace.withFence(leadership.getFencingToken()).putAsync(key, values.get(index)));
            if (index == writeCount / 2) {
                puts.get(0).join();
                fault.accept(primary);
            }
        }
        assertThat(puts.stream().map(CompletableFuture::join).toList())
                .isSorted()
                .doesNotHaveDuplicates();
        assertThat(namespace.get(key)).map(Entry::version).contains((long) writeCount);
        Polling.waitUntil("all events", TIMEOUT, () -> watchedValues.size() >= writeCount);
        assertThat(watchedValues).isEqualTo(values);
        assertThat(leadership.isLeader()).isTrue();
        return primary;
    }

    @Test
    void restoreVoidsSessionsAndWatchesAndKeepsTheKeys(@TempDir Path directory) throws IOException {
        client.getAdmin().createNamespace("restored", 3);
        Namespace restored = client.getNamespace("restored");
        List<CompletableFuture<Long>> puts = new ArrayList<>();
        for (int index = 0; index < 4500; index++) {
            puts.add(restored.putAsync("key" + index, "value" + index));
        }
        long revision = puts.get(puts.size() - 1).join();
        List<Entry> expected = restored.list("").entries();
        Session session = restored.openSession(TTL);
        restored.withSession(session).put("ephemeral", "value");
        Watch watch = restored.watch("", event -> {});
        Path file = directory.resolve("backup");
        try (OutputStream output = Files.newOutputStream(file)) {
            client.getAdmin().backupNamespace("restored", output, progress -> {});
        }

        client.getAdmin().deleteNamespace("restored");
        assertThatThrownBy(() -> restored.get("key0")).isInstanceOf(NamespaceNotFoundException.class);
        cluster.getAdmin().restoreNamespace("restored", 3, file, progress -> {});

        assertThat(restored.list("").entries()).isEqualTo(expected).hasSize(4500);
        assertThat(restored.put("key0", "new")).isGreaterThan(revision);
        assertThatThrownBy(session.whenEnded()::join).hasCauseInstanceOf(SessionEndedException.class);
        assertThatThrownBy(watch.whenEnded()::join).hasCauseInstanceOf(NamespaceNotFoundException.class);
        assertThatThrownBy(() -> restored.watch(KeyRange.all(), revision, event -> {}))
                .isInstanceOf(CompactedException.class);
    }
}
