package io.viewstamp.testkit.etcd;

import static org.assertj.core.api.Assertions.assertThat;

import io.etcd.jetcd.Client;
import io.viewstamp.client.Namespace;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.programs.Programs;
import io.viewstamp.testkit.programs.RunningProgram;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unmodified etcd clients, the example workers and a comparison with etcd, against node processes. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class EtcdClientsTest {
    private static final int DIFFERENTIAL_ROUND_COUNT = 8;

    private static LocalCluster cluster;
    private static String endpoints;

    /** It always takes a minute, so it runs beside the other tests. */
    private static RunningProgram performanceCheck;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(new ClusterOptions(3).setEtcdApi(true).addJvmOptions("-XX:TieredStopAtLevel=1"));
        endpoints = String.join(",", cluster.getEtcdEndpoints());
        if (Programs.hasEtcdctl()) {
            performanceCheck = startEtcdctl("check", "perf");
        }
    }

    @AfterAll
    static void stopCluster() {
        try (LocalCluster _ = cluster;
                RunningProgram _ = performanceCheck) {
            assertThat(cluster.getUnexpectedExits()).isEmpty();
        }
    }

    @Test
    void etcdctlSharesKeysWithNativeClient() throws IOException {
        Programs.requireEtcdctl();
        long revision = getDefaultNamespace().put("ctl/a", "1");
        assertThat(runEtcdctl("get", "ctl/a", "--write-out=json")).contains("\"mod_revision\":" + revision + ",");
        assertThat(runEtcdctl("put", "ctl/b", "2")).isEqualTo("OK");
        assertThat(getDefaultNamespace().get("ctl/b").orElseThrow().value().toStringUtf8())
                .isEqualTo("2");
        assertThat(startEtcdctl("txn")
                        .sendInput("value(\"ctl/a\") = \"1\"\n\nput ctl/a 3\nget ctl/a\n\ndel ctl/a\n\n")
                        .waitForSuccess())
                .isEqualTo("SUCCESS\n\nOK\n\nctl/a\n3");
        assertThat(runEtcdctl("get", "ctl/a", "--rev=" + revision)).isEqualTo("ctl/a\n1");
        try (RunningProgram watch = startEtcdctl("watch", "ctl/a", "--rev=" + revision)) {
            assertThat(runEtcdctl("del", "--prefix", "ctl/")).isEqualTo("2");
            watch.waitForOutput("PUT\nctl/a\n1\nPUT\nctl/a\n3\nDELETE\nctl/a");
        }
        long compactRevision = getDefaultNamespace().put("ctl/a", "4");
        assertThat(runEtcdctl("compaction", Long.toString(compactRevision)))
                .isEqualTo("compacted revision " + compactRevision);
        assertThat(runFailingEtcdctl("get", "ctl/a", "--rev=" + revision))
                .contains("required revision has been compacted");
    }

    @Test
    void etcdctlManagesLeases() {
        Programs.requireEtcdctl();
        String lease = runEtcdctl("lease", "grant", "60").split(" ", -1)[1];
        runEtcdctl("put", "leased", "x", "--lease=" + lease);
        assertThat(runEtcdctl("lease", "keep-alive", "--once", lease)).endsWith("keepalived with TTL(60)");
        assertThat(runEtcdctl("lease", "timetolive", "--keys", lease)).contains("TTL(60s)", "[leased]");
        assertThat(runEtcdctl("lease", "list")).contains(lease);
        assertThat(runEtcdctl("lease", "revoke", lease)).endsWith("revoked");
        assertThat(runEtcdctl("get", "leased")).isEmpty();
        assertThat(runEtcdctl("lease", "timetolive", lease)).endsWith("already expired");
    }

    @ParameterizedTest
    @ValueSource(strings = {"lock ctl-lock", "elect ctl-election value"})
    void etcdctlHandsOverAfterHolderStops(String command) {
        Programs.requireEtcdctl();
        String[] arguments = command.split(" ", -1);
        String prefix = arguments[1] + "/";
        try (RunningProgram first = startEtcdctl(arguments)) {
            first.waitForOutput(prefix);
            try (RunningProgram second = startEtcdctl(arguments)) {
                Polling.waitUntil(
                        "the second candidate",
                        RunningProgram.TIMEOUT,
                        () -> getDefaultNamespace().list(prefix).entries().size() == 2);
                assertThat(second.getOutput()).isEmpty();
                first.terminate();
                second.waitForOutput(prefix);
            }
        }
    }

    @Test
    void etcdctlInspectsEndpoints() {
        Programs.requireEtcdctl();
        assertThat(runEtcdctl("endpoint", "health").lines()).hasSize(3).allMatch(line -> line.contains("is healthy"));
        assertThat(runEtcdctl("endpoint", "status").lines()).hasSize(3).anyMatch(line -> line.contains("true, false"));
        assertThat(runEtcdctl("member", "list")).contains("n1", "n2", "n3").contains(cluster.getEtcdEndpoints());
        // This option replaces the endpoints with the client URLs of the member list.
        assertThat(runEtcdctl("endpoint", "health", "--cluster").lines())
                .hasSize(3)
                .allMatch(line -> line.contains("is healthy"));
        assertThat(runEtcdctl("alarm", "list")).isEmpty();
        assertThat(runFailingEtcdctl("member", "remove", "1")).contains("Unimplemented", "viewstamp node");
        assertThat(runFailingEtcdctl("user", "list")).contains("Unimplemented", "users and roles");
    }

    @Test
    void supportsJetcdClient() throws InterruptedException {
        cluster.createNamespace("jetcd", 3);
        try (Client client = Client.builder()
                .endpoints(cluster.getEtcdEndpoints().stream()
                        .map("http://"::concat)
                        .toArray(String[]::new))
                .header("viewstamp-namespace", "jetcd")
                .build()) {
            JetcdCheck check = new JetcdCheck(client);
            check.checkKeysAndWatches();
            check.checkLeasesAndLocks();
            check.checkElections();
        }
    }

    @Test
    void supportsPythonClient() {
        runScript(
                Programs.requirePython(),
                "python_client_test.py",
                cluster.getEtcdEndpoints().getFirst());
    }

    @Test
    void supportsNodeClient() {
        Programs.requireNode();
        runScript("node", "node-client-test.js", endpoints);
    }

    /** -Detcd.seeds=N runs the seeds 1 to N. docs/guide/etcd-api.md lists the intended differences. */
    @Test
    @Timeout(3600)
    void randomRequestsGetSameAnswersAsFromEtcd(@TempDir Path logDirectory) {
        Programs.requireEtcd();
        Set<String> errors = new TreeSet<>();
        int eventCount = 0;
        for (long seed = 1; seed <= Long.getLong("etcd.seeds", 2); seed++) {
            String namespace = "seed-" + seed;
            cluster.createNamespace(namespace, 3);
            try (Driver.Cluster server =
                            EtcdProcesses.start(new Driver.Layout(1, List.of(), List.of(), logDirectory), 1);
                    EtcdClient etcd = new EtcdClient(
                            EtcdProcesses.getAddress(server.getEndpoints().getFirst()), "");
                    EtcdClient viewstamp =
                            new EtcdClient(cluster.getEtcdEndpoints().getFirst(), namespace)) {
                DifferentialRun run = new DifferentialRun(etcd, viewstamp, seed);
                run.runRounds(DIFFERENTIAL_ROUND_COUNT);
                errors.addAll(run.getErrors());
                eventCount += run.getEventCount();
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

    /** The verdicts on throughput and latency depend on the machine, so only their presence is checked. */
    @Test
    @Order(Integer.MAX_VALUE)
    void etcdctlCompletesPerformanceCheckWithoutErrors() {
        Programs.requireEtcdctl();
        performanceCheck.waitForExit();
        assertThat(performanceCheck.getOutput())
                .contains("Throughput", "Slowest request", "Stddev")
                .doesNotContainIgnoringCase("error");
    }

    private static void runScript(String interpreter, String scriptName, String argument) {
        try (RunningProgram script =
                new RunningProgram(List.of(interpreter, "src/test/resources/etcd/" + scriptName, argument))) {
            assertThat(script.waitForSuccess()).contains("passed");
        }
    }

    private static Namespace getDefaultNamespace() {
        return cluster.getClient().getNamespace("default");
    }

    private static RunningProgram startEtcdctl(String... arguments) {
        return new RunningProgram(Stream.concat(
                        Stream.of("etcdctl", "--endpoints=" + endpoints, "--command-timeout=30s", "--dial-timeout=30s"),
                        Stream.of(arguments))
                .toList());
    }

    private static String runEtcdctl(String... arguments) {
        return startEtcdctl(arguments).waitForSuccess();
    }

    private static String runFailingEtcdctl(String... arguments) {
        RunningProgram program = startEtcdctl(arguments);
        assertThat(program.waitForExit()).as(program::getOutput).isNotZero();
        return program.getOutput();
    }
}
