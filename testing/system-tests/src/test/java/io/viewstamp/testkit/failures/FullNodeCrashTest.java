package io.viewstamp.testkit.failures;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.QuotaExceededException;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills three nodes up to their reserve, and kills one or all of them under overwrites, deletions and refills. The system
 * properties crash.heapMegabytes, crash.faultCount and crash.seed select a longer or another run.
 */
class FullNodeCrashTest {
    private static final Logger LOG = LoggerFactory.getLogger(FullNodeCrashTest.class);
    private static final int HEAP_MEGABYTES = Integer.getInteger("crash.heapMegabytes", 128);
    private static final int FAULT_COUNT = Integer.getInteger("crash.faultCount", 3);
    private static final List<String> NAMESPACES = List.of("a", "b", "c");
    private static final int WORKER_COUNT = 6;
    private static final int[] VALUE_SIZES = {8, 5_000, 100_000, 1_300_000, 1_300_000};
    private static final int LOCK_VALUE_BYTES = 1700;
    private static final int BATCH_BYTES = 4_000_000;
    private static final int MAX_BATCH_CALL_COUNT = 500;
    private static final ByteString MAX_VALUE = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]);
    private static final Duration TIMEOUT = Duration.ofMinutes(4);

    /** Keys with one prefix and one size. Those with a {@code sessionId} may use the reserve. */
    private record Batch(String namespace, String prefix, int valueBytes, long sessionId) {
        int getKeysPerCall() {
            return sessionId == 0 ? Math.clamp(100_000 / valueBytes, 1, 100) : 1;
        }

        int getCallCount() {
            return Math.clamp(BATCH_BYTES / getKeysPerCall() / (valueBytes + 100), 1, MAX_BATCH_CALL_COUNT);
        }

        Command createPuts(int firstIndex, int keyCount, boolean keepsValues) {
            TxnRequest.Builder txn = TxnRequest.newBuilder();
            for (int index = firstIndex; index < firstIndex + keyCount; index++) {
                txn.addSuccessBuilder()
                        .setPut(PutRequest.newBuilder()
                                .setKey(copyFromUtf8(prefix + index))
                                .setValue(MAX_VALUE.substring(0, keepsValues ? 0 : valueBytes))
                                .setKeepValue(keepsValues)
                                .setSessionId(sessionId));
            }
            return Command.newBuilder().setTxn(txn).build();
        }
    }

    private final SplittableRandom random = new SplittableRandom(Long.getLong("crash.seed", 1));
    private final List<Batch> batches = new CopyOnWriteArrayList<>();
    private final Map<String, Long> sessionIdsByNamespace = new ConcurrentHashMap<>();
    private final Map<String, LongAdder> countsByOutcome = new ConcurrentHashMap<>();
    private volatile boolean isStopped;

    @Test
    void noNodeExitsAndEveryMemberLoadsItsStateAgain() throws InterruptedException, ExecutionException {
        try (LocalCluster cluster = LocalCluster.start(
                        new ClusterOptions(3).setHeapMegabytes(HEAP_MEGABYTES).setTimeout(TIMEOUT));
                ViewstampClient client =
                        cluster.newClientBuilder().timeout(TIMEOUT).build()) {
            fillNodes(cluster, client);
            List<Future<?>> workers = new ArrayList<>();
            try (ExecutorService executor = Executors.newCachedThreadPool()) {
                for (int index = 0; index < WORKER_COUNT; index++) {
                    SplittableRandom workerRandom = random.split();
                    workers.add(executor.submit(() -> sendWrites(cluster, workerRandom)));
                }
                try {
                    for (int index = 0; index < FAULT_COUNT; index++) {
                        killAndRestart(cluster, client, index);
                    }
                } finally {
                    isStopped = true;
                }
            }
            for (Future<?> worker : workers) {
                worker.get();
            }

            cluster.waitUntilHealthy();
            assertThat(cluster.getUnexpectedExits()).isEmpty();
            LOG.info(
                    "outcomes={} unload_count={}",
                    countsByOutcome,
                    cluster.getNodes().stream()
                            .flatMap(node -> node.readLogLines().stream())
                            .filter(line -> line.contains("votes without"))
                            .count());
        }
    }

    private void fillNodes(LocalCluster cluster, ViewstampClient client) {
        for (String name : NAMESPACES) {
            cluster.createNamespace(name, 3);
            Namespace namespace = client.getNamespace(name);
            namespace.put("marker", formatMarker(0));
            Command openSession = Command.newBuilder()
                    .setOpenSession(OpenSessionRequest.newBuilder().setTtlMillis(3_600_000))
                    .build();
            sessionIdsByNamespace.put(
                    name,
                    namespace.getRaw().execute(openSession).join().getSession().getSessionId());
        }
        for (boolean isEphemeral : new boolean[] {false, true}) {
            List<Throwable> failures;
            do {
                failures = addBatch(client, random, isEphemeral);
            } while (failures.isEmpty());
            assertThat(failures)
                    .allSatisfy(failure -> assertThat(failure)
                            .isInstanceOf(QuotaExceededException.class)
                            .hasMessageContaining("memory_bytes"));
        }
    }

    private static String formatMarker(int faultIndex) {
        return "%06d".formatted(faultIndex);
    }

    /** Every other fault kills all nodes. Each namespace must then return its last write, while the load continues. */
    private void killAndRestart(LocalCluster cluster, ViewstampClient client, int index) throws InterruptedException {
        NAMESPACES.forEach(name -> client.getNamespace(name).put("marker", formatMarker(index)));
        Thread.sleep(random.nextLong(500, 4000));
        assertThat(cluster.getUnexpectedExits()).isEmpty();
        List<LocalNode> nodes =
                index % 2 == 0 ? cluster.getNodes() : List.of(cluster.getNodes().get(random.nextInt(3)));
        nodes.forEach(LocalNode::kill);
        Thread.sleep(random.nextLong(1500));
        long startNanos = System.nanoTime();
        cluster.startNodes(nodes);
        cluster.waitUntilServing();
        for (String name : NAMESPACES) {
            assertThat(client.getNamespace(name).get("marker").orElseThrow().valueString())
                    .isEqualTo(formatMarker(index));
        }
        LOG.info(
                "killed_count={} restart_millis={}",
                nodes.size(),
                Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
    }

    private void sendWrites(LocalCluster cluster, SplittableRandom workerRandom) {
        try (ViewstampClient client =
                cluster.newClientBuilder().timeout(Duration.ofSeconds(5)).build()) {
            while (!isStopped) {
                List<Batch> candidates = List.copyOf(batches);
                Batch batch = candidates.get(workerRandom.nextInt(candidates.size()));
                Namespace namespace = client.getNamespace(batch.namespace());
                int keyCount = Math.min(100, batch.getCallCount() * batch.getKeysPerCall());
                switch (workerRandom.nextInt(12)) {
                    case 0 -> deleteBatches(namespace, workerRandom);
                    case 1, 2 -> addBatch(client, workerRandom, false);
                    case 3, 4 -> addBatch(client, workerRandom, true);
                    case 5, 6, 7 ->
                        executeCalls(8, _ -> namespace.getRaw().execute(batch.createPuts(0, keyCount, true)));
                    default -> writeBatch(client, batch);
                }
            }
        }
    }

    /** Usually deletes one batch, and sometimes a 16th of the namespace. */
    private void deleteBatches(Namespace namespace, SplittableRandom workerRandom) {
        List<Batch> own = batches.stream()
                .filter(batch -> batch.namespace().equals(namespace.getName()))
                .toList();
        if (own.size() > WORKER_COUNT) {
            String batchPrefix = own.get(workerRandom.nextInt(own.size())).prefix();
            String prefix = workerRandom.nextInt(8) == 0 ? batchPrefix.substring(0, 2) : batchPrefix;
            executeCalls(1, _ -> namespace.deleteAsync(KeyRange.prefix(prefix)));
            batches.removeIf(batch -> own.contains(batch) && batch.prefix().startsWith(prefix));
        }
    }

    private List<Throwable> addBatch(ViewstampClient client, SplittableRandom workerRandom, boolean isEphemeral) {
        String name = NAMESPACES.get(workerRandom.nextInt(NAMESPACES.size()));
        Batch batch = new Batch(
                name,
                "k%016x/".formatted(workerRandom.nextLong()),
                isEphemeral ? LOCK_VALUE_BYTES : VALUE_SIZES[workerRandom.nextInt(VALUE_SIZES.length)],
                isEphemeral ? sessionIdsByNamespace.get(name) : 0);
        List<Throwable> failures = writeBatch(client, batch);
        if (failures.size() < batch.getCallCount()) {
            batches.add(batch);
        }
        return failures;
    }

    private List<Throwable> writeBatch(ViewstampClient client, Batch batch) {
        return executeCalls(
                batch.getCallCount(),
                index -> client.getNamespace(batch.namespace())
                        .getRaw()
                        .execute(batch.createPuts(index * batch.getKeysPerCall(), batch.getKeysPerCall(), false)));
    }

    /** Starts {@code callCount} calls at once, and returns their failures. */
    private List<Throwable> executeCalls(int callCount, IntFunction<CompletableFuture<?>> call) {
        List<Throwable> failures = new ArrayList<>();
        for (CompletableFuture<?> future :
                IntStream.range(0, callCount).mapToObj(call).toList()) {
            String outcome = "success";
            try {
                future.join();
            } catch (CompletionException e) {
                failures.add(e.getCause());
                outcome = e.getCause().getClass().getSimpleName();
            }
            countsByOutcome.computeIfAbsent(outcome, _ -> new LongAdder()).increment();
        }
        return failures;
    }
}
