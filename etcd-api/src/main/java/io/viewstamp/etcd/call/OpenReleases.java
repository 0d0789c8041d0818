package io.viewstamp.etcd.call;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.TxnOperations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The releases of one connection that have not ended. A client may abandon one without cancelling it, so a later acquisition on
 * the same connection waits for it. Otherwise the acquisition would overtake the release's ticket and PING, and be deleted.
 */
public final class OpenReleases {
    /** A key, the revocation of a lease, or with neither any range of the namespace. */
    private record Target(String namespace, ByteString key, long leaseId) {}

    /** Each completes once all releases of its target have ended, and never fails. */
    private final Map<Target, CompletableFuture<?>> endsByTarget = new HashMap<>(0);

    /** Records that {@code command} is open until {@code result} completes. */
    public <T> CompletableFuture<T> addRelease(String namespace, Command command, CompletableFuture<T> result) {
        if (command.hasRevokeSession()) {
            addTarget(
                    new Target(
                            namespace,
                            ByteString.EMPTY,
                            command.getRevokeSession().getSessionId()),
                    result);
        }
        for (DeleteRangeRequest deletion : TxnOperations.listDeletions(command)) {
            addTarget(
                    new Target(namespace, deletion.getRangeEnd().isEmpty() ? deletion.getKey() : ByteString.EMPTY, 0),
                    result);
        }
        return result;
    }

    private void addTarget(Target target, CompletableFuture<?> result) {
        CompletableFuture<?> end = endsByTarget.merge(
                target, result.handle((_, _) -> true), (earlier, later) -> CompletableFuture.allOf(earlier, later));
        var _ = end.thenRun(() -> endsByTarget.remove(target, end));
    }

    /** Runs {@code action} once the open releases that may delete a leased key which {@code command} puts have ended. */
    public <T> CompletableFuture<T> runAfterReleases(
            String namespace, Command command, Supplier<CompletableFuture<T>> action) {
        if (endsByTarget.isEmpty()) {
            return action.get();
        }
        List<CompletableFuture<?>> ends = new ArrayList<>(0);
        collectEnds(namespace, command.getPut(), ends);
        TxnOperations.forEachOperation(command.getTxn(), operation -> collectEnds(namespace, operation.getPut(), ends));
        return CompletableFuture.allOf(ends.toArray(CompletableFuture[]::new)).thenCompose(_ -> action.get());
    }

    private void collectEnds(String namespace, PutRequest put, List<CompletableFuture<?>> ends) {
        if (put.getSessionId() == 0) {
            return;
        }
        for (Target target : List.of(
                new Target(namespace, put.getKey(), 0),
                new Target(namespace, ByteString.EMPTY, 0),
                new Target(namespace, ByteString.EMPTY, put.getSessionId()))) {
            CompletableFuture<?> end = endsByTarget.get(target);
            if (end != null) {
                ends.add(end);
            }
        }
    }
}
