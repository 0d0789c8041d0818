package io.viewstamp.testkit.failures;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.protocol.Limits;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.DiskFault;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.etcd.EtcdClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the live heap of a node process with its heap_bytes and buffer_bytes, for the structures outside the state machine. */
@Timeout(300)
class NodeHeapTest {
    /** For classes that are loaded, and pools that grow, during a measurement. */
    private static final long TOLERANCE_BYTES = 2 << 20;

    private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("Total +\\d+ +(\\d+)");

    @AutoClose
    private final LocalCluster cluster = LocalCluster.start(new ClusterOptions(1)
            .setHeapMegabytes(1024)
            .setEtcdApi(true)
            .setDiskFaults(true)
            .addJvmOptions("-XX:MarkSweepDeadRatio=0"));

    private final List<AutoCloseable> connections = new ArrayList<>();

    @AfterEach
    void closeConnections() throws Exception {
        for (AutoCloseable connection : connections) {
            connection.close();
        }
    }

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

    @Test
    void accountsForNativeConnections() throws IOException {
        HostAndPort address = HostAndPort.parse(cluster.getEndpoints().getFirst());
        byte[] hello = Hello.newBuilder()
                .setProtocolVersion(Limits.PROTOCOL_VERSION)
                .build()
                .toByteArray();
        long initialBytes = measureLiveBytes();
        for (int index = 0; index < 4000; index++) {
            Socket socket = new Socket(address.host(), address.port());
            connections.add(socket);
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(Integer.BYTES + hello.length)
                            .putInt(hello.length)
                            .put(hello)
                            .array());
            assertThat(socket.getInputStream().read()).isNotNegative();
        }

        assertGrowthIsAccounted(initialBytes);
    }

    @Test
    void accountsForEtcdConnections() {
        Etcd.RangeRequest read = Etcd.RangeRequest.newBuilder()
                .setKey(ByteString.copyFromUtf8("key"))
                .build();

        assertAccounted(1500, _ -> connectEtcdClient().callAsync(EtcdMethods.RANGE, read));
    }

    @Test
    void accountsForEtcdWatchStreams() {
        List<EtcdClient> clients =
                Stream.generate(this::connectEtcdClient).limit(20).toList();

        assertAccounted(
                4000,
                index -> clients.get(index % clients.size())
                        .startCall(
                                EtcdMethods.WATCH,
                                Etcd.WatchRequest.newBuilder()
                                        .setCreate(Etcd.WatchCreateRequest.newBuilder()
                                                .setKey(ByteString.copyFromUtf8("key" + index)))
                                        .build(),
                                1)
                        .firstResponse());
    }

    /** The writes wait in the WAL's queue, in the log and before it, with their request buffers. */
    @ParameterizedTest
    @ValueSource(ints = {2000, 500_000})
    void accountsForWritesThatWaitForTheDisk(int valueBytes) {
        List<Namespace> namespaces = new ArrayList<>();
        ByteString value = ByteString.copyFrom(new byte[valueBytes]);
        for (int index = 0; index < 100; index++) {
            ViewstampClient client =
                    cluster.newClientBuilder().timeout(Duration.ofMinutes(2)).build();
            connections.add(client);
            namespaces.add(client.getNamespace("default"));
            namespaces.getLast().put("key", "");
        }
        long initialBytes = measureLiveBytes();
        cluster.getNodes().getFirst().getDisk().setFault(DiskFault.STALLED);
        try {
            for (int index = 0; index < Math.min(10_000, 50_000_000 / valueBytes); index++) {
                var _ = namespaces.get(index % namespaces.size()).putAsync(ByteString.copyFromUtf8("key"), value);
            }
            assertGrowthIsAccounted(initialBytes);
        } finally {
            cluster.getNodes().getFirst().getDisk().setFault(DiskFault.NONE);
        }
    }

    private EtcdClient connectEtcdClient() {
        EtcdClient client = new EtcdClient(cluster.getEtcdEndpoints().getFirst(), "");
        connections.add(client);
        return client;
    }

    private void assertAccounted(int callCount, IntFunction<CompletableFuture<?>> call) {
        call.apply(callCount).join();
        long initialBytes = measureLiveBytes();
        for (int first = 0; first < callCount; first += 50) {
            IntStream.range(first, first + 50).mapToObj(call).toList().forEach(CompletableFuture::join);
        }
        assertGrowthIsAccounted(initialBytes);
    }

    private void assertGrowthIsAccounted(long initialBytes) {
        // A checkpoint may be running, and the ledger is updated periodically.
        long[] bytes = new long[2];
        Polling.waitUntil(
                () -> "heap_bytes=" + bytes[1] + " to cover the live " + bytes[0] + " bytes, which must exceed "
                        + 2 * TOLERANCE_BYTES,
                Duration.ofSeconds(20),
                () -> {
                    bytes[0] = measureLiveBytes() - initialBytes;
                    bytes[1] = getAccountedBytes();
                    return bytes[0] > 2 * TOLERANCE_BYTES && bytes[0] <= bytes[1] + TOLERANCE_BYTES;
                });
    }

    private long getAccountedBytes() {
        return cluster.getStatus().getNodes(0).getResourcesList().stream()
                .filter(usage -> List.of("heap_bytes", "buffer_bytes").contains(usage.getResource()))
                .mapToLong(usage -> usage.getUsed())
                .sum();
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
