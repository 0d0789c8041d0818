package io.viewstamp.testkit.calls;

import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code viewstamp-test bench calls}. */
@Command(name = "calls", description = "Times single calls on three nodes at several sizes, and checks every answer.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class CallsCommand implements Callable<Integer> {
    @SuppressWarnings("ImmutableEnumChecker") // Each body is a static method.
    enum Suite {
        RANGES(RangeSuite::runSuite),
        WRITES(WriteSuite::runSuite),
        WATCHES(WatchSuite::runSuite),
        SESSIONS(SessionSuite::runSuite),
        ELECTIONS(ElectionSuite::runSuite),
        SHARDS(ShardSuite::runSuite),
        TENANTS(TenantSuite::runSuite),
        NAMESPACES(NamespaceSuite::runSuite),
        RESTART(RestartSuite::runSuite),
        CLI(CliSuite::runSuite);

        private final Consumer<SuiteRun> body;

        Suite(Consumer<SuiteRun> body) {
            this.body = body;
        }
    }

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "SUITE", description = "Any of ${COMPLETION-CANDIDATES}, in any case. Default: all.")
    private List<Suite> suites = List.of(Suite.values());

    @Option(
            names = "--scales",
            paramLabel = "LIST",
            split = ",",
            description = "Multiples of the usual size. Default: 1,10.")
    private List<Double> scales = List.of(1.0, 10.0);

    @Option(names = "--no-warm-up", description = "Omits the unreported first run of each suite.")
    private boolean skipsWarmUp;

    @Option(
            names = "--cli",
            paramLabel = "FILE",
            description = "The viewstamp command to time. Default: a plain JVM, without the class data archive.")
    private @Nullable Path cliFile;

    @Option(names = "--output-directory", paramLabel = "DIR", description = "Keeps the node logs here.")
    private @Nullable Path outputDirectory;

    @Option(names = "--node-jvm-option", paramLabel = "OPTION", description = "An extra JVM option of the nodes.")
    private List<String> nodeJvmOptions = List.of();

    @Override
    public Integer call() {
        if (scales.stream().anyMatch(scale -> !(scale >= 0.01 && scale <= 10))) {
            throw new ParameterException(spec.commandLine(), "--scales=" + scales + " must be within 0.01 to 10");
        }
        ClusterOptions options = new ClusterOptions(3)
                .setEtcdApi(true)
                .setHeapMegabytes(2048)
                .addJvmOptions(nodeJvmOptions.toArray(String[]::new));
        if (outputDirectory != null) {
            options.setLogDirectory(outputDirectory);
        }
        PrintWriter output = spec.commandLine().getOut();
        try (LocalCluster cluster = LocalCluster.start(options)) {
            cluster.getAdmin().setBalancerPaused(true);
            SuiteRun.printHeader(output);
            for (Suite suite : suites) {
                if (!skipsWarmUp) {
                    runSuite(cluster, suite, scales.getFirst(), new PrintWriter(Writer.nullWriter()));
                }
                scales.forEach(scale -> runSuite(cluster, suite, scale, output));
            }
            Responses.checkEqual("unexpected node exits", List.of(), cluster.getUnexpectedExits());
            return 0;
        } catch (Responses.WrongResponseException e) {
            spec.commandLine().getErr().println("violation: " + e.getMessage());
            return 1;
        }
    }

    private void runSuite(LocalCluster cluster, Suite suite, double scale, PrintWriter output) {
        try (SuiteRun run = new SuiteRun(cluster, suite.name().toLowerCase(Locale.ROOT), scale, cliFile, output)) {
            suite.body.accept(run);
        }
    }
}
