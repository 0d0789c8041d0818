package io.viewstamp.testkit.promises;

import io.viewstamp.client.Leadership;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ShardOptions;
import java.time.Duration;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One worker that repeatedly joins a shard set, writes with its shards' tokens, and leaves. */
final class ShardWorkload {
    private static final String SHARD_SET = "routes";
    private static final int SHARD_COUNT = 12;
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final RunRecord record;
    private final Workers workers;
    private final RecordingNamespace namespace;

    ShardWorkload(RunRecord record, Workers workers, RecordingNamespace namespace) {
        this.record = record;
        this.workers = workers;
        this.namespace = namespace;
    }

    void runStep(Random random) {
        try (Session session = namespace.getNamespace().openSession(ElectionWorkload.TTL)) {
            Optional<Leadership> witness = session.tryCampaign("witness-" + session.getId(), "", TIMEOUT);
            if (witness.isEmpty()) {
                return;
            }
            RecordingShardListener listener = createListener(witness.get());
            ShardOptions options = ShardOptions.defaults()
                    .withParallelCallbacks(false)
                    .withResizeAccepted(false)
                    .withPreparation(random.nextBoolean())
                    .withLeaveTimeout(TIMEOUT);
            ShardMembership membership =
                    session.joinShardSet(SHARD_SET, SHARD_COUNT, namespace.getClientName(), options, listener);
            long endNanos = record.getNanos() + TimeUnit.MILLISECONDS.toNanos(random.nextInt(8000));
            while (workers.isRunning() && record.getNanos() < endNanos) {
                listener.sampleOwnership(membership);
                Workers.sleepMillis(5);
            }
            membership.leave();
        }
    }

    private RecordingShardListener createListener(Leadership witness) {
        return new RecordingShardListener(
                record,
                namespace,
                SHARD_SET,
                namespace.getClientName(),
                witness,
                CompletableFuture.completedFuture(null));
    }

    /** Requires that all other workers have ended, so that a new member must receive every shard. */
    void observeCoverage() {
        try (Session session = namespace.getNamespace().openSession(Workers.LIVENESS_TIMEOUT.dividedBy(3))) {
            RecordingShardListener listener = createListener(session.campaign("witness-" + session.getId(), ""));
            try (ShardMembership membership = session.joinShardSet(SHARD_SET, SHARD_COUNT, "last", listener)) {
                Workers.waitUntil(() -> membership.getOwnedShards().size() == SHARD_COUNT);
                record.addObservation(
                        Promise.ALL_SHARDS_OWNED,
                        "the shard count of the only member",
                        SHARD_COUNT,
                        membership.getOwnedShards().size());
            }
        }
    }
}
