package io.viewstamp.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.client.Namespace;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.ShardSetConfiguration;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.NamespaceName;
import io.viewstamp.protocol.NamespaceSettings;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BackupCommandsTest {
    private static LocalCluster cluster;
    private static CommandRunner cli;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(new ClusterOptions(1).addJvmOptions("-XX:TieredStopAtLevel=1"));
        cli = new CommandRunner(cluster.getEndpoints());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void restoreKeepsTheQuotaAndTheSettingsOfShardSets() {
        cli.run("namespace create configured --quota-bytes 5000000 --history 1h")
                .getText();
        assertThat(cli.run("namespace configure configured").getText()).contains("3600s");
        cli.run("namespace configure configured --history 25d").assertFailure(2, "24d");
        assertThat(cli.run("namespace configure configured --history 2h").getText())
                .contains("7200s");
        cli.run("namespace configure configured --read-lease 3s").assertFailure(2, "2s");
        assertThat(cli.run("namespace configure configured --read-lease 40ms").getText())
                .contains("40ms");
        cli.run("namespace set-quota configured --reads-per-second -1").assertFailure(2, "reads_per_second=-1");
        cli.run("namespace set-quota configured --writes-per-second 7000 --watches-per-client 70")
                .getText();
        assertThat(cli.run("namespace set-quota configured").getText()).contains("5000000", "7000", "unlimited");
        joinWorkers("configured");
        for (String command : List.of("resize jobs --shards 6", "move jobs 1 --to b --pin", "drain jobs c")) {
            cli.run("shards " + command + " -n configured").getText();
        }
        cluster.getClient()
                .getNamespace("configured")
                .getShardSetAdmin("unused")
                .configure(ShardSetConfiguration.empty().withStandbyCount(2));
        NamespaceSettings settings = cluster.getAdmin().getSettings("configured");
        assertThat(settings.getShardSetsList()).hasSize(2);
        assertThat(settings.getConfiguration().getHistoryMillis()).isEqualTo(7_200_000);
        assertThat(settings.getConfiguration().getReadLeaseMillis()).isEqualTo(40);
        assertThat(settings.getConfiguration().getWatchesPerClient()).isEqualTo(70);

        cli.run("backup -n configured " + directory.resolve("configured.backup"))
                .getText();
        cli.run("namespace delete configured --yes").getText();
        cli.run("restore -n configured " + directory.resolve("configured.backup"))
                .getText();

        assertThat(cluster.getAdmin().getSettings("configured")).isEqualTo(settings);
        assertThat(cli.run("shards status jobs -n configured").getText()).hasLineCount(7);
        List<ShardMembership> workers = joinWorkers("configured");
        Polling.waitUntilAsserted(CommandRunner.TIMEOUT, () -> {
            assertThat(workers.get(0).getOwnedShards()).hasSize(3);
            assertThat(workers.get(1).getOwnedShards()).hasSize(3).contains(1);
        });
    }

    private static List<ShardMembership> joinWorkers(String namespace) {
        ShardListener listener = new ShardListener() {
            @Override
            public void onAcquired(int shard, long token) {}

            @Override
            public void onReleased(int shard) {}
        };
        Namespace target = cluster.getClient().getNamespace(namespace);
        return Stream.of("a", "b", "c")
                .map(name -> target.openSession(Duration.ofSeconds(5))
                        .joinShardSet("jobs", 4, name, ShardOptions.defaults().withResizeAccepted(true), listener))
                .toList();
    }

    @Test
    void namespaceThatIsBeingDeletedIsSkippedByBackupButNotByRestore() throws IOException {
        try (ViewstampClient client = cluster.newClientBuilder().build()) {
            cli.run("namespace create scratch").getText();
            Namespace scratch = client.getNamespace("scratch");
            scratch.withSession(scratch.openSession(Duration.ofMinutes(4))).put("lock", "");
            var _ = cluster.getAdmin()
                    .callAsync(AdminRequest.newBuilder()
                            .setDeleteNamespace(NamespaceName.newBuilder().setNamespace("scratch"))
                            .build());
            Polling.waitUntil(
                    "the seal",
                    CommandRunner.TIMEOUT,
                    () -> cli.run("get lock -n scratch").exitCode() == 1);

            CommandRunner.Outcome backup = cli.run("backup --all " + directory.resolve("all"));

            assertThat(backup.exitCode()).as(backup.error()).isZero();
            assertThat(backup.error()).contains("skipped namespace scratch");
            assertThat(directory.resolve("all/default.backup")).isRegularFile();
            assertThat(directory.resolve("all/scratch.backup")).doesNotExist();

            Files.copy(directory.resolve("all/default.backup"), directory.resolve("all/scratch.backup"));
            CommandRunner.Outcome restore =
                    cli.run("restore --all --skip-existing --timeout 2s " + directory.resolve("all"));
            assertThat(restore.exitCode()).as(restore.error()).isIn(3, 4);
        }
    }

    @Test
    void largestEntryBehindAnAlmostFullBlockIsRestored() {
        cli.run("namespace create large").getText();
        Namespace source = cluster.getClient().getNamespace("large");
        String largestKey = "b".repeat(Limits.MAX_KEY_BYTES);
        source.put("a", "x".repeat(250_000));
        source.put(largestKey, "y".repeat(Limits.MAX_VALUE_BYTES));
        source.put("c", "z");

        cli.run("backup -n large " + directory.resolve("large.backup")).getText();
        cli.run("restore -n large-copy " + directory.resolve("large.backup")).getText();

        Namespace copy = cluster.getClient().getNamespace("large-copy");
        assertThat(List.of("a", largestKey, "c"))
                .allMatch(key -> copy.get(key)
                        .orElseThrow()
                        .value()
                        .equals(source.get(key).orElseThrow().value()));
    }

    @Test
    void partialRestoreOfAllReportsAnUnknownOutcomeAndCanContinue() throws IOException {
        cli.run("put key value").getText();
        cli.run("backup " + directory.resolve("first.backup")).getText();
        Files.copy(directory.resolve("first.backup"), directory.resolve("second.backup"));
        cluster.getAdmin()
                .createNamespace(CreateNamespaceRequest.newBuilder()
                        .setNamespace("second")
                        .setRestore(true)
                        .build());

        CommandRunner.Outcome partial = cli.run("restore --all " + directory);

        assertThat(partial.exitCode()).as(partial.error()).isEqualTo(4);
        assertThat(partial.error()).contains("restored 1 of 2", "--skip-existing");
        cli.run("put key changed -n first").getText();
        cli.run("namespace delete second --yes").getText();
        cli.run("restore --all --skip-existing " + directory).getText();
        assertThat(cli.run("get key -n first").getText()).isEqualTo("changed");
        assertThat(cli.run("get key -n second").getText()).isEqualTo("value");
    }

    @Test
    void restoreOfAllBeginsWithTheLargestBackup() {
        for (String name : List.of("order-1", "order-3", "order-2")) {
            cli.run("namespace create " + name).getText();
            cli.run("put key " + "v".repeat(Integer.parseInt(name.substring(6))) + " -n " + name)
                    .getText();
            cli.run("backup -n " + name + " " + directory.resolve("copy-" + name + ".backup"))
                    .getText();
        }

        assertThat(cli.run("restore --all " + directory).getText())
                .containsSubsequence("copy-order-3", "copy-order-2", "copy-order-1");
    }

    @Test
    void interruptedRestoreFreesItsName() {
        cli.run("put key value").getText();
        Path file = directory.resolve("backup");
        cli.run("backup " + file).getText();

        assertThatThrownBy(() -> cluster.getAdmin().restoreNamespace("interrupted", 0, file, progress -> {
                    if (progress.keyCount() > 0) {
                        Thread.currentThread().interrupt();
                        throw new IllegalStateException("injected interrupt");
                    }
                }))
                .hasNoSuppressedExceptions();

        assertThat(Thread.interrupted()).isTrue();
        cli.run("restore -n interrupted " + file).getText();
    }

    @Test
    void failedRestoreFreesItsNameAtOnce() {
        cli.run("put key value").getText();
        Path file = directory.resolve("backup");
        cli.run("backup " + file).getText();

        assertThatThrownBy(() -> cluster.getAdmin().restoreNamespace("failed", 0, file, progress -> {
                    if (progress.keyCount() > 0) {
                        throw new IllegalStateException("injected failure");
                    }
                }))
                .hasMessage("injected failure");

        cli.run("restore -n failed " + file).getText();
        assertThat(cli.run("get key -n failed").getText()).isEqualTo("value");
    }
}
