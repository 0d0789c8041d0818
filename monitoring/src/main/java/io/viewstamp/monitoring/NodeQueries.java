package io.viewstamp.monitoring;

import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.server.Node;
import io.viewstamp.server.api.ControlPlane;
import io.viewstamp.server.api.NodeHealth;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Blocking queries of the node. Callers share recent results, so no rate of HTTP requests can load the cluster. */
final class NodeQueries {
    private static final long TIMEOUT_SECONDS = 5;
    private static final long REUSE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final SharedQuery<Boolean> liveness =
            new SharedQuery<>(running -> running.pingControlLoop().thenApply(_ -> true));
    private final SharedQuery<NodeHealth> health =
            new SharedQuery<>(running -> running.queryControlPlane(ControlPlane::checkHealth));
    private final SharedQuery<ClusterStatus> status =
            new SharedQuery<>(running -> running.queryControlPlane(ControlPlane::getClusterStatus));
    private volatile @Nullable Node node;

    void setNode(Node node) {
        this.node = node;
    }

    boolean isLive() {
        return node == null || liveness.findResult() != null;
    }

    /** Returns null while the node starts, its storage is closed, or an event loop is stalled. */
    @Nullable
    NodeHealth findHealth() {
        return health.findResult();
    }

    /** Returns null in the same cases as {@link #findHealth}. */
    @Nullable
    ClusterStatus findStatus() {
        return status.findResult();
    }

    private final class SharedQuery<T> {
        private final Function<Node, CompletableFuture<T>> query;
        private @Nullable CompletableFuture<T> latest;
        private long startNanos;

        SharedQuery(Function<Node, CompletableFuture<T>> query) {
            this.query = query;
        }

        @Nullable
        T findResult() {
            Node running = node;
            if (running == null) {
                return null;
            }
            CompletableFuture<T> result = startUnlessRecent(running);
            return result.handle((_, failure) -> failure == null).join() ? result.resultNow() : null;
        }

        private synchronized CompletableFuture<T> startUnlessRecent(Node running) {
            long nowNanos = System.nanoTime();
            if (latest == null || (latest.isDone() && nowNanos - startNanos >= REUSE_PERIOD_NANOS)) {
                startNanos = nowNanos;
                latest = query.apply(running).orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS);
            }
            return latest;
        }
    }
}
