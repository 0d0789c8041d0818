package io.viewstamp.testkit.scenario.faults;

import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.scenario.run.Scenario;
import io.viewstamp.testkit.scenario.run.ScenarioRun;
import io.viewstamp.testkit.scenario.run.ScenarioSize;
import io.viewstamp.testkit.workload.Workload;
import io.viewstamp.testkit.workload.Workloads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A seeded mix of every {@link FaultKind} on a cluster that is small enough for many runs side by side. */
public final class RandomFaults implements Scenario {
    /** Some faults last longer than this, so they cause repairs. */
    private static final Duration REPLACEMENT_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration MAX_ROUND_DURATION = Duration.ofSeconds(20);

    /** The first line of a stack trace, except that of an I/O error. */
    private static final Pattern UNEXPECTED_EXCEPTION =
            Pattern.compile("Exception in thread|(?!java\\.io\\.|java\\.nio\\.file\\.)[\\w.$]+(Exception|Error)\\b");

    private final @Nullable Duration duration;
    private final StateLossPlanner stateLosses;

    /** New faults start for {@code duration} in all; null selects the default of the size. With {@code twoLosses}, two nodes may lose their state in a round. */
    public RandomFaults(@Nullable Duration duration, boolean twoLosses) {
        this.stateLosses = new StateLossPlanner(twoLosses ? 2 : 1);
        this.duration = duration;
    }

    @Override
    public Workload adjustWorkload(Workload workload, ScenarioSize size) {
        int namespaceCount = size.choose(12, 4);
        return Workloads.loadWorkload("forlane-minimal")
                .withField("namespace_count", namespaceCount)
                .withField("name", "random-faults")
                .withField(
                        "five_member_namespace_count",
                        stateLosses.getMinReplicaCount() == 5 ? namespaceCount : size.choose(4, 2))
                .withField("data_bytes", size.choose(6_000_000, 500_000))
                .withField("node_count", size.choose(7, 5))
                .withField("session_ttl_millis", 4000)
                .withField("leadership_changes_per_minute", 120)
                .withField("timeout_millis", 4000)
                .withField("ops_per_second", size.choose(1000, 200))
                .withField("write_fraction", 0.4)
                .withField("warm_up_seconds", 1);
    }

    @Override
    public void configureCluster(ClusterOptions options, ScenarioSize size) {
        options.setProxied(true)
                .setDiskFaults(true)
                .setHeapMegabytes(512)
                .setReplacementTimeout(REPLACEMENT_TIMEOUT)
                // No process lives long enough to benefit from the optimizing compiler.
                .addJvmOptions("-XX:TieredStopAtLevel=1");
    }

    @Override
    public void arrangeGroups(ScenarioRun run) {
        run.cluster.createNamespace(Dispatcher.PERMANENT_NAMESPACE, stateLosses.getMinReplicaCount());
        stateLosses.resizeSmallGroups(run);
    }

    @Override
    public void injectFaults(ScenarioRun run) throws InterruptedException {
        Duration total = duration != null ? duration : run.size.choose(Duration.ofMinutes(3), Duration.ofSeconds(10));
        long roundCount = Math.max(1, Math.ceilDiv(total.toMillis(), MAX_ROUND_DURATION.toMillis()));
        FaultPlanner planner = new FaultPlanner(run.random.nextLong(), stateLosses.isResizeAllowed());
        try (DispatcherPool workers = new DispatcherPool(run, run.size.choose(3, 2))) {
            FaultRounds rounds = new FaultRounds(run, workers, stateLosses);
            try {
                rounds.waitForAssignments();
                for (long i = 0; i < roundCount; i++) {
                    rounds.runRound(planner.planRound(total.dividedBy(roundCount)));
                }
            } finally {
                rounds.reportFigures();
                run.cluster.getNodes().forEach(node -> checkLog(run, node));
            }
        }
    }

    /** A node survives a failed assertion by rebuilding the replica, so only its log shows the bug. */
    private static void checkLog(ScenarioRun run, LocalNode node) {
        try (Stream<String> lines = Files.lines(node.getLogFile(), StandardCharsets.ISO_8859_1)) {
            lines.filter(line -> UNEXPECTED_EXCEPTION.matcher(line).lookingAt())
                    .findFirst()
                    .ifPresent(line -> run.checks.addFailure("node " + node + " logged " + line));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
