package io.viewstamp.replication;

import io.viewstamp.replication.Message.GetNoteSummary;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One call of {@link Replica#collectNoteSummaries}. Each backup is asked once it has joined the view. */
final class SummaryCollection {
    private final ReplicaContext context;
    private final List<BackupProgress> backups;
    private final Consumer<List<byte[]>> consumer;
    private final Set<String> askedNodes = new HashSet<>();
    private final Map<String, byte[]> summariesByNode = new TreeMap<>();
    private final RetryTimer retryTimer;

    SummaryCollection(ReplicaContext context, List<BackupProgress> backups, Consumer<List<byte[]>> consumer) {
        this.context = context;
        this.backups = backups;
        this.consumer = consumer;
        // A summary can have megabytes, so a slow link must not get many copies of it.
        retryTimer = new RetryTimer(context.clock, Timeouts.TRANSFER_RETRY_MILLIS, Timeouts.DOWNLOAD_STALL_MILLIS);
    }

    void sendRequests() {
        for (BackupProgress backup : backups) {
            if (backup.isJoined() && askedNodes.add(backup.node)) {
                backup.send(new GetNoteSummary());
            }
        }
    }

    void tick() {
        if (retryTimer.pollExpired()) {
            askedNodes.retainAll(summariesByNode.keySet());
        }
        sendRequests();
    }

    /** Adds a response, and returns true if the consumer has now received the summaries of f backups. */
    boolean tryComplete(BackupProgress backup, byte[] summary) {
        summariesByNode.put(backup.node, summary);
        if (summariesByNode.size() + 1 < context.getQuorumSize()) {
            return false;
        }
        consumer.accept(List.copyOf(summariesByNode.values()));
        return true;
    }
}
