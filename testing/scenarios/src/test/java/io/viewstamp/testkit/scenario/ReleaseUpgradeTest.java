package io.viewstamp.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.viewstamp.client.Admin;
import io.viewstamp.client.LockWait;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.EarlierBuild;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.etcd.EtcdClient;
import io.viewstamp.testkit.etcd.PingRelay;
import io.viewstamp.testkit.process.ChildProcesses;
import io.viewstamp.testkit.scenario.run.ClusterObserver;
import io.viewstamp.testsupport.ExpectedFailure;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Upgrades real clusters of each earlier release, and runs that release's command and client against the result. */
@Execution(ExecutionMode.CONCURRENT)
class ReleaseUpgradeTest {
    private static final ShardListener IDLE_LISTENER = new ShardListener() {
        @Override
        public void onAcquired(int shard, long token) {}

        @Override
        public void onReleased(int shard) {}
    };

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path releaseDirectory;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"0.3.0", "0.4.0"})
    void previousReleaseIsUpgradedUnderLoad(String version) throws IOException, InterruptedException {
        Path release = EarlierReleases.buildRelease(version, releaseDirectory);
        JsonNode result = runScenario("rolling-upgrade", release);

        assertThat(result.required("compared_shard_count").asLong()).isPositive();
        assertImportIsRefused(EarlierBuild.openDirectory(release));
        assertBackupKeepsShardSettings(EarlierBuild.openDirectory(release));
        assertRemediesWork(EarlierBuild.openDirectory(release));
    }

    @Test
    @ExpectedFailure("While a node runs 0.3.0, a backup that has any shard set cannot be restored")
    void shardSetWithoutSettingsIsRestoredBelowLevelFour() throws IOException, InterruptedException {
        try (LocalCluster cluster = startLevelThreeNodeWithWorker()) {
            Admin admin = cluster.getAdmin().withTimeout(Duration.ofMinutes(1));
            Path file = writeBackup(admin);

            assertThatNoException()
                    .isThrownBy(() -> admin.restoreNamespace("restored", 0, file, LockWait.ZERO, _ -> {}));
        }
    }

    @Test
    @ExpectedFailure("A backup below feature level 4 can lack a shard set's counts from before a resize")
    void backupBelowLevelFourKeepsTheCountFromBeforeAResize() throws IOException, InterruptedException {
        try (LocalCluster cluster = startLevelThreeNodeWithWorker()) {
            Admin admin = cluster.getAdmin().withTimeout(Duration.ofMinutes(1));
            cluster.getClient().getNamespace("default").getShardSetAdmin("jobs").resize(6);
            Path file = writeBackup(admin);

            upgradeAllNodes(cluster);
            admin.restoreNamespace("restored", 0, file, _ -> {});

            assertThat(admin.getSettings("restored")).isEqualTo(admin.getSettings("default"));
        }
    }

    /** The node cannot tell a lock during the deletion's PING from one that follows the deletion's cancellation. */
    @Test
    @ExpectedFailure("Through a node of 0.3.0, the third attempt of an etcd range deletion removes a later lock")
    void rangeDeletionThroughAnEarlierNodeKeepsALaterLock() throws IOException, InterruptedException {
        EarlierBuild build = EarlierBuild.openDirectory(EarlierReleases.buildRelease("0.3.0", releaseDirectory));
        try (LocalCluster cluster = LocalCluster.start(
                        new ClusterOptions(1).setEarlierBuild(build).setEtcdApi(true));
                EtcdClient holder = new EtcdClient(cluster.getNode("n1").getEtcdAddress(), "default")) {
            Namespace keys = cluster.getClient().getNamespace("default").withTimeout(Duration.ofMinutes(1));
            Polling.waitUntil(
                    "feature level 3",
                    EtcdClient.TIMEOUT,
                    () -> keys.getInfo().getFeatureLevel() == FeatureLevel.MIN_SUPPORTED);
            Deque<ByteString> lockKeys = new ConcurrentLinkedDeque<>();
            BooleanSupplier acquireLock = () -> lockKeys.add(holder.call(
                            EtcdMethods.LOCK,
                            Etcd.LockRequest.newBuilder()
                                    .setName(ByteString.copyFromUtf8("locks/" + lockKeys.size()))
                                    .setLease(holder.grantLease(600))
                                    .build())
                    .getKey());
            var _ = acquireLock.getAsBoolean();
            try (PingRelay relay = new PingRelay(cluster.getNode("n1").getEtcdAddress(), acquireLock);
                    EtcdClient distant = new EtcdClient(relay.getAddress(), "default")) {
                Etcd.DeleteRangeRequest deletion = Etcd.DeleteRangeRequest.newBuilder()
                        .setKey(ByteString.copyFromUtf8("locks/"))
                        .setRangeEnd(ByteString.copyFromUtf8("locks0"))
                        .build();
                // On a slow machine, a call can time out before its third attempt.
                var _ = IntStream.range(0, 5)
                        .anyMatch(_ -> distant.callAsync(EtcdMethods.DELETE_RANGE, deletion)
                                .handle((_, error) -> error == null)
                                .join());
            }

            assertThat(keys.get(lockKeys.getLast()))
                    .as("lock %d", lockKeys.size())
                    .isPresent();
        }
    }

    private LocalCluster startLevelThreeNodeWithWorker() throws IOException, InterruptedException {
        EarlierBuild build = EarlierBuild.openDirectory(EarlierReleases.buildRelease("0.3.0", releaseDirectory));
        LocalCluster cluster = LocalCluster.start(new ClusterOptions(1).setEarlierBuild(build));
        try {
            cluster.getClient()
                    .getNamespace("default")
                    .withTimeout(Duration.ofMinutes(1))
                    .openSession(Duration.ofMinutes(1))
                    .joinShardSet("jobs", 4, "a", ShardOptions.defaults(), IDLE_LISTENER);
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    private Path writeBackup(Admin admin) throws IOException {
        Path file = directory.resolve("default.backup");
        try (OutputStream output = Files.newOutputStream(file)) {
            admin.backupNamespace("default", output, _ -> {});
        }
        return file;
    }

    private static void upgradeAllNodes(LocalCluster cluster) {
        cluster.getNodes().forEach(LocalNode::terminate);
        cluster.getNodes().forEach(node -> node.setUpgraded(true));
        cluster.startNodes(cluster.getNodes());
        cluster.waitForStatus(
                "the current feature level",
                status -> status.getNamespacesCount() == 1
                        && status.getNamespaces(0).getFeatureLevel() == FeatureLevel.CURRENT
                        && status.getNodesList().stream()
                                .allMatch(node -> node.getFeatureLevel() == FeatureLevel.CURRENT));
    }

    /** The backup is taken from the nodes of the earlier release, and restored after their upgrade. */
    private void assertBackupKeepsShardSettings(EarlierBuild build) throws IOException {
        ClusterOptions options = new ClusterOptions(3)
                .setEarlierBuild(build)
                .setLogDirectory(Files.createDirectory(directory.resolve("backup")));
        try (LocalCluster cluster = LocalCluster.start(options)) {
            Admin admin = cluster.getAdmin().withTimeout(Duration.ofMinutes(1));
            Namespace source = cluster.getClient().getNamespace("default").withTimeout(Duration.ofMinutes(1));
            for (String worker : List.of("a", "b")) {
                // Release 0.3.0 reveals the count from before a resize only through a member that is limited to it.
                ShardOptions shardOptions =
                        ShardOptions.defaults().withInstanceId(worker).withResizeAccepted(worker.equals("a"));
                source.openSession(Duration.ofMinutes(1)).joinShardSet("jobs", 4, worker, shardOptions, IDLE_LISTENER);
            }
            admin.setQuota("default", 5_000_000);
            source.getShardSetAdmin("jobs").resize(6);
            source.getShardSetAdmin("jobs").pinShard(1, "a");
            source.getShardSetAdmin("jobs").drainWorker("b");
            Path file = writeBackup(admin);

            upgradeAllNodes(cluster);
            admin.restoreNamespace("restored", 0, file, _ -> {});

            assertThat(admin.getSettings("default").getShardSets(0).getWorkersList())
                    .hasSize(2);
            assertThat(admin.getSettings("restored")).isEqualTo(admin.getSettings("default"));
        }
    }

    private void assertImportIsRefused(EarlierBuild build) throws IOException, InterruptedException {
        ClusterOptions options = new ClusterOptions(3)
                .setEarlierBuild(build)
                .setLogDirectory(Files.createDirectory(directory.resolve("import")));
        try (LocalCluster cluster = LocalCluster.start(options)) {
            List<String> arguments = List.of(
                    "import",
                    "--namespace=copy",
                    "--from-etcd=127.0.0.1:1",
                    "--timeout=1m",
                    "--endpoints=" + String.join(",", cluster.getEndpoints()));
            Process command = new ProcessBuilder(ChildProcesses.buildViewstampCommand("client", List.of(), arguments))
                    .redirectErrorStream(true)
                    .start();

            assertThat(command.getInputStream())
                    .asString(StandardCharsets.UTF_8)
                    .contains("[n1, n2, n3] have a feature_level below " + FeatureLevel.SEQUENCED_IMPORTS);
            assertThat(command.waitFor()).isEqualTo(1);
        }
    }

    /** n1 is upgraded, and the only survivor of the catalog. The only survivor of the namespace is not upgraded. */
    private void assertRemediesWork(EarlierBuild build) throws IOException, InterruptedException {
        ClusterOptions options = new ClusterOptions(5)
                .setEarlierBuild(build)
                .setHttpListener(true)
                .setLogDirectory(Files.createDirectory(directory.resolve("remedies")));
        try (LocalCluster cluster = LocalCluster.start(options)) {
            PrintedRemedies remedies = new PrintedRemedies(cluster);
            remedies.upgradeNode("n1");
            remedies.placeGroups(List.of("n3", "n4", "n5"));

            remedies.assertRecoveryAfterLoss(List.of("n2", "n3", "n4"), "n1");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0"})
    void olderReleaseIsUpgradedByAFullStopAndKeepsItsClients(String version) throws IOException, InterruptedException {
        Path release = EarlierReleases.buildRelease(version, releaseDirectory);

        assertFullStopUpgrade(EarlierBuild.openDirectory(release));
        runScenario("earlier-clients", release);
    }

    private void assertFullStopUpgrade(EarlierBuild build) throws IOException, InterruptedException {
        ClusterOptions options = new ClusterOptions(3)
                .setEarlierBuild(build)
                .setInitialize(false)
                .setLogDirectory(Files.createDirectory(directory.resolve("full-stop")));
        try (LocalCluster cluster = LocalCluster.start(options)) {
            EarlierCommand command = new EarlierCommand(build, cluster.getEndpoints(), directory.resolve("output"));
            String backup = directory.resolve("orders.backup").toString();
            command.run("init");
            command.run("namespace", "create", "orders");
            command.run("put", "-n", "orders", "order", "saved");
            command.run("backup", "-n", "orders", backup);
            assertThatThrownBy(cluster::getStatus).hasMessageContaining("upgrade the cluster first");

            LocalNode firstNode = cluster.getNodes().getFirst();
            firstNode.terminate();
            firstNode.setUpgraded(true);
            firstNode.start();
            ClusterObserver.waitUntilNoProblems(
                    "the remedy in the log of " + firstNode,
                    Duration.ofMillis(100),
                    () -> firstNode.readLogLines().stream().anyMatch(line -> line.contains("stop all nodes"))
                            ? List.of()
                            : List.of("no refusal"));
            command.run("put", "-n", "orders", "order", "latest");

            cluster.getNodes().forEach(LocalNode::terminate);
            cluster.getNodes().forEach(node -> node.setUpgraded(true));
            cluster.startNodes(cluster.getNodes());
            cluster.waitForStatus(
                    "the current feature level",
                    status -> status.getNamespacesCount() == 2
                            && status.getNamespacesList().stream()
                                    .allMatch(group -> group.getFeatureLevel() == FeatureLevel.CURRENT));

            assertThat(command.run("get", "-n", "orders", "order")).isEqualTo("latest");
            command.run("restore", "-n", "restored", backup);
            assertThat(command.run("get", "-n", "restored", "order")).isEqualTo("saved");
            command.run("namespace", "transfer-primary", "orders", "--to=" + firstNode.getName());
            command.run("namespace", "delete", "default", "--yes");
            assertThat(cluster.getUnexpectedExits()).isEmpty();
        }
    }

    private record EarlierCommand(EarlierBuild build, List<String> endpoints, Path outputFile) {
        /** Returns the standard output of a successful command. */
        String run(String... arguments) throws IOException, InterruptedException {
            Path errorFile = outputFile.resolveSibling("errors");
            ProcessBuilder builder = new ProcessBuilder(build.launcher().toString());
            builder.command().addAll(List.of(arguments));
            builder.command().addAll(List.of("--endpoints=" + String.join(",", endpoints), "--timeout=2m"));
            builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
            int exitCode = builder.redirectOutput(outputFile.toFile())
                    .redirectError(errorFile.toFile())
                    .start()
                    .waitFor();
            assertThat(exitCode)
                    .as("%s: %s", builder.command(), contentOf(errorFile.toFile()))
                    .isZero();
            return Files.readString(outputFile).strip();
        }
    }

    private JsonNode runScenario(String name, Path release) throws IOException {
        StringWriter output = new StringWriter();
        int exitCode = new CommandLine(new ScenarioCommand())
                .setOut(new PrintWriter(output, true))
                .execute(
                        name,
                        "--small",
                        "--json",
                        "--from=" + release,
                        "--output-directory=" + directory.resolve("logs"));

        assertThat(exitCode).as("%s; the logs are in %s", output, directory).isZero();
        JsonNode result = new ObjectMapper().readTree(output.toString());
        assertThat(result.required("violation_count").asLong()).isZero();
        assertThat(result.required("checked_operation_count").asLong()).isPositive();
        return result;
    }
}
