package io.viewstamp.testkit.load;

import io.viewstamp.testkit.cluster.ClusterCredentials;
import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.workload.LoadPlan;
import io.viewstamp.testkit.workload.Workload;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Everything that a {@link LoadRun} and its generator processes need.
 *
 * @param jvmOptions extra options of the generator processes, in which {@code {generator}} is replaced by a name
 * @param addressTranslations the address that clients dial instead of an advertised one, to bypass a proxy
 * @param credentialDirectory see {@link ClusterCredentials}; empty for a cluster without TLS
 * @param cpuList the cores of the generator processes in taskset syntax; empty for no pinning
 */
public record LoadSettings(
        Workload workload,
        String system,
        List<String> endpoints,
        long seed,
        String namespacePrefix,
        int processCount,
        int loopsPerProcess,
        String cpuList,
        List<String> jvmOptions,
        Map<String, String> addressTranslations,
        String credentialDirectory) {

    /** Leaves room below a limit of 20,000 file descriptors per process. */
    private static final int MAX_CONNECTIONS_PER_PROCESS = 19_000;

    /** Chooses process and thread counts for generators that share all cores with a Viewstamp cluster. */
    public static LoadSettings create(Workload workload, List<String> endpoints, long seed) {
        int loopCount = Math.min(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2), (int)
                Math.ceil(workload.opsPerSecond() / 7500));
        return new LoadSettings(workload, "viewstamp", endpoints, seed, "bench-", 1, 1, "", List.of(), Map.of(), "")
                .withCores("", loopCount);
    }

    /** Returns a copy with about {@code loopCount} event loops in all, pinned to {@code cores} unless it is empty. */
    public LoadSettings withCores(String cores, int loopCount) {
        // A client whose primary is slow also connects to the other members.
        int connectionCount = workload.sessionCount() > 0
                ? workload.sessionCount() * 7 / 2 + workload.workerCount()
                : workload.workerCount() * workload.nodeCount();
        // With two processes, a shard's candidates are not all in one.
        int processes =
                Math.max(workload.shardCount() > 0 ? 2 : 1, Math.ceilDiv(connectionCount, MAX_CONNECTIONS_PER_PROCESS));
        int loops = Math.max(1, Math.min(loopCount, workload.workerCount()) / processes);
        return new LoadSettings(
                workload,
                system,
                endpoints,
                seed,
                namespacePrefix,
                processes,
                loops,
                cores,
                jvmOptions,
                addressTranslations,
                credentialDirectory);
    }

    public LoadSettings withTarget(String targetSystem, String prefix) {
        return new LoadSettings(
                workload,
                targetSystem,
                endpoints,
                seed,
                prefix,
                processCount,
                loopsPerProcess,
                cpuList,
                jvmOptions,
                addressTranslations,
                credentialDirectory);
    }

    public LoadSettings withJvmOptions(List<String> options) {
        return new LoadSettings(
                workload,
                system,
                endpoints,
                seed,
                namespacePrefix,
                processCount,
                loopsPerProcess,
                cpuList,
                options,
                addressTranslations,
                credentialDirectory);
    }

    public LoadSettings withAddressTranslations(Map<String, String> translations) {
        return new LoadSettings(
                workload,
                system,
                endpoints,
                seed,
                namespacePrefix,
                processCount,
                loopsPerProcess,
                cpuList,
                jvmOptions,
                translations,
                credentialDirectory);
    }

    public LoadSettings withCredentials(ClusterCredentials credentials) {
        return new LoadSettings(
                workload,
                system,
                endpoints,
                seed,
                namespacePrefix,
                processCount,
                loopsPerProcess,
                cpuList,
                jvmOptions,
                addressTranslations,
                credentials.directory().toString());
    }

    Driver createDriver() {
        Driver driver = Driver.forSystem(system);
        return credentialDirectory.isEmpty()
                ? driver
                : driver.withCredentials(new ClusterCredentials(Path.of(credentialDirectory)));
    }

    public LoadPlan createPlan() {
        return new LoadPlan(workload, seed, namespacePrefix);
    }

    int getLoopOfWorker(int worker) {
        return worker % countLoops();
    }

    int countLoops() {
        return processCount * loopsPerProcess;
    }
}
