package io.viewstamp.testkit.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.QuotaExceededException;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.GetShardSetRequest;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.testkit.cluster.ClusterCredentials;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.security.HttpCaller;
import io.viewstamp.testkit.security.RawConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The HTTP listeners of a secured cluster of real processes. */
@Timeout(120)
class MonitoringTest {
    private static final String RATE_METRIC = "viewstamp_namespace_requests_per_second";

    /** The two metrics that name a limited number of namespaces. RequestMetricsTest checks that limit. */
    private static final Pattern REQUEST_SERIES = Pattern.compile(
            "viewstamp_request_(duration_seconds_(bucket|count|sum)|errors_total)\\{(code=\"\\w+\",)?name=\"\\w+\",operation=\"\\w+\"(,le=\"[^\"]+\")?}");

    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    static Path directory;

    private static ClusterCredentials credentials;
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        credentials = ClusterCredentials.createDirectory(directory.resolve("credentials"));
        cluster = LocalCluster.start(new ClusterOptions(3)
                .setCredentials(credentials)
                .setHttpListener(true)
                .setEventLoopCount(2));
        cluster.getAdmin().setBalancerPaused(true);
        cluster.getNodes().forEach(node -> waitForReadiness(node, 200));
    }

    @AfterAll
    static void stopCluster() {
        try (LocalCluster running = cluster) {
            assertThat(running.getUnexpectedExits()).isEmpty();
        }
    }

    private static HttpCaller.Reply getPath(LocalNode node, String path) {
        return new HttpCaller(node.getHttpAddress(), credentials.getFiles(ClusterCredentials.ADMIN), "").getPath(path);
    }

    private static void waitForReadiness(LocalNode node, int status) {
        Polling.waitUntil(
                node + " to answer " + status,
                TIMEOUT,
                () -> getPath(node, "/ready").status() == status);
    }

    /** The listener reuses the result of each query for 500 ms. */
    private static void waitForCacheExpiry() throws InterruptedException {
        Thread.sleep(500);
    }

    private static Map<String, Double> scrapeSeries(LocalNode node) {
        return getPath(node, "/metrics")
                .body()
                .lines()
                .filter(line -> !line.startsWith("#"))
                .collect(Collectors.toMap(
                        line -> line.substring(0, line.lastIndexOf(' ')),
                        line -> Double.valueOf(line.substring(line.lastIndexOf(' ') + 1))));
    }

    private static Map<LocalNode, Map<String, Double>> scrapeAllNodes() {
        Map<LocalNode, Map<String, Double>> values =
                cluster.getNodes().stream().collect(Collectors.toMap(node -> node, MonitoringTest::scrapeSeries));
        values.values()
                .forEach(series -> series.keySet()
                        .removeIf(name -> name.startsWith(RATE_METRIC)
                                || REQUEST_SERIES.matcher(name).matches()));
        return values;
    }

    /** Skips route notices. */
    private static Response callNode(RawConnection connection, Request.Builder request) throws IOException {
        Response response = connection.callNode(request);
        while (response.getId() == 0) {
            response = Response.parseFrom(connection.readFrame());
        }
        return response;
    }

    private static void waitForValue(LocalNode node, String series, double expected) {
        Polling.waitUntil(
                series + " to be " + expected, TIMEOUT, () -> scrapeSeries(node).get(series) == expected);
    }

    private static void waitForValueOfPrimary(String namespace, String series, double expected) {
        Polling.waitUntil(
                series + " to be " + expected,
                TIMEOUT,
                () -> scrapeSeries(cluster.findPrimary(namespace)).get(series) == expected);
    }

    /** Repeats the request only while the node reports a failed read. The first other page must have {@code expectedTexts}. */
    private static String waitForPage(LocalNode node, String path, String... expectedTexts) {
        AtomicReference<String> page = new AtomicReference<>();
        Polling.waitUntil(() -> List.of(expectedTexts) + " in " + page.get(), TIMEOUT, () -> {
            HttpCaller.Reply reply = getPath(node, path);
            page.set(reply.body());
            return reply.status() != 503 && !reply.body().contains("Cannot be read:");
        });
        assertThat(page.get()).contains(expectedTexts);
        return page.get();
    }

    @Test
    void everyMetricOfTheExampleAlertsExists() throws IOException {
        List<String> selectors = Pattern.compile("\\b(viewstamp|jvm|process)_\\w+(\\{code=\"\\w+\"})?")
                .matcher(Files.readString(Path.of("../../deploy/alerts.yml")))
                .results()
                .map(MatchResult::group)
                .toList();
        List<String> exported = scrapeSeries(cluster.getNodes().getFirst()).keySet().stream()
                .flatMap(series -> List.of(series, series.replaceFirst("\\{.*", "")).stream())
                .toList();
        assertThat(selectors).hasSizeGreaterThan(10).isSubsetOf(exported);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void countsRequestsOnTheirNodeWithoutAddingSeries(int nodeIndex) throws Exception {
        LocalNode receiver = cluster.getNodes().get(nodeIndex);
        Map<LocalNode, Map<String, Double>> initialValues = scrapeAllNodes();
        long groupId =
                cluster.getAdmin().createNamespace("counted" + nodeIndex, 3).getGroupId();
        cluster.waitUntilHealthy();
        try (RawConnection connection =
                RawConnection.connect(receiver.getAddress(), credentials.getFiles(ClusterCredentials.ADMIN))) {
            connection.sendHello(Hello.newBuilder().setFeatureLevel(FeatureLevel.CURRENT));
            Request.Builder put = Request.newBuilder().setGroupId(groupId);
            put.getWriteBuilder()
                    .getCommandBuilder()
                    .getPutBuilder()
                    .setKey(ByteString.copyFromUtf8("key"))
                    .setValue(ByteString.copyFrom(new byte[1000]));
            for (int appliedCount = 0; appliedCount < 20; ) {
                appliedCount += callNode(connection, put).hasWrite() ? 1 : 0;
            }
            Request.Builder invalid =
                    Request.newBuilder().setGroupId(groupId).setGetShardSet(GetShardSetRequest.getDefaultInstance());
            assertThat(callNode(connection, invalid).getFailure().getCode()).isEqualTo(FailureCode.INVALID_ARGUMENT);
        }

        Map<LocalNode, Map<String, Double>> finalValues = scrapeAllNodes();
        String writeSeries = "viewstamp_requests_total{kind=\"write\"}";
        finalValues.forEach((node, values) -> {
            assertThat(values.keySet()).isEqualTo(initialValues.get(node).keySet());
            if (!node.equals(receiver)) {
                assertThat(values.get(writeSeries) - initialValues.get(node).get(writeSeries))
                        .isLessThan(20);
            }
        });
        Map<String, Double> before = initialValues.get(receiver);
        Map<String, Double> after = finalValues.get(receiver);
        Map.of(
                        "viewstamp_requests_total{kind=\"write\"}", 20,
                        "viewstamp_request_failures_total{code=\"invalid_argument\"}", 1,
                        "viewstamp_client_bytes_total{direction=\"received\"}", 20_000,
                        "viewstamp_client_bytes_total{direction=\"sent\"}", 20,
                        "viewstamp_wal_sync_seconds_count", 1)
                .forEach((series, increase) -> assertThat(after.get(series) - before.get(series))
                        .as(series)
                        .isGreaterThanOrEqualTo(increase));
    }

    @Test
    void exportsTheRateOfABusyNamespace() {
        Namespace namespace = cluster.getClient().getNamespace("default");
        Polling.waitUntil(RATE_METRIC, TIMEOUT, () -> {
            for (int index = 0; index < 50; index++) {
                namespace.get("key");
            }
            return scrapeSeries(cluster.findPrimary("default")).getOrDefault(RATE_METRIC + "{name=\"default\"}", 0.0)
                    > 0;
        });
    }

    @Test
    void namespacePageEscapesMarkupInNames() throws Exception {
        CountDownLatch acquired = new CountDownLatch(2);
        try (Session session = cluster.getClient().getNamespace("default").openSession(Duration.ofSeconds(30))) {
            session.joinShardSet("'><img src=x>&{}", 2, "<script>alert(1)</script>\u001b", new ShardListener() {
                @Override
                public void onAcquired(int shard, long token) {
                    acquired.countDown();
                }

                @Override
                public void onReleased(int shard) {}
            });
            acquired.await();
            LocalNode node = cluster.getNodes().getLast();

            assertThat(waitForPage(node, "/namespace?name=default", "<h2>Elections</h2>"))
                    .contains(
                            "&#39;&#62;&#60;img src=x&#62;&#38;{}: 2 shards",
                            "&#60;script&#62;alert(1)&#60;/script&#62;\\u001b<td>owned",
                            "set=%27%3E%3Cimg+src%3Dx%3E%26%7B%7D'")
                    .doesNotContain("<script", "<img", "\u001b");
            assertThat(waitForPage(
                            node, "/namespace?name=default&set=%3Cimg%3E", "<h2>Elections</h2>", "<h2>Shard sets</h2>"))
                    .contains("&#60;img&#62;")
                    .doesNotContain("<img");
            HttpCaller.Reply absent = getPath(node, "/namespace?name=%3Cimg%3E");
            assertThat(absent.status()).isEqualTo(404);
            assertThat(absent.body()).contains("&#60;img&#62;").doesNotContain("<img");
        }
    }

    @Test
    void namespacePageListsElectionsInPages() {
        cluster.getAdmin().createNamespace("elected", 3);
        Namespace namespace = cluster.getClient().getNamespace("elected");
        try (Session leader = namespace.openSession(Duration.ofSeconds(30));
                Session candidate = namespace.openSession(Duration.ofSeconds(30))) {
            long token = leader.campaignAsync("<a>", "<first>").join().getToken();
            var _ = candidate.campaignAsync("<a>", "<second>");
            IntStream.range(100, 300)
                    .mapToObj(index -> leader.campaignAsync("e" + index, "x".repeat(200)))
                    .toList()
                    .forEach(CompletableFuture::join);
            LocalNode node = cluster.findPrimary("elected");
            // A cached status can precede the namespace.
            Polling.waitUntil(
                    "the page",
                    TIMEOUT,
                    () -> getPath(node, "/namespace?name=elected").body().contains("<h2>Elections</h2>"));

            assertThat(waitForPage(node, "/namespace?name=elected", "<h2>Elections</h2>"))
                    .containsSubsequence(
                            "&#60;a&#62;",
                            "&#60;first&#62;",
                            ">" + token + "<",
                            "&#60;second&#62;",
                            "x…",
                            "after=e298'")
                    .doesNotContain(">e299<");
            assertThat(waitForPage(node, "/namespace?name=elected&after=e298", "<h2>Elections</h2>"))
                    .contains(">e299<")
                    .doesNotContain(">e298<", "after=");
        }
    }

    @Test
    void pageWarnsOfALoweredQuotaUntilItIsRaised() {
        cluster.getAdmin().createNamespace("limited", 3);
        Namespace namespace = cluster.getClient().getNamespace("limited");
        namespace.put("first", "x".repeat(1000));
        LocalNode node = cluster.getNodes().getFirst();

        cluster.getAdmin().setQuota("limited", 500);
        assertThatThrownBy(() -> namespace.put("second", "x")).isInstanceOf(QuotaExceededException.class);
        namespace.put("first", "x".repeat(900));
        Polling.waitUntil(
                "the warning", TIMEOUT, () -> getPath(node, "/").body().contains("set-quota limited"));

        assertThatThrownBy(() -> cluster.getAdmin().setQuota("limited", 0)).hasMessageContaining("quota_bytes=0");
        cluster.getAdmin().setQuota("limited", 5000);
        namespace.put("second", "x");
        Polling.waitUntil(
                "the end of the warning",
                TIMEOUT,
                () -> !getPath(node, "/").body().contains("set-quota limited"));
    }

    @Test
    void reportsUnownedShardsAndStuckWorkers() {
        cluster.getAdmin().createNamespace("sharded", 3);
        Namespace namespace = cluster.getClient().getNamespace("sharded");
        CompletableFuture<Void> acquired = new CompletableFuture<>();
        CompletableFuture<Void> released = new CompletableFuture<>();
        try (Session session = namespace.openSession(Duration.ofSeconds(30))) {
            ShardOptions options = ShardOptions.defaults().withMaxShards(1).withReleaseTimeout(Duration.ofMillis(100));
            ShardMembership membership = session.joinShardSet("loads", 5, "worker", options, new ShardListener() {
                @Override
                public void onAcquired(int shard, long token) {
                    acquired.complete(null);
                }

                @Override
                public void onReleased(int shard) {
                    released.join();
                }
            });
            acquired.join();
            waitForValueOfPrimary("sharded", "viewstamp_shards", 5);
            waitForValueOfPrimary("sharded", "viewstamp_shards_unowned", 4);
            int shard = membership.getOwnedShards().getFirst();
            membership.reportLoad(shard, 12.5);
            waitForValueOfPrimary("sharded", "viewstamp_shard_load_ratio", 1);
            LocalNode primary = cluster.findPrimary("sharded");
            assertThat(scrapeSeries(primary).get("viewstamp_shard_unserved_seconds_total"))
                    .isPositive();
            assertThat(scrapeSeries(primary).get("viewstamp_shard_longest_unserved_seconds"))
                    .isPositive();
            assertThat(getPath(primary, "/namespace?name=sharded").body()).contains("12.50", "1.00 times its share");
            namespace.getShardSetAdmin("loads").drainWorker("worker");
            waitForValueOfPrimary("sharded", "viewstamp_shard_members_stuck", 1);
            released.complete(null);
            waitForValueOfPrimary("sharded", "viewstamp_shard_members_stuck", 0);
        }
    }

    @Test
    void reportsAnOutageAndItsEnd() throws InterruptedException {
        LocalNode first = cluster.findPrimary("default");
        List<LocalNode> others =
                cluster.getNodes().stream().filter(node -> !node.equals(first)).toList();
        LocalNode second = others.getFirst();
        LocalNode survivor = others.getLast();

        first.kill();
        cluster.getClient().getNamespace("default").put("during", "outage");
        waitForValue(survivor, "viewstamp_nodes{state=\"dead\"}", 1);
        waitForReadiness(survivor, 200);
        waitForCacheExpiry();
        assertThat(scrapeSeries(survivor).get("viewstamp_view_changes_total")).isPositive();
        assertThat(scrapeSeries(survivor).get("viewstamp_groups_degraded")).isPositive();
        assertThat(getPath(survivor, "/").body()).contains("Node " + first.getName() + " is dead", "degraded");

        second.kill();
        // Gossip and the replicas detect a fault independently.
        Polling.waitUntil(
                "a group without a majority",
                TIMEOUT,
                () -> scrapeSeries(survivor).get("viewstamp_groups_without_majority") > 0);
        waitForValue(survivor, "viewstamp_primaries", 0);
        waitForReadiness(survivor, 503);
        waitForCacheExpiry();
        assertThat(getPath(survivor, "/live").status()).isEqualTo(200);
        assertThat(scrapeSeries(survivor).get("viewstamp_groups_not_serving")).isPositive();
        assertThat(scrapeSeries(survivor).get("viewstamp_groups_without_majority"))
                .isPositive();
        assertThat(getPath(survivor, "/").body())
                .contains("not ready: its replica of", "Not serving:", "force-recover");

        first.deleteRuntimeDirectory();
        first.start();
        // Recovery needs both other members.
        assertThat(getPath(first, "/ready").status()).isEqualTo(503);
        second.start();
        cluster.getNodes().forEach(node -> waitForReadiness(node, 200));
        waitForCacheExpiry();
        assertThat(scrapeSeries(first).get("viewstamp_recoveries_total")).isPositive();
        waitForValue(survivor, "viewstamp_groups_not_serving", 0);
        cluster.waitUntilHealthy();
    }
}
