package io.viewstamp.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.testkit.checker.CheckResult;
import io.viewstamp.testkit.checker.Violation;
import io.viewstamp.testkit.checker.ViolationKind;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.history.History;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.OperationKind;
import io.viewstamp.testkit.history.Result;
import io.viewstamp.testkit.workload.NamespacePlan;
import io.viewstamp.testkit.workload.Workload;
import io.viewstamp.testkit.workload.Workloads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs real generator processes against real nodes. */
class LoadRunTest {
    private static final String WORKLOAD_JSON = """
            {"node_count": 3, "namespace_count": 2, "five_member_namespace_count": 0, "data_bytes": 200000,
             "worker_count": 10, "session_count": 16, "session_ttl_millis": 2000, "shard_count": 6,
             "shard_set_fraction": 0, "leadership_changes_per_minute": 600, "ops_per_second": 500}
            """;

    private static Workload workload;
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        workload = Workloads.loadWorkload(Files.writeString(directory.resolve("workload.json"), WORKLOAD_JSON)
                .toString());
        cluster = LocalCluster.start(new ClusterOptions(3));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void historyStaysValidWhenAGeneratorAndAPrimaryAreKilled() throws InterruptedException {
        try (LoadRun run = prepareRun("faults-")) {
            long startNanos = System.nanoTime();
            run.startLoad(1);
            waitForOperation(run, operation -> operation.result().error().equals(Result.FENCED));
            waitForOperation(run, operation -> operation.kind() == OperationKind.CAS && operation.isOk());
            run.getGenerators().getFirst().kill();
            cluster.findPrimary("faults-000").restart();
            long faultNanos = System.nanoTime();
            waitForOperation(
                    run, operation -> operation.kind() == OperationKind.LEAD && operation.invokeNanos() > faultNanos);
            run.stopLoad();
            WindowStatistics window = run.measureWindow(startNanos, System.nanoTime(), _ -> true);

            CheckResult verdict = run.finishAndCheck();
            assertThat(verdict.violations()).isEmpty();
            assertThat(window.getReads().getCount())
                    .isGreaterThan(window.getWrites().getCount());
            assertThat(window.getHandoffs().getCount()).isPositive();
            assertThat(listOperations(run.openHistory()))
                    .anyMatch(operation -> operation.kind() == OperationKind.WATCH_EVENT);
        }
    }

    @Test
    void readBackDetectsAKeyThatDisappeared() throws InterruptedException {
        try (LoadRun run = prepareRun("loss-")) {
            NamespacePlan namespace = run.getNamespaces().getFirst();
            cluster.getClient().getNamespace(namespace.name()).delete(namespace.formatKey(7));

            // The second violation is the deletion event that a watch received.
            assertThat(run.finishAndCheck().violations())
                    .extracting(Violation::kind)
                    .containsExactlyInAnyOrder(ViolationKind.WRONG_READ, ViolationKind.UNKNOWN_VALUE);
        }
    }

    private static LoadRun prepareRun(String prefix) throws InterruptedException {
        LoadRun run = new LoadRun(
                LoadSettings.create(workload, cluster.getEndpoints(), 1).withTarget("viewstamp", prefix));
        run.createNamespaces();
        run.prepareWorkers();
        return run;
    }

    private static void waitForOperation(LoadRun run, Predicate<Operation> condition) {
        Polling.waitUntil(
                "a matching operation in the history",
                Duration.ofMinutes(1),
                () -> listOperations(run.openHistory()).stream().anyMatch(condition));
    }

    private static List<Operation> listOperations(History history) {
        List<Operation> operations = new ArrayList<>();
        history.listNamespaces().forEach(namespace -> history.forEachOperation(namespace, operations::add));
        return operations;
    }
}
