package io.viewstamp.testkit.load;

import io.viewstamp.testkit.cluster.ClusterCredentials;
import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.workload.LoadPlan;
import io.viewstamp.testkit.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Everything that a {@link LoadRun} and its generator processes need.
 *
 * @param jvmOptions extra options of the generator processes, in which {@code {generator}} is replaced by a name
 * @param addressTranslations the address that clients dial instead of an advertised one, to bypass a proxy
 * @param credentialDirectory see {@link ClusterCredentials}; empty for a cluster without TLS
 * @param attemptTimeoutMillis for a client that does not retry: the timeout of one attempt, after which, as after a
 *     failure, the worker tries again; 0 for one attempt
 * @param cores the cores to which the generator processes are pinned; empty for no pinning
 */
public record LoadSettings(
        Workload workload,
        String system,
        List<String> endpoints,
        long seed,
        String namespacePrefix,
        int processCount,
        int loopsPerProcess,
        List<Integer> cores,
        List<String> jvmOptions,
        Map<String, String> addressTranslations,
        String credentialDirectory,
        int attemptTimeoutMillis) {

    /** Leaves a margin below a limit of 20,000 file descriptors per process. */
    private static final int MAX_CONNECTIONS_PER_PROCESS = 19_000;

    private static final double YOUNG_MEGABYTES_PER_OP_PER_SECOND = 0.13;

    /** Chooses process and thread counts for generators that share all cores with a Viewstamp cluster. */
    public static LoadSettings create(Workload workload, List<String> endpoints, long seed) {
        int loopCount = Math.min(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2), (int)
                Math.ceil(workload.opsPerSecond() / 7500));
        return new LoadSettings(
                        workload, "viewstamp", endpoints, seed, "bench-", 1, 1, List.of(), List.of(), Map.of(), "", 0)
                .withCores(List.of(), loopCount);
    }

    /** Returns a copy with about {@code loopCount} event loops in all, on {@code pinnedCores} unless that is empty. */
    public LoadSettings withCores(List<Integer> pinnedCores, int loopCount) {
        // A client whose primary is slow also connects to the other members.
        int connectionCount = workload.sessionCount() > 0
                ? Math.min(
                        workload.sessionCount() * 7 / 2 + workload.workerCount(),
                        workload.workerCount() * Math.max(workload.nodeCount(), endpoints.size()))
                : workload.workerCount() * workload.nodeCount();
        connectionCount = workload.sharedClients() ? 0 : connectionCount / workload.partCount();
        // With two processes, a shard's candidates are not all in one.
        int minProcesses =
                Math.max(workload.shardCount() > 0 ? 2 : 1, Math.ceilDiv(connectionCount, MAX_CONNECTIONS_PER_PROCESS));
        // Several processes share pinned cores without a remainder.
        int processes = pinnedCores.isEmpty() || minProcesses <= 2
                ? minProcesses
                : IntStream.rangeClosed(minProcesses, loopCount)
                        .filter(count -> loopCount % count == 0)
                        .findFirst()
                        .orElse(minProcesses);
        int loops = Math.max(1, Math.min(loopCount, workload.workerCount()) / processes);
        return copyWith(copy -> {
            copy.processCount = processes;
            copy.loopsPerProcess = loops;
            copy.cores = pinnedCores;
        });
    }

    /**
     * Returns JVM options with which a generator collects about every 20 s. A pause stops thousands of workers for
     * 10 ms or more whatever the size of the young generation, so frequent ones would decide the p99.
     */
    public List<String> listLargeHeapOptions() {
        // This JVM may use half of the machine's memory.
        long maxMegabytes = (Runtime.getRuntime().maxMemory() >> 20) / 3;
        double opsPerSecond = workload.opsPerSecond() / workload.partCount();
        int youngMegabytes =
                (int) Math.min((double) maxMegabytes, opsPerSecond * YOUNG_MEGABYTES_PER_OP_PER_SECOND) / processCount;
        return youngMegabytes <= GeneratorProcess.YOUNG_MEGABYTES_PER_LOOP * loopsPerProcess
                ? List.of()
                : List.of(
                        "-Xmn" + youngMegabytes + "m",
                        "-Xms" + (youngMegabytes + GeneratorProcess.INITIAL_OLD_MEGABYTES) + "m",
                        "-XX:+AlwaysPreTouch");
    }

    public LoadSettings withTarget(String targetSystem, String prefix) {
        return copyWith(copy -> {
            copy.system = targetSystem;
            copy.namespacePrefix = prefix;
        });
    }

    public LoadSettings withJvmOptions(List<String> options) {
        return copyWith(copy -> copy.jvmOptions = options);
    }

    public LoadSettings withAddressTranslations(Map<String, String> translations) {
        return copyWith(copy -> copy.addressTranslations = translations);
    }

    public LoadSettings withCredentials(ClusterCredentials credentials) {
        return copyWith(
                copy -> copy.credentialDirectory = credentials.directory().toString());
    }

    public LoadSettings withAttemptTimeout(Duration timeout) {
        return copyWith(copy -> copy.attemptTimeoutMillis = Math.toIntExact(timeout.toMillis()));
    }

    private LoadSettings copyWith(Consumer<MutableCopy> change) {
        MutableCopy copy = new MutableCopy();
        change.accept(copy);
        return new LoadSettings(
                workload,
                copy.system,
                endpoints,
                seed,
                copy.namespacePrefix,
                copy.processCount,
                copy.loopsPerProcess,
                copy.cores,
                copy.jvmOptions,
                copy.addressTranslations,
                copy.credentialDirectory,
                copy.attemptTimeoutMillis);
    }

    Driver createDriver() {
        return Drivers.forSystem(system, credentialDirectory);
    }

    public LoadPlan createPlan() {
        return new LoadPlan(workload, seed, namespacePrefix);
    }

    int getCallTimeoutMillis() {
        return attemptTimeoutMillis > 0 ? attemptTimeoutMillis : workload.timeoutMillis();
    }

    int getLoopOfWorker(int worker) {
        return worker % countLoops();
    }

    int countLoops() {
        return processCount * loopsPerProcess;
    }

    /** The components that a copy may change, initially with the values of the enclosing settings. */
    private final class MutableCopy {
        String system = system();
        String namespacePrefix = namespacePrefix();
        int processCount = processCount();
        int loopsPerProcess = loopsPerProcess();
        List<Integer> cores = cores();
        List<String> jvmOptions = jvmOptions();
        Map<String, String> addressTranslations = addressTranslations();
        String credentialDirectory = credentialDirectory();
        int attemptTimeoutMillis = attemptTimeoutMillis();
    }
}
