package io.viewstamp.testkit.bench;

import io.viewstamp.testkit.calls.CallsCommand;
import io.viewstamp.testkit.checker.CheckResult;
import io.viewstamp.testkit.cluster.ClusterCredentials;
import io.viewstamp.testkit.cluster.TemporaryDirectory;
import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.load.LoadRun;
import io.viewstamp.testkit.load.LoadSettings;
import io.viewstamp.testkit.workload.Workload;
import io.viewstamp.testkit.workload.Workloads;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code viewstamp-test bench}. */
@Command(
        name = "bench",
        description = "Runs a workload, checks every answer and reports rates and latencies.",
        subcommands = CallsCommand.class)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class BenchCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(
            arity = "0..1",
            paramLabel = "WORKLOAD",
            description = "forlane, forlane-small, capacity, capacity-single or a file.")
    private String workloadName = "";

    @Option(names = "--system", paramLabel = "NAME", description = "The system under test. Default: viewstamp.")
    private String system = "viewstamp";

    @Option(
            names = "--endpoints",
            paramLabel = "LIST",
            split = ",",
            description = "Uses this cluster instead of starting one, and deletes the created namespaces afterwards.")
    private List<String> endpoints = List.of();

    @Option(names = "--seed", paramLabel = "S", description = "Default: 1.")
    private long seed = 1;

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

    @Option(
            names = "--start-at",
            paramLabel = "TIME",
            description = "When the measured time begins, such as 2030-01-01T12:00:00Z. The warm-up ends then.")
    private @Nullable Instant startTime;

    @Option(
            names = "--rate-factors",
            paramLabel = "LIST",
            split = ",",
            description = "Divides the measured time into equal steps at these multiples of the rate. Default: 1.")
    private List<Double> rateFactors = List.of(1.0);

    @Option(
            names = "--latency-log",
            paramLabel = "FILE",
            description = "Writes an HdrHistogram log of the measured time, by namespace and 5 s interval.")
    private @Nullable Path latencyLog;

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

    @Option(names = "--json", description = "Prints the result as one JSON object.")
    private boolean json;

    private @Nullable ClusterCredentials credentials;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (workloadName.isEmpty()) {
            throw new ParameterException(spec.commandLine(), "Missing required parameter: 'WORKLOAD'");
        }
        if (!tls) {
            return runBenchmark();
        }
        if (!endpoints.isEmpty()) {
            throw new ParameterException(
                    spec.commandLine(), "--tls starts its own cluster, so it excludes --endpoints");
        }
        try (TemporaryDirectory directory = new TemporaryDirectory(Path.of(System.getProperty("java.io.tmpdir")))) {
            credentials = ClusterCredentials.createDirectory(directory.getPath());
            return runBenchmark();
        }
    }

    private int runBenchmark() throws IOException, InterruptedException {
        Workload workload;
        Driver driver;
        try {
            workload = loadWorkload();
            driver = credentials == null
                    ? Driver.forSystem(system)
                    : Driver.forSystem(system).withCredentials(credentials);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(spec.commandLine(), e.getMessage(), e);
        }
        if (outputDirectory != null && Files.exists(outputDirectory.resolve("history"))) {
            throw new ParameterException(
                    spec.commandLine(), "--output-directory=" + outputDirectory + " already contains a history");
        }
        if (!endpoints.isEmpty()) {
            return runWorkload(workload, null, new CoreAssignment(List.of(), List.of()));
        }
        CoreAssignment cores = CoreAssignment.assignCores(
                CoreAssignment.listAllowedCores(), workload.nodeCount(), workload.serverCoreCount());
        try (TemporaryDirectory scratch = new TemporaryDirectory(Path.of(System.getProperty("java.io.tmpdir")));
                Driver.Cluster cluster = driver.startCluster(new Driver.Layout(
                        workload.nodeCount(),
                        cores.coresByNode(),
                        nodeJvmOptions,
                        outputDirectory == null ? scratch.getPath() : outputDirectory))) {
            try {
                return runWorkload(workload, cluster, cores);
            } finally {
                cluster.getUnexpectedExits().forEach(spec.commandLine().getErr()::println);
            }
        }
    }

    private Workload loadWorkload() {
        Workload workload = Workloads.loadWorkload(workloadName);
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
        if (!rateFactors.stream().allMatch(factor -> factor > 0 && Double.isFinite(factor))) {
            throw new IllegalArgumentException("--rate-factors=" + rateFactors + " must all be positive");
        }
        if (workload.capacitySearch()
                && (startTime != null || latencyLog != null || !rateFactors.equals(List.of(1.0)))) {
            throw new IllegalArgumentException(
                    "--start-at, --rate-factors and --latency-log need --rate with workload=" + workloadName);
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
                .withTarget(system, prefix)
                .withJvmOptions(generatorJvmOptions);
        if (credentials != null) {
            settings = settings.withCredentials(credentials);
        }
        if (cores.isPinned()) {
            return cores.pinGenerators(settings);
        }
        return cluster == null && workload.serverCoreCount() > 0
                ? settings.withCores(List.of(), Runtime.getRuntime().availableProcessors() / 2)
                : settings;
    }

    private int runWorkload(Workload workload, Driver.@Nullable Cluster cluster, CoreAssignment cores)
            throws IOException, InterruptedException {
        Report report = new Report()
                .addField("workload", workload.name())
                .addField("system", system)
                .addField("tls", tls)
                .addField("seed", seed);
        try (LoadRun run = new LoadRun(createSettings(workload, cluster, cores))) {
            run.createNamespaces();
            run.prepareWorkers();
            Benchmark benchmark = new Benchmark(workload, run, cluster, report);
            if (workload.capacitySearch()) {
                benchmark.searchCapacity(cores.countServerCores());
            } else {
                benchmark.measureFixedRate(startTime, rateFactors, latencyLog);
            }
            CheckResult verdict = run.finishAndCheck();
            int exitedNodeCount =
                    cluster == null ? 0 : cluster.getUnexpectedExits().size();
            PrintWriter errors = spec.commandLine().getErr();
            errors.println(verdict);
            errors.flush();
            report.addField("expired_session_count", run.getExpiredSessionCount())
                    .addField("failed_watch_count", run.getFailedWatchCount())
                    .addField("exited_node_count", exitedNodeCount)
                    .addVerdict(verdict)
                    .print(spec.commandLine().getOut(), json);
            if (outputDirectory != null) {
                run.saveHistory(outputDirectory.resolve("history"));
            }
            if (cluster == null && verdict.isValid()) {
                run.deleteNamespaces();
            }
            return verdict.isValid() && exitedNodeCount == 0 ? 0 : 1;
        }
    }
}
