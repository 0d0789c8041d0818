package io.viewstamp.testkit.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.Polling;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Compares the live heap of a node process with its heap_bytes, for the structures outside the state machine. */
@Timeout(300)
class NodeHeapTest {
    /** For classes that are loaded, and pools that grow, during a measurement. */
    private static final long TOLERANCE_BYTES = 2 << 20;

    private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("Total +\\d+ +(\\d+)");

    @AutoClose
    private final LocalCluster cluster =
            LocalCluster.start(new ClusterOptions(1).addJvmOptions("-XX:MarkSweepDeadRatio=0"));

    @Test
    void accountsForWatches() {
        Namespace namespace = cluster.getClient().getNamespace("default");
        assertAccounted(15_000, index -> namespace.watchAsync(KeyRange.prefix("key" + index), 0, _ -> {}));
    }

    @Test
    void accountsForObserversOfElections() {
        Namespace namespace = cluster.getClient().getNamespace("default");
        assertAccounted(15_000, index -> namespace.observeLeaderAsync("election" + index, _ -> {}));
    }

    @Test
    void accountsForNamespacesWithOneKey() {
        assertAccounted(
                200,
                index -> cluster.getAdmin()
                        .callAsync(AdminRequest.newBuilder()
                                .setCreateNamespace(
                                        CreateNamespaceRequest.newBuilder().setNamespace("n" + index))
                                .build())
                        .thenCompose(_ ->
                                cluster.getClient().getNamespace("n" + index).putAsync("key", "value"))
                        .thenCompose(_ ->
                                cluster.getClient().getNamespace("n" + index).listAsync("key")));
    }

    @Test
    void accountsForTheLog() {
        Namespace namespace = cluster.getClient().getNamespace("default");
        assertAccounted(3000, index -> namespace.putAsync("key" + index, new byte[5000]));
    }

    private void assertAccounted(int callCount, IntFunction<CompletableFuture<?>> call) {
        call.apply(callCount).join();
        long initialBytes = measureLiveBytes();
        for (int first = 0; first < callCount; first += 50) {
            IntStream.range(first, first + 50).mapToObj(call).toList().forEach(CompletableFuture::join);
        }
        // A checkpoint may be running, and the ledger is updated periodically.
        long[] bytes = new long[2];
        Polling.waitUntil(
                () -> "heap_bytes=" + bytes[1] + " to cover the live " + bytes[0] + " bytes",
                Duration.ofSeconds(20),
                () -> {
                    bytes[0] = measureLiveBytes() - initialBytes;
                    bytes[1] = getAccountedBytes();
                    return bytes[0] <= bytes[1] + TOLERANCE_BYTES;
                });
        assertThat(bytes[0]).isGreaterThan(2 * TOLERANCE_BYTES);
    }

    private long getAccountedBytes() {
        return cluster.getStatus().getNodes(0).getResourcesList().stream()
                .filter(usage -> usage.getResource().equals("heap_bytes"))
                .findFirst()
                .orElseThrow()
                .getUsed();
    }

    /** The histogram follows a full collection. */
    private long measureLiveBytes() {
        ProcessBuilder jcmd = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                Long.toString(cluster.getNodes().getFirst().getPid()),
                "GC.class_histogram");
        try (InputStream output = jcmd.redirectErrorStream(true).start().getInputStream()) {
            String histogram = new String(output.readAllBytes(), StandardCharsets.UTF_8);
            Matcher total = HISTOGRAM_TOTAL.matcher(histogram);
            assertThat(total.find()).as(histogram).isTrue();
            return Long.parseLong(total.group(1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
