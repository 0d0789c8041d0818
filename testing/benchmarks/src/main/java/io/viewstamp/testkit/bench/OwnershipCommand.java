package io.viewstamp.testkit.bench;

import io.viewstamp.testkit.cluster.AgentProcess;
import io.viewstamp.testkit.cluster.EarlierBuild;
import io.viewstamp.testkit.cluster.PacketFilter;
import io.viewstamp.testkit.cluster.TemporaryDirectory;
import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.driver.ViewstampDriver;
import io.viewstamp.testkit.helix.HelixController;
import io.viewstamp.testkit.load.HistoryDirectory;
import io.viewstamp.testkit.ownership.WorkerKind;
import io.viewstamp.testkit.ownership.WorkerLauncher;
import io.viewstamp.testkit.process.ChildProcesses;
import io.viewstamp.testkit.workload.Workload;
import io.viewstamp.testkit.zookeeper.ZooKeeperDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code viewstamp-test bench ownership}. */
@Command(
        name = "ownership",
        description = "Measures how long shards are unserved while worker processes are deployed, added and failed.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class OwnershipCommand implements Callable<Integer> {
    private static final String HELIX = "helix";

    @Spec
    private CommandSpec spec;

    @Mixin
    private OwnershipOptions options = new OwnershipOptions();

    @Option(names = "--system", paramLabel = "NAME", description = "viewstamp or helix. Default: viewstamp.")
    private String system = ViewstampDriver.NAME;

    @Option(names = "--shards-join", description = "Runs each worker as the command of 'viewstamp shards join'.")
    private boolean shardsJoin;

    @Option(names = "--no-agent", description = "Runs no 'viewstamp agent', as with Helix and --release-from.")
    private boolean noAgent;

    @Option(
            names = "--release-from",
            paramLabel = "DIR",
            description = "Runs the nodes, workers and routers from an unpacked release or a built checkout.")
    private @Nullable Path earlierBuildDirectory;

    @Option(
            names = "--no-preparation",
            description = "The workers load a shard only after its grant, and have no standbys, zones or versions."
                    + " Implied by --release-from.")
    private boolean noPreparation;

    @Option(names = "--helix-rebalancer", paramLabel = "NAME", description = "WAGED or CRUSHED. Default: WAGED.")
    private HelixController.Rebalancer helixRebalancer = HelixController.Rebalancer.WAGED;

    @Option(names = "--no-helix-p2p", description = "Sends each step of a handoff through Helix's controller.")
    private boolean noHelixPeerMessages;

    @Option(
            names = "--server-cores",
            paramLabel = "N",
            description = "The cores to which the nodes are pinned; 0 for no pinning. Default: 2 per node.")
    private @Nullable Integer serverCoreCount;

    @Option(
            names = "--node-jvm-option",
            paramLabel = "OPTION",
            description = "An extra JVM option of the nodes; {node} becomes the node's name.")
    private List<String> nodeJvmOptions = List.of();

    @Option(names = "--output-directory", paramLabel = "DIR", description = "Keeps the logs and the history here.")
    private @Nullable Path outputDirectory;

    @Option(names = "--json", description = "Prints the result as one JSON object.")
    private boolean json;

    private @Nullable EarlierBuild earlierBuild;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try {
            checkOptions();
            if (earlierBuildDirectory != null) {
                earlierBuild = EarlierBuild.openDirectory(earlierBuildDirectory);
            }
        } catch (IllegalArgumentException e) {
            throw new ParameterException(spec.commandLine(), e.getMessage(), e);
        }
        if (hasPartition() && BenchCommand.needsPrivateNetwork(spec)) {
            return PacketFilter.relaunchInPrivateNetwork();
        }
        try (TemporaryDirectory scratch = new TemporaryDirectory(Path.of(System.getProperty("java.io.tmpdir")));
                HistoryDirectory history = new HistoryDirectory()) {
            return runBenchmark(
                    Files.createDirectories(Objects.requireNonNullElse(outputDirectory, scratch.getPath())), history);
        }
    }

    private void checkOptions() {
        options.checkOptions();
        if (!List.of(ViewstampDriver.NAME, HELIX).contains(system)) {
            throw new IllegalArgumentException("--system=" + system + " must be viewstamp or helix");
        }
        if (system.equals(HELIX) && (shardsJoin || noPreparation || earlierBuildDirectory != null)) {
            throw new IllegalArgumentException(
                    "--system=helix excludes --shards-join, --no-preparation and --release-from");
        }
        Workload.checkRange("--server-cores", getServerCoreCount(), 0, 4096);
        BenchCommand.checkOutputDirectory(outputDirectory);
    }

    private int getServerCoreCount() {
        return Objects.requireNonNullElse(serverCoreCount, options.small ? 0 : 2 * options.getNodeCount());
    }

    private boolean hasPartition() {
        return options.listPhases().stream().anyMatch(phase -> phase.nodeFault() == Fault.PARTITION);
    }

    private int runBenchmark(Path logDirectory, HistoryDirectory history) throws IOException, InterruptedException {
        boolean helix = system.equals(HELIX);
        Driver driver = helix ? new ZooKeeperDriver() : new ViewstampDriver();
        CoreAssignment cores = CoreAssignment.assignAllowedCores(options.getNodeCount(), getServerCoreCount());
        List<String> jvmOptions = new ArrayList<>(helix && options.small ? List.of("-Xms256m", "-Xmx256m") : List.of());
        jvmOptions.addAll(nodeJvmOptions);
        try (Driver.Cluster cluster = driver.startCluster(new Driver.Layout(
                        options.getNodeCount(),
                        cores.coresByNode(),
                        jvmOptions,
                        logDirectory,
                        hasPartition(),
                        /* shortTimeouts= */ !options.small,
                        earlierBuild));
                TemporaryDirectory socketDirectory = new TemporaryDirectory(Path.of("/tmp"));
                AgentProcess agent = helix || noAgent || earlierBuild != null
                        ? null
                        : new AgentProcess(
                                ChildProcesses.buildPinningPrefix(cores.generatorCores()),
                                socketDirectory.getPath().resolve("agent.sock"),
                                cluster.getEndpoints(),
                                List.of(),
                                logDirectory.resolve("agent.log"))) {
            WorkerLauncher launcher = new WorkerLauncher(
                    helix ? WorkerKind.HELIX : shardsJoin ? WorkerKind.JOIN : WorkerKind.JAVA,
                    !helix && !noPreparation && earlierBuild == null,
                    options.createWorkload(earlierBuild == null),
                    cluster.getEndpoints(),
                    cores.generatorCores(),
                    earlierBuild,
                    agent == null ? null : agent.getSocket(),
                    history.getPath(),
                    logDirectory);
            HelixController.Settings controllerSettings = helix
                    ? new HelixController.Settings(
                            launcher.workload(),
                            launcher.endpoints(),
                            options.getWorkerCount(),
                            1 + options.standbyCount,
                            helixRebalancer,
                            !noHelixPeerMessages)
                    : null;
            Report report = new Report()
                    .addField("workload", "ownership")
                    .addField("system", system)
                    .addField("worker_kind", launcher.kind().name().toLowerCase(Locale.ROOT))
                    .addField("agent_count", agent == null ? 0 : 1)
                    .addField("standby_count", helix || launcher.prepares() ? options.standbyCount : 0)
                    .addField("worker_count", options.getWorkerCount())
                    .addField("shard_count", launcher.workload().shardCount())
                    .addField("router_count", options.getRouterCount())
                    .addField("ttl_ms", launcher.workload().ttlMillis())
                    .addField("seed", launcher.workload().seed());
            int exitCode = new OwnershipBenchmark(options, driver, cluster, launcher, history)
                    .runAndReport(controllerSettings, report, spec.commandLine().getErr());
            report.print(spec.commandLine().getOut(), json);
            if (outputDirectory != null) {
                history.saveCopy(outputDirectory.resolve("history"));
            }
            return exitCode;
        }
    }
}
