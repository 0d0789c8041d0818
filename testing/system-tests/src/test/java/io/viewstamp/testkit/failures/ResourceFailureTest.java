package io.viewstamp.testkit.failures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.viewstamp.client.Entry;
import io.viewstamp.client.InvalidArgumentException;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Operation;
import io.viewstamp.client.Page;
import io.viewstamp.client.Session;
import io.viewstamp.client.Transaction;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.Limits;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.DiskFault;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.proxy.FaultProxy;
import io.viewstamp.testkit.proxy.LinkFault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Faulty disks, mass reconnects and large data on three node processes. */
@Timeout(180)
class ResourceFailureTest {
    private static final Duration TTL = Duration.ofSeconds(8);

    private static LocalCluster cluster;

    private final Namespace namespace = cluster.getClient().getNamespace("default");

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(
                new ClusterOptions(3).setProxied(true).setDiskFaults(true).addJvmOptions("-XX:TieredStopAtLevel=1"));
        cluster.getAdmin().setBalancerPaused(true);
    }

    @AfterAll
    static void stopCluster() {
        try (LocalCluster closing = cluster) {
            assertThat(closing.getUnexpectedExits()).isEmpty();
        }
    }

    /** A campaign is a logged command that needs the session, so the cluster confirms that it exists. */
    private static void assertAlive(Session session) {
        assertThat(session.campaign("probe-" + session.getId(), "").getToken()).isPositive();
    }

    /** Runs {@code action} repeatedly for longer than a session lasts without a renewal. */
    private static void repeatBeyondTheTtl(Runnable action) throws InterruptedException {
        long endNanos = System.nanoTime() + TTL.plusSeconds(2).toNanos();
        while (System.nanoTime() - endNanos < 0) {
            action.run();
            Thread.sleep(100);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"STALLED", "FULL"})
    void faultyDiskOfThePrimaryCausesAFailoverAndTheNodeRejoinsAfterwards(DiskFault fault) throws InterruptedException {
        cluster.waitUntilHealthy();
        Session session = namespace.openSession(TTL);
        LocalNode primary = cluster.findPrimary("default");
        long pid = primary.getPid();
        long earlierCount = primary.getDisk().getAffectedOperationCount();

        primary.getDisk().setFault(fault);
        try {
            repeatBeyondTheTtl(() -> namespace.put("key", fault.name()));
            assertThat(primary.getDisk().getAffectedOperationCount()).isGreaterThan(earlierCount);
            assertThat(cluster.findPrimary("default")).isNotEqualTo(primary);
            assertAlive(session);
        } finally {
            primary.getDisk().setFault(DiskFault.NONE);
        }

        cluster.waitUntilHealthy();
        assertThat(primary.getPid()).isEqualTo(pid);
        LocalNode other = cluster.getNodes().stream()
                .filter(node -> !node.equals(primary))
                .findFirst()
                .orElseThrow();
        other.kill();
        assertThat(namespace.get("key").map(Entry::valueString)).contains(fault.name());
        session.close();
        other.start();
    }

    @Test
    void reconnectOfAllClientsUnderLoadEndsNoSession() throws InterruptedException {
        cluster.waitUntilHealthy();
        EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        List<ViewstampClient> clients = Stream.generate(() -> cluster.newProxiedClientBuilder("workers")
                        .eventLoopGroup(loops)
                        .timeout(Duration.ofMinutes(1))
                        .build())
                .limit(200)
                .toList();
        try {
            List<Session> sessions = clients.stream()
                    .map(client -> client.getNamespace("default").openSession(TTL))
                    .toList();
            List<CompletableFuture<Long>> writes = new ArrayList<>();
            long[] nextResetNanos = {System.nanoTime()};

            repeatBeyondTheTtl(() -> {
                clients.forEach(
                        client -> writes.add(client.getNamespace("default").putAsync("load", "value")));
                if (System.nanoTime() - nextResetNanos[0] >= 0) {
                    cluster.getProxy().setFaultBothWays(List.of("workers"), List.of(FaultProxy.ANY), LinkFault.RESET);
                    cluster.getProxy().heal();
                    nextResetNanos[0] = System.nanoTime() + TTL.dividedBy(3).toNanos();
                }
            });

            assertThat(writes.stream().map(CompletableFuture::join).distinct()).hasSize(writes.size());
            sessions.forEach(ResourceFailureTest::assertAlive);
        } finally {
            clients.forEach(ViewstampClient::abort);
            loops.shutdownGracefully().syncUninterruptibly();
        }
    }

    @Test
    void largeListingIsConsistentAndAnOversizedValueGetsATypedError() {
        cluster.waitUntilHealthy();
        ByteString value = ByteString.copyFrom(new byte[1_000_000]);
        for (int index = 0; index < 50; index++) {
            namespace.put(ByteString.copyFromUtf8("large/k" + index), value);
        }
        Session session = namespace.openSession(TTL);
        Leadership leadership = session.campaign("listing", "");
        writeFirstAndLastKey(0);

        // This listing shares its client with the renewals of the session.
        checkListingDuringWrites(namespace);

        // The delay makes the listing last for seconds on any machine, so that it cannot end before the first write.
        cluster.getProxy()
                .setFaultBothWays(
                        List.of("reader"), List.of(FaultProxy.ANY), LinkFault.ofDelay(Duration.ofMillis(200)));
        try (ViewstampClient reader = cluster.newProxiedClientBuilder("reader")
                .timeout(Duration.ofMinutes(1))
                .build()) {
            long revision = checkListingDuringWrites(reader.getNamespace("default"));
            assertThat(namespace.get("large/z").orElseThrow().modRevision())
                    .as("a write happened between the pages")
                    .isGreaterThan(revision);
        } finally {
            cluster.getProxy().heal();
        }
        for (int sizeBytes : List.of(Limits.MAX_VALUE_BYTES + 1, 2 * Limits.MAX_REQUEST_BYTES)) {
            assertThatThrownBy(() -> namespace.put("oversized", "v".repeat(sizeBytes)))
                    .isInstanceOf(InvalidArgumentException.class);
        }
        assertThat(namespace.withFence(leadership.getFencingToken()).put("fenced", "value"))
                .isPositive();
        session.close();
    }

    /** Returns the revision of the listing. */
    private long checkListingDuringWrites(Namespace reader) {
        CompletableFuture<Page> listing = reader.listAsync("large/");
        for (int round = 1; !listing.isDone(); round++) {
            writeFirstAndLastKey(round);
        }

        List<Entry> entries = listing.join().entries();
        assertThat(entries.size()).isEqualTo(52);
        assertThat(entries.getLast().valueString()).isEqualTo(entries.getFirst().valueString());
        return listing.join().revision();
    }

    private void writeFirstAndLastKey(int round) {
        namespace.commit(Transaction.of(Operation.put("large/a", "" + round), Operation.put("large/z", "" + round)));
    }
}
