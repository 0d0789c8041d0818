package io.viewstamp.testkit.scenario.run;

import io.viewstamp.testkit.bench.Report;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.RandomChoices;
import io.viewstamp.testkit.history.CompactHistory;
import io.viewstamp.testkit.load.LoadRun;
import io.viewstamp.testkit.load.WindowStatistics;
import io.viewstamp.testkit.workload.NamespacePlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;

/** What a {@link Scenario} works with. Times are {@link System#nanoTime}. */
public final class ScenarioRun {
    /** An action on one element, which may wait. */
    public interface Task<T> {
        void run(T element) throws InterruptedException;
    }

    public final ScenarioSize size;
    public final LocalCluster cluster;
    public final ClusterObserver observer;
    public final LoadRun load;
    public final Checks checks;
    public final Report report;
    public final Random random;

    private final List<Runnable> evaluations = new ArrayList<>();

    ScenarioRun(
            ScenarioSize size, long seed, LocalCluster cluster, ClusterObserver observer, LoadRun load, Report report) {
        this.size = size;
        this.cluster = cluster;
        this.observer = observer;
        this.load = load;
        this.report = report;
        checks = new Checks(size);
        random = new Random(seed);
    }

    /** Defers {@code evaluation} until the load has stopped, when every operation has an outcome. */
    public void evaluateAfterLoad(Runnable evaluation) {
        evaluations.add(evaluation);
    }

    void runEvaluations() {
        evaluations.forEach(Runnable::run);
    }

    /** Returns the namespaces under load, from the busiest down. */
    public List<String> listNamespaces() {
        return load.getNamespaces().stream().map(NamespacePlan::name).toList();
    }

    public List<String> listNodes() {
        return cluster.getNodes().stream().map(LocalNode::getName).toList();
    }

    public <T> List<T> shuffleCopy(Collection<T> elements) {
        return RandomChoices.shuffleCopy(elements, random);
    }

    public <T> T chooseElement(List<T> elements) {
        return RandomChoices.chooseElement(elements, random);
    }

    /** Reports the figure {@code name}, and checks it against a time limit. */
    public void reportLimitedTime(String name, double millis, Duration limit) {
        report.addDecimal(name, millis);
        checks.checkTiming(
                millis <= limit.toMillis(),
                "%s=%.0f exceeds the limit of %d".formatted(name, millis, limit.toMillis()));
    }

    /**
     * Returns the longest time from {@code originNanos} until a namespace answered an operation that was sent in the
     * window; infinity if one answered none before the window ended. Call it after the load.
     */
    public double measureMillisToServe(
            Collection<String> namespaces, long originNanos, long startNanos, long endNanos) {
        CompactHistory history = load.openHistory();
        return namespaces.parallelStream()
                .mapToDouble(namespace -> ServiceWindow.measure(history, namespace, startNanos, endNanos)
                        .getMillisToFirstSuccess(originNanos))
                .max()
                .orElseThrow();
    }

    /** Waits for {@code duration}, and checks that {@code namespace} was offered reads and writes and served none. */
    public void expectRefusal(String situation, String namespace, Duration duration) throws InterruptedException {
        long startNanos = System.nanoTime();
        Thread.sleep(duration);
        long endNanos = System.nanoTime();
        evaluateAfterLoad(() -> {
            ServiceWindow window = ServiceWindow.measure(load.openHistory(), namespace, startNanos, endNanos);
            checks.checkTiming(
                    window.hasReadsAndWrites(), namespace + " was not offered both reads and writes " + situation);
            checks.check(
                    window.getServedCount() == 0,
                    namespace + " served " + window.getServedCount() + " operations " + situation);
        });
    }

    /** Checks that no operation failed that was scheduled from {@code startNanos} until now. */
    public void expectNoFailedOperation(String situation, long startNanos, Predicate<String> namespaces) {
        long endNanos = System.nanoTime();
        evaluateAfterLoad(() -> {
            WindowStatistics window = load.measureWindow(startNanos, endNanos, namespaces);
            checks.check(window.getReadsAndWrites().getCount() > 0, "no operation was offered " + situation);
            checks.check(
                    window.getFailedCount() == 0,
                    window.getFailedCount() + " operations failed " + situation + ": " + window.getErrorCounts());
        });
    }

    /** Checks that from {@code startNanos} until now no leader lost its grant, and that no session ever expired. */
    public void expectNoLostSession(long startNanos) {
        long endNanos = System.nanoTime();
        evaluateAfterLoad(() -> {
            long lostGrantCount =
                    load.measureWindow(startNanos, endNanos, _ -> true).getLostGrantCount();
            checks.check(lostGrantCount == 0, lostGrantCount + " shards were lost by live workers");
            checks.check(load.getExpiredSessionCount() == 0, load.getExpiredSessionCount() + " live sessions expired");
        });
    }

    public static double getMillisSince(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e6;
    }

    /** Runs {@code task} for all elements at once, waits for all, and throws a failure of one of them. */
    public static <T> void runConcurrently(Collection<T> elements, Task<T> task) {
        try (ExecutorService executor =
                Executors.newThreadPerTaskExecutor(Thread.ofPlatform().factory())) {
            elements.stream()
                    .map(element -> CompletableFuture.runAsync(() -> runTask(task, element), executor))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private static <T> void runTask(Task<T> task, T element) {
        try {
            task.run(element);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while processing " + element, e);
        }
    }
}
