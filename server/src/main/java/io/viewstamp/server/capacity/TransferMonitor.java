package io.viewstamp.server.capacity;

import io.viewstamp.replication.Message;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Tells from a replica's incoming messages whether another node is making progress in a transfer from it. */
final class TransferMonitor {
    /** Covers the time in which the receiver decodes a checkpoint. */
    private static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Covers a pause of the receiver, which would otherwise have to repeat its download. */
    private static final long UNREACHABLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record Progress(long opNumber, long offset, long nanos) {}

    private final Map<String, Progress> progressByNode = new HashMap<>(0);
    private final Map<String, Long> reachableNanosByNode = new HashMap<>(0);

    void onMessage(String sender, Message message, long checkpointOpNumber, long nowNanos) {
        switch (message) {
            case Message.GetCheckpointChunk request ->
                recordRequest(sender, new Progress(request.opNumber(), request.offset(), nowNanos));
            case Message.GetState request -> recordRequest(sender, new Progress(request.afterOpNumber(), 0, nowNanos));
            case Message.PrepareOk ok when ok.receivedOpNumber() >= checkpointOpNumber -> removeNode(sender);
            default -> {}
        }
    }

    /** A node without memory for the reply repeats its request. */
    private void recordRequest(String node, Progress progress) {
        reachableNanosByNode.put(node, progress.nanos());
        progressByNode.merge(
                node,
                progress,
                (last, next) -> last.opNumber() == next.opNumber() && last.offset() == next.offset() ? last : next);
    }

    private void removeNode(String node) {
        progressByNode.remove(node);
        reachableNanosByNode.remove(node);
    }

    /** Called on every tick. */
    void removeUnreachableNodes(Predicate<String> isReachable, long nowNanos) {
        reachableNanosByNode.replaceAll((node, nanos) -> isReachable.test(node) ? nowNanos : nanos);
        if (reachableNanosByNode.values().removeIf(nanos -> nowNanos - nanos >= UNREACHABLE_TIMEOUT_NANOS)) {
            progressByNode.keySet().retainAll(reachableNanosByNode.keySet());
        }
    }

    boolean isTransferAdvancing(long nowNanos) {
        return progressByNode.values().stream()
                .anyMatch(progress -> nowNanos - progress.nanos() < PROGRESS_TIMEOUT_NANOS);
    }

    boolean isIdle(long nowNanos) {
        return progressByNode.isEmpty() || !isTransferAdvancing(nowNanos);
    }
}
