package io.viewstamp.testkit.promises;

import io.viewstamp.client.Leadership;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Session;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.NamespaceConfiguration;
import io.viewstamp.testkit.cluster.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The limits of {@code namespace set-quota}. */
final class LimitScenario {
    private static final String NAMESPACE = "limited";
    private static final List<Long> RANDOM_RATES = List.of(0L, 0L, 200L, 1000L);
    private static final int PUT_COUNT = 200;
    private static final int HANDOFF_COUNT = 20;

    /** The burst, and the tick that applies a limit. */
    private static final int MAX_EXCESS_COUNT = 2;

    private final RunRecord record;
    private final LocalCluster cluster;

    LimitScenario(RunRecord record, LocalCluster cluster) {
        this.record = record;
        this.cluster = cluster;
    }

    /** Changes the rates of a namespace whose reads and writes all other checks cover. */
    void changeRates(String namespace, Random random) {
        cluster.getAdmin()
                .configureNamespace(
                        namespace,
                        NamespaceConfiguration.newBuilder()
                                .setWritesPerSecond(RANDOM_RATES.get(random.nextInt(RANDOM_RATES.size())))
                                .setReadsPerSecond(RANDOM_RATES.get(random.nextInt(RANDOM_RATES.size())))
                                .build());
        Workers.sleepMillis(random.nextInt(3000));
    }

    /** Hands an election over repeatedly, while another client's puts wait for a rate of one per second. */
    void exhaustLimits() {
        Workers.retryCall(() -> cluster.getAdmin().createNamespace(NAMESPACE, 3));
        cluster.getAdmin()
                .configureNamespace(
                        NAMESPACE,
                        NamespaceConfiguration.newBuilder()
                                .setWritesPerSecond(1)
                                .setSessionsPerClient(1)
                                .build());
        Namespace namespace = cluster.getClient().getNamespace(NAMESPACE);
        try (ViewstampClient writer = cluster.newClientBuilder().build();
                Session session = namespace.openSession(Duration.ofSeconds(10))) {
            addObservation("a second session is refused", isSessionRefused(namespace));
            Workers.sleepMillis(1000);
            long startNanos = System.nanoTime();
            List<CompletableFuture<Long>> puts = Stream.generate(
                            () -> writer.getNamespace(NAMESPACE).putAsync("key", ""))
                    .limit(PUT_COUNT)
                    .toList();
            for (int count = 0; count < HANDOFF_COUNT; count++) {
                Leadership leadership = session.campaign("owner", "");
                leadership.resign();
            }
            long successCount = puts.stream()
                    .filter(put -> put.state() == Future.State.SUCCESS)
                    .count();
            long elapsedSeconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
            addObservation(
                    successCount + " puts in " + elapsedSeconds + " s are within the rate",
                    successCount <= elapsedSeconds + MAX_EXCESS_COUNT);
            addObservation("the handoffs have not waited for tokens", elapsedSeconds < HANDOFF_COUNT);
            writer.abort();
        }
    }

    private static boolean isSessionRefused(Namespace namespace) {
        try {
            namespace.openSession(Duration.ofSeconds(10)).close();
            return false;
        } catch (ViewstampException e) {
            return e.getFailure().getRetryDelayMillis() > 0
                    && e.getFailure().getMessage().contains("sessions_per_client=1");
        }
    }

    private void addObservation(String subject, boolean holds) {
        record.addObservation(Promise.NAMESPACE_LIMITS, subject, true, holds);
    }
}
