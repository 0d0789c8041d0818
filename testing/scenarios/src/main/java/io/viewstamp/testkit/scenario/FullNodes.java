package io.viewstamp.testkit.scenario;

import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.Status;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.QuotaExceededException;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.NodeStatus;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.etcd.EtcdClient;
import io.viewstamp.testkit.scenario.run.Scenario;
import io.viewstamp.testkit.scenario.run.ScenarioRun;
import io.viewstamp.testkit.scenario.run.ScenarioSize;
import io.viewstamp.testkit.workload.Workload;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills five small nodes until they refuse writes, kills one, and sends large reads through both APIs during the repair.
 * Then the dead node returns, a full one restarts, and deleting the keys must restore the service.
 */
final class FullNodes implements Scenario {
    private static final Logger LOG = LoggerFactory.getLogger(FullNodes.class);
    private static final List<String> NAMESPACES =
            IntStream.range(0, 10).mapToObj(index -> "bulk-" + index).toList();

    /** By namespace, in turn. The collector stores each of these sizes differently. */
    private static final int[] VALUE_BYTES = {50_000, 500, Limits.MAX_VALUE_BYTES, 5_000, 300_000};

    private static final KeyRange ALL_KEYS = KeyRange.prefix("k");
    private static final int BATCH_BYTES = 1 << 20;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);
    private static final Metadata.Key<byte[]> CAUSE_TRAILER =
            Metadata.Key.of("viewstamp-cause-bin", Metadata.BINARY_BYTE_MARSHALLER);
    private static final Pattern REFUSAL =
            Pattern.compile("node n\\d has exhausted its budget of \\w+: used=\\d+, limit=\\d+");

    private final AtomicLong writtenBytes = new AtomicLong();

    /** The outcomes of the large reads through one API. */
    private static final class ReadOutcomes {
        final AtomicLong responseCount = new AtomicLong();
        final AtomicLong refusedCount = new AtomicLong();
        final Set<String> otherErrors = ConcurrentHashMap.newKeySet();

        void awaitRead(CompletableFuture<?> read) {
            try {
                read.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
                responseCount.incrementAndGet();
            } catch (CompletionException e) {
                if (REFUSAL.matcher(e.toString()).find()) {
                    refusedCount.incrementAndGet();
                } else {
                    otherErrors.add(e.toString());
                }
            }
        }

        void reportOutcomes(ScenarioRun run, String api) {
            run.report
                    .addField(api + "_answered_read_count", responseCount.get())
                    .addField(api + "_refused_read_count", refusedCount.get());
            run.checks.check(responseCount.get() > 0, "the " + api + " API answered no large read");
            run.checks.check(
                    otherErrors.isEmpty(),
                    "reads through the " + api + " API failed without naming a resource: "
                            + otherErrors.stream().limit(5).toList());
        }
    }

    /** The load is the same at both sizes, which differ in the nodes' memory and the number of readers. */
    @Override
    public Workload adjustWorkload(Workload workload, ScenarioSize size) {
        return ScenarioSize.SMALL
                .createWorkload()
                .withField("node_count", 5)
                .withField("session_ttl_millis", size.choose(10_000, 30_000));
    }

    @Override
    public void configureCluster(ClusterOptions options, ScenarioSize size) {
        options.setMachineMegabytes(size.choose(1024, 256))
                .setEventLoopCount(size.choose(2, 1))
                .setEtcdApi(true)
                .setReplacementTimeout(Duration.ofSeconds(5));
    }

    @Override
    public void injectFaults(ScenarioRun run) throws InterruptedException {
        long startNanos = System.nanoTime();
        createNamespaces(run);
        long filledBytes = fillNodes(run);
        run.report.addField("filled_bytes", filledBytes);

        checkEtcdRefusal(run);

        List<LocalNode> nodes = run.shuffleCopy(run.cluster.getNodes());
        LocalNode deadNode = nodes.removeFirst();
        LOG.info("kill of {}", deadNode);
        deadNode.kill();
        sendLargeReads(run, nodes);
        exhaustReadBuffers(run);
        ClusterStatus degraded = run.cluster.waitForStatus(
                "a group to report that no node has room", status -> countBlockedRepairs(status) > 0);
        run.report.addField("blocked_repair_count", countBlockedRepairs(degraded));

        LOG.info("start of {}, and reboot of {}", deadNode, nodes.getFirst());
        deadNode.start();
        run.observer.waitUntilHealthy();
        nodes.getFirst().reboot();
        run.observer.waitUntilHealthy();

        LOG.info("deletion of all keys");
        long deletionNanos = System.nanoTime();
        ScenarioRun.runConcurrently(
                NAMESPACES, name -> run.cluster.getClient().getNamespace(name).delete(ALL_KEYS));
        run.cluster.waitForStatus(
                "the deletion to free the memory",
                status -> status.getNodesList().stream().allMatch(FullNodes::isMostlyFree));
        run.report.addDecimal("time_to_free_ms", ScenarioRun.getMillisSince(deletionNanos));
        long refilledBytes = fillNodes(run);
        run.report.addField("refilled_bytes", refilledBytes);
        run.checks.check(
                refilledBytes > filledBytes / 2,
                "only " + refilledBytes + " of " + filledBytes + " bytes fit after the deletion");
        run.expectNoLostSession(startNanos);
    }

    /** Puts one namespace on every three of the nodes, so that at least three are full once all namespaces refuse. */
    private static void createNamespaces(ScenarioRun run) {
        run.cluster.getAdmin().setBalancerPaused(true);
        List<String> nodes = run.listNodes();
        List<CreateNamespaceRequest> requests = new ArrayList<>();
        for (int index = 0; index < NAMESPACES.size(); index++) {
            CreateNamespaceRequest.Builder request = CreateNamespaceRequest.newBuilder()
                    .setNamespace(NAMESPACES.get(index))
                    .setQuotaBytes(1L << 30);
            for (int offset : new int[] {0, 1, 2 + index / nodes.size()}) {
                request.addNodes(nodes.get((index + offset) % nodes.size()));
            }
            requests.add(request.build());
        }
        run.cluster.createNamespaces(requests);
    }

    private static long countBlockedRepairs(ClusterStatus status) {
        return status.getNamespacesList().stream()
                .filter(group -> !group.getRepairBlockedBy().isEmpty())
                .count();
    }

    private static boolean isMostlyFree(NodeStatus node) {
        return node.getResourcesList().stream()
                .anyMatch(
                        usage -> usage.getResource().equals("memory_bytes") && usage.getUsed() < usage.getLimit() / 10);
    }

    /** Writes to all namespaces at once until each refuses, and returns the size of the stored values. */
    private long fillNodes(ScenarioRun run) {
        LOG.info("filling the nodes");
        ScenarioRun.runConcurrently(NAMESPACES, name -> {
            Throwable error = fillNamespace(run.cluster.getClient().getNamespace(name));
            run.checks.check(
                    error instanceof QuotaExceededException
                            && REFUSAL.matcher(error.toString()).find(),
                    "a write to " + name + " failed without naming a resource: " + error);
        });
        return writtenBytes.getAndSet(0);
    }

    private Throwable fillNamespace(Namespace namespace) {
        String value = "x".repeat(VALUE_BYTES[NAMESPACES.indexOf(namespace.getName()) % VALUE_BYTES.length]);
        int keyCount = 0;
        while (true) {
            CompletableFuture<?>[] puts = new CompletableFuture<?>[Math.ceilDiv(BATCH_BYTES, value.length())];
            for (int index = 0; index < puts.length; index++) {
                puts[index] = namespace
                        .putAsync("k" + keyCount++, value)
                        .thenRun(() -> writtenBytes.addAndGet(value.length()));
            }
            try {
                CompletableFuture.allOf(puts).join();
            } catch (CompletionException e) {
                return Objects.requireNonNullElse(e.getCause(), e);
            }
        }
    }

    private static void checkEtcdRefusal(ScenarioRun run) {
        try (EtcdClient etcd =
                EtcdClient.createWithOwnLoop(run.cluster.getEtcdEndpoints().getFirst(), NAMESPACES.getFirst())) {
            Etcd.PutRequest.Builder put =
                    Etcd.PutRequest.newBuilder().setValue(ByteString.copyFrom(new byte[BATCH_BYTES / 4]));
            for (int index = 0; ; index++) {
                etcd.callAsync(
                                EtcdMethods.PUT,
                                put.setKey(ByteString.copyFromUtf8("kz" + index))
                                        .build())
                        .join();
            }
        } catch (CompletionException e) {
            Metadata trailers = Status.trailersFromThrowable(e);
            byte[] causeBytes = trailers == null ? null : trailers.get(CAUSE_TRAILER);
            String cause = causeBytes == null ? "" : new String(causeBytes, StandardCharsets.UTF_8);
            Status status = Status.fromThrowable(e);
            run.checks.check(
                    status.getCode() == Status.Code.RESOURCE_EXHAUSTED
                            && Objects.equals(status.getDescription(), "etcdserver: mvcc: database space exceeded")
                            && REFUSAL.matcher(cause).find(),
                    "a refused etcd write lacks etcd's description or the budget in its trailer: " + status
                            + ", trailer=" + cause);
        }
    }

    /**
     * The Java client retries refusals, so only plain sockets can observe them. They read one large key, because a node
     * starts no range for a connection with unsent responses, which keeps ranges below the budgets.
     */
    private static void exhaustReadBuffers(ScenarioRun run) {
        String name = NAMESPACES.get(Arrays.stream(VALUE_BYTES).boxed().toList().indexOf(Limits.MAX_VALUE_BYTES));
        long groupId = run.cluster.getStatus().getNamespacesList().stream()
                .filter(group -> group.getName().equals(name))
                .findFirst()
                .orElseThrow()
                .getGroupId();
        Request read = Request.newBuilder()
                .setGroupId(groupId)
                .setRange(RangeRequest.newBuilder().setKey(ByteString.copyFromUtf8("k0")))
                .build();
        AtomicLong refusedCount = new AtomicLong();
        Polling.waitUntil("a buffer budget to refuse a native read", TIMEOUT, () -> {
            List<String> failures = ReadBurst.collectFailures(
                    run.cluster.findPrimary(name).getAddress(), read, run.size.choose(100, 20));
            return refusedCount.addAndGet(
                            failures.stream().filter(REFUSAL.asPredicate()).count())
                    > 0;
        });
        run.report.addField("burst_refused_read_count", refusedCount.get());
    }

    private static void sendLargeReads(ScenarioRun run, List<LocalNode> liveNodes) {
        ReadOutcomes nativeReads = new ReadOutcomes();
        ReadOutcomes etcdReads = new ReadOutcomes();
        int readCount = run.size.choose(20, 4);
        ScenarioRun.runConcurrently(
                IntStream.range(0, run.size.choose(100, 20)).boxed().toList(), index -> {
                    String name = NAMESPACES.get(index % NAMESPACES.size());
                    try (ViewstampClient client = run.cluster
                                    .newClientBuilder()
                                    .timeout(READ_TIMEOUT)
                                    .build();
                            EtcdClient etcd = EtcdClient.createWithOwnLoop(
                                    liveNodes.get(index % liveNodes.size()).getEtcdAddress(), name)) {
                        for (int round = 0; round < readCount; round++) {
                            // From 1 to 32 MiB.
                            int limit =
                                    (BATCH_BYTES << ((index + round) % 6)) / VALUE_BYTES[index % VALUE_BYTES.length];
                            CompletableFuture<?> range = etcd.callAsync(
                                    EtcdMethods.RANGE,
                                    Etcd.RangeRequest.newBuilder()
                                            .setKey(ALL_KEYS.start())
                                            .setRangeEnd(ALL_KEYS.end())
                                            .setLimit(limit)
                                            .build());
                            Stream.generate(() -> client.getNamespace(name)
                                            .getRangeAsync(
                                                    ALL_KEYS,
                                                    2 * BATCH_BYTES / VALUE_BYTES[index % VALUE_BYTES.length]))
                                    .limit(4)
                                    .toList()
                                    .forEach(nativeReads::awaitRead);
                            etcdReads.awaitRead(range);
                        }
                    }
                });
        nativeReads.reportOutcomes(run, "native");
        etcdReads.reportOutcomes(run, "etcd");
    }
}
