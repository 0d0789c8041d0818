package io.viewstamp.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.cli.backup.HistoryDirectory;
import io.viewstamp.cli.backup.HistoryReader;
import io.viewstamp.cli.backup.HistoryReader.RestorePoint;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.client.Entry;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Operation;
import io.viewstamp.client.Session;
import io.viewstamp.client.Transaction;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CompactRequest;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ContinuousBackupTest {
    private final Random random = new Random(1);
    private LocalCluster cluster;
    private CommandRunner cli;

    @TempDir
    Path directory;

    @BeforeEach
    void startCluster() {
        cluster = LocalCluster.start(new ClusterOptions(3).addJvmOptions("-XX:TieredStopAtLevel=1"));
        cli = new CommandRunner(cluster.getEndpoints());
    }

    @AfterEach
    void stopCluster() {
        cli.close();
        cluster.close();
    }

    @Test
    void restoresEachStateAcrossAFailoverAndARestartOfTheFollower() {
        cli.run("namespace create orders --quota-bytes 5000000").getText();
        Namespace orders = getNamespace("orders");
        Session session = orders.openSession(Duration.ofSeconds(60));
        Map<Long, List<Entry>> statesByRevision = new TreeMap<>();
        Process follower = startFollower("-n", "orders");
        waitForRevision(orders);
        cli.run("backup --follow -n orders " + directory).assertFailure(1, "another backup --follow");
        writeKeys(orders, session, statesByRevision);

        LocalNode primary = cluster.findPrimary("orders");
        primary.kill();
        writeKeys(orders, session, statesByRevision);
        follower.destroyForcibly().onExit().join();
        writeKeys(orders, session, statesByRevision);
        startFollower("-n", "orders");
        primary.start();
        writeKeys(orders, session, statesByRevision);
        cli.run("namespace set-quota orders --quota-bytes 6000000").getText();
        Instant beforeDeletion = waitForState(
                        "orders", point -> point.settings().getQuotaBytes() == 6_000_000)
                .time();
        List<Entry> lastState = listPersistentKeys(orders);
        orders.delete(KeyRange.prefix("key"));
        waitForRevision(orders);
        cluster.waitUntilHealthy();

        statesByRevision.forEach(
                (revision, expected) -> assertThat(restoreKeys("r" + revision, "--at-revision " + revision))
                        .isNotEmpty()
                        .isEqualTo(expected));
        assertThat(getNamespace("r" + statesByRevision.keySet().iterator().next())
                        .getInfo()
                        .getQuotaBytes())
                .isEqualTo(5_000_000);
        assertThat(restoreKeys("before", "--at-time " + beforeDeletion)).isEqualTo(lastState);
        assertThat(getNamespace("before").getInfo().getQuotaBytes()).isEqualTo(6_000_000);
        assertThat(restoreKeys("latest", "--json")).isEmpty();
    }

    @Test
    void compactionWhileTheFollowerIsStoppedLeavesANamedGap() {
        Namespace source = getNamespace("default");
        long before = source.put("key", "before");
        Process follower = startFollower();
        waitForRevision(source);
        follower.destroyForcibly().onExit().join();
        long missed = source.put("key", "missed");
        source.put("key", "compacted");
        long after = source.put("key", "after");
        source.getRaw()
                .execute(Command.newBuilder()
                        .setCompact(CompactRequest.newBuilder().setRevision(after))
                        .build())
                .join();
        startFollower();
        waitForRevision(source);

        cli.run("restore -n copy --at-revision " + missed + " " + directory).assertFailure(2, "a gap follows");
        assertThat(restoreKeys("first", "--at-revision " + before))
                .extracting(Entry::valueString)
                .containsExactly("before");
        assertThat(restoreKeys("second", "--json"))
                .extracting(Entry::valueString)
                .containsExactly("after");
    }

    @Test
    void followsCreationsAndDeletionsOfAllNamespaces() {
        startFollower("--all");
        waitForRevision(getNamespace("default"));
        for (String name : List.of("recreated", "deleted")) {
            cli.run("namespace create " + name).getText();
            getNamespace(name).put("old", "");
            waitForRevision(getNamespace(name));
            cli.run("namespace delete --yes " + name).getText();
            waitForState(name, RestorePoint::isDeleted);
        }
        cli.run("namespace create recreated").getText();
        getNamespace("recreated").put("new", "");
        waitForRevision(getNamespace("recreated"));
        cli.close();
        cli.run("namespace delete --yes recreated").getText();

        CommandRunner.Outcome restore = cli.run("restore --all --skip-existing " + directory);

        assertThat(restore.getText()).hasLineCount(1);
        assertThat(restore.error()).contains("skipped namespace deleted");
        assertThat(listPersistentKeys(getNamespace("recreated")))
                .extracting(Entry::keyString)
                .containsExactly("new");
        cli.run("restore -n deleted " + directory).getText();
        assertThat(listPersistentKeys(getNamespace("deleted")))
                .extracting(Entry::keyString)
                .containsExactly("old");
    }

    @Test
    void removedFilesOfADeletedNamespaceDoNotCountAsItsAbsence() throws IOException {
        cli.run("namespace create orders").getText();
        startFollower("--all");
        Instant time = waitForState("orders", _ -> true).time();
        cli.run("namespace delete --yes orders").getText();
        RestorePoint last = waitForState("orders", RestorePoint::isDeleted);
        cli.run("namespace create orders").getText();
        waitForRevision(getNamespace("orders"));
        cli.close();
        Path history = directory.resolve("orders.history");
        Files.delete(history.resolve("%019d.backup".formatted(last.logRevision())));
        Files.delete(history.resolve("%019d.changes".formatted(last.logRevision())));

        cli.run("restore -n copy --at-time " + time + " " + history).assertFailure(2, "begins at");
    }

    @Test
    void creationWhileTheFollowerIsStoppedLeavesEarlierTimesRestorable() {
        Process follower = startFollower("--all");
        Instant time = waitForState("default", _ -> true).time();
        // The history of a new namespace shows that the follower has listed the namespaces since that time.
        for (String name : List.of("first", "second")) {
            cli.run("namespace create " + name).getText();
            waitForRevision(getNamespace(name));
        }
        follower.destroyForcibly().onExit().join();
        cli.run("namespace create late").getText();
        startFollower("--all");
        waitForRevision(getNamespace("late"));

        cli.run("restore -n copy --at-time " + time + " " + directory.resolve("late.history"))
                .assertFailure(2, "did not exist at that time");
    }

    @Test
    void deletionBeforeTheFirstFullBackupLeavesNoHistory() throws IOException {
        Path history = Files.createDirectories(directory.resolve("deleted.history"));
        startFollower("--all");
        waitForRevision(getNamespace("default"));
        Polling.waitUntil("the deletion of " + history, CommandRunner.TIMEOUT, () -> !Files.exists(history));

        cli.run("restore --all --skip-existing " + directory).getText();
    }

    @Test
    void deletesExpiredFiles() {
        Namespace source = getNamespace("default");
        long firstRevision = source.put("key", "first");
        startFollower("--retention", "1s");
        waitForRevision(source);
        Path firstBase = directory.resolve("default.history/%019d.backup".formatted(firstRevision));
        assertThat(firstBase).exists();

        Polling.waitUntil("the expiry of " + firstBase, CommandRunner.TIMEOUT, () -> {
            source.put("key", "later");
            return !Files.exists(firstBase);
        });
        waitForRevision(source);
        cli.close();

        cli.run("restore -n copy --at-revision " + firstRevision + " " + directory)
                .assertFailure(2, "backup " + directory);
        assertThat(restoreKeys("copy", "--json")).isEqualTo(listPersistentKeys(source));
    }

    /** Some keys change between persistent and ephemeral. */
    private void writeKeys(Namespace namespace, Session session, Map<Long, List<Entry>> statesByRevision) {
        for (int index = 0; index < 100; index++) {
            (random.nextInt(4) == 0 ? namespace.withSession(session) : namespace)
                    .commit(Transaction.of(
                            Operation.put("key" + random.nextInt(20), "value" + index),
                            Operation.delete("key" + (20 + random.nextInt(10))),
                            Operation.increment("keycount", 1)));
            namespace.put("key" + (20 + random.nextInt(10)), "");
        }
        statesByRevision.put(namespace.getInfo().getRevision(), listPersistentKeys(namespace));
    }

    private Process startFollower(String... options) {
        List<String> arguments = new ArrayList<>(List.of("backup", "--follow", directory.toString()));
        arguments.addAll(List.of(options));
        return cli.startProcess(arguments.toArray(String[]::new));
    }

    private void waitForRevision(Namespace namespace) {
        long revision = namespace.getInfo().getRevision();
        waitForState(namespace.getName(), point -> point.revision() >= revision);
    }

    private RestorePoint waitForState(String namespace, Predicate<RestorePoint> condition) {
        return waitForState(directory.resolve(namespace + ".history"), condition);
    }

    static RestorePoint waitForState(Path history, Predicate<RestorePoint> condition) {
        RestorePoint[] point = new RestorePoint[1];
        Polling.waitUntil("a state in " + history, CommandRunner.TIMEOUT, () -> {
            try {
                point[0] = new HistoryReader(new HistoryDirectory(history)).findLatestState();
                return condition.test(point[0]);
            } catch (IOException | CommandException _) {
                return false;
            }
        });
        return point[0];
    }

    private List<Entry> restoreKeys(String namespace, String options) {
        cli.run("restore -n " + namespace + " " + options + " " + directory).getText();
        return listPersistentKeys(getNamespace(namespace));
    }

    private Namespace getNamespace(String name) {
        return cluster.getClient().getNamespace(name).withTimeout(CommandRunner.TIMEOUT);
    }

    private static List<Entry> listPersistentKeys(Namespace namespace) {
        return namespace.list(KeyRange.all()).entries().stream()
                .filter(entry -> entry.sessionId() == 0)
                .toList();
    }
}
