package io.viewstamp.replication;

import java.util.List;
import java.util.stream.Stream;

/** Fetches the committed state at the start of the epoch, trying the current and previous members in turn. */
final class EpochStartTransfer {
    private static final int MAX_BACKOFF_EXPONENT = 6;

    private final ReplicaContext context;
    private final List<String> sources;
    private int attemptCount;
    private StateTransfer transfer;

    EpochStartTransfer(ReplicaContext context) {
        this.context = context;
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
        int exponent = Math.min(attemptCount / sources.size(), MAX_BACKOFF_EXPONENT);
        if (transfer.isStalled(Timeouts.RETRY_MILLIS << exponent)) {
            transfer = startTransfer(context, sources.get(++attemptCount % sources.size()));
        }
    }
}
