package io.viewstamp.testkit.conformance.cases;

import static io.viewstamp.testkit.conformance.fixture.Checks.checkTrue;
import static io.viewstamp.testkit.conformance.fixture.Checks.sleepFor;
import static io.viewstamp.testkit.conformance.fixture.Checks.waitUntil;

import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.conformance.fixture.CaseContext;
import io.viewstamp.testkit.conformance.fixture.Invocation;
import io.viewstamp.testkit.conformance.fixture.RecordingClient;
import io.viewstamp.testkit.conformance.fixture.RemoteCandidate;
import io.viewstamp.testkit.conformance.fixture.RemoteWorker;
import io.viewstamp.testkit.history.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs all kinds of operation while the primary is killed, paused and cut off in turn. Each workload must make progress
 * during each fault. One client reaches the nodes directly; the other, through its wire proxy, also a cut-off primary.
 */
final class NodeFaultCase {
    private static final int KEY_COUNT = 5;
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(20);

    private record Workload(String name, int roundsPerPhase, AtomicInteger roundCount, CompletableFuture<Void> end) {}

    private final CaseContext context;
    private final LocalCluster cluster;
    private final List<Workload> workloads = new ArrayList<>();
    private final AtomicLong lastValue = new AtomicLong();
    private volatile boolean isStopped;

    private NodeFaultCase(CaseContext context) {
        this.context = context;
        this.cluster = context.getCluster().getLocalCluster();
    }

    static void checkNodeFaults(CaseContext context) {
        NodeFaultCase run = new NodeFaultCase(context);
        try {
            run.checkWorkloads();
        } finally {
            run.isStopped = true;
            run.cluster.removeFaults();
        }
    }

    private void checkWorkloads() {
        List<RecordingClient> clients = List.of(context.connect(), context.connectThroughProxy());
        long startRevision = clients.getFirst().put("start", "0");
        Invocation observer =
                clients.getFirst().getHandle().open("observe_shard_set", "shard_set", RemoteWorker.SHARD_SET);
        List<Invocation> watches = new ArrayList<>();
        List<RemoteWorker> workers = new ArrayList<>();
        for (RecordingClient client : clients) {
            watches.add(client.watch("k/", startRevision));
            Invocation session = client.openSession();
            RemoteWorker worker = new RemoteWorker(client, session);
            workers.add(worker);
            Random random = new Random(workers.size());
            startWorkload("the key operations of " + client.getName(), 20, () -> accessKeys(client, random));
            startWorkload("the campaigns of " + client.getName(), 20, () -> leadOnce(client, session));
            startWorkload("the checkpoints of " + client.getName(), 20, () -> writeCheckpoint(client, worker));
        }
        RecordingClient deployed = context.connect();
        startWorkload("the joins and leaves of " + deployed.getName(), 2, () -> joinAndLeave(deployed));

        awaitProgress("without a fault");
        injectFault("killed", LocalNode::kill);
        injectFault("paused", LocalNode::pause);
        injectFault("cut off", node -> cluster.getProxy().isolate(node.getName()));
        isStopped = true;
        waitUntil(
                "the workloads to end",
                () -> workloads.stream().allMatch(workload -> workload.end().isDone()));
        workloads.forEach(NodeFaultCase::checkNotFailed);

        long lastRevision = clients.getFirst().put("k/last", "0");
        watches.forEach(watch -> WatchCases.awaitRevision(watch, lastRevision));
        IntStream.range(0, KEY_COUNT).forEach(index -> clients.getLast().call(Call.get("k/" + index)));
        workers.forEach(worker -> worker.awaitShardCount(RemoteWorker.SHARD_COUNT / 2));
        ShardCases.awaitOwners(observer, workers);
    }

    private void injectFault(String description, Consumer<LocalNode> fault) {
        fault.accept(cluster.findPrimary(context.getNamespaceName()));
        awaitProgress("while the primary is " + description);
        cluster.removeFaults();
        cluster.waitUntilHealthy();
    }

    private void awaitProgress(String phase) {
        List<Integer> startCounts =
                workloads.stream().map(workload -> workload.roundCount().get()).toList();
        for (int index = 0; index < workloads.size(); index++) {
            Workload workload = workloads.get(index);
            int expectedCount = startCounts.get(index) + workload.roundsPerPhase();
            waitUntil(workload.name() + " " + phase, () -> {
                workloads.forEach(NodeFaultCase::checkNotFailed);
                return workload.roundCount().get() >= expectedCount;
            });
        }
    }

    private static void checkNotFailed(Workload workload) {
        if (workload.end().isCompletedExceptionally()) {
            throw new AssertionError(workload.name() + ": " + workload.end().exceptionNow());
        }
    }

    private void startWorkload(String name, int roundsPerPhase, Runnable round) {
        AtomicInteger roundCount = new AtomicInteger();
        Runnable loop = () -> {
            while (!isStopped) {
                round.run();
                roundCount.incrementAndGet();
                sleepFor(ROUND_INTERVAL);
            }
        };
        workloads.add(new Workload(
                name, roundsPerPhase, roundCount, CompletableFuture.runAsync(loop, Thread::startVirtualThread)));
    }

    private String createValue() {
        return "v" + lastValue.incrementAndGet();
    }

    private void accessKeys(RecordingClient client, Random random) {
        String key = "k/" + random.nextInt(KEY_COUNT);
        long modRevision = client.call(Call.get(key))
                .path("entries")
                .path(0)
                .path("mod_revision")
                .asLong();
        Stream.of(
                        Call.compareAndSet(key, createValue(), modRevision),
                        Call.put("k/" + random.nextInt(KEY_COUNT), createValue()),
                        Call.put("k/" + random.nextInt(KEY_COUNT), createValue()),
                        Call.delete("k/" + random.nextInt(KEY_COUNT)),
                        Call.get("k/" + random.nextInt(KEY_COUNT)))
                .map(client::start)
                .toList()
                .forEach(Invocation::awaitResult);
    }

    private void leadOnce(RecordingClient client, Invocation session) {
        RemoteCandidate candidate = client.startCampaign(session, "e");
        candidate.sampleLeadership();
        client.call(candidate.createFencedPut("k/leader", createValue()));
        checkTrue(candidate.sampleLeadership(), "a leader with a TTL of 60 s has lost its grant");
        candidate.getHandle().call("close");
    }

    /** The shard may move before the write executes, so the history checker judges its outcome. */
    private void writeCheckpoint(RecordingClient client, RemoteWorker worker) {
        worker.sampleOwnedShards().entrySet().stream()
                .map(owned -> client.start(Call.put("checkpoint/" + owned.getKey(), createValue())
                        .withFence(ShardCases.getElection(owned.getKey()), owned.getValue())))
                .toList()
                .forEach(Invocation::awaitResponse);
    }

    private void joinAndLeave(RecordingClient client) {
        Invocation session = client.openSession();
        RemoteWorker worker = new RemoteWorker(client, session);
        waitUntil(
                "a new worker to get a shard", () -> !worker.sampleOwnedShards().isEmpty());
        writeCheckpoint(client, worker);
        worker.sampleOwnedShards();
        session.call("close");
    }
}
