package io.viewstamp.etcd.keyspace;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;

/**
 * Delays a write during an outage, while its call can still be cancelled without effect. The embedded client repeats a write
 * that it has accepted for up to {@link Keyspace#TIMEOUT}, also after the end of its call.
 */
public final class AvailabilityProbe {
    private final Keyspace keyspace;
    private final ArrayDeque<CompletableFuture<Long>> pendingResults = new ArrayDeque<>(0);

    AvailabilityProbe(Keyspace keyspace) {
        this.keyspace = keyspace;
    }

    /** Returns the revision of a read that the namespace has served. The results complete in call order, even if the reads do not. */
    public CompletableFuture<Long> confirmAvailability() {
        CompletableFuture<Long> result = new CompletableFuture<>();
        pendingResults.add(result);
        Futures.onCompletion(
                keyspace.fetchInfo(),
                info -> {
                    while (!result.isDone()) {
                        pendingResults.remove().complete(info.getRevision());
                    }
                },
                error -> {
                    result.completeExceptionally(error);
                    while (!pendingResults.isEmpty()
                            && pendingResults.getFirst().isDone()) {
                        pendingResults.remove();
                    }
                });
        return result;
    }
}
