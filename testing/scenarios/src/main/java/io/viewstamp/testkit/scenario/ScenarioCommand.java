package io.viewstamp.testkit.scenario;

import io.viewstamp.testkit.bench.Report;
import io.viewstamp.testkit.cluster.EarlierBuild;
import io.viewstamp.testkit.scenario.faults.RandomFaults;
import io.viewstamp.testkit.scenario.run.Scenario;
import io.viewstamp.testkit.scenario.run.ScenarioRunner;
import io.viewstamp.testkit.scenario.run.ScenarioSize;
import io.viewstamp.testkit.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code viewstamp-test scenario}. */
@Command(name = "scenario", description = "Injects faults into a cluster under load and checks every answer.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ScenarioCommand implements Callable<Integer> {
    private static final String RANDOM_FAULTS = "random-faults";
    private static final String ROLLING_UPGRADE = "rolling-upgrade";
    private static final String EARLIER_CLIENTS = "earlier-clients";

    @Spec
    private CommandSpec spec;

    @Parameters(
            paramLabel = "NAME",
            description =
                    "mass-view-change, recovery-under-load, split-heal, random-faults, rebalance, overload, full-nodes, rolling-upgrade, earlier-clients, catalog-down or node-faults.")
    private String name;

    @Option(names = "--seed", paramLabel = "S", description = "Default: 1.")
    private long seed = 1;

    @Option(
            names = "--duration",
            paramLabel = "D",
            description = "For random-faults: how long new faults start, without the waits for recovery."
                    + " Default: 3m, or 10s with --small.")
    private @Nullable Duration duration;

    @Option(
            names = "--two-losses",
            description =
                    "For random-faults: gives every group 5 members, and lets two nodes lose their state at once.")
    private boolean twoLosses;

    @Option(
            names = "--from",
            paramLabel = "DIR",
            description =
                    "For rolling-upgrade and earlier-clients: an unpacked release or a built checkout of the earlier version.")
    private @Nullable Path earlierBuildDirectory;

    @Option(names = "--tls", description = "For rolling-upgrade: secures all connections.")
    private boolean tls;

    @Option(
            names = "--rate",
            paramLabel = "R",
            description = "Offers R operations per second instead of the workload's rate, for a smaller machine.")
    private @Nullable Double opsPerSecond;

    @Option(names = "--small", description = "Runs a form that fits 2 cores, and enforces no time limits.")
    private boolean small;

    @Option(
            names = "--output-directory",
            paramLabel = "DIR",
            description = "Keeps the node logs here, and the history if it has a violation.")
    private @Nullable Path outputDirectory;

    @Option(names = "--etcd-api", description = "Sends the load through the nodes' etcd API.")
    private boolean etcdApi;

    @Option(names = "--json", description = "Prints the result as one JSON object.")
    private boolean json;

    private Map<String, Supplier<Scenario>> listScenarios() {
        Map<String, Supplier<Scenario>> scenarios = new TreeMap<>();
        scenarios.put("mass-view-change", MassViewChange::new);
        scenarios.put("recovery-under-load", RecoveryUnderLoad::new);
        scenarios.put("split-heal", SplitHeal::new);
        scenarios.put(RANDOM_FAULTS, () -> new RandomFaults(duration, twoLosses));
        scenarios.put("rebalance", Rebalance::new);
        scenarios.put("catalog-down", CatalogDown::new);
        scenarios.put("node-faults", NodeFaults::new);
        scenarios.put("full-nodes", FullNodes::new);
        scenarios.put("overload", Overload::new);
        scenarios.put(ROLLING_UPGRADE, () -> new RollingUpgrade(openEarlierBuild(), tls));
        scenarios.put(EARLIER_CLIENTS, () -> new EarlierClients(openEarlierBuild()));
        return scenarios;
    }

    private EarlierBuild openEarlierBuild() {
        if (earlierBuildDirectory == null) {
            throw new ParameterException(spec.commandLine(), name + " needs --from");
        }
        try {
            return EarlierBuild.openDirectory(earlierBuildDirectory);
        } catch (IOException | IllegalArgumentException e) {
            throw new ParameterException(spec.commandLine(), "--from: " + e.getMessage(), e);
        }
    }

    private Workload createWorkload(Scenario scenario, ScenarioSize size) {
        Workload workload = scenario.adjustWorkload(size.createWorkload(), size);
        try {
            return opsPerSecond == null ? workload : workload.withField("ops_per_second", opsPerSecond);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(spec.commandLine(), e.getMessage(), e);
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Supplier<Scenario> factory = listScenarios().get(name);
        if (factory == null) {
            throw new ParameterException(
                    spec.commandLine(),
                    "scenario=" + name + " is not one of " + listScenarios().keySet());
        }
        if ((duration != null || twoLosses) && !name.equals(RANDOM_FAULTS)) {
            throw new ParameterException(
                    spec.commandLine(), "--duration and --two-losses apply only to " + RANDOM_FAULTS);
        }
        if (earlierBuildDirectory != null && !name.equals(ROLLING_UPGRADE) && !name.equals(EARLIER_CLIENTS)) {
            throw new ParameterException(
                    spec.commandLine(), "--from applies only to " + ROLLING_UPGRADE + " and " + EARLIER_CLIENTS);
        }
        if (tls && !name.equals(ROLLING_UPGRADE)) {
            throw new ParameterException(spec.commandLine(), "--tls applies only to " + ROLLING_UPGRADE);
        }
        if (outputDirectory != null && Files.exists(outputDirectory.resolve("history"))) {
            throw new ParameterException(
                    spec.commandLine(), "--output-directory=" + outputDirectory + " already contains a history");
        }
        ScenarioSize size = small ? ScenarioSize.SMALL : ScenarioSize.FULL;
        Report report = new Report()
                .addField("scenario", name)
                .addField("size", size.name().toLowerCase(Locale.ROOT))
                .addField("api", etcdApi ? "etcd" : "native")
                .addField("seed", seed);
        Scenario scenario = factory.get();
        long violationCount = new ScenarioRunner(scenario, size, seed, etcdApi, outputDirectory, report)
                .runScenario(createWorkload(scenario, size));
        report.print(spec.commandLine().getOut(), json);
        return violationCount == 0 ? 0 : 1;
    }
}
