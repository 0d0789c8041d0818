package io.viewstamp.testkit.security;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.client.CasResult;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.Hello;
import io.viewstamp.security.ClientTls;
import io.viewstamp.security.Identity;
import io.viewstamp.security.TlsFiles;
import io.viewstamp.testkit.cluster.ClusterCredentials;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The CA and every certificate are replaced under load. */
@Timeout(300)
class RotationTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration SESSION_TTL = Duration.ofSeconds(10);
    private static final String BYTE_ORDER_MARK = Character.toString(0xFEFF);
    private static final int WORKER_COUNT = 8;

    @TempDir
    Path directory;

    private final AtomicBoolean stopped = new AtomicBoolean();
    private final AtomicLong writeCount = new AtomicLong();
    private final AtomicLong eventCount = new AtomicLong();

    @Test
    void rotationNeedsNoRestartAndLosesNoSession() throws Exception {
        ClusterCredentials live = ClusterCredentials.createDirectory(directory.resolve("live"));
        ClusterCredentials next = ClusterCredentials.createDirectory(directory.resolve("next"));
        TlsFiles oldFiles = live.issueCertificate(new Identity(Identity.Kind.NODE, "old"));
        TlsFiles newFiles = next.getFiles(ClusterCredentials.ADMIN);
        Path caFile = oldFiles.caFile();
        try (LocalCluster cluster = LocalCluster.start(new ClusterOptions(3)
                        .setCredentials(live)
                        .setEtcdApi(true)
                        .setEventLoopCount(2));
                ExecutorService executor = Executors.newCachedThreadPool()) {
            cluster.getClient().getNamespace("default").watch("counter", _ -> eventCount.incrementAndGet());
            List<Future<?>> workers = new ArrayList<>();
            try (EtcdCaller etcd = new EtcdCaller(cluster.getEtcdEndpoints().getFirst(), caFile, oldFiles, "")) {
                etcd.writeKey("default").firstResponse().join();
                for (int index = 0; index < WORKER_COUNT; index++) {
                    String name = "counter" + index;
                    workers.add(executor.submit(() -> runWorker(cluster, name)));
                }
                waitForWrites(workers);

                // Invalid files are ignored.
                String oldCa = Files.readString(caFile);
                Files.writeString(live.getAccessFile(), "[clients");
                waitForLogLines(cluster, "invalid TOML", 1);
                waitForWrites(workers);

                Files.writeString(
                        caFile, BYTE_ORDER_MARK + oldCa + BYTE_ORDER_MARK + Files.readString(newFiles.caFile()));
                waitForLogLines(cluster, "Reloaded", 1);
                waitForWrites(workers);

                for (LocalNode node : cluster.getNodes()) {
                    Identity identity = new Identity(Identity.Kind.NODE, node.getName());
                    copyCredential(next.issueCertificate(identity), live.getFiles(identity));
                }
                copyCredential(newFiles, live.getFiles(ClusterCredentials.ADMIN));
                waitForLogLines(cluster, "Reloaded", 2);
                waitForLogLines(cluster, "other nodes use the new certificate", 1);
                waitForWrites(workers);

                try (RawConnection first = openConnection(cluster, 0, oldFiles);
                        RawConnection second = openConnection(cluster, 1, oldFiles);
                        RawConnection third = openConnection(cluster, 2, oldFiles)) {
                    Files.copy(newFiles.caFile(), caFile, REPLACE_EXISTING);
                    waitForLogLines(cluster, "CA file does not validate", 1);
                    for (RawConnection old : List.of(first, second, third)) {
                        assertThatThrownBy(old::readFrame)
                                .isInstanceOf(IOException.class)
                                .isNotInstanceOf(SocketTimeoutException.class);
                    }
                }
                for (LocalNode node : cluster.getNodes()) {
                    assertThat(Files.readAllLines(node.getLogFile()))
                            .filteredOn(line -> line.contains("NodeSecurity - Closed"))
                            .isNotEmpty()
                            .allMatch(line -> line.contains("(0 to other nodes)"));
                }
                // A session that had stopped renewing would have expired by now.
                long endNanos = System.nanoTime() + SESSION_TTL.toNanos();
                while (System.nanoTime() < endNanos) {
                    waitForWrites(workers);
                }
            } finally {
                stopped.set(true);
            }
            for (Future<?> worker : workers) {
                worker.get();
            }

            Polling.waitUntil("all events", TIMEOUT, () -> eventCount.get() >= writeCount.get());
            assertThat(eventCount.get()).isEqualTo(writeCount.get());
            cluster.waitUntilHealthy();
            assertThat(cluster.getUnexpectedExits()).isEmpty();
            try (ViewstampClient oldClient = ViewstampClient.builder()
                            .endpoints(cluster.getEndpoints())
                            .tls(ClientTls.loadFiles(oldFiles))
                            .build();
                    EtcdCaller etcd = new EtcdCaller(cluster.getEtcdEndpoints().getFirst(), caFile, newFiles, "")) {
                assertThatThrownBy(() -> oldClient.getAdmin().getStatus()).isInstanceOf(ViewstampException.class);
                assertThat(etcd.readKey("default").firstResponse().join().getKvsCount())
                        .isEqualTo(1);
            }
        }
    }

    /** Fails if a write fails, is lost or repeated, or if leadership ends. */
    private void runWorker(LocalCluster cluster, String name) {
        try (ViewstampClient client =
                cluster.newClientBuilder().timeout(TIMEOUT).build()) {
            Namespace namespace = client.getNamespace("default");
            Leadership leadership = namespace.openSession(SESSION_TTL).campaign(name, "");
            Namespace fenced = namespace.withFence(leadership.getFencingToken());
            for (long revision = 0; !stopped.get(); writeCount.incrementAndGet()) {
                CasResult result = fenced.compareAndSet(name, "value", revision);
                assertThat(result.succeeded()).isTrue();
                assertThat(leadership.isLeader()).isTrue();
                revision = result.revision();
            }
        }
    }

    private void waitForWrites(List<Future<?>> workers) throws Exception {
        long targetCount = writeCount.get() + 100;
        Polling.waitUntil(
                "100 writes",
                TIMEOUT,
                () -> writeCount.get() >= targetCount || workers.stream().anyMatch(Future::isDone));
        for (Future<?> worker : workers) {
            if (worker.isDone()) {
                worker.get();
            }
        }
    }

    private static RawConnection openConnection(LocalCluster cluster, int nodeIndex, TlsFiles files) throws Exception {
        RawConnection connection =
                RawConnection.connect(cluster.getEndpoints().get(nodeIndex), FixedKeyManager.createContext(files));
        assertThat(connection.sendHello(Hello.newBuilder()).hasFailure()).isFalse();
        return connection;
    }

    private static void copyCredential(TlsFiles source, TlsFiles target) throws IOException {
        Files.copy(source.keyFile(), target.keyFile(), REPLACE_EXISTING);
        Files.copy(source.certificateFile(), target.certificateFile(), REPLACE_EXISTING);
    }

    private static void waitForLogLines(LocalCluster cluster, String text, int lineCount) {
        for (LocalNode node : cluster.getNodes()) {
            Polling.waitUntil(node.getName() + " to log: " + text, TIMEOUT, () -> {
                try {
                    return Files.readAllLines(node.getLogFile()).stream()
                                    .filter(line -> line.contains(text))
                                    .count()
                            >= lineCount;
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
    }
}
