package io.viewstamp.testkit.scenario.run;

import io.viewstamp.testkit.bench.CoreAssignment;
import io.viewstamp.testkit.bench.Report;
import io.viewstamp.testkit.checker.CheckResult;
import io.viewstamp.testkit.cluster.ClusterCredentials;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.TemporaryDirectory;
import io.viewstamp.testkit.etcd.ViewstampEtcdDriver;
import io.viewstamp.testkit.load.LoadRun;
import io.viewstamp.testkit.load.LoadSettings;
import io.viewstamp.testkit.load.WindowStatistics;
import io.viewstamp.testkit.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a cluster and its load, runs a {@link Scenario} on them, and checks the history. */
public final class ScenarioRunner {
    private static final Logger LOG = LoggerFactory.getLogger(ScenarioRunner.class);

    /** On few cores, the optimizing compiler takes more time than it saves. */
    private static final List<String> SMALL_JVM_OPTIONS = List.of("-XX:TieredStopAtLevel=1");

    private final Scenario scenario;
    private final ScenarioSize size;
    private final long seed;
    private final boolean etcdApi;
    private final @Nullable Path outputDirectory;
    private final Report report;

    /** {@code outputDirectory} keeps the node logs, and the history if that has a violation. */
    public ScenarioRunner(
            Scenario scenario,
            ScenarioSize size,
            long seed,
            boolean etcdApi,
            @Nullable Path outputDirectory,
            Report report) {
        this.scenario = scenario;
        this.size = size;
        this.seed = seed;
        this.etcdApi = etcdApi;
        this.outputDirectory = outputDirectory;
        this.report = report;
    }

    /** Fills the report and returns the number of violations. Throws if the run could not be set up or checked. */
    public long runScenario(Workload workload) throws IOException, InterruptedException {
        if (!workload.tls()) {
            return runScenario(workload, null);
        }
        try (TemporaryDirectory directory = new TemporaryDirectory(Path.of("/var/tmp"))) {
            return runScenario(workload, ClusterCredentials.createDirectory(directory.getPath()));
        }
    }

    private long runScenario(Workload workload, @Nullable ClusterCredentials credentials)
            throws IOException, InterruptedException {
        LOG.info("starting {} nodes", workload.nodeCount());
        CoreAssignment cores = CoreAssignment.assignCores(
                CoreAssignment.listAllowedCores(), workload.nodeCount(), workload.serverCoreCount());
        try (LocalCluster cluster =
                        LocalCluster.start(createClusterOptions(workload, cores).setCredentials(credentials));
                ClusterObserver observer = new ClusterObserver(cluster);
                LoadRun load = new LoadRun(createLoadSettings(workload, cluster, cores, credentials))) {
            ScenarioRun run = new ScenarioRun(size, seed, cluster, observer, load, report);
            load.createNamespaces();
            observer.waitUntilListed(run.listNamespaces());
            scenario.arrangeGroups(run);
            load.prepareWorkers();
            load.startLoadWithWarmUp(Duration.ofMillis(Math.round(1000 * workload.warmUpSeconds())));
            injectFaults(run, workload);
            return checkHistory(run);
        }
    }

    private ClusterOptions createClusterOptions(Workload workload, CoreAssignment cores) {
        ClusterOptions options =
                new ClusterOptions(workload.nodeCount()).setEtcdApi(etcdApi).setHeapMegabytes(size.choose(1024, 256));
        if (size == ScenarioSize.SMALL) {
            options.addJvmOptions(SMALL_JVM_OPTIONS.toArray(String[]::new));
        }
        options.setCoresByNode(cores.coresByNode()).setWarmedUp(size == ScenarioSize.FULL);
        if (outputDirectory != null) {
            options.setLogDirectory(outputDirectory);
        }
        scenario.configureCluster(options, size);
        return options;
    }

    private LoadSettings createLoadSettings(
            Workload workload, LocalCluster cluster, CoreAssignment cores, @Nullable ClusterCredentials credentials) {
        // The scenarios also run through the etcd API, which has elections only.
        LoadSettings settings = LoadSettings.create(
                        scenario.usesShardSets() && !etcdApi ? workload : workload.withField("shard_set_fraction", 0),
                        etcdApi ? ViewstampEtcdDriver.listEndpoints(cluster) : cluster.getEndpoints(),
                        seed)
                .withJvmOptions(size.choose(List.of(), SMALL_JVM_OPTIONS));
        if (credentials != null) {
            settings = settings.withCredentials(credentials);
        }
        if (cores.isPinned()) {
            settings = cores.pinGenerators(settings);
        }
        if (etcdApi) {
            return settings.withTarget(ViewstampEtcdDriver.NAME, settings.namespacePrefix());
        }
        Map<String, String> directAddresses = cluster.getNodes().stream()
                .collect(Collectors.toMap(LocalNode::getAddress, LocalNode::getDirectAddress));
        return scenario.isLoadProxied() ? settings : settings.withAddressTranslations(directAddresses);
    }

    private void injectFaults(ScenarioRun run, Workload workload) throws InterruptedException {
        long startNanos = System.nanoTime();
        try {
            scenario.injectFaults(run);
        } catch (RuntimeException e) {
            LOG.error("the scenario did not complete", e);
            run.checks.addFailure("the scenario did not complete: " + e);
            // The final reads need every group.
            run.cluster.removeFaults();
        }
        long endNanos = System.nanoTime();
        LOG.info("stopping the load");
        run.load.stopLoad();
        run.runEvaluations();
        WindowStatistics window = run.load.measureWindow(startNanos, endNanos, _ -> true);
        report.addField("workload", workload.name())
                .addField("planned_ops_per_s", Math.round(workload.opsPerSecond()))
                .addDecimal("measured_s", (endNanos - startNanos) / 1e9)
                .addWindow(window)
                .addField("lost_grant_count", window.getLostGrantCount());
    }

    private long checkHistory(ScenarioRun run) throws IOException, InterruptedException {
        CheckResult verdict = run.load.finishAndCheck();
        LOG.info("{}", verdict);
        if (outputDirectory != null && !verdict.isValid()) {
            run.load.saveHistory(outputDirectory.resolve("history"));
        }
        run.cluster.getUnexpectedExits().forEach(run.checks::addFailure);
        List<String> failures = run.checks.getFailures();
        long violationCount = verdict.violationCount() + failures.size();
        report.addField("expired_session_count", run.load.getExpiredSessionCount())
                .addField("failed_watch_count", run.load.getFailedWatchCount())
                .addField("checked_operation_count", verdict.operationCount())
                .addField("history_violation_count", verdict.violationCount())
                .addField("failed_checks", failures)
                .addField("violation_count", violationCount);
        return violationCount;
    }
}
