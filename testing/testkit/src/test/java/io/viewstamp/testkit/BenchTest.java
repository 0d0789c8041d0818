package io.viewstamp.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import io.viewstamp.testkit.history.Call;
import io.viewstamp.testkit.history.CompactHistory;
import io.viewstamp.testkit.history.CompactHistoryWriter;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.Outcome;
import io.viewstamp.testkit.history.Result;
import io.viewstamp.testkit.load.LatencyLog;
import io.viewstamp.testkit.load.LatencyTimeline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchTest {
    private static final long MILLISECOND_NANOS = 1_000_000;
    private static final Instant START_TIME = Instant.ofEpochSecond(1_900_000_000);

    private final BenchRunner bench = new BenchRunner();

    @TempDir
    Path directory;

    @Test
    void deployWithANodeFailureIsMeasuredAndAttributed() throws IOException {
        Path workload = Files.writeString(directory.resolve("workload.json"), """
                {"base": "forlane-minimal", "node_count": 3, "namespace_count": 3, "five_member_namespace_count": 0,
                 "session_count": 40, "shard_set_fraction": 0.5, "warm_up_seconds": 2, "duration_seconds": 1,
                 "deploy_seconds": 6}
                """);
        JsonNode result = bench.runBench(
                0, workload + " --faults deploy --outage 5s --recovery 1s --stages --output-directory " + directory);

        assertThat(result.at("/deploy/view_change_count").asLong()).isPositive();
        assertThat(result.at("/deploy/failover_p99_ms").asDouble()).isPositive();
        assertThat(result.at("/deploy/slowest_stages_ms")).isNotEmpty();
        assertThat(directory.resolve(result.at("/deploy/node").asText() + ".log"))
                .content()
                .contains("event=serving");
        assertThat(result.at("/deploy/grant_count").asInt())
                .isPositive()
                .isGreaterThanOrEqualTo(result.at("/deploy/shard_count").asInt());
        assertThat(result.at("/deploy/unowned_max_ms").asDouble()).isFinite();
        assertThat(result.at("/deploy/unowned_before_failure_p99_ms").asDouble())
                .isPositive()
                .isLessThanOrEqualTo(result.at("/deploy/unowned_max_ms").asDouble());
        assertThat(result.at("/deploy/slowest_handoff_stages_ms")).isNotEmpty();
        assertThat(result.at("/deploy/errors")).isEmpty();
        Set<String> elections = new HashSet<>();
        CompactHistory.openDirectory(directory.resolve("history"))
                .forEachOperation(
                        "bench-000", operation -> elections.add(operation.call().election()));
        assertThat(elections).contains("shard-0", "shards/0");
    }

    @Test
    void fleetReportsRoutersASickNodeAndAnOverload() throws IOException {
        Path workload = Files.writeString(directory.resolve("workload.json"), """
                {"base": "fleet-small", "node_count": 3, "server_core_count": 0, "five_member_namespace_count": 0,
                 "data_bytes": 100000000, "session_ttl_millis": 30000, "timeout_millis": 30000,
                 "shard_changes_per_minute": 1200, "warm_up_seconds": 2, "duration_seconds": 3}
                """);
        JsonNode result =
                bench.runBench(0, workload + " --scale 0.004 --faults sick-node,overload --outage 5s --recovery 1s");

        assertThat(result.get("router_delay_count").asInt()).isPositive();
        assertThat(result.get("router_delay_p50_ms").asDouble()).isFinite();
        assertThat(result.at("/sick_node/failover_p99_ms").asDouble()).isPositive();
        assertThat(result.at("/overload/offered_ops_per_s").asInt()).isPositive();
        assertThat(result.get("problems")).isEmpty();
    }

    @Test
    void runThatCannotCompleteStillPrintsAReport() throws IOException {
        JsonNode result = bench.runBench(3, "forlane-minimal --start-at 2020-01-01T00:00:00Z");

        assertThat(result.get("problems").toString()).contains("after --start-at");
        assertThat(result.get("checked_operation_count").asInt()).isPositive();
    }

    @Test
    void latencyMergesPartsAndSelectsByTimeAndRole() throws IOException {
        String logs = "latency " + writeLog("a", "a.hlog", 300) + " " + writeLog("b", "b.hlog.gz", 40);
        Path status = Files.writeString(directory.resolve("status.json"), """
                {"namespaces": [{"name": "a", "primary": "n1", "members": [{"node": "n1"}, {"node": "n2"}]},
                                {"name": "b", "primary": "n2", "members": [{"node": "n1"}, {"node": "n2"}]}]}
                """);
        String atFault = logs + " --from 1900000006.1";

        assertThat(bench.runBench(0, atFault).get("read_count").asInt()).isEqualTo(1000);
        assertP99(atFault + " --status " + status + " --primary-on n1", 300);
        assertP99(atFault + " --status " + status + " --backup-on n1", 40);
        assertP99(atFault + " --namespaces b", 40);
        assertP99(logs + " --from " + START_TIME, 1);
        assertThat(bench.runBench(0, logs + " --duration 20s --from " + START_TIME)
                        .get("worst_5s_p99_ms")
                        .asDouble())
                .isCloseTo(300, within(3.0));
    }

    @Test
    void invalidOptionsAreNamed() throws IOException {
        bench.runBench(2, "forlane --faults flood");
        bench.runBench(2, "capacity --faults kill");
        bench.runBench(2, "forlane-third --endpoints 127.0.0.1:1");
        bench.runBench(2, "latency --from 0 " + Files.writeString(directory.resolve("text"), "text\n"));
        assertThat(bench.getErrors())
                .contains("--faults=flood", "need --rate", "needs --credentials", "not a latency log");
    }

    private void assertP99(String arguments, double expectedMillis) throws IOException {
        assertThat(bench.runBench(0, arguments).get("p99_ms").asDouble())
                .isCloseTo(expectedMillis, within(expectedMillis / 100));
    }

    /** Logs 100 reads a second for 20 s. They take 1 ms, except from 6.1 s to 6.25 s. */
    private Path writeLog(String namespace, String fileName, long slowMillis) throws IOException {
        Path historyDirectory = Files.createDirectory(directory.resolve(namespace));
        try (CompactHistoryWriter writer = new CompactHistoryWriter(historyDirectory, "w")) {
            for (long millis = 0; millis < 20_000; millis += 10) {
                long nanos = millis * MILLISECOND_NANOS;
                long latencyMillis = millis >= 6100 && millis < 6250 ? slowMillis : 1;
                writer.append(Operation.invoke("c", namespace, 0, Call.get("k"), nanos, nanos)
                        .complete(Outcome.OK, Result.atRevision(1), nanos + latencyMillis * MILLISECOND_NANOS));
            }
        }
        Path file = directory.resolve(fileName);
        LatencyLog.writeFile(
                file,
                CompactHistory.openDirectory(historyDirectory),
                new LatencyLog.Period(0, 20_000 * MILLISECOND_NANOS, START_TIME, LatencyTimeline.STEP));
        return file;
    }
}
