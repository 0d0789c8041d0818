package io.viewstamp.testkit.etcd;

import io.grpc.Status;
import io.netty.channel.EventLoop;
import io.viewstamp.testkit.driver.DriverClient;
import io.viewstamp.testkit.driver.DriverNamespace;
import io.viewstamp.testkit.history.Outcome;
import io.viewstamp.testkit.history.Result;
import java.net.ConnectException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** One worker's connections to etcd endpoints, each opened on first use. */
final class EtcdDriverClient implements DriverClient {
    /**
     * Where a namespace of the workload lives.
     *
     * @param headerNamespace the namespace to select on Viewstamp; empty for etcd
     * @param keyPrefix separates namespaces that share a keyspace
     */
    record Location(List<String> endpoints, String headerNamespace, String keyPrefix) {}

    /** A transaction's comparison with the leader's key failed. */
    static final class FenceException extends RuntimeException {}

    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    final Duration timeout;
    private final EventLoop loop;
    private final Function<String, Location> locator;
    private final Map<String, EtcdConnection> connections = new HashMap<>();
    private boolean isClosed;

    EtcdDriverClient(Function<String, Location> locator, EventLoop loop, Duration timeout) {
        this.locator = locator;
        this.loop = loop;
        this.timeout = timeout;
    }

    @Override
    public DriverNamespace openNamespace(String name) {
        return new EtcdDriverNamespace(this, locator.apply(name));
    }

    @Override
    public Failure classifyError(Throwable error) {
        if ((error instanceof CompletionException ? error.getCause() : error) instanceof FenceException) {
            return new Failure(Outcome.FAIL, Result.FENCED);
        }
        Status status = Status.fromThrowable(error);
        boolean isRejected = switch (status.getCode()) {
            // A broken connection has this code too.
            case UNAVAILABLE ->
                "etcdserver: no leader".equals(status.getDescription())
                        || status.getCause() instanceof ConnectException;
            case RESOURCE_EXHAUSTED, INVALID_ARGUMENT, FAILED_PRECONDITION, NOT_FOUND -> true;
            default -> false;
        };
        return new Failure(
                isRejected ? Outcome.FAIL : Outcome.UNKNOWN, status.getCode().name());
    }

    /** Leases end by their TTL. */
    @Override
    public CompletableFuture<Void> closeAsync() {
        isClosed = true;
        connections.values().forEach(EtcdConnection::close);
        return CompletableFuture.completedFuture(null);
    }

    EtcdConnection getConnection(String endpoint) {
        return connections.computeIfAbsent(endpoint, _ -> new EtcdConnection(endpoint, loop));
    }

    void scheduleRetry(Runnable task) {
        schedule(task, RETRY_DELAY.toNanos());
    }

    /** Runs {@code task} later, unless the client has closed by then. */
    @SuppressWarnings("FutureReturnValueIgnored") // Tasks are never cancelled.
    void schedule(Runnable task, long delayNanos) {
        loop.schedule(
                () -> {
                    if (!isClosed) {
                        task.run();
                    }
                },
                delayNanos,
                TimeUnit.NANOSECONDS);
    }
}
