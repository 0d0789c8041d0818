package io.viewstamp.testkit.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Metadata;
import io.grpc.StatusRuntimeException;
import io.viewstamp.client.ClientBuilder;
import io.viewstamp.client.Entry;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.NotAppliedException;
import io.viewstamp.client.OutcomeUnknownException;
import io.viewstamp.client.QuotaExceededException;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.DiskFault;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.etcd.EtcdClient;
import io.viewstamp.testkit.proxy.FaultProxy;
import io.viewstamp.testkit.proxy.LinkFault;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills three nodes with {@link RandomBursts}, and keeps them full while nodes, disks and clients stall or restart. The
 * system properties load.heapMegabytes, load.faultCount and load.seed select a longer or another run.
 */
class RandomLoadTest {
    private static final Logger LOG = LoggerFactory.getLogger(RandomLoadTest.class);
    private static final int HEAP_MEGABYTES = Integer.getInteger("load.heapMegabytes", 256);
    private static final int FAULT_COUNT = Integer.getInteger("load.faultCount", 6);
    private static final List<String> NAMESPACES = List.of("a", "b", "c");
    private static final String SLOW_CLIENT = "slow";
    private static final int WORKER_COUNT = 8;
    private static final Duration SESSION_TTL = Duration.ofSeconds(60);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(4);

    private final SplittableRandom random = new SplittableRandom(Long.getLong("load.seed", 1));
    private final Set<String> refusals = ConcurrentHashMap.newKeySet();
    private final Map<String, LongAdder> countsByOutcome = new ConcurrentHashMap<>();
    private volatile boolean isStopped;

    /** Writes one key per call, and remembers which must exist and which must not. */
    private static final class CheckedWriter {
        final Namespace namespace;
        final Leadership leadership;
        final List<String> acknowledgedKeys = new ArrayList<>();
        final Set<String> refusedKeys = new HashSet<>();
        int writeCount;

        CheckedWriter(Namespace namespace) {
            this.namespace = namespace;
            leadership = namespace.openSession(SESSION_TTL).campaign("checked", "");
            writeNextKey();
        }

        void writeNextKey() {
            String key = "checked/" + writeCount++;
            try {
                namespace.put(key, "");
                acknowledgedKeys.add(key);
            } catch (NotAppliedException e) {
                refusedKeys.add(key);
            } catch (OutcomeUnknownException e) {
                // The key may exist or not.
            }
        }

        /** A grant ends by itself if the outage takes most of its TTL, as it may on a slow machine. */
        void checkLeadership(long outageStartNanos) {
            boolean isKept = namespace.getLeader("checked").isPresent() && leadership.isLeader();
            Duration outage = Duration.ofNanos(System.nanoTime() - outageStartNanos);
            assertThat(isKept || outage.compareTo(SESSION_TTL.dividedBy(2)) > 0)
                    .as("leadership after an outage of %s", outage)
                    .isTrue();
        }

        void checkKeys() {
            assertThat(namespace.list("checked/").entries().stream().map(Entry::keyString))
                    .containsAll(acknowledgedKeys)
                    .noneMatch(refusedKeys::contains);
        }
    }

    @Test
    void noNodeExitsAndNothingAcknowledgedIsLost() throws InterruptedException, ExecutionException {
        ClusterOptions options = new ClusterOptions(3)
                .setHeapMegabytes(HEAP_MEGABYTES)
                .setEtcdApi(true)
                .setProxied(true)
                .setDiskFaults(true);
        try (LocalCluster cluster = LocalCluster.start(options)) {
            NAMESPACES.forEach(name -> cluster.createNamespace(name, 3));
            List<CheckedWriter> writers = NAMESPACES.stream()
                    .map(name -> new CheckedWriter(cluster.getClient().getNamespace(name)))
                    .toList();
            runLoad(cluster, writers);
            LOG.info("outcomes: {}", countsByOutcome);

            assertThat(cluster.getUnexpectedExits()).isEmpty();
            assertThat(writers).allMatch(writer -> writer.leadership.isLeader());
            long killNanos = System.nanoTime();
            cluster.getNodes().forEach(LocalNode::kill);
            cluster.startNodes(cluster.getNodes());
            cluster.waitUntilHealthy();
            writers.forEach(writer -> writer.checkLeadership(killNanos));
            writers.forEach(CheckedWriter::checkKeys);

            assertThat(refusals).allMatch(message -> message.matches(".*(memory_bytes|disk_bytes|quota_bytes).*"));

            writers.forEach(writer -> writer.namespace.delete(KeyRange.prefix("load/")));
            for (CheckedWriter writer : writers) {
                int acknowledgedCount = writer.acknowledgedKeys.size();
                Polling.waitUntil("new keys to fit again", WAIT_TIMEOUT, () -> {
                    writer.writeNextKey();
                    return writer.acknowledgedKeys.size() > acknowledgedCount;
                });
            }
            assertThat(cluster.getUnexpectedExits()).isEmpty();
        }
    }

    private void runLoad(LocalCluster cluster, List<CheckedWriter> writers)
            throws InterruptedException, ExecutionException {
        List<Future<?>> workers = new ArrayList<>();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (int index = 0; index < WORKER_COUNT; index++) {
                SplittableRandom workerRandom = random.split();
                ClientBuilder builder =
                        index % 2 == 0 ? cluster.newClientBuilder() : cluster.newProxiedClientBuilder(SLOW_CLIENT);
                String etcdEndpoint = cluster.getEtcdEndpoints().get(index % 3);
                workers.add(executor.submit(() -> sendBursts(workerRandom, builder, etcdEndpoint)));
            }
            writers.forEach(writer -> workers.add(executor.submit(() -> {
                while (!isStopped) {
                    writer.writeNextKey();
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
                }
            })));
            try {
                Polling.waitUntil(
                        "a node to be full",
                        WAIT_TIMEOUT,
                        () -> hasBeenFull() || !cluster.getUnexpectedExits().isEmpty());
                for (int index = 0;
                        index < FAULT_COUNT && cluster.getUnexpectedExits().isEmpty();
                        index++) {
                    injectFault(cluster, index);
                }
            } finally {
                isStopped = true;
            }
        }
        for (Future<?> worker : workers) {
            worker.get();
        }
    }

    private boolean hasBeenFull() {
        return refusals.stream()
                .anyMatch(message -> message.contains("memory_bytes") && !message.contains("required="));
    }

    private void injectFault(LocalCluster cluster, int index) throws InterruptedException {
        LocalNode node = cluster.getNodes().get(random.nextInt(3));
        switch (index % 6) {
            case 0 -> node.pause();
            case 1 -> cluster.getProxy().isolate(SLOW_CLIENT);
            case 2 -> node.getDisk().setFault(DiskFault.STALLED);
            case 3 ->
                cluster.getProxy()
                        .setFaultBothWays(
                                List.of(SLOW_CLIENT), List.of(FaultProxy.ANY), LinkFault.ofBandwidth(200_000));
            case 4 -> node.kill();
            default -> node.reboot();
        }
        Thread.sleep(random.nextLong(300, 3000));
        node.getDisk().setFault(DiskFault.NONE);
        cluster.removeFaults();
        Thread.sleep(random.nextLong(500, 2000));
    }

    private void sendBursts(SplittableRandom workerRandom, ClientBuilder builder, String etcdEndpoint) {
        try (ViewstampClient client = builder.timeout(CALL_TIMEOUT).build();
                EtcdClient etcd = EtcdClient.createWithOwnLoop(etcdEndpoint, "")) {
            while (!isStopped) {
                Namespace namespace = client.getNamespace(NAMESPACES.get(workerRandom.nextInt(NAMESPACES.size())));
                if (workerRandom.nextInt(4) == 0) {
                    new RandomSequences(workerRandom, client, namespace, etcd, this::recordOutcome).runSequence();
                }
                RandomBursts bursts = new RandomBursts(workerRandom, namespace, etcd);
                boolean grows = workerRandom.nextBoolean() && !hasBeenFull();
                (grows ? bursts.startGrowth() : bursts.startBurst()).forEach(this::recordOutcome);
            }
        }
    }

    private void recordOutcome(CompletableFuture<?> call) {
        String outcome = "success";
        try {
            call.join();
        } catch (CompletionException e) {
            outcome = e.getCause().getClass().getSimpleName();
            if (e.getCause() instanceof QuotaExceededException refusal) {
                refusals.add(refusal.getMessage().replaceAll("[0-9]+", "N"));
            } else if (e.getCause() instanceof StatusRuntimeException failure
                    && String.valueOf(failure.getMessage()).contains("database space exceeded")) {
                byte[] cause = failure.getTrailers()
                        .get(Metadata.Key.of("viewstamp-cause-bin", Metadata.BINARY_BYTE_MARSHALLER));
                refusals.add(new String(cause, StandardCharsets.UTF_8).replaceAll("[0-9]+", "N"));
            }
        }
        countsByOutcome.computeIfAbsent(outcome, _ -> new LongAdder()).increment();
    }
}
