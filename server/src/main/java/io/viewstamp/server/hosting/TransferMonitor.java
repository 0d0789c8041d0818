package io.viewstamp.server.hosting;

import io.viewstamp.replication.Message;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Tells from a replica's incoming messages whether another node is making progress in a transfer from it. */
final class TransferMonitor {
    /** Covers the time in which the receiver decodes a checkpoint. */
    private static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Progress(long opNumber, long offset, long nanos) {}

    private final Map<String, Progress> progressByNode = new HashMap<>(0);

    void onMessage(String sender, Message message, long checkpointOpNumber, long nowNanos) {
        switch (message) {
            case Message.GetCheckpointChunk request ->
                recordRequest(sender, new Progress(request.opNumber(), request.offset(), nowNanos));
            case Message.GetState request -> recordRequest(sender, new Progress(request.afterOpNumber(), 0, nowNanos));
            case Message.PrepareOk ok when ok.receivedOpNumber() >= checkpointOpNumber -> progressByNode.remove(sender);
            default -> {}
        }
    }

    /** A node without memory for the reply repeats its request. */
    private void recordRequest(String node, Progress progress) {
        progressByNode.merge(
                node,
                progress,
                (last, next) -> last.opNumber() == next.opNumber() && last.offset() == next.offset() ? last : next);
    }

    boolean isTransferAdvancing(long nowNanos) {
        return progressByNode.values().stream()
                .anyMatch(progress -> nowNanos - progress.nanos() < PROGRESS_TIMEOUT_NANOS);
    }
}
