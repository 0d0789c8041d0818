package io.viewstamp.replication;

import io.viewstamp.timing.ExponentialBackoff;
import java.util.List;
import java.util.stream.Stream;

/** Fetches the committed state at the start of the epoch, trying the current and previous members in turn. */
final class EpochStartTransfer {
    private static final ExponentialBackoff STALL_TIMEOUT_MILLIS =
            new ExponentialBackoff(Timeouts.RETRY_MILLIS, 64 * Timeouts.RETRY_MILLIS);

    private final ReplicaContext context;
    private final List<String> sources;
    private int attemptCount;
    private long stallTimeoutMillis;
    private StateTransfer transfer;

    /** @param continuesTransfer the first source keeps its log for an earlier transfer, whose replies may be slow */
    EpochStartTransfer(ReplicaContext context, boolean continuesTransfer) {
        this.context = context;
        stallTimeoutMillis = continuesTransfer ? Timeouts.TRANSFER_STALL_MILLIS : STALL_TIMEOUT_MILLIS.getDelay(0);
        sources = Stream.concat(
                        context.getMembers().stream(), context.metadata.configuration.previousMembers().stream())
                .distinct()
                .filter(node -> !node.equals(context.self))
                .toList();
        transfer = startTransfer(context, sources.getFirst());
    }

    private static StateTransfer startTransfer(ReplicaContext context, String source) {
        return StateTransfer.fetchCommitted(context, source, context.metadata.configuration.startOpNumber());
    }

    void onMessage(String sender, Message message) {
        transfer.onMessage(sender, message);
    }

    void tick() {
        transfer.tick();
        if (transfer.isStalled(stallTimeoutMillis)) {
            transfer = startTransfer(context, sources.get(++attemptCount % sources.size()));
            stallTimeoutMillis = STALL_TIMEOUT_MILLIS.getDelay(attemptCount / sources.size());
        }
    }
}
