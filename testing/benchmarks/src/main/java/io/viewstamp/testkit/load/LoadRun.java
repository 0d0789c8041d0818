package io.viewstamp.testkit.load;

import io.viewstamp.testkit.checker.CheckResult;
import io.viewstamp.testkit.checker.HistoryChecker;
import io.viewstamp.testkit.driver.DriverAdmin;
import io.viewstamp.testkit.history.CompactHistory;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.load.GeneratorCommand.Step;
import io.viewstamp.testkit.workload.NamespacePlan;
import io.viewstamp.testkit.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a workload on a cluster, also through faults, and checks every answer. Times are {@link System#nanoTime}, which
 * all processes of a machine share.
 *
 * <pre>{@code
 * try (LoadRun run = new LoadRun(LoadSettings.create(workload, endpoints, seed))) {
 *     run.createNamespaces();
 *     run.prepareWorkers();
 *     run.startLoadWithWarmUp(Duration.ofSeconds(30));
 *     long faultNanos = System.nanoTime();
 *     // Inject faults, wait, and heal.
 *     run.stopLoad();
 *     CheckResult verdict = run.finishAndCheck();
 *     WindowStatistics failover = run.measureWindow(faultNanos, faultNanos + 5_000_000_000L, affected::contains);
 * }
 * }</pre>
 */
public final class LoadRun implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LoadRun.class);
    private static final int CONCURRENT_ADMIN_CALLS = 16;
    private static final int RAMP_STEP_COUNT = 8;

    private final LoadSettings settings;
    private final List<NamespacePlan> namespaces;
    private final DriverAdmin admin;
    private final HistoryDirectory historyDirectory;
    private final List<GeneratorProcess> generators = new ArrayList<>();
    private List<Path> earlierClientJars = List.of();

    public LoadRun(LoadSettings settings) {
        this.settings = settings;
        namespaces = settings.createPlan().getNamespaces();
        admin = settings.createDriver().openAdmin(settings.endpoints());
        historyDirectory = new HistoryDirectory();
    }

    public List<NamespacePlan> getNamespaces() {
        return namespaces;
    }

    public Workload getWorkload() {
        return settings.workload();
    }

    public DriverAdmin getAdmin() {
        return admin;
    }

    public List<GeneratorProcess> getGenerators() {
        return List.copyOf(generators);
    }

    /** Makes every second generator use the client in {@code jars}. Call it before {@link #prepareWorkers}. */
    public void setEarlierClientJars(List<Path> jars) {
        earlierClientJars = jars;
    }

    /** Creates the planned namespaces. A caller that needs its own placement creates them itself, empty. */
    public void createNamespaces() {
        LOG.info("creating {} namespaces", namespaces.size());
        forEachNamespace(namespace -> admin.createNamespace(namespace.name(), namespace.replicaCount()));
    }

    public void deleteNamespaces() {
        LOG.info("deleting {} namespaces", namespaces.size());
        forEachNamespace(namespace -> admin.deleteNamespace(namespace.name()));
    }

    /** Starts the generators, writes every key, opens sessions and watches, and elects an owner for every shard. */
    public void prepareWorkers() throws InterruptedException {
        for (int i = 0; i < settings.processCount(); i++) {
            generators.add(new GeneratorProcess(
                    settings, historyDirectory.getPath(), i, i % 2 == 0 ? earlierClientJars : List.of()));
        }
        LOG.info(
                "preloading {} keys from {} processes with {} event loops each",
                namespaces.stream().mapToLong(NamespacePlan::keyCount).sum(),
                settings.processCount(),
                settings.loopsPerProcess());
        runStep(Step.PRELOAD, 0);
        LOG.info("connecting {} workers", settings.workload().workerCount());
        runStep(Step.CONNECT, 0);
        runStep(Step.CAMPAIGN, 0);
    }

    /** Offers {@code rateFactor} times the workload's rates until {@link #stopLoad}. */
    public void startLoad(double rateFactor) throws InterruptedException {
        runStep(Step.START_OPEN_LOOP, rateFactor);
    }

    /**
     * Raises the rate in steps while the JVMs compile their code, and runs the last third of {@code duration} at the
     * workload's rates. The load continues until {@link #stopLoad}.
     */
    public void startLoadWithWarmUp(Duration duration) throws InterruptedException {
        LOG.info("warming up for {} s", duration.toSeconds());
        startLoad(1.0 / RAMP_STEP_COUNT);
        for (int step = 2; step <= RAMP_STEP_COUNT; step++) {
            Thread.sleep(duration.multipliedBy(2).dividedBy(3L * (RAMP_STEP_COUNT - 1)));
            changeRate((double) step / RAMP_STEP_COUNT);
        }
        Thread.sleep(duration.dividedBy(3));
    }

    /** Changes the running open-loop load to {@code rateFactor} times the workload's rates. */
    public void changeRate(double rateFactor) throws InterruptedException {
        runStep(Step.CHANGE_RATE, rateFactor);
    }

    /** As {@link #changeRate}, for one namespace. */
    public void changeNamespaceRate(String namespace, double rateFactor) throws InterruptedException {
        runStep(Step.CHANGE_RATE, rateFactor, namespace);
    }

    /** Begins to replace every worker by a new client with the same instance id. Requires separate clients. */
    public void startDeploy() throws InterruptedException {
        runStep(Step.START_DEPLOY, 0);
    }

    public void waitUntilDeployed() throws InterruptedException {
        runStep(Step.FINISH_DEPLOY, 0);
    }

    /** Keeps a fixed, large number of operations pending until {@link #stopLoad}. */
    public void startSaturatingLoad() throws InterruptedException {
        runStep(Step.START_CLOSED_LOOP, 0);
    }

    /** Returns when every scheduled operation has succeeded, failed or timed out. */
    public void stopLoad() throws InterruptedException {
        runStep(Step.STOP, 0);
    }

    /** Runs {@link #finish}, and checks the whole history. */
    public CheckResult finishAndCheck() throws InterruptedException {
        finish();
        return checkHistory();
    }

    /** Closes the workers and reads every key back. Every namespace must be serving. */
    public void finish() throws InterruptedException {
        LOG.info("closing the workers");
        runStep(Step.FINISH_WATCHES, 0);
        runStep(Step.DISCONNECT, 0);
        LOG.info("reading every key back");
        runStep(Step.READ_BACK, 0);
    }

    /** Ends a run that cannot go on. Its history stays valid, and a pending write counts as failed. */
    public void killGenerators() {
        generators.forEach(GeneratorProcess::kill);
    }

    /** Requires that the generators have finished or were killed. */
    public CheckResult checkHistory() {
        if (generators.isEmpty()) {
            return new CheckResult(0, 0, List.of());
        }
        LOG.info("checking the history");
        return HistoryChecker.checkHistory(openHistory());
    }

    /**
     * Measures the operations scheduled in a window. Call it after {@link #stopLoad}, or at least one operation timeout
     * after the window: a read is recorded only when it has an outcome.
     */
    public WindowStatistics measureWindow(long startNanos, long endNanos, Predicate<String> namespaceFilter) {
        return WindowStatistics.measure(openHistory(), startNanos, endNanos, namespaceFilter);
    }

    public CompactHistory openHistory() {
        return historyDirectory.openHistory();
    }

    public HistoryDirectory getHistoryDirectory() {
        return historyDirectory;
    }

    /** Copies the history to a new directory that {@code check-history} accepts. */
    public void saveHistory(Path directory) throws IOException {
        historyDirectory.saveCopy(directory);
    }

    /** Brings the counts of expired sessions and failed watches up to date. */
    public void refreshCounts() throws InterruptedException {
        runStep(Step.REPORT_COUNTS, 0);
    }

    /** Returns the index of the generator process that sent a scheduled operation. */
    public int getProcessIndex(Operation operation) {
        return getLoopIndex(operation) % settings.processCount();
    }

    /** Returns the index, among the event loops of all generators, of the one that sent a scheduled operation. */
    public int getLoopIndex(Operation operation) {
        return settings.getLoopOfWorker(WorkerHandle.parseWorker(operation.client()));
    }

    /** Returns the count as of the last step, set-up and warm-up included. */
    public long getExpiredSessionCount() {
        return generators.stream()
                .mapToLong(generator -> generator.getLastReply().expiredSessionCount())
                .sum();
    }

    /** Returns how many watches ended with an error, as of the last step. */
    public long getFailedWatchCount() {
        return generators.stream()
                .mapToLong(generator -> generator.getLastReply().failedWatchCount())
                .sum();
    }

    public Duration getGeneratorCpuTime() {
        return generators.stream().map(GeneratorProcess::getCpuTime).reduce(Duration.ZERO, Duration::plus);
    }

    @Override
    public void close() {
        try (historyDirectory;
                admin) {
            killGenerators();
        }
    }

    private void runStep(Step step, double rateFactor) throws InterruptedException {
        runStep(step, rateFactor, "");
    }

    private void runStep(Step step, double rateFactor, String namespace) throws InterruptedException {
        List<GeneratorProcess> alive =
                generators.stream().filter(generator -> !generator.isKilled()).toList();
        if (alive.isEmpty()) {
            throw new IllegalStateException("step " + step + " needs a running generator process");
        }
        for (int i = 0; i < alive.size(); i++) {
            alive.get(i).sendLine(new GeneratorCommand(step, rateFactor, namespace, i, alive.size()));
        }
        // A reply that stayed unread would be taken for that of the next step.
        IllegalStateException firstFailure = null;
        for (GeneratorProcess generator : alive) {
            try {
                generator.awaitReply(step);
            } catch (IllegalStateException e) {
                firstFailure = Objects.requireNonNullElse(firstFailure, e);
            }
        }
        if (firstFailure != null) {
            throw firstFailure;
        }
    }

    private void forEachNamespace(Consumer<NamespacePlan> action) {
        ExecutorService executor = Executors.newFixedThreadPool(CONCURRENT_ADMIN_CALLS);
        try {
            namespaces.stream()
                    .map(namespace -> CompletableFuture.runAsync(() -> action.accept(namespace), executor))
                    .toList()
                    .forEach(CompletableFuture::join);
        } finally {
            executor.shutdownNow();
        }
    }
}
