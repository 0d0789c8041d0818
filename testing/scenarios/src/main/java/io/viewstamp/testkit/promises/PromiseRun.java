package io.viewstamp.testkit.promises;

import io.viewstamp.client.Namespace;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.promises.Event.Outcome;
import io.viewstamp.testkit.promises.Event.Read;
import io.viewstamp.testkit.promises.Event.ReadKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run: starts the cluster and the load, injects faults, reboots all nodes and reads the final state. */
final class PromiseRun {
    private static final Logger LOG = LoggerFactory.getLogger(PromiseRun.class);
    static final List<String> CLIENT_NAMES = List.of("c1", "c2", "c3");

    /** The documented time for which a reader without progress keeps its history. */
    private static final Duration READER_IDLE_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration SURVIVING_TTL = Duration.ofSeconds(10);
    private static final long PRIMARY_PAUSE_MILLIS = 1500;
    private static final String SURVIVING_KEY = "surviving";

    private final RunRecord record;
    private final TestCluster target;
    private final Random random;
    private final Workers workers;
    private CompletableFuture<Void> primaryResumption = CompletableFuture.completedFuture(null);

    private PromiseRun(RunRecord record, TestCluster target, long seed) {
        this.record = record;
        this.target = target;
        random = new Random(seed);
        workers = new Workers(record, random.nextLong());
    }

    /**
     * Runs each scenario that some check depends on once, and random faults for faultDuration.
     *
     * @param forcedRecovery adds a minute, which the first grant after a forced recovery has to wait
     */
    static RunRecord recordRun(long seed, ClusterOptions options, Duration faultDuration, boolean forcedRecovery) {
        RunRecord record = new RunRecord();
        try (TestCluster target = new TestCluster(record, options)) {
            target.createNamespaces();
            PromiseRun run = new PromiseRun(record, target, seed);
            run.runPhase("faults under load", () -> {
                run.startLoad();
                run.injectFaults(faultDuration, forcedRecovery);
            });
            run.workers.stopWorkers();
            run.runPhase("final reboot and reads", run::readFinalState);
            record.addObservation(
                    Promise.AUTOMATIC_RECOVERY,
                    "unexpected node exits",
                    List.of(),
                    target.getCluster().getUnexpectedExits());
        }
        return record;
    }

    /** A phase that cannot finish is a violation, and what it has recorded is still checked. */
    private void runPhase(String name, Runnable phase) {
        try {
            phase.run();
        } catch (RuntimeException e) {
            LOG.error("the phase '{}' failed", name, e);
            record.addObservation(Promise.AUTOMATIC_RECOVERY, "the phase '" + name + "'", "completed", e);
        }
    }

    private void startLoad() {
        for (String name : TestCluster.NAMESPACES) {
            // No network fault affects this client, so only faults of the cluster can delay its renewals.
            Namespace namespace = target.getCluster().getClient().getNamespace(name);
            namespace.withSession(namespace.openSession(SURVIVING_TTL)).put(SURVIVING_KEY, "");
        }
        CounterWorkload counter = new CounterWorkload(record);
        for (String client : CLIENT_NAMES) {
            Namespace counted = target.getClient(client).getNamespace(TestCluster.MOVING);
            workers.startWorker(client + "-counter", stepRandom -> counter.runStep(counted, stepRandom));
            for (String name : TestCluster.NAMESPACES) {
                RecordingNamespace namespace = target.getNamespace(client, name);
                Namespace operator = target.getCluster().getClient().getNamespace(name);
                ElectionWorkload election = new ElectionWorkload(record, namespace, operator);
                String prefix = client + "-" + name;
                workers.startWorker(prefix + "-keys-1", new KeyWorkload(namespace)::runStep);
                workers.startWorker(prefix + "-keys-2", new KeyWorkload(namespace)::runStep);
                workers.startWorker(prefix + "-election", election::runStep);
                workers.startWorker(prefix + "-leader", election::readLeader);
                if (CLIENT_NAMES.indexOf(client) == TestCluster.NAMESPACES.indexOf(name)) {
                    WatchWorkload watch = new WatchWorkload(record, workers, namespace);
                    workers.startWorker(prefix + "-watch", watch::runWatch);
                    workers.startWorker(prefix + "-cache", watch::runCacheAndObserver);
                    workers.startWorker(prefix + "-successor", _ -> election.holdRenewedGrant(() -> false));
                }
            }
            workers.startWorker(client + "-shards", createShardWorkload(client)::runStep);
        }
        for (Promise promise : ShardScenario.PROMISES) {
            workers.startWorker(promise.getId(), stepRandom -> {
                Duration ttl = stepRandom.nextBoolean() ? ElectionWorkload.TTL : ShardScenario.LONG_TTL;
                new ShardScenario(record, target.getCluster(), promise, ttl, stepRandom).runScenario(() -> {});
                Workers.sleepMillis(stepRandom.nextInt(1000));
            });
        }
        ReadLeaseScenario leases = new ReadLeaseScenario(record, target);
        workers.startWorker("read-leases", stepRandom -> leases.changeLease(TestCluster.MOVING, stepRandom));
        workers.startWorker("exits", new ExitWorkload(record, target.getCluster(), TestCluster.MOVING)::runStep);
        KeyWorkload large = new KeyWorkload(target.getNamespace(CLIENT_NAMES.getFirst(), TestCluster.MOVING));
        workers.startWorker("large-writer", large::writeLargeKey);
        workers.startWorker("large-reader", large::listLargeKeys);
        TestCluster.NAMESPACES.forEach(this::startBackupMemberLoad);
    }

    private void startBackupMemberLoad(String name) {
        workers.startWorker(
                name + "-backup", new BackupMemberWorkload(record, workers, target.getCluster(), name)::runStep);
    }

    private void startBulkLoad() {
        startBackupMemberLoad(TestCluster.BULK);
        Namespace written = target.getClient(CLIENT_NAMES.getFirst()).getNamespace(TestCluster.BULK);
        workers.startWorker("bulk-writer", new BulkWriter(record, written)::runStep);
        String reader = CLIENT_NAMES.getLast();
        new BulkReader(
                        record,
                        workers,
                        target.getClient(reader),
                        target.getNamespace(reader, TestCluster.BULK),
                        READER_IDLE_TIMEOUT)
                .startWorkers();
    }

    private ShardWorkload createShardWorkload(String client) {
        return new ShardWorkload(record, workers, target.getNamespace(client, TestCluster.WIDE));
    }

    private void injectFaults(Duration faultDuration, boolean forcedRecovery) {
        RefusalScenarios refusals = new RefusalScenarios(record, target, random);
        ReplacementScenarios replacements = new ReplacementScenarios(record, target, "replaced");
        ReplacementScenarios deletions = new ReplacementScenarios(record, target, "recreated");
        RandomFaults randomFaults = new RandomFaults(record, target, random, CLIENT_NAMES);
        CompletableFuture<Void> commands = CompletableFuture.runAsync(
                new CommandProbe(record, target.getCluster())::probeHealthyCluster, Thread::startVirtualThread);
        CompletableFuture<Void> recreation =
                CompletableFuture.runAsync(deletions::recreateNamespace, Thread::startVirtualThread);
        CompletableFuture<Void> copy = CompletableFuture.runAsync(
                new ReplacementScenarios(record, target, "copied")::restoreBesideTheSource, Thread::startVirtualThread);
        LimitScenario limits = new LimitScenario(record, target.getCluster());
        CompletableFuture<Void> exhaustion =
                CompletableFuture.runAsync(limits::exhaustLimits, Thread::startVirtualThread);
        replacements.restoreNamespace();
        exhaustion.join();
        workers.startWorker("rates", stepRandom -> limits.changeRates(TestCluster.MOVING, stepRandom));
        copy.join();
        recreation.join();
        commands.join();
        // No earlier step has a fault that affects this load, which would only slow those steps down.
        startBulkLoad();

        List<Runnable> faults = new ArrayList<>(List.of(
                () -> refusals.isolateMinority(CLIENT_NAMES.get(random.nextInt(CLIENT_NAMES.size()))),
                () -> refusals.loseAcknowledgedState(random.nextBoolean()),
                refusals::isolateNewMembers));
        faults.forEach(this::injectFault);
        injectFault(new ReadLeaseScenario(record, target)::replaceLeaseHolder);

        faults.addAll(
                List.of(replacements::recreateNamespace, replacements::restoreNamespace, randomFaults::wipeTwoNodes));
        faults.addAll(randomFaults.listFaults());
        long endNanos = record.getNanos() + faultDuration.toNanos();
        for (int index = 0; record.getNanos() < endNanos; index = (index + 1) % faults.size()) {
            if (index == 0) {
                Collections.shuffle(faults, random);
            }
            injectFault(faults.get(index));
        }
        if (forcedRecovery) {
            injectFault(replacements::forceRecovery);
        }
    }

    private void injectFault(Runnable fault) {
        CompletableFuture<Void> transfer = transferBulkPrimary();
        fault.run();
        target.healCluster();
        RandomFaults.waitForAdminCall(record, transfer);
        Workers.sleepMillis(random.nextInt(500));
    }

    /** Gives the large revisions a view change also during a fault that spares their primary. */
    private CompletableFuture<Void> transferBulkPrimary() {
        String successor = target.getMembers(TestCluster.BULK).getLast();
        return CompletableFuture.runAsync(
                () -> target.getCluster()
                        .getAdmin()
                        .withTimeout(Duration.ofSeconds(2))
                        .transferPrimary(TestCluster.BULK, successor),
                Thread::startVirtualThread);
    }

    /** In a short run, faults can interrupt or miss every attempt of a scenario. Here each operation begins during one. */
    private void completeShardScenarios() {
        ShardScenario.PROMISES.stream()
                .map(promise ->
                        CompletableFuture.runAsync(() -> completeShardScenario(promise), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
        primaryResumption.join();
        target.healCluster();
    }

    private void completeShardScenario(Promise promise) {
        boolean isComplete = Workers.waitUntil(() -> {
            new ShardScenario(record, target.getCluster(), promise, ShardScenario.LONG_TTL, random)
                    .runScenario(this::ensurePrimaryIsPaused);
            return true;
        });
        record.addObservation(promise, "an operation that began during a fault completed", true, isComplete);
    }

    private synchronized void ensurePrimaryIsPaused() {
        if (primaryResumption.isDone()) {
            LocalNode primary = target.getCluster().findPrimary(TestCluster.WIDE);
            record.addFault("pause " + primary + " during operations on shard sets");
            primary.pause();
            primaryResumption = CompletableFuture.runAsync(
                    primary::resume, CompletableFuture.delayedExecutor(PRIMARY_PAUSE_MILLIS, TimeUnit.MILLISECONDS));
        }
    }

    private void readFinalState() {
        LocalCluster cluster = target.getCluster();
        target.healCluster();
        createShardWorkload("last").observeCoverage();
        completeShardScenarios();
        Namespace abandoned = target.getClient("last").getNamespace(TestCluster.FIXED);
        Workers.retryCall(() -> abandoned
                .withSession(abandoned.openSession(ElectionWorkload.TTL))
                .put(ElectionWorkload.EPHEMERAL_KEYS + "abandoned", ""));
        target.abortClients();
        record.addFault("reboot all nodes before the final reads");
        cluster.rebootNodes(cluster.getNodes());
        for (String name : TestCluster.NAMESPACES) {
            RecordingNamespace reader = target.getNamespace("final", name);
            Read read = reader.listKeys(ReadKind.FINAL, RecordingNamespace.DATA, Workers.LIVENESS_TIMEOUT);
            record.addObservation(Promise.AUTOMATIC_RECOVERY, "the final read of " + name, Outcome.OK, read.outcome());
            boolean expired = Workers.waitUntil(() -> reader.getNamespace()
                    .list(ElectionWorkload.EPHEMERAL_KEYS)
                    .entries()
                    .isEmpty());
            record.addObservation(Promise.EPHEMERAL_KEYS, "all keys of dead clients left " + name, true, expired);
            boolean present = Workers.retryCall(() -> reader.getNamespace().get(SURVIVING_KEY))
                    .isPresent();
            record.addObservation(
                    Promise.SESSIONS_SURVIVE_OUTAGES, "the first session of " + name + " exists", true, present);
        }
    }
}
