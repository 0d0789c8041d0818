package io.viewstamp.testkit.ownership;

import io.viewstamp.testkit.cluster.AgentProcess;
import io.viewstamp.testkit.cluster.EarlierBuild;
import io.viewstamp.testkit.helix.HelixWorker;
import io.viewstamp.testkit.load.JsonArguments;
import io.viewstamp.testkit.load.ReportingProcess;
import io.viewstamp.testkit.process.ChildProcesses;
import io.viewstamp.testkit.worker.JavaWorker;
import io.viewstamp.testkit.worker.OwnershipWorkload;
import io.viewstamp.testkit.worker.SupervisedWorker;
import io.viewstamp.testkit.worker.WorkerSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds the command lines of the workers.
 *
 * @param cores the cores to pin them to; empty for no pinning
 * @param agentSocket null without an agent
 * @param earlierBuild the source of the client and of {@code shards join}; null for this version
 */
public record WorkerLauncher(
        WorkerKind kind,
        boolean prepares,
        OwnershipWorkload workload,
        List<String> endpoints,
        List<Integer> cores,
        @Nullable EarlierBuild earlierBuild,
        @Nullable Path agentSocket,
        Path historyDirectory,
        Path logDirectory) {
    /** Otherwise each of a hundred JVMs sizes its heap and its thread pools for the whole machine. */
    private static final List<String> JVM_OPTIONS = List.of("-XX:ActiveProcessorCount=2", "-Xmx256m");

    WorkerProcess launchWorker(String name, String zone, int version) {
        WorkerSettings settings =
                new WorkerSettings(workload, endpoints, historyDirectory.toString(), name, zone, version, prepares);
        List<String> command = new ArrayList<>(ChildProcesses.buildPinningPrefix(cores));
        if (agentSocket != null) {
            command.addAll(AgentProcess.buildClientPrefix(agentSocket));
        }
        if (kind == WorkerKind.JOIN) {
            List<String> arguments = SupervisedWorker.listJoinArguments(settings);
            command.addAll(
                    earlierBuild == null
                            ? ChildProcesses.buildViewstampCommand("supervisor", JVM_OPTIONS, arguments)
                            : earlierBuild.buildCommand(JVM_OPTIONS, arguments));
        }
        command.addAll(ChildProcesses.buildCommand(
                "client",
                JVM_OPTIONS,
                ChildProcesses.buildClassPath(listClientJars()),
                switch (kind) {
                    case JAVA -> JavaWorker.class;
                    case JOIN -> SupervisedWorker.class;
                    case HELIX -> HelixWorker.class;
                },
                List.of(JsonArguments.formatArgument(settings))));
        return new WorkerProcess(settings, new ReportingProcess(command, logDirectory.resolve(name + ".log")));
    }

    /** Returns the jars that replace this version's client. */
    public List<Path> listClientJars() {
        return earlierBuild == null ? List.of() : earlierBuild.clientJars();
    }
}
