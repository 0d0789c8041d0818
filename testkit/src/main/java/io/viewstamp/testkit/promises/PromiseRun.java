package io.viewstamp.testkit.promises;

import io.viewstamp.client.Namespace;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.promises.Event.Outcome;
import io.viewstamp.testkit.promises.Event.Read;
import io.viewstamp.testkit.promises.Event.ReadKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run: starts the cluster and the load, injects faults, reboots all nodes and reads the final state. */
final class PromiseRun {
    private static final Logger LOG = LoggerFactory.getLogger(PromiseRun.class);
    static final List<String> CLIENT_NAMES = List.of("c1", "c2", "c3");

    private final RunRecord record;
    private final TestCluster target;
    private final Random random;
    private final Workers workers;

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
        for (String client : CLIENT_NAMES) {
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
                }
            }
            workers.startWorker(client + "-shards", createShardWorkload(client)::runStep);
        }
        for (Promise promise : ShardScenario.PROMISES) {
            workers.startWorker(promise.getId(), stepRandom -> {
                Duration ttl = stepRandom.nextBoolean() ? ElectionWorkload.TTL : ShardScenario.LONG_TTL;
                new ShardScenario(record, target.getCluster(), promise, ttl, stepRandom).runScenario();
                Workers.sleepMillis(stepRandom.nextInt(1000));
            });
        }
        KeyWorkload large = new KeyWorkload(target.getNamespace(CLIENT_NAMES.getFirst(), TestCluster.MOVING));
        workers.startWorker("large-writer", large::writeLargeKey);
        workers.startWorker("large-reader", large::listLargeKeys);
    }

    private ShardWorkload createShardWorkload(String client) {
        return new ShardWorkload(record, workers, target.getNamespace(client, TestCluster.WIDE));
    }

    private void injectFaults(Duration faultDuration, boolean forcedRecovery) {
        RefusalScenarios refusals = new RefusalScenarios(record, target, random);
        ReplacementScenarios replacements = new ReplacementScenarios(record, target);
        RandomFaults randomFaults = new RandomFaults(record, target, random, CLIENT_NAMES);
        CompletableFuture<Void> commands = CompletableFuture.runAsync(
                new CommandProbe(record, target.getCluster())::probeHealthyCluster, Thread::startVirtualThread);
        replacements.recreateNamespace();
        replacements.restoreNamespace();
        commands.join();

        List<Runnable> faults = new ArrayList<>(List.of(
                () -> refusals.isolateMinority(CLIENT_NAMES.get(random.nextInt(CLIENT_NAMES.size()))),
                () -> refusals.loseAcknowledgedState(random.nextBoolean()),
                refusals::isolateNewMembers));
        faults.forEach(this::injectFault);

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
        fault.run();
        target.healCluster();
        Workers.sleepMillis(random.nextInt(500));
    }

    /** In a short run, faults can interrupt every attempt of a scenario. */
    private void completeShardScenarios() {
        for (Promise promise : ShardScenario.PROMISES) {
            if (record.getEvents(Event.Observation.class).stream().noneMatch(event -> event.promise() == promise)) {
                Workers.waitUntil(() -> {
                    new ShardScenario(record, target.getCluster(), promise, ShardScenario.LONG_TTL, random)
                            .runScenario();
                    return true;
                });
            }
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
        }
    }
}
