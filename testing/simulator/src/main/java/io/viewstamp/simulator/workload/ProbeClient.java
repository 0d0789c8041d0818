package io.viewstamp.simulator.workload;

import io.viewstamp.client.Namespace;
import io.viewstamp.simulator.cluster.Cluster;
import io.viewstamp.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A new client on its own host, which checks the time bounds of a cluster that has recovered from its faults. */
public final class ProbeClient {
    public static final Duration ABANDONED_SESSION_TTL = Duration.ofSeconds(4);

    private static final String KEY = "probe";
    private static final Duration TIMEOUT = Duration.ofSeconds(40);

    /** Below the time after which the client closes a silent connection. */
    private static final long MAX_WRITE_LAG_NANOS = 2500 * Scheduler.MILLISECOND;

    private final Cluster cluster;
    private final ClientProcess process;
    private final Namespace namespace;

    public ProbeClient(Cluster cluster, String host, String namespaceName, SplittableRandom random) {
        this.cluster = cluster;
        process = new ClientProcess(cluster, host, TIMEOUT, random);
        namespace = process.client.getNamespace(namespaceName);
    }

    /** Cuts this client off from the primary. Its writes must continue on a backup, as its reads do. */
    public void checkWritesLeaveSilentPrimary(long groupId) {
        awaitSuccess(() -> namespace.deleteAsync(KEY));
        for (String primary : cluster.getMonitor().listServingNodes(groupId)) {
            cluster.getNetwork().blockLink(process.process.getHost(), primary, 2 * MAX_WRITE_LAG_NANOS);
        }
        List<? extends CompletableFuture<?>> writes = Stream.generate(() -> namespace.deleteAsync(KEY))
                .limit(process.random.nextInt(1, 10))
                .toList();
        awaitSuccess(() -> namespace.getAsync(KEY));
        if (!process.scheduler.runUntil(
                () -> writes.stream().allMatch(CompletableFuture::isDone), MAX_WRITE_LAG_NANOS)) {
            throw new AssertionError("writes to " + namespace.getName() + " wait for a member that reads have left");
        }
    }

    /** Opens a session that is renewed through {@code node} alone. Returns false if that node does not serve it. */
    public boolean tryOpenSessionThrough(String node) {
        for (String other : cluster.getNodeNames()) {
            if (!other.equals(node)) {
                cluster.getNetwork().blockLink(process.process.getHost(), other, 2 * TIMEOUT.toNanos());
            }
        }
        CompletableFuture<?> session = namespace.openSessionAsync(Duration.ofSeconds(2));
        return process.scheduler.runUntil(session::isDone, TIMEOUT.toNanos() / 4)
                && !session.isCompletedExceptionally();
    }

    /** Opens a session, ends the process, and returns the session's id. */
    public long abandonSession() {
        long sessionId = awaitSuccess(() -> namespace.openSessionAsync(ABANDONED_SESSION_TTL))
                .getId();
        process.process.terminate(false);
        return sessionId;
    }

    /** Adds about {@code logBytes} to the log by overwriting one key, and ends the process. */
    public void writeLog(long logBytes) {
        String value = "v".repeat(60_000);
        for (long writtenBytes = 0; writtenBytes < logBytes; writtenBytes += value.length()) {
            awaitSuccess(() -> namespace.putAsync(KEY, value));
        }
        process.process.terminate(true);
    }

    public boolean hasSession(long sessionId) {
        return awaitSuccess(namespace::listSessionsAsync).stream().anyMatch(session -> session.id() == sessionId);
    }

    private <T> T awaitSuccess(Supplier<CompletableFuture<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        process.retryCall(call, result::complete);
        if (!process.scheduler.runUntil(result::isDone, TIMEOUT.toNanos())) {
            throw new AssertionError("a call to " + namespace.getName() + " did not succeed within " + TIMEOUT);
        }
        return result.join();
    }
}
