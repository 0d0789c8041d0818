package io.viewstamp.simulator.workload;

import static io.viewstamp.simulator.runtime.Randomness.drawLogUniform;
import static io.viewstamp.simulator.runtime.Randomness.drawMillisAsNanos;
import static io.viewstamp.simulator.runtime.Randomness.drawPercent;

import io.viewstamp.client.FencingToken;
import io.viewstamp.simulator.cluster.Cluster;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.testkit.history.History;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** All clients of a run. A {@code listMissing} method describes what a phase still waits for. */
public final class Workload {
    public static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(8);

    /** Created when the random faults end. Its operations are not recorded. */
    public static final String FINAL_NAMESPACE = "final";

    private static final String ADMIN_HOST = "admin";
    private static final long SAMPLE_INTERVAL_NANOS = 10 * Scheduler.MILLISECOND;
    private static final long PROBE_INTERVAL_NANOS = 500 * Scheduler.MILLISECOND;

    private final Cluster cluster;
    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final Recorder recorder;
    private final Administrator administrator;
    private final List<String> namespaces;
    private final List<String> workerHosts;
    private final ShardWorkload shards;
    private final ReleaseWorkload releases;
    private final CounterWorkload counter;
    private final ReadLeaseChanger readLeases;
    private final LimitChanger limits;
    private final KeyHashingWorkload hashing;
    private final List<Worker> workers = new ArrayList<>();

    /** The first host has no agent. */
    private final Map<String, SimulatedAgent> agentsByHost = new TreeMap<>();

    private final Set<String> missingReads = new TreeSet<>();
    private int workerCount;
    private boolean faultsActive;
    private long progressStartNanos = -1;

    public Workload(Cluster cluster, SplittableRandom random) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.random = random;
        recorder = new Recorder(scheduler);
        administrator = new Administrator(
                new ClientProcess(cluster, ADMIN_HOST, ADMIN_TIMEOUT, random.split()),
                cluster.getNodeNames(),
                cluster.getMonitor());
        namespaces = createNames("ns", random.nextInt(1, 4));
        workerHosts = createNames("w", random.nextInt(2, 5));
        shards = new ShardWorkload(
                cluster,
                namespaces.getFirst(),
                workerHosts,
                new ClientProcess(cluster, ADMIN_HOST, ADMIN_TIMEOUT, random.split()),
                recorder);
        releases = new ReleaseWorkload(
                new ClientProcess(cluster, workerHosts.getFirst(), ADMIN_TIMEOUT, random.split()),
                new ClientProcess(cluster, workerHosts.getLast(), ADMIN_TIMEOUT, random.split()),
                namespaces.getLast());
        counter = new CounterWorkload(
                List.of(
                        new ClientProcess(cluster, workerHosts.getFirst(), ADMIN_TIMEOUT, random.split()),
                        new ClientProcess(cluster, workerHosts.getLast(), ADMIN_TIMEOUT, random.split())),
                namespaces.getLast());
        readLeases =
                new ReadLeaseChanger(new ClientProcess(cluster, ADMIN_HOST, ADMIN_TIMEOUT, random.split()), namespaces);
        limits = new LimitChanger(new ClientProcess(cluster, ADMIN_HOST, ADMIN_TIMEOUT, random.split()), namespaces);
        hashing = new KeyHashingWorkload(
                namespaces.getLast(),
                new ClientProcess(cluster, ADMIN_HOST, ADMIN_TIMEOUT, random.split()),
                workerHosts.stream()
                        .map(host -> new ClientProcess(cluster, host, ADMIN_TIMEOUT, random.split()))
                        .toList());
    }

    private static List<String> createNames(String prefix, int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> prefix + number)
                .toList();
    }

    public List<String> listClientHosts() {
        List<String> hosts = new ArrayList<>(workerHosts);
        hosts.add(ADMIN_HOST);
        return hosts;
    }

    public boolean isResizeEnabled() {
        return administrator.isResizeEnabled();
    }

    public void initCluster() {
        administrator.initCluster();
    }

    public List<String> listMissingInit() {
        return administrator.isInitialized() ? List.of() : List.of("the initialization");
    }

    public void createNamespaces() {
        namespaces.forEach(namespace -> administrator.createNamespace(namespace, administrator.drawReplicaCount()));
    }

    public List<String> listMissingNamespaces() {
        return listMissingCreations(namespaces);
    }

    private List<String> listMissingCreations(List<String> expected) {
        return expected.stream()
                .filter(namespace -> !administrator.getGroupIdsByNamespace().containsKey(namespace))
                .map(namespace -> "the creation of " + namespace)
                .toList();
    }

    /** Starts the workers, their faults and the administrative commands. */
    public void start() {
        for (String host : workerHosts.subList(1, workerHosts.size())) {
            agentsByHost.put(host, new SimulatedAgent(new ClientProcess(cluster, host, ADMIN_TIMEOUT, random.split())));
        }
        workerHosts.forEach(host -> workers.add(startWorker(host)));
        faultsActive = true;
        administrator.start();
        shards.start();
        cluster.getMonitor().checkDecisions(getGroupId(shards.namespace));
        // An earlier release lets workers with different counts hold grants.
        if (!cluster.hasNodeOfEarlierRelease() && drawPercent(random, 30)) {
            hashing.start();
        }
        releases.startRound();
        counter.start();
        readLeases.start();
        limits.start();
        sampleLeadership();
        probeNamespaces();
        scheduleWorkerFault();
    }

    private Worker startWorker(String host) {
        List<String> usedNamespaces = new ArrayList<>(namespaces);
        if (administrator.isRecreationEnabled()) {
            usedNamespaces.add(Administrator.TRANSIENT_NAMESPACE);
        }
        Duration timeout = Duration.ofMillis(drawLogUniform(random, 400, 8000));
        return new Worker(
                new ClientProcess(cluster, host, timeout, random.split(), agentsByHost.get(host)),
                host + "." + ++workerCount,
                usedNamespaces,
                recorder);
    }

    /** Also samples paused workers, whose application threads could run before their I/O thread does. */
    private void sampleLeadership() {
        workers.forEach(Worker::sampleLeadership);
        shards.sampleOwnership();
        scheduler.schedule(SAMPLE_INTERVAL_NANOS, this::sampleLeadership);
    }

    private void probeNamespaces() {
        shards.readStatus();
        if (progressStartNanos >= 0) {
            workers.forEach(worker -> worker.probeNamespaces(progressStartNanos));
        }
        scheduler.schedule(PROBE_INTERVAL_NANOS, this::probeNamespaces);
    }

    private void scheduleWorkerFault() {
        scheduler.schedule(drawMillisAsNanos(random, 500, 6000), () -> {
            if (faultsActive) {
                injectWorkerFault(random.nextInt(workers.size()));
                scheduleWorkerFault();
            }
        });
    }

    private void injectWorkerFault(int index) {
        Worker worker = workers.get(index);
        String host = workerHosts.get(index);
        agentsByHost.values().forEach(SimulatedAgent::sendWrongReport);
        switch (random.nextInt(3)) {
            case 0 -> {
                recordFault("WORKER_PAUSE", host);
                worker.pause(drawMillisAsNanos(random, 100, 5000));
            }
            case 1 -> {
                recordFault("WORKER_CRASH", host);
                worker.terminate(random.nextBoolean());
                Optional.ofNullable(agentsByHost.get(host)).ifPresent(SimulatedAgent::reportExit);
                workers.set(index, startWorker(host));
            }
            default -> {
                recordFault("SESSION_END", host);
                worker.endRandomSession();
            }
        }
    }

    private void recordFault(String name, String host) {
        scheduler.incrementCounter("fault." + name);
        scheduler.printTrace("FAULT " + name + " " + host);
    }

    /** Stops worker faults and administrative commands, and creates one more namespace to test the catalog. */
    public void stopFaults() {
        faultsActive = false;
        administrator.stop();
        shards.stopFaults();
        hashing.terminate();
        releases.stopRounds();
        readLeases.stop();
        limits.stop();
        administrator.createNamespace(FINAL_NAMESPACE, 3);
    }

    /** Returns 0 in a run without read leases. */
    public long getMaxReadLeaseNanos() {
        return readLeases.getMaxLeaseNanos();
    }

    public void declareLost(String node, long durationNanos) {
        administrator.declareLost(node, scheduler.getNowNanos() + durationNanos);
    }

    public void resumeNode(String node) {
        administrator.resumeNode(node);
    }

    /** From now on, only later writes, events and grants count as progress. */
    public void resetProgress() {
        progressStartNanos = scheduler.getNowNanos();
    }

    public List<String> listMissingProgress() {
        List<String> missing = new ArrayList<>();
        workers.forEach(worker -> missing.addAll(worker.listMissingProgress(progressStartNanos)));
        List<String> elections = new ArrayList<>(List.of(SessionActor.ELECTION));
        for (int shard = 0; shard < SessionActor.SHARD_COUNT; shard++) {
            elections.add(
                    FencingToken.forShard(SessionActor.SHARD_SET, shard, 0).election());
        }
        for (String namespace : namespaces) {
            elections.stream()
                    .filter(election -> !recorder.hasLeaderSince(namespace, election, progressStartNanos))
                    .forEach(election -> missing.add("a leader of " + election + " in " + namespace));
        }
        return missing;
    }

    /** Adds what needs a cluster without faults: namespace creation, and the recovery of every member. */
    public List<String> listMissingRecovery() {
        List<String> missing = listMissingProgress();
        missing.addAll(listMissingCreations(List.of(FINAL_NAMESPACE)));
        missing.addAll(shards.listMissingConvergence());
        cluster.listGracefullyRestartingNodes().forEach(node -> missing.add("the graceful restart of " + node));
        if (administrator.isResuming()) {
            missing.add("the resumption of a removed node");
        }
        workers.forEach(worker -> missing.addAll(worker.listMissingTransientProgress(progressStartNanos)));
        for (long groupId : administrator.getGroupIdsByNamespace().values()) {
            missing.addAll(cluster.getMonitor().listUnrecoveredMembers(groupId));
        }
        return missing;
    }

    /** Ends the workers, and reads every key through a new client, which exposes a lost write. */
    public void startFinalReads() {
        workers.forEach(worker -> worker.terminate(true));
        workers.clear();
        shards.terminate();
        releases.terminate();
        counter.terminate();
        ClientProcess reader = new ClientProcess(cluster, ADMIN_HOST, Duration.ofSeconds(5), random.split());
        for (String namespace : namespaces) {
            KeyActor actor = new KeyActor(reader, "reader", reader.client.getNamespace(namespace), recorder);
            for (String key : KeyActor.KEYS) {
                String description = describeRead(key, namespace);
                missingReads.add(description);
                reader.retryCall(() -> actor.readKey(key), _ -> missingReads.remove(description));
            }
        }
    }

    private static String describeRead(String key, String namespace) {
        return "a read of " + key + " in " + namespace;
    }

    public boolean areAllReadsMissing(String namespace) {
        return KeyActor.KEYS.stream().allMatch(key -> missingReads.contains(describeRead(key, namespace)));
    }

    public List<String> getNamespaces() {
        return namespaces;
    }

    public long getGroupId(String namespace) {
        return Objects.requireNonNull(administrator.getGroupIdsByNamespace().get(namespace));
    }

    public List<String> listMissingReads() {
        return List.copyOf(missingReads);
    }

    public History createHistory() {
        return recorder.createHistory();
    }
}
