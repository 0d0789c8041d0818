package io.viewstamp.testkit.worker;

import io.viewstamp.testkit.driver.DriverClient;
import io.viewstamp.testkit.load.Futures;
import io.viewstamp.testkit.load.GrantRecorder;
import io.viewstamp.testkit.load.ReportingProcess;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The work of one process on its shards. It serves a shard once it has the grant, has warmed up, and has then read
 * the previous owner's checkpoint. While it serves, it writes fenced checkpoints in proportion to the shard's load.
 */
public final class ShardApplication implements AutoCloseable {
    /** The reported number of shards that this process serves. */
    public static final String SERVED_COUNT = "served";

    /** The reported number of grants that it has received and of warm-ups that it has begun. */
    public static final String MOVE_COUNT = "moves";

    private static final long REPORT_INTERVAL_MILLIS = 250;
    private static final long RECORD_INTERVAL_MILLIS = 1000;
    private static final long READ_RETRY_DELAY_MILLIS = 20;
    private static final long STALE_WRITE_DELAY_MILLIS = 1000;

    private final OwnershipWorkload workload;
    private final CheckpointStore store;
    private final double[] loads;
    private final SplittableRandom random;
    private final ScheduledThreadPoolExecutor timer =
            new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());
    private final Map<Integer, CompletableFuture<Void>> warmUps = new HashMap<>();
    private final Map<Integer, Grant> grants = new HashMap<>();
    private long moveCount;

    private static final class Grant {
        final int shard;
        final long token;
        final LongSupplier deadlineNanos;
        final GrantRecorder recorder;
        boolean serving;

        Grant(int shard, long token, LongSupplier deadlineNanos, GrantRecorder recorder) {
            this.shard = shard;
            this.token = token;
            this.deadlineNanos = deadlineNanos;
            this.recorder = recorder;
        }
    }

    public ShardApplication(WorkerSettings settings, DriverClient client) {
        workload = settings.workload();
        store = new CheckpointStore(settings.name(), client, Path.of(settings.historyDirectory()));
        loads = workload.computeLoads();
        random = new SplittableRandom(workload.seed() + settings.name().hashCode());
        // A worker connects to its store before it takes shards.
        while (!store.readCheckpoint(0).join()) {
            CompletableFuture<Void> delay = new CompletableFuture<>();
            schedule(() -> delay.complete(null), READ_RETRY_DELAY_MILLIS);
            delay.join();
        }
        schedule(this::reportCounts, 0);
        schedule(this::recordOpenGrants, random.nextLong(RECORD_INTERVAL_MILLIS));
    }

    /** Returns the load that the worker reports for {@code shard}; empty if it reports none. */
    public OptionalDouble getReportedLoad(int shard) {
        return workload.reportsLoads() ? OptionalDouble.of(loads[shard]) : OptionalDouble.empty();
    }

    public CheckpointStore getStore() {
        return store;
    }

    /** Loads the state of {@code shard}, unless that has begun already. Completes when it is loaded. */
    public synchronized CompletableFuture<Void> prepare(int shard) {
        return warmUps.computeIfAbsent(shard, _ -> {
            moveCount++;
            CompletableFuture<Void> warmUp = new CompletableFuture<>();
            schedule(() -> warmUp.complete(null), workload.warmUpMillis());
            return warmUp;
        });
    }

    public synchronized boolean isPrepared(int shard) {
        return warmUps.containsKey(shard) && warmUps.get(shard).isDone();
    }

    /** Drops the state of {@code shard}, so that the next grant needs a warm-up again. */
    public synchronized void discard(int shard) {
        warmUps.remove(shard);
    }

    /** Returns at once. {@code deadlineNanos} supplies the time until which the grant is, or was, valid. */
    public synchronized void acquire(int shard, long token, LongSupplier deadlineNanos) {
        Grant grant = new Grant(shard, token, deadlineNanos, store.createGrantRecorder(shard, token));
        if (deadlineNanos.getAsLong() <= grant.recorder.getStartNanos()) {
            return;
        }
        if (grants.put(shard, grant) != null) {
            Futures.exitOnFailure(
                    new IllegalStateException("shard=" + shard + " was acquired twice without a release"));
        }
        moveCount++;
        store.recordGrant(grant.recorder, deadlineNanos.getAsLong(), GrantRecorder.OPEN);
        prepare(shard).thenRun(() -> readCheckpoint(grant)).exceptionally(Futures::exitOnFailure);
    }

    /** Stops serving at once, and keeps the state. In a {@code handoff}, completes after a last checkpoint. */
    public synchronized CompletableFuture<?> release(int shard, boolean handoff) {
        Grant grant = grants.remove(shard);
        if (grant == null) {
            return CompletableFuture.completedFuture(null);
        }
        store.recordGrant(
                grant.recorder, grant.deadlineNanos.getAsLong(), handoff ? GrantRecorder.RESIGNED : GrantRecorder.LOST);
        // This write tests the fence: the checker reports it if it succeeds after the next grant.
        schedule(() -> writeWithoutWaiting(grant), handoff ? STALE_WRITE_DELAY_MILLIS : 0);
        return handoff && grant.serving
                ? store.writeCheckpoint(shard, grant.token)
                : CompletableFuture.completedFuture(null);
    }

    /** Waits for the running task, and drops the delayed ones. */
    @Override
    public void close() {
        timer.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        timer.close();
    }

    private synchronized boolean isCurrent(Grant grant) {
        return grants.get(grant.shard) == grant;
    }

    private void readCheckpoint(Grant grant) {
        if (isCurrent(grant)) {
            store.readCheckpoint(grant.shard)
                    .thenAccept(succeeded -> {
                        if (succeeded) {
                            startServing(grant);
                        } else {
                            schedule(() -> readCheckpoint(grant), READ_RETRY_DELAY_MILLIS);
                        }
                    })
                    .exceptionally(Futures::exitOnFailure);
        }
    }

    private synchronized void startServing(Grant grant) {
        grant.serving = true;
        scheduleCheckpoint(grant);
    }

    private synchronized void scheduleCheckpoint(Grant grant) {
        double meanMillis = workload.checkpointIntervalMillis() / loads[grant.shard];
        schedule(() -> writePeriodicCheckpoint(grant), Math.round(meanMillis * random.nextExponential()));
    }

    private void writePeriodicCheckpoint(Grant grant) {
        if (isCurrent(grant)) {
            writeWithoutWaiting(grant);
            scheduleCheckpoint(grant);
        }
    }

    private void writeWithoutWaiting(Grant grant) {
        store.writeCheckpoint(grant.shard, grant.token).thenRun(() -> {}).exceptionally(Futures::exitOnFailure);
    }

    private synchronized void recordOpenGrants() {
        grants.values()
                .forEach(grant ->
                        store.recordGrant(grant.recorder, grant.deadlineNanos.getAsLong(), GrantRecorder.OPEN));
        schedule(this::recordOpenGrants, RECORD_INTERVAL_MILLIS);
    }

    private synchronized void reportCounts() {
        ReportingProcess.reportValue(
                SERVED_COUNT,
                grants.values().stream().filter(grant -> grant.serving).count());
        ReportingProcess.reportValue(MOVE_COUNT, moveCount);
        schedule(this::reportCounts, REPORT_INTERVAL_MILLIS);
    }

    private void schedule(Runnable task, long delayMillis) {
        var _ = timer.schedule(
                () -> {
                    try {
                        task.run();
                    } catch (RuntimeException e) {
                        Futures.exitOnFailure(e);
                    }
                },
                delayMillis,
                TimeUnit.MILLISECONDS);
    }
}
