package io.viewstamp.testkit.calls;

import static io.viewstamp.testkit.calls.Responses.checkEqual;
import static io.viewstamp.testkit.calls.SessionSuite.TTL;

import io.viewstamp.client.Namespace;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.testkit.cluster.Polling;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rebalancing of one shard set. No shard may have two owners, and each shard's tokens must increase. */
final class ShardSuite {
    private static final int SHARDS_PER_WORKER = 40;
    private static final int CLIENT_COUNT = 10;
    private static final int CRASH_COUNT = 5;
    private static final Duration TTL = Duration.ofSeconds(10);
    private static final Duration CRASHING_WORKER_TTL = Duration.ofSeconds(1);

    private final SuiteRun run;
    private final int workerCount;
    private final int shardCount;
    private final List<Namespace> namespaces;
    private final Deque<Session> sessions = new ArrayDeque<>();

    // Guarded by this.
    private final List<Worker> liveWorkers = new ArrayList<>();
    private final @Nullable Worker[] owners;
    private final long[] tokens;
    private final long[] releaseTimesNanos;
    private final List<Long> unownedTimesNanos = new ArrayList<>();
    private final List<String> violations = new ArrayList<>();
    private int ownedCount;

    private ShardSuite(SuiteRun run) {
        this.run = run;
        this.workerCount = Math.max(2, run.scaleSize(100));
        this.shardCount = workerCount * SHARDS_PER_WORKER;
        this.namespaces =
                Stream.generate(run::openNamespace).limit(CLIENT_COUNT).toList();
        this.owners = new Worker[shardCount];
        this.tokens = new long[shardCount];
        this.releaseTimesNanos = new long[shardCount];
    }

    static void runSuite(SuiteRun run) {
        new ShardSuite(run).timeRebalancing();
    }

    private void timeRebalancing() {
        run.measureHeap(
                "shard",
                shardCount,
                () -> run.timeOnce("join all workers, until even", "java", shardCount, () -> {
                    for (int index = 0; index < workerCount; index++) {
                        sessions.add(startWorker(namespaces.get(index % CLIENT_COUNT), TTL));
                    }
                    waitUntilEven();
                }));
        run.timeCall(
                "shard set status",
                "java",
                shardCount,
                10,
                _ -> run.namespace.getShardSet("set"),
                (info, _) -> checkEqual(
                        "the owned shards",
                        (long) shardCount,
                        info.getShardsList().stream()
                                .filter(shard -> shard.getToken() != 0)
                                .count()));
        takeUnownedTimes();
        run.timeOnce("rolling deploy of all workers", "java", shardCount, () -> {
            for (int index = 0; index < workerCount; index++) {
                stopWorker(sessions.removeFirst());
                sessions.add(startWorker(namespaces.get(index % CLIENT_COUNT), TTL));
                waitUntilEven();
            }
        });
        run.timeSamples("shard unowned after a release", "java", shardCount, this::takeUnownedTimes);
        run.timeSamples(
                "shard unowned after a crash, - TTL",
                "java",
                shardCount,
                () -> Stream.generate(this::timeCrash)
                        .limit(run.scaleCount(CRASH_COUNT))
                        .mapToLong(Long::longValue)
                        .toArray());
    }

    /** Kills a worker whose last renewal is still in flight, which is the worst case. */
    private long timeCrash() {
        ViewstampClient client = run.openClient();
        Session session = startWorker(client.getNamespace(run.namespace.getName()), CRASHING_WORKER_TTL);
        waitUntilEven();
        removeWorker(session);
        takeUnownedTimes();
        client.abort();
        SessionSuite.renewSessions(run, List.of(session));
        waitUntilEven();
        return Arrays.stream(takeUnownedTimes()).max().orElse(0) - CRASHING_WORKER_TTL.toNanos();
    }

    private Session startWorker(Namespace namespace, Duration ttl) {
        Worker worker = new Worker(namespace.openSession(ttl));
        synchronized (this) {
            liveWorkers.add(worker);
        }
        worker.session.joinShardSet("set", shardCount, "worker", worker);
        return worker.session;
    }

    private void stopWorker(Session session) {
        removeWorker(session);
        Responses.awaitResponse(session.closeAsync());
    }

    private synchronized void removeWorker(Session session) {
        liveWorkers.removeIf(worker -> worker.session.equals(session));
    }

    private void waitUntilEven() {
        Polling.waitUntil("an even spread of shard_count=" + shardCount, SuiteRun.TIMEOUT, this::isEven);
    }

    private synchronized boolean isEven() {
        checkEqual("violations of ownership", List.of(), violations);
        int lowLoad = shardCount / liveWorkers.size();
        return ownedCount == shardCount
                && liveWorkers.stream().mapToInt(worker -> worker.load).sum() == shardCount
                && liveWorkers.stream().allMatch(worker -> worker.load == lowLoad || worker.load == lowLoad + 1);
    }

    private synchronized long[] takeUnownedTimes() {
        long[] timesNanos =
                unownedTimesNanos.stream().mapToLong(Long::longValue).toArray();
        unownedTimesNanos.clear();
        return timesNanos;
    }

    private final class Worker implements ShardListener {
        private final Session session;
        private int load;

        Worker(Session session) {
            this.session = session;
        }

        @Override
        public void onAcquired(int shard, long token) {
            synchronized (ShardSuite.this) {
                if (owners[shard] != null || token <= tokens[shard]) {
                    violations.add("shard=" + shard + " was granted with token=" + token + " while token="
                            + tokens[shard] + " was " + (owners[shard] == null ? "the latest" : "held"));
                }
                if (tokens[shard] != 0) {
                    unownedTimesNanos.add(System.nanoTime() - releaseTimesNanos[shard]);
                }
                owners[shard] = this;
                tokens[shard] = token;
                load++;
                ownedCount++;
            }
        }

        @Override
        public void onReleased(int shard) {
            synchronized (ShardSuite.this) {
                owners[shard] = null;
                releaseTimesNanos[shard] = System.nanoTime();
                load--;
                ownedCount--;
            }
        }
    }
}
