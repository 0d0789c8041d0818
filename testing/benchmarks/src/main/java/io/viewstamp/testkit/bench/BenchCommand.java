package io.viewstamp.testkit.bench;

import io.viewstamp.testkit.calls.CallsCommand;
import io.viewstamp.testkit.checker.CheckResult;
import io.viewstamp.testkit.cluster.ClusterCredentials;
import io.viewstamp.testkit.cluster.EarlierBuild;
import io.viewstamp.testkit.cluster.PacketFilter;
import io.viewstamp.testkit.cluster.TemporaryDirectory;
import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.driver.ViewstampDriver;
import io.viewstamp.testkit.etcd.EtcdDriver;
import io.viewstamp.testkit.load.Drivers;
import io.viewstamp.testkit.load.LoadRun;
import io.viewstamp.testkit.load.LoadSettings;
import io.viewstamp.testkit.router.RouterMain;
import io.viewstamp.testkit.router.RouterPool;
import io.viewstamp.testkit.router.RouterSettings;
import io.viewstamp.testkit.stages.StageAttribution;
import io.viewstamp.testkit.workload.Workload;
import io.viewstamp.testkit.workload.Workloads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code viewstamp-test bench}. */
@Command(
        name = "bench",
        description = "Runs a workload, checks every answer and reports rates and latencies.",
        subcommands = {CallsCommand.class, LatencyCommand.class, OwnershipCommand.class})
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class BenchCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(
            arity = "0..1",
            paramLabel = "WORKLOAD",
            description = "forlane, forlane-dense, forlane-third, forlane-small, fleet, fleet-small, capacity,"
                    + " capacity-single, failover-light or a file.")
    private String workloadName = "";

    @Option(names = "--system", paramLabel = "NAME", description = "The system under test. Default: viewstamp.")
    private String system = "viewstamp";

    @Option(
            names = "--endpoints",
            paramLabel = "LIST",
            split = ",",
            description = "Uses this cluster instead of starting one, and deletes the created namespaces afterwards.")
    private List<String> endpoints = List.of();

    @Option(
            names = "--servers-from",
            paramLabel = "DIR",
            description = "Runs the nodes from an unpacked release or a built checkout, under this version's clients.")
    private @Nullable Path earlierBuildDirectory;

    @Option(names = "--seed", paramLabel = "S", description = "Default: 1.")
    private long seed = 1;

    @Option(
            names = "--scale",
            paramLabel = "F",
            description = "Multiplies the workload's counts, data and rate, but not its nodes. Default: 1.")
    private double scale = 1;

    @Option(names = "--rate", paramLabel = "R", description = "Operations per second. Replaces a capacity search.")
    private @Nullable Double opsPerSecond;

    @Option(names = "--duration", paramLabel = "D", description = "The measured time, or that of each search step.")
    private @Nullable Duration duration;

    @Option(names = "--warm-up", paramLabel = "D", description = "The time under load before measuring.")
    private @Nullable Duration warmUp;

    @Option(
            names = "--part",
            paramLabel = "I/N",
            description = "Drives only part I, from 0, of the workload's namespaces, so that N machines drive all.")
    private @Nullable String part;

    @Mixin
    private RateOptions rateOptions = new RateOptions();

    @Mixin
    private FaultOptions faultOptions = new FaultOptions();

    @Option(names = "--stages", description = "Attributes the time of the slowest 1%% of operations to stages.")
    private boolean stages;

    @Option(names = "--output-directory", paramLabel = "DIR", description = "Keeps the node logs and the history here.")
    private @Nullable Path outputDirectory;

    @Option(
            names = "--node-jvm-option",
            paramLabel = "OPTION",
            description = "An extra JVM option of the nodes; {node} becomes the node's name.")
    private List<String> nodeJvmOptions = List.of();

    @Option(
            names = "--generator-jvm-option",
            paramLabel = "OPTION",
            description = "An extra JVM option of the generators; {generator} becomes the generator's name.")
    private List<String> generatorJvmOptions = List.of();

    @Option(names = "--tls", description = "Uses mutual TLS between nodes, and client certificates.")
    private boolean tls;

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description = "Connects to --endpoints with TLS. DIR has ca.crt, client-admin.crt and client-admin.key.")
    private @Nullable Path credentialDirectory;

    @Option(
            names = "--no-native-client",
            description = "Runs the clients on NIO and the JDK's TLS, as without Netty's native libraries.")
    private boolean noNativeClient;

    @Option(names = "--json", description = "Prints the result as one JSON object.")
    private boolean json;

    private @Nullable ClusterCredentials credentials;
    private @Nullable EarlierBuild earlierBuild;
    private Path logDirectory;
    private Driver driver;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (workloadName.isEmpty()) {
            throw new ParameterException(spec.commandLine(), "Missing required parameter: 'WORKLOAD'");
        }
        try (TemporaryDirectory scratch = new TemporaryDirectory(Path.of(System.getProperty("java.io.tmpdir")))) {
            logDirectory = Objects.requireNonNullElse(outputDirectory, scratch.getPath());
            Workload workload;
            try {
                driver = Drivers.forSystem(system);
                workload = loadWorkload();
                checkOptions(workload);
                if (earlierBuildDirectory != null) {
                    earlierBuild = EarlierBuild.openDirectory(earlierBuildDirectory);
                }
                if (workload.tls()) {
                    credentials = credentialDirectory == null
                            ? ClusterCredentials.createDirectory(scratch.getPath())
                            : new ClusterCredentials(credentialDirectory);
                    driver = driver.withCredentials(credentials);
                }
            } catch (IllegalArgumentException | UncheckedIOException e) {
                throw new ParameterException(spec.commandLine(), e.getMessage(), e);
            }
            return endpoints.isEmpty()
                    ? runOnOwnCluster(workload)
                    : runWorkload(workload, null, new CoreAssignment(List.of(), List.of()));
        }
    }

    private void checkOptions(Workload workload) {
        rateOptions.checkOptions(workload);
        if (earlierBuildDirectory != null && (!endpoints.isEmpty() || !system.equals(ViewstampDriver.NAME))) {
            throw new IllegalArgumentException("--servers-from excludes --endpoints and --system");
        }
        boolean hasFaults = !faultOptions.listFaults().isEmpty();
        if ((hasFaults || stages) && (!endpoints.isEmpty() || workload.capacitySearch())) {
            throw new IllegalArgumentException(
                    "--faults and --stages exclude --endpoints, and need --rate with a capacity workload");
        }
        if ((stages && !system.equals(ViewstampDriver.NAME)) || (hasFaults && system.equals(EtcdDriver.SHARDED_NAME))) {
            throw new IllegalArgumentException(
                    "system=" + system + " does not support " + (stages ? "--stages" : "--faults"));
        }
        if ((faultOptions.listFaults().contains(Fault.DEPLOY) || rateOptions.deployStep != null)
                && (workload.shardCount() * workload.shardSetFraction() == 0 || workload.sharedClients())) {
            throw new IllegalArgumentException("a deploy needs shard sets, and shared_clients=false");
        }
        if ((workload.tls() && !endpoints.isEmpty()) != (credentialDirectory != null)) {
            throw new IllegalArgumentException(
                    "TLS with --endpoints needs --credentials, which applies to nothing else");
        }
        checkOutputDirectory(outputDirectory);
    }

    static void checkOutputDirectory(@Nullable Path outputDirectory) {
        if (outputDirectory != null && Files.exists(outputDirectory.resolve("history"))) {
            throw new IllegalArgumentException("--output-directory=" + outputDirectory + " already contains a history");
        }
    }

    private int runOnOwnCluster(Workload workload) throws IOException, InterruptedException {
        boolean partitioned = faultOptions.listFaults().stream().anyMatch(Fault::needsPacketFilter);
        if (partitioned && needsPrivateNetwork(spec)) {
            return PacketFilter.relaunchInPrivateNetwork();
        }
        CoreAssignment cores = CoreAssignment.assignAllowedCores(workload.nodeCount(), workload.serverCoreCount());
        List<String> jvmOptions = new ArrayList<>(stages ? StageAttribution.NODE_JVM_OPTIONS : List.of());
        jvmOptions.addAll(nodeJvmOptions);
        try (Driver.Cluster cluster = driver.startCluster(new Driver.Layout(
                workload.nodeCount(),
                cores.coresByNode(),
                jvmOptions,
                logDirectory,
                partitioned,
                faultOptions.shortTimeouts,
                earlierBuild))) {
            return runWorkload(workload, cluster, cores);
        }
    }

    /** Returns whether a run with partitions has yet to enter a network namespace. Throws if it cannot have one. */
    static boolean needsPrivateNetwork(CommandSpec command) throws IOException {
        try {
            PacketFilter.checkAvailable();
        } catch (IllegalStateException e) {
            throw new ParameterException(
                    command.commandLine(), "a fault of the network needs root, ip and nft, but " + e.getMessage(), e);
        }
        return !PacketFilter.hasPrivateNetwork();
    }

    private List<String> listGeneratorJvmOptions(LoadSettings settings) {
        List<String> options =
                new ArrayList<>(stages ? StageAttribution.listGeneratorJvmOptions(logDirectory) : List.of());
        options.addAll(settings.listLargeHeapOptions());
        if (noNativeClient) {
            options.addAll(List.of("-Dio.netty.transport.noNative=true", "-Dio.netty.handler.ssl.noOpenSsl=true"));
        }
        options.addAll(generatorJvmOptions);
        return options;
    }

    private Workload loadWorkload() {
        Workload workload = Workloads.loadWorkload(workloadName);
        if (scale != 1) {
            workload = Workloads.scaleWorkload(workload, scale);
        }
        if (opsPerSecond != null) {
            workload = workload.withField("ops_per_second", opsPerSecond).withField("capacity_search", false);
        }
        if (part != null) {
            if (!part.matches("[0-9]{1,6}/[0-9]{1,6}")) {
                throw new IllegalArgumentException("--part=" + part + " must have the form I/N, such as 0/20");
            }
            workload = workload.withField("part_count", Integer.parseInt(part.substring(part.indexOf('/') + 1)))
                    .withField("part_index", Integer.parseInt(part.substring(0, part.indexOf('/'))));
        }
        if (tls || credentialDirectory != null) {
            workload = workload.withField("tls", true);
        }
        if (!driver.hasShardSets()) {
            workload = workload.withField("shard_set_fraction", 0);
        }
        if (duration != null) {
            workload = workload.withField("duration_seconds", duration.toMillis() / 1000.0);
        }
        return warmUp == null ? workload : workload.withField("warm_up_seconds", warmUp.toMillis() / 1000.0);
    }

    private LoadSettings createSettings(Workload workload, Driver.@Nullable Cluster cluster, CoreAssignment cores) {
        // The checker needs empty namespaces, so runs on an existing cluster must not share names.
        String prefix =
                cluster == null ? "bench-" + Long.toString(new Random().nextLong(1L << 40), 36) + "-" : "bench-";
        LoadSettings settings = LoadSettings.create(
                        workload, cluster == null ? endpoints : cluster.getEndpoints(), seed)
                .withTarget(system, prefix);
        if (!faultOptions.listFaults().isEmpty()) {
            settings = settings.withAttemptTimeout(driver.getAttemptTimeout(faultOptions.shortTimeouts));
        }
        if (credentials != null) {
            settings = settings.withCredentials(credentials);
        }
        if (cores.isPinned()) {
            settings = cores.pinGenerators(settings);
        } else if (cluster == null && workload.serverCoreCount() > 0) {
            settings = settings.withCores(List.of(), Runtime.getRuntime().availableProcessors() / 2);
        }
        return settings.withJvmOptions(listGeneratorJvmOptions(settings));
    }

    private int runWorkload(Workload workload, Driver.@Nullable Cluster cluster, CoreAssignment cores)
            throws IOException, InterruptedException {
        Report report = new Report()
                .addField("workload", workload.name())
                .addField("system", system)
                .addField("tls", workload.tls())
                .addField("seed", seed);
        LoadSettings settings = createSettings(workload, cluster, cores);
        RunOutcome outcome = new RunOutcome();
        try (LoadRun run = new LoadRun(settings);
                RouterPool routers = new RouterPool()) {
            Benchmark benchmark = new Benchmark(workload, run, cluster, routers, report, outcome);
            outcome.runStep(() -> {
                run.createNamespaces();
                run.prepareWorkers();
                startRouters(routers, settings, run);
                if (workload.capacitySearch()) {
                    benchmark.searchCapacity(cores.countServerCores());
                } else {
                    benchmark.measureFixedRate(
                            rateOptions,
                            faultOptions,
                            stages && cluster != null ? new StageReporter(run, cluster, logDirectory) : null);
                }
                run.finish();
            });
            routers.stopRouters();
            run.killGenerators();
            CheckResult verdict = run.checkHistory();
            report.addField("expired_session_count", run.getExpiredSessionCount())
                    .addField("failed_watch_count", run.getFailedWatchCount())
                    .addSummary("total expired=%s", run.getExpiredSessionCount());
            int exitCode = outcome.finishReport(
                    report,
                    verdict,
                    cluster == null ? List.of() : cluster.getUnexpectedExits(),
                    spec.commandLine().getErr());
            report.print(spec.commandLine().getOut(), json);
            if (outputDirectory != null) {
                run.saveHistory(outputDirectory.resolve("history"));
            }
            if (cluster == null && verdict.isValid()) {
                run.deleteNamespaces();
            }
            return exitCode;
        }
    }

    /** The part that has the followed set runs all routers, because their delays need one clock. */
    private void startRouters(RouterPool routers, LoadSettings settings, LoadRun run) throws IOException {
        Workload workload = settings.workload();
        if (workload.routerCount() > 0 && workload.partIndex() == 0) {
            routers.startRouters(
                    new RouterSettings(
                            settings.endpoints(),
                            settings.credentialDirectory(),
                            run.getNamespaces().getFirst().name(),
                            workload.routerCount(),
                            run.getHistoryDirectory().getPath().toString()),
                    RouterMain.class,
                    settings.cores(),
                    List.of(),
                    Files.createDirectories(logDirectory));
        }
    }
}
