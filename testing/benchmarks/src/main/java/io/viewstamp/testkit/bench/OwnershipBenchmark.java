package io.viewstamp.testkit.bench;

import io.netty.channel.EventLoopGroup;
import io.viewstamp.client.ShardSetConfiguration;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.Limits;
import io.viewstamp.testkit.checker.CheckResult;
import io.viewstamp.testkit.checker.HistoryChecker;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.driver.DriverAdmin;
import io.viewstamp.testkit.driver.DriverClient;
import io.viewstamp.testkit.helix.HelixController;
import io.viewstamp.testkit.helix.HelixRouters;
import io.viewstamp.testkit.history.CompactHistory;
import io.viewstamp.testkit.load.GeneratorMain;
import io.viewstamp.testkit.load.HistoryDirectory;
import io.viewstamp.testkit.load.JsonArguments;
import io.viewstamp.testkit.load.ReportingProcess;
import io.viewstamp.testkit.ownership.ServiceTimeline;
import io.viewstamp.testkit.ownership.WorkerFleet;
import io.viewstamp.testkit.ownership.WorkerLauncher;
import io.viewstamp.testkit.process.ChildProcesses;
import io.viewstamp.testkit.router.RouterDelays;
import io.viewstamp.testkit.router.RouterMain;
import io.viewstamp.testkit.router.RouterPool;
import io.viewstamp.testkit.router.RouterSettings;
import io.viewstamp.testkit.worker.CheckpointStore;
import io.viewstamp.testkit.worker.OwnershipWorkload;
import io.viewstamp.testkit.workload.NamespacePlan;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of {@code bench ownership} on a started cluster: set-up, phases, check and figures. */
final class OwnershipBenchmark {
    private static final Logger LOG = LoggerFactory.getLogger(OwnershipBenchmark.class);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int REPLICA_COUNT = 3;

    private final OwnershipOptions options;
    private final Driver driver;
    private final Driver.Cluster cluster;
    private final WorkerLauncher launcher;
    private final HistoryDirectory history;
    private final WorkerFleet fleet;
    private final RouterPool routers = new RouterPool();
    private @Nullable ReportingProcess controller;

    OwnershipBenchmark(
            OwnershipOptions options,
            Driver driver,
            Driver.Cluster cluster,
            WorkerLauncher launcher,
            HistoryDirectory history) {
        this.options = options;
        this.driver = driver;
        this.cluster = cluster;
        this.launcher = launcher;
        this.history = history;
        fleet = new WorkerFleet(launcher);
    }

    /** Returns the exit code. {@code controllerSettings} is null unless the system is Helix. */
    int runAndReport(HelixController.@Nullable Settings controllerSettings, Report report, PrintWriter errors)
            throws InterruptedException {
        EventLoopGroup loops = GeneratorMain.createEventLoops(1);
        DriverClient client = driver.openClient(launcher.endpoints(), Map.of(), loops.next(), TIMEOUT);
        try (DriverAdmin admin = driver.openAdmin(launcher.endpoints())) {
            admin.createNamespace(OwnershipWorkload.NAMESPACE, REPLICA_COUNT);
            CheckpointStore store = new CheckpointStore("operator", client, history.getPath());
            PhaseSequence phases = new PhaseSequence(options, cluster, admin, fleet, this::readCpuTimes);
            RunOutcome outcome = new RunOutcome();
            outcome.runStep(() -> {
                try (fleet;
                        routers) {
                    prepareShardSet(store, controllerSettings);
                    phases.runPhases();
                }
                readCheckpoints(store);
            });
            reportPhases(phases.getEpisodes(), report, outcome);
            LOG.info("checking the history");
            CheckResult verdict = HistoryChecker.checkHistory(history.openHistory());
            return outcome.finishReport(report, verdict, cluster.getUnexpectedExits(), errors);
        } finally {
            if (controller != null) {
                controller.kill();
            }
            client.closeAsync()
                    .completeOnTimeout(null, TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .join();
            var _ = loops.shutdownGracefully();
        }
    }

    private void prepareShardSet(CheckpointStore store, HelixController.@Nullable Settings controllerSettings) {
        int shardCount = launcher.workload().shardCount();
        for (int first = 0; first < shardCount; first += Limits.MAX_TXN_OPERATIONS) {
            store.createCheckpoints(first, Math.min(shardCount, first + Limits.MAX_TXN_OPERATIONS));
        }
        if (launcher.prepares()) {
            configureStandbys();
        }
        if (controllerSettings != null) {
            controller = new ReportingProcess(
                    ChildProcesses.buildJavaCommand(
                            "tool",
                            List.of("-XX:+UseParallelGC"),
                            HelixController.class,
                            List.of(JsonArguments.formatArgument(controllerSettings))),
                    launcher.logDirectory().resolve("controller.log"));
            controller.waitUntilReady(TIMEOUT);
        }
        routers.startRouters(
                new RouterSettings(
                        launcher.endpoints(),
                        "",
                        OwnershipWorkload.NAMESPACE,
                        options.getRouterCount(),
                        history.getPath().toString()),
                controllerSettings == null ? RouterMain.class : HelixRouters.class,
                launcher.cores(),
                launcher.listClientJars(),
                launcher.logDirectory());
    }

    private void configureStandbys() {
        try (ViewstampClient client =
                ViewstampClient.builder().endpoints(launcher.endpoints()).build()) {
            client.getNamespace(OwnershipWorkload.NAMESPACE)
                    .getShardSetAdmin(NamespacePlan.SHARD_SET)
                    .configure(ShardSetConfiguration.empty().withStandbyCount(options.standbyCount));
        }
    }

    /** A lost write shows only in a later read. */
    private void readCheckpoints(CheckpointStore store) {
        LOG.info("reading every checkpoint back");
        for (int index = 0; index < launcher.workload().shardCount(); index++) {
            int shard = index;
            Polling.waitUntil(
                    "the checkpoint of shard=" + shard,
                    TIMEOUT,
                    () -> store.readCheckpoint(shard).join());
        }
    }

    private CpuTimes readCpuTimes() {
        return CpuTimes.read(
                cluster.getCpuTime().plus(controller == null ? Duration.ZERO : controller.getCpuTime()),
                fleet.getCpuTime().plus(routers.getCpuTime()));
    }

    private void reportPhases(List<PhaseSequence.Episode> episodes, Report report, RunOutcome outcome) {
        CompactHistory records = history.openHistory();
        ServiceTimeline timeline = new ServiceTimeline(
                records, launcher.workload().shardCount(), fleet.getFailureNanosByName(), fleet.getExitNanosByName());
        PhaseReport phaseReport = new PhaseReport(
                timeline,
                RouterDelays.readHistory(
                        records, OwnershipWorkload.NAMESPACE, options.getRouterCount(), Long.MIN_VALUE),
                launcher.workload());
        for (PhaseSequence.Episode episode : episodes) {
            String name = report.chooseUnusedName(episode.name().replaceAll("[-+]", "_"));
            if (!phaseReport.addEpisode(report, name, episode)) {
                outcome.addProblem("phase " + name + " ended with unserved shards");
            }
        }
        report.addField("rejected_write_count", timeline.getRejectedWriteCount())
                .addField("exited_worker_count", fleet.getExitNanosByName().size());
    }
}
