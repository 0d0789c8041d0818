package io.viewstamp.simulator.workload;

import static io.viewstamp.simulator.runtime.Randomness.drawMillisAsNanos;
import static io.viewstamp.simulator.runtime.Randomness.drawPercent;

import io.viewstamp.client.Leadership;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ShardOptions;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Workers that hash keys join one set with different shard counts, while an operator resizes it. Two valid grants under
 * different counts would give one key two owners.
 */
final class KeyHashingWorkload {
    private static final String SHARD_SET = "hashed";
    private static final int MIN_SHARD_COUNT = 2;
    private static final int MAX_SHARD_COUNT = 3;

    private final String namespace;
    private final ClientProcess operator;
    private final List<HashingWorker> workers;

    KeyHashingWorkload(String namespace, ClientProcess operator, List<ClientProcess> workerProcesses) {
        this.namespace = namespace;
        this.operator = operator;
        workers = workerProcesses.stream().map(HashingWorker::new).toList();
    }

    void start() {
        workers.forEach(HashingWorker::openSession);
        scheduleResize();
    }

    void terminate() {
        operator.process.terminate(true);
        for (HashingWorker worker : workers) {
            worker.process.process.terminate(true);
        }
    }

    private static int drawShardCount(ClientProcess process) {
        return process.random.nextInt(MIN_SHARD_COUNT, MAX_SHARD_COUNT + 1);
    }

    private void scheduleResize() {
        operator.scheduleTask(200, 2000, () -> {
            operator.ignoreOutcome(operator.client
                    .getNamespace(namespace)
                    .getShardSetAdmin(SHARD_SET)
                    .resizeAsync(drawShardCount(operator)));
            scheduleResize();
        });
    }

    /** Draws a shard count for each session, and closes the session after a random time or a refused join. */
    private final class HashingWorker {
        final ClientProcess process;
        private @Nullable ShardMembership membership;
        private int shardCount;

        /** The other workers hash keys too. */
        private final boolean declaresHashing;

        HashingWorker(ClientProcess process) {
            declaresHashing = drawPercent(process.random, 50);
            this.process = process;
        }

        void openSession() {
            process.retryCall(
                    () -> process.client.getNamespace(namespace).openSessionAsync(Duration.ofSeconds(2)),
                    this::joinShardSet);
        }

        private void joinShardSet(Session session) {
            int joinedCount = drawShardCount(process);
            Runnable restart = () -> process.scheduleTask(100, 1500, this::openSession);
            process.onCompletion(session.whenEnded(), _ -> restart.run(), _ -> restart.run());
            process.onCompletion(
                    session.joinShardSetAsync(
                            SHARD_SET,
                            joinedCount,
                            process.process.getHost(),
                            ShardOptions.defaults()
                                    .withKeyHashing(declaresHashing)
                                    .withResizeAccepted(declaresHashing),
                            createListener(joinedCount)),
                    joined -> {
                        if (session.isOpen()) {
                            membership = joined;
                            shardCount = joinedCount;
                            checkShardCounts();
                            process.scheduleTask(300, 3000, () -> endSession(session));
                        }
                    },
                    error -> {
                        process.scheduler.incrementCounter("hashing.join." + error.getCode());
                        endSession(session);
                    });
        }

        private void endSession(Session session) {
            if (drawPercent(process.random, 20)) {
                process.process.pause(drawMillisAsNanos(process.random, 500, 4000));
            }
            process.ignoreOutcome(session.closeAsync());
        }

        private ShardListener createListener(int joinedCount) {
            return new ShardListener() {
                @Override
                public void onAcquired(int shard, long token) {
                    process.scheduler.incrementCounter("hashing.acquired");
                    if (shard >= joinedCount) {
                        reportViolation("a worker that hashes with shardCount=" + joinedCount + " got shard=" + shard);
                    }
                    checkShardCounts();
                }

                @Override
                public void onReleased(int shard) {
                    checkShardCounts();
                }
            };
        }

        boolean hasValidGrant() {
            ShardMembership current = membership;
            return current != null
                    && IntStream.range(0, shardCount)
                            .anyMatch(shard -> current.getOwnership(shard)
                                    .filter(Leadership::isLeader)
                                    .isPresent());
        }
    }

    private void checkShardCounts() {
        List<Integer> shardCounts = workers.stream()
                .filter(HashingWorker::hasValidGrant)
                .map(worker -> worker.shardCount)
                .distinct()
                .toList();
        if (shardCounts.size() > 1) {
            reportViolation("workers own shards while they hash keys with shardCounts=" + shardCounts);
        }
    }

    /** The client would catch an exception from a listener. */
    private void reportViolation(String violation) {
        operator.scheduler.reportFailure(new AssertionError(violation));
    }
}
