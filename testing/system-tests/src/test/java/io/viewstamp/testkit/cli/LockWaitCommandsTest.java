package io.viewstamp.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Session;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LockWaitCommandsTest {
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
    void restoreWithoutAStatementNamesTheRemedyUntilTheOperatorStatesAWait() {
        Path backup = backUpLockedNamespace("first");
        String remedy = "viewstamp namespace set-lock-wait unstated DURATION";

        CommandRunner.Outcome restore = cli.run("restore --json -n unstated " + backup);

        assertThat(restore.error()).contains("600s", remedy);
        assertThat(restore.getJson().path("lock_wait").path("state").asText()).isEqualTo("unstated");
        assertThat(cli.run("status").getText()).contains("unstated refuses leases", remedy);
        assertThatThrownBy(() -> takeLock("unstated")).hasMessageContainingAll("600s", remedy);
        cli.run("namespace set-lock-wait unstated 9m").assertFailure(1, "--yes");

        assertThat(cli.run("namespace set-lock-wait unstated 30d").getText()).contains("after 2592000s");
        JsonNode wait = findLockWait("unstated");
        assertThat(wait.path("state").asText()).isEqualTo("running");
        assertThat(wait.path("remaining_millis").asLong())
                .isGreaterThan(Duration.ofDays(29).toMillis());

        cli.run("namespace set-lock-wait unstated 0 --yes").getText();
        takeLock("unstated");
        assertThat(findLockWait("unstated").isNull()).isTrue();
        assertThat(cli.run("namespace set-lock-wait unstated 1h").getText()).contains("nothing was changed");
    }

    @Test
    void restoreRefusesAWaitBelowTheTtlOfTheBackupBeforeItCreatesAnything() {
        Path backup = backUpLockedNamespace("second");

        cli.run("restore -n stated --lock-wait 1m " + backup).assertFailure(1, "600s");
        cli.run("restore -n stated --lock-wait 10 " + backup).assertFailure(2, "not a duration");
        cli.run("restore -n stated --lock-wait 0s --yes " + backup).getText();

        takeLock("stated");
    }

    @Test
    void restoreOfAllRefusesAWaitBelowTheTtlOfAnyBackupBeforeItCreatesAnything() throws IOException {
        Files.move(backUpLockedNamespace("fifth"), directory.resolve("locked.backup"));
        // The larger backup is restored first.
        cli.run("namespace create sixth").getText();
        cli.run("put -n sixth key value").getText();
        cli.run("backup -n sixth " + directory.resolve("unlocked.backup")).getText();

        cli.run("restore --all --lock-wait 5m " + directory).assertFailure(1, "locked.backup");

        assertThat(cli.run("namespace list").getText()).doesNotContain("locked");
        cli.run("restore --all --lock-wait 10m " + directory).getText();
    }

    @Test
    void deletionWithALongLeaseNeedsAStatementWhichTheNextNamespaceInherits() {
        Path backup = backUpLockedNamespace("third");
        cli.run("namespace delete third --yes").assertFailure(1, "--lock-wait");
        assertThat(cli.runWithInput(ByteString.copyFromUtf8("y\n"), "namespace", "delete", "third", "--lock-wait", "1m")
                        .error())
                .contains("600s", "--yes");

        assertThat(cli.run("namespace delete third --yes --lock-wait 2h").error())
                .contains("the next namespace", "7200s", "once that namespace exists");

        // The catalog refuses this statement after the import, and the client frees the name again.
        assertThat(cli.run("restore -n third --lock-wait 10m " + backup).error())
                .contains("--yes");
        assertThat(cli.run("namespace create third").error()).contains("set-lock-wait third");
        assertThatThrownBy(() -> takeLock("third")).hasMessageContaining("for a lock wait of");
    }

    @Test
    void restoreOfADeletedNamespaceNeedsNoStatement() {
        Path backup = backUpLockedNamespace("fourth");
        cli.run("namespace delete fourth --yes --lock-wait 0").getText();

        assertThat(cli.run("restore --json -n fourth " + backup)
                        .getJson()
                        .path("lock_wait")
                        .isNull())
                .isTrue();

        takeLock("fourth");
    }

    private Path backUpLockedNamespace(String name) {
        cli.run("namespace create " + name).getText();
        takeLock(name);
        Path backup = directory.resolve(name);
        cli.run("backup -n " + name + " " + backup).getText();
        return backup;
    }

    private static void takeLock(String name) {
        Namespace namespace = cluster.getClient().getNamespace(name);
        Session session = namespace.openSession(Duration.ofMinutes(10));
        namespace.withSession(session).put("lock", "holder");
    }

    private static JsonNode findLockWait(String name) {
        return cli.run("status --json")
                .getJson()
                .path("namespaces")
                .valueStream()
                .filter(group -> group.path("name").asText().equals(name))
                .findFirst()
                .orElseThrow()
                .path("lock_wait");
    }
}
