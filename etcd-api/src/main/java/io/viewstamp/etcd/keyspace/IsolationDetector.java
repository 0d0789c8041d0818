package io.viewstamp.etcd.keyspace;

import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.MemberStatus;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Tells a request that waits because this node is cut off from one that waits for a slow or changing primary. A short
 * timeout would end both, although only the first has a better chance on another node.
 */
public final class IsolationDetector {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    private record PendingRequest(CompletableFuture<?> future, long startNanos, Consumer<Throwable> onIsolation) {}

    private final Keyspace keyspace;
    private final SequencedSet<PendingRequest> requests = new LinkedHashSet<>();
    private boolean isChecking;

    IsolationDetector(Keyspace keyspace) {
        this.keyspace = keyspace;
    }

    /** Calls {@code onIsolation} if {@code future} is late while this node reaches no majority of the namespace. */
    public void monitorRequest(CompletableFuture<?> future, Consumer<Throwable> onIsolation) {
        PendingRequest request = new PendingRequest(future, System.nanoTime(), onIsolation);
        requests.add(request);
        Futures.onCompletion(future, _ -> requests.remove(request), _ -> requests.remove(request));
        if (!isChecking) {
            scheduleCheck();
        }
    }

    private void scheduleCheck() {
        isChecking = !requests.isEmpty();
        if (isChecking) {
            var _ = keyspace.schedule(this::checkIsolation, CHECK_INTERVAL);
        }
    }

    private boolean hasLateRequest() {
        return !requests.isEmpty() && System.nanoTime() - requests.getFirst().startNanos() >= CHECK_INTERVAL.toNanos();
    }

    private void checkIsolation() {
        if (hasLateRequest()) {
            Futures.onCompletion(
                    keyspace.fetchStatus().thenAccept(this::reportIfIsolated),
                    _ -> scheduleCheck(),
                    _ -> scheduleCheck());
        } else {
            scheduleCheck();
        }
    }

    private void reportIfIsolated(ClusterStatus status) {
        List<String> members = status.getNamespaces(0).getMembersList().stream()
                .map(MemberStatus::getNode)
                .toList();
        long reachableCount = status.getNodesList().stream()
                .filter(node -> members.contains(node.getName()))
                .filter(node ->
                        node.getState().equals("alive") || node.getState().equals("draining"))
                .count();
        while (2 * reachableCount <= members.size() && hasLateRequest()) {
            requests.removeFirst()
                    .onIsolation()
                    .accept(ViewstampException.of(
                            FailureCode.UNAVAILABLE,
                            "node " + status.getReportingNode() + " reaches only " + reachableCount + " of the members "
                                    + members));
        }
    }
}
