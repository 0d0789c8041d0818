package io.viewstamp.testkit.demo;

import io.viewstamp.client.FencingToken;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Page;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.testkit.checker.CheckResult;
import io.viewstamp.testkit.checker.HistoryChecker;
import io.viewstamp.testkit.cluster.AgentProcess;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.history.Call;
import io.viewstamp.testkit.history.MemoryHistory;
import io.viewstamp.testkit.history.Result;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shows shard ownership while a node and a worker are killed, and checks the recorded history. */
@Command(
        name = "viewstamp demo",
        description = "Starts a local cluster and workers that own shards, kills a node and a worker, and checks"
                + " everything that the workers saw. Exits with 1 if a promise was violated.")
public final class Demo implements Callable<Integer> {
    private static final int NODE_COUNT = 3;
    private static final String CLIENT_NAME = "demo";
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration STEADY_PERIOD = Duration.ofSeconds(1);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Print this help.")
    boolean helpRequested;

    @Option(names = "--log-directory", paramLabel = "DIR", description = "Keep the nodes' logs in this directory.")
    @Nullable
    Path logDirectory;

    private final long startNanos = System.nanoTime();
    private final RunRecord record = new RunRecord(this::printStep);
    private final Map<String, WorkerProcess> workers = new TreeMap<>();

    public static void main(String[] arguments) {
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "error");
        System.exit(new CommandLine(new Demo())
                .setExecutionExceptionHandler((error, _, _) -> {
                    System.err.println("viewstamp: the demo failed: " + error);
                    return 1;
                })
                .execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException {
        ClusterOptions options = new ClusterOptions(NODE_COUNT)
                .setTimeout(STEP_TIMEOUT)
                // The optimizing compiler would compete with seven JVMs that are starting on a small machine.
                .addJvmOptions("-XX:TieredStopAtLevel=1");
        if (logDirectory != null) {
            options.setLogDirectory(logDirectory);
        }
        printStep("Starting " + NODE_COUNT + " node processes and an agent.");
        try (LocalCluster cluster = LocalCluster.start(options);
                AgentProcess agent = new AgentProcess(
                        cluster.getDirectory().resolve("agent.sock"), cluster.getEndpoints(), List.of())) {
            Namespace namespace = cluster.getClient().getNamespace(Worker.NAMESPACE);
            try {
                startWorkers(cluster, agent);
                killPrimary(cluster);
                killWorker("worker-1", namespace);
            } finally {
                workers.values().forEach(WorkerProcess::close);
            }
            readFinalValues(namespace);
            return printVerdict(cluster.getUnexpectedExits());
        }
    }

    private void startWorkers(LocalCluster cluster, AgentProcess agent) throws InterruptedException {
        printStep("worker-1 joins a set of " + Worker.SHARD_COUNT
                + " shards. An owner keeps writing with its shard's fencing token.");
        startWorker("worker-1", cluster, agent);
        waitUntilBalanced();
        printStep("worker-2 and worker-3 join.");
        startWorker("worker-2", cluster, agent);
        startWorker("worker-3", cluster, agent);
        waitUntilBalanced();
        Thread.sleep(STEADY_PERIOD);
    }

    private void startWorker(String name, LocalCluster cluster, AgentProcess agent) {
        workers.put(name, new WorkerProcess(name, cluster.getEndpoints(), agent, record));
    }

    private void killPrimary(LocalCluster cluster) throws InterruptedException {
        LocalNode primary = cluster.findPrimary(Worker.NAMESPACE);
        long handoffsBefore = record.getHandoffCount();
        record.takeLongestWrite();
        printStep("kill -9 node " + primary + ", the primary.");
        primary.kill();
        waitForWrites();
        printStep("  node " + cluster.findPrimary(Worker.NAMESPACE) + " is the primary. The slowest write took "
                + record.takeLongestWrite().toMillis() + " ms.");
        // A session that the failover had broken would expire within one TTL.
        Thread.sleep(Worker.SESSION_TTL);
        printStep("  Shards that moved because of the node failure: " + (record.getHandoffCount() - handoffsBefore)
                + ".");
    }

    private void killWorker(String name, Namespace namespace) throws InterruptedException {
        int shard = record.listShards(name).getFirst();
        long oldToken = record.getGrant(shard).token();
        printStep("kill -9 " + name + ". The agent sees the exit, so its shards do not wait for the TTL of "
                + Worker.SESSION_TTL.toSeconds() + " s.");
        Objects.requireNonNull(workers.remove(name)).close();
        waitUntilBalanced();
        printStep("Writing to shard " + shard + " with the old token " + oldToken + ", as a delayed request of " + name
                + " would.");
        printStep("  " + writeWithToken(namespace, shard, oldToken));
        Thread.sleep(STEADY_PERIOD);
    }

    private String writeWithToken(Namespace namespace, int shard, long token) {
        FencingToken fence = FencingToken.forShard(Worker.SHARD_SET, shard, token);
        Call call = Call.put(Worker.getKey(shard), "stale").withFence(fence.election(), token);
        MemoryHistory.Invocation write =
                record.getHistory().invoke(CLIENT_NAME, Worker.NAMESPACE, call, System.nanoTime());
        try {
            long revision = namespace.withFence(fence).put(call.key(), call.value());
            write.recordOk(Result.written(revision), System.nanoTime());
            return "Accepted at revision " + revision + ".";
        } catch (ViewstampException e) {
            RunRecord.recordFailure(write, e.getCode(), System.nanoTime());
            return "Rejected with " + e.getCode() + ": " + e.getMessage();
        }
    }

    /** Without these reads the checker could not notice the loss of a key's last write. */
    private void readFinalValues(Namespace namespace) {
        for (int shard = 0; shard < Worker.SHARD_COUNT; shard++) {
            String key = Worker.getKey(shard);
            MemoryHistory.Invocation read =
                    record.getHistory().invoke(CLIENT_NAME, Worker.NAMESPACE, Call.get(key), System.nanoTime());
            Page page = namespace.getRange(KeyRange.key(key), 1);
            Result result = page.entries().stream()
                    .findFirst()
                    .map(entry -> Result.found(page.revision(), entry.valueString(), entry.modRevision()))
                    .orElse(Result.atRevision(page.revision()));
            read.recordOk(result, System.nanoTime());
        }
    }

    private int printVerdict(List<String> unexpectedExits) {
        CheckResult result = HistoryChecker.checkHistory(record.getHistory());
        printStep("Checking " + record.getConfirmedWriteCount() + " confirmed writes and " + record.getHandoffCount()
                + " handoffs for lost or reordered writes, overlapping owners and token order.");
        unexpectedExits.forEach(this::printStep);
        boolean passed = result.isValid() && unexpectedExits.isEmpty();
        printStep((passed ? "PASSED: " : "FAILED: ") + result);
        return passed ? 0 : 1;
    }

    private void waitUntilBalanced() {
        Polling.waitUntil("an even spread of the shards over " + workers.keySet(), STEP_TIMEOUT, () -> {
            List<Integer> counts = workers.keySet().stream()
                    .map(worker -> record.listShards(worker).size())
                    .toList();
            return counts.stream().mapToInt(Integer::intValue).sum() == Worker.SHARD_COUNT
                    && Collections.max(counts) - Collections.min(counts) <= 1;
        });
        waitForWrites();
        printStep("  Owners: "
                + workers.keySet().stream()
                        .map(worker -> worker + " " + record.listShards(worker))
                        .collect(Collectors.joining(", ")));
    }

    private void waitForWrites() {
        long sinceNanos = System.nanoTime();
        Polling.waitUntil(
                "a confirmed write to every shard", STEP_TIMEOUT, () -> record.isEveryShardWritten(sinceNanos));
    }

    private void printStep(String text) {
        System.out.println(
                String.format(Locale.ROOT, "%5.1f s  %s", (double) (System.nanoTime() - startNanos) / 1e9, text));
    }
}
