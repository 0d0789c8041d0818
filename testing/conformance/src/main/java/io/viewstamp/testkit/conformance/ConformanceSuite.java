package io.viewstamp.testkit.conformance;

import io.viewstamp.testkit.checker.CheckResult;
import io.viewstamp.testkit.checker.HistoryChecker;
import io.viewstamp.testkit.conformance.adapter.JavaAdapter;
import io.viewstamp.testkit.conformance.cases.Case;
import io.viewstamp.testkit.conformance.cases.Cases;
import io.viewstamp.testkit.conformance.fixture.AdapterProcess;
import io.viewstamp.testkit.conformance.fixture.CaseContext;
import io.viewstamp.testkit.conformance.fixture.SuiteCluster;
import io.viewstamp.testkit.conformance.proxy.Defect;
import io.viewstamp.testkit.history.JsonHistory;
import io.viewstamp.testkit.process.ChildProcesses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs cases with one adapter against one cluster, and gives each case's history to the {@link HistoryChecker}. */
final class ConformanceSuite implements AutoCloseable {
    /** The case has passed if {@code violations} is empty. */
    record CaseResult(String name, List<String> violations, long checkedOperationCount, long durationMillis) {}

    /** The cases share one adapter and one cluster, so more of them at once would delay each other's renewals. */
    private static final int MAX_CONCURRENT_CASE_COUNT = 16;

    private final List<String> adapterCommand;
    private final @Nullable Path outputDirectory;
    private final SuiteCluster cluster;
    private final AdapterProcess adapter;
    private final AtomicInteger runCount = new AtomicInteger();

    /** {@code outputDirectory} receives the nodes' logs and each case's history. */
    ConformanceSuite(List<String> adapterCommand, @Nullable Path outputDirectory) {
        this.adapterCommand = adapterCommand;
        this.outputDirectory = outputDirectory;
        this.cluster = new SuiteCluster(outputDirectory);
        this.adapter = new AdapterProcess(adapterCommand);
    }

    /** Throws {@link IllegalArgumentException} if {@code checkout} has no adapter for {@code client}. */
    static List<String> findAdapterCommand(Path checkout, String client) {
        if (client.equals("java")) {
            return ChildProcesses.buildJavaCommand("client", List.of("-Xmx1g"), JavaAdapter.class, List.of());
        }
        Path program = checkout.resolve("clients").resolve(client).resolve("conformance/adapter");
        if (!Files.isExecutable(program)) {
            throw new IllegalArgumentException(
                    "client=" + client + " has no adapter: " + program + " is not executable");
        }
        return List.of(program.toString());
    }

    /** Returns the cases that the file conformance/unsupported-cases of {@code client} names, one per line. */
    static List<Case> listUnsupportedCases(Path checkout, String client) throws IOException {
        Path file = checkout.resolve("clients").resolve(client).resolve("conformance/unsupported-cases");
        return Files.exists(file)
                ? Files.readAllLines(file).stream().map(Cases::findCase).toList()
                : List.of();
    }

    /** Runs the cases without node faults concurrently, and then the others one at a time. */
    List<CaseResult> runCases(List<Case> cases, Defect defect, Consumer<CaseResult> listener) {
        try (ExecutorService executor = Executors.newFixedThreadPool(MAX_CONCURRENT_CASE_COUNT)) {
            List<CompletableFuture<CaseResult>> concurrentRuns = cases.stream()
                    .filter(testCase -> !testCase.hasNodeFaults())
                    .map(testCase -> CompletableFuture.supplyAsync(() -> runCase(testCase, defect), executor))
                    .toList();
            Stream<CaseResult> serialRuns =
                    cases.stream().filter(Case::hasNodeFaults).map(testCase -> runCase(testCase, defect));
            List<CaseResult> results = new ArrayList<>();
            Stream.concat(concurrentRuns.stream().map(CompletableFuture::join), serialRuns)
                    .forEachOrdered(listener.andThen(results::add));
            return results;
        }
    }

    @Override
    public void close() {
        try (cluster) {
            adapter.close();
        }
    }

    private CaseResult runCase(Case testCase, Defect defect) {
        long startNanos = System.nanoTime();
        String namespace = testCase.name() + "-" + runCount.incrementAndGet();
        cluster.getLocalCluster().createNamespace(namespace, 3);
        List<String> violations = new ArrayList<>();
        try (CaseContext context = new CaseContext(cluster, adapterCommand, adapter, namespace, defect)) {
            try {
                testCase.body().accept(context);
            } catch (AssertionError e) {
                violations.add(e.getMessage() + findCaseLocation(e));
            }
            CheckResult check = HistoryChecker.checkHistory(context.getHistory());
            if (!check.isValid()) {
                violations.add(check.toString());
            }
            violations.addAll(cluster.getLocalCluster().getUnexpectedExits());
            if (outputDirectory != null) {
                JsonHistory.writeFile(context.getHistory(), outputDirectory.resolve(testCase.name() + ".jsonl"));
            }
            long durationMillis =
                    Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
            return new CaseResult(testCase.name(), violations, check.operationCount(), durationMillis);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String findCaseLocation(AssertionError error) {
        return Stream.of(error.getStackTrace())
                .filter(frame -> frame.getClassName().startsWith(Case.class.getPackageName()))
                .findFirst()
                .map(frame -> " (" + frame.getFileName() + ":" + frame.getLineNumber() + ")")
                .orElse("");
    }
}
