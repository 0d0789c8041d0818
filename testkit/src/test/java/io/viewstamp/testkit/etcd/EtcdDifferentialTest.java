package io.viewstamp.testkit.etcd;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.driver.Driver;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares Viewstamp with etcd. -Detcd.seeds=N runs the seeds 1 to N. docs/etcd-api.md lists the differences. */
class EtcdDifferentialTest {
    private static final int ROUND_COUNT = 8;

    @Test
    void randomRequestsGetEqualAnswers(@TempDir Path logDirectory) {
        Programs.requireEtcd();
        Set<String> errors = new TreeSet<>();
        int eventCount = 0;
        try (LocalCluster cluster =
                LocalCluster.start(new ClusterOptions(1).setEtcdApi(true).addJvmOptions("-XX:TieredStopAtLevel=1"))) {
            for (long seed = 1; seed <= Long.getLong("etcd.seeds", 2); seed++) {
                String namespace = "seed-" + seed;
                cluster.createNamespace(namespace, 0);
                try (EtcdProcesses server =
                                EtcdProcesses.start(new Driver.Layout(1, List.of(), List.of(), logDirectory), 1);
                        BlockingEtcdClient etcd = new BlockingEtcdClient(server.getFirstAddress(), "");
                        BlockingEtcdClient viewstamp = new BlockingEtcdClient(
                                cluster.getEtcdEndpoints().getFirst(), namespace)) {
                    DifferentialRun run = new DifferentialRun(etcd, viewstamp, seed);
                    run.runRounds(ROUND_COUNT);
                    errors.addAll(run.getErrors());
                    eventCount += run.getEventCount();
                }
            }
        }
        assertThat(eventCount).isGreaterThan(500);
        assertThat(String.join("\n", errors))
                .contains(
                        "key is not provided",
                        "key not found",
                        "value is provided",
                        "lease is provided",
                        "duplicate key",
                        "too many operations",
                        "has been compacted",
                        "future revision",
                        "lease not found",
                        "lease already exists",
                        "too large lease TTL");
    }
}
