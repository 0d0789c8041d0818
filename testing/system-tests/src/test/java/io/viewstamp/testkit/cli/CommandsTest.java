package io.viewstamp.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.Limits;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Client and operator commands against five node processes. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CommandsTest {
    private static LocalCluster cluster;
    private static CommandRunner cli;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(new ClusterOptions(5)
                .setInitialize(false)
                .addServerArguments("--label=region=eu", "--label= disk = ssd")
                .addJvmOptions("-XX:TieredStopAtLevel=1"));
        cli = new CommandRunner(cluster.getEndpoints());
        assertThat(cli.run("status").getText()).contains("not initialized");
        assertThat(cli.run("init").getText()).contains("initialized");
        cluster.waitUntilHealthy();
        assertThat(cli.run("balancer pause").getText()).contains("paused");
    }

    @AfterAll
    static void stopCluster() {
        try (LocalCluster running = cluster) {
            assertThat(running.getUnexpectedExits()).isEmpty();
        }
    }

    @Test
    void incrementPrintsTheSum() throws Exception {
        assertThat(cli.run("increment counter/a").getText()).isEqualTo("1");
        assertThat(cli.run("increment counter/a -5").getText()).isEqualTo("-4");
        assertThat(cli.run("get counter/a").getText()).isEqualTo("-4");
        cli.run("put counter/a text");
        cli.run("increment counter/a").assertFailure(1, "not a 64-bit decimal integer");
    }

    @Test
    void secondInitIsRefused() {
        cli.run("init").assertFailure(1, "already");
    }

    @Test
    void topNamesTheBusiestNamespaceAndClient() throws IOException {
        cli.run("top --count 0").assertFailure(2, "--count");
        cli.run("namespace create top-traffic").getText();
        try (ViewstampClient client =
                ViewstampClient.builder().endpoints(cluster.getEndpoints()).build()) {
            // Idle namespaces are listed too, and the windows of namespaces and clients end at different times.
            AtomicReference<JsonNode> top = new AtomicReference<>();
            Polling.waitUntil(() -> "both rates in " + top.get(), Duration.ofMinutes(1), () -> {
                IntStream.range(0, 500)
                        .forEach(_ -> client.getNamespace("top-traffic").get("key"));
                top.set(cli.run("top --count 1 --json").getJson());
                return top.get().at("/namespaces/0/name").asText().equals("top-traffic")
                        && top.get().at("/namespaces/0/requests_per_second").asLong() > 0
                        && top.get().at("/clients/0/requests_per_second").asLong() > 0
                        && cli.run("top --count 1").getText().contains("top-traffic");
            });
            assertThat(top.get().at("/clients/0/address").asText()).contains("127.0.0.1");
        }
        cli.run("namespace delete top-traffic --yes").getText();
    }

    @Test
    void readsAndWritesKeys() throws IOException {
        cli.run("get keys/a").assertFailure(1, "keys/a");
        long created =
                Long.parseLong(cli.run("cas keys/a one --expected-revision 0").getText());
        cli.run("cas keys/a two --expected-revision 0").assertFailure(1, "modification revision " + created);
        long updated = Long.parseLong(
                cli.run("cas keys/a two --expected-revision " + created).getText());
        long other = Long.parseLong(cli.run("put keys/b @file").getText());

        assertThat(List.of(created, updated, other)).isSorted().doesNotHaveDuplicates();
        assertThat(cli.run("get keys/a").getText()).isEqualTo("two");
        assertThat(cli.run("get keys/a --revision " + created).getText()).isEqualTo("one");
        assertThat(cli.run("get keys/a --json").getJson().get("mod_revision").asLong())
                .isEqualTo(updated);
        assertThat(cli.run("list keys/").getText()).isEqualTo("keys/a\ttwo\nkeys/b\t@file");

        long deleted = Long.parseLong(cli.run("delete keys/a").getText());
        cli.run("delete keys/a").assertFailure(1, "not found");
        assertThat(cli.run("watch keys/ --count 3 --from-revision " + updated)
                        .getText()
                        .lines())
                .containsExactly(
                        updated + "\tput\tkeys/a\ttwo", other + "\tput\tkeys/b\t@file", deleted + "\tdelete\tkeys/a");
        assertThat(cli.run("delete keys/ --prefix --json")
                        .getJson()
                        .get("deleted_count")
                        .asInt())
                .isOne();
        assertThat(cli.run("list keys/").getText()).isEmpty();
    }

    @Test
    void binaryKeysAndValuesSurvive() throws IOException {
        byte[] bytes = new byte[Limits.MAX_VALUE_BYTES];
        new Random(1).nextBytes(bytes);
        ByteString value = ByteString.copyFrom(bytes);

        cli.runWithInput(value, "put", "/wA=", "--base64", "--value-file", "-").getText();

        assertThat(cli.run("get /wA= --base64 --raw").output().equals(value)).isTrue();
        assertThat(cli.run("list --keys-only").getText().lines()).contains("\\xff\\x00");
        assertThat(cli.run("get /wA= --base64 --json")
                        .getJson()
                        .get("value_base64")
                        .binaryValue())
                .isEqualTo(bytes);
    }

    @Test
    void refusalsHaveTheirExitCodes() {
        cli.run("put " + "k".repeat(Limits.MAX_KEY_BYTES + 1) + " v").assertFailure(2, "4096");
        cli.run("put a b --fence nobody:1").assertFailure(1, "fenced");
        cli.run("get a --namespace absent").assertFailure(1, "absent");
        cli.run("leader nobody").assertFailure(1, "no leader");
        cli.run("shards status absent").assertFailure(1, "absent");
        cli.run("node drain absent").assertFailure(1, "absent");
    }

    @Test
    void statusHasTheDocumentedFields() {
        // A node that replies late is reported as suspect or without its replica for a moment. Only that repeats the
        // command.
        AtomicReference<JsonNode> status = new AtomicReference<>();
        Polling.waitUntil(() -> "no late node in " + status.get(), Duration.ofSeconds(15), () -> {
            status.set(cli.run("status --json --namespace default").getJson());
            assertConstantFields(status.get());
            return status.get().at("/nodes/0/state").asText().equals("alive")
                    && status.get()
                            .at("/namespaces/0/members/0/status")
                            .asText()
                            .equals("normal")
                    && !status.get().at("/namespaces/0/primary").asText("").isEmpty();
        });

        JsonNode namespace = status.get().at("/namespaces/0");
        assertThat(namespace.get("members").findValuesAsText("node"))
                .contains(namespace.get("primary").asText());
        assertThat(namespace.at("/members/0/commit_number").asLong()).isPositive();
    }

    private static void assertConstantFields(JsonNode status) {
        assertThat(status.get("nodes")).hasSize(5);
        assertThat(status.at("/nodes/0/name").asText()).isEqualTo("n1");
        assertThat(status.at("/nodes/0/address").asText())
                .isEqualTo(cluster.getNode("n1").getAddress());
        assertThat(status.at("/nodes/0/zone").asText()).isEqualTo("z1");
        JsonNode namespace = status.at("/namespaces/0");
        assertThat(namespace.get("name").asText()).isEqualTo("default");
        assertThat(namespace.get("group_id").isTextual()).isTrue();
        assertThat(namespace.get("members").findValuesAsText("node")).hasSize(3);
    }

    @Test
    void placementFollowsItsConstraintsAndStatusExplainsTheOthers() {
        cli.run("namespace create placed --require-label region=us").assertFailure(1, "region=us");
        cli.run("namespace create placed --require-label region").assertFailure(2, "KEY=VALUE");
        cli.run("namespace create placed --nodes n1,n2,n3 --require-label disk=ssd")
                .getText();
        cli.run("namespace move placed --to n1,n2,absent").assertFailure(1, "absent");
        assertThat(cli.run("namespace configure placed --primary-zone z2").getText())
                .contains("n1,n2,n3", "disk=ssd", "z2");
        Polling.waitUntilAsserted(
                CommandRunner.TIMEOUT,
                () -> assertThat(cluster.findPrimary("placed").getName()).isEqualTo("n2"));

        CommandRunner.Outcome unmet = cli.run("namespace configure placed --any-nodes --require-label region=us");
        assertThat(unmet.getText()).doesNotContain("n1", "ssd");
        assertThat(unmet.error()).contains("only 0 live nodes have the labels [region=us]", "3 replicas");
        assertThat(cli.run("status").getText())
                .contains("disk=ssd,region=eu", "placed requires the labels [region=us]");
        cli.run("namespace delete placed --yes").getText();
    }

    @Test
    void namespaceKeepsItsDataThroughReconfiguration() throws IOException {
        cli.run("namespace create moving --nodes n1,n2,n3").getText();
        cli.run("namespace create moving").assertFailure(1, "already exists");
        cli.run("put a b -n moving").getText();

        cli.run("namespace move moving --to n3,n4,n5").getText();
        assertThat(listMembers("moving")).containsExactlyInAnyOrder("n3", "n4", "n5");
        cli.run("namespace transfer-primary moving --to n5").getText();
        assertThat(cluster.findPrimary("moving").getName()).isEqualTo("n5");
        cli.run("namespace resize moving --replicas 5").getText();
        assertThat(listMembers("moving")).hasSize(5);
        cli.run("namespace resize moving --replicas 3").getText();

        String drained = listMembers("moving").getFirst();
        cli.run("node drain " + drained).getText();
        assertThat(listMembers("moving")).hasSize(3).doesNotContain(drained);
        cli.run("node resume " + drained).getText();
        cluster.waitUntilHealthy();
        assertThat(cli.run("get a -n moving").getText()).isEqualTo("b");

        assertThat(cli.run("namespace list").getText()).contains("moving");
        cli.run("namespace delete moving --yes").getText();
        assertThat(cli.run("namespace list --json").getJson().findValuesAsText("name"))
                .doesNotContain("moving");
    }

    @Test
    void restoresBackupAndRefusesDamagedOne() throws IOException {
        Path file = directory.resolve("backup");
        cli.run("namespace create saved").getText();
        long revision = Long.parseLong(cli.run("put a b -n saved").getText());
        assertThat(cli.run("backup " + file + " -n saved --json")
                        .getJson()
                        .get("key_count")
                        .asInt())
                .isOne();

        cli.run("restore " + file + " -n saved").assertFailure(1, "already exists");
        cli.run("restore " + file + " -n copy").getText();
        assertThat(cli.run("get a -n copy").getText()).isEqualTo("b");
        assertThat(Long.parseLong(cli.run("put a c -n copy").getText())).isGreaterThan(revision);

        byte[] complete = Files.readAllBytes(file);
        cli.run("backup " + file + " -n absent").assertFailure(1, "absent");
        assertThat(file).hasBinaryContent(complete);
        assertThat(directory.toFile().list()).containsExactly("backup");

        Files.write(file, Arrays.copyOf(complete, complete.length - 1));
        assertThat(cli.run("restore " + file + " -n damaged").exitCode()).isEqualTo(2);
        assertThat(cli.run("namespace list").getText()).doesNotContain("damaged");
    }

    @Test
    void restoresAllNamespacesOrNone() throws IOException {
        Path backups = directory.resolve("all");
        cli.run("namespace create everything").getText();
        cli.run("put a b -n everything").getText();
        cli.run("backup --all " + backups).getText();
        cli.run("backup --all " + backups).assertFailure(2, "exists");
        cli.run("restore --all " + backups).assertFailure(1, "already exist");
        assertThat(backups.resolve("default.backup")).isRegularFile();

        Path subset = Files.createDirectory(directory.resolve("subset"));
        Files.copy(backups.resolve("everything.backup"), subset.resolve("all-first.backup"));
        Files.writeString(subset.resolve("all-second.backup"), "damaged");
        cli.run("restore --all " + subset).assertFailure(2, "all-second.backup");
        assertThat(cli.run("namespace list").getText()).doesNotContain("all-first");

        Files.delete(subset.resolve("all-second.backup"));
        Files.copy(backups.resolve("everything.backup"), subset.resolve("all-second.backup"));
        cli.run("restore --all " + subset).getText();
        assertThat(cli.run("get a -n all-first").getText()).isEqualTo("b");
        assertThat(cli.run("get a -n all-second").getText()).isEqualTo("b");
    }

    @Test
    void showsShardOwners() throws IOException {
        CountDownLatch acquired = new CountDownLatch(2);
        ShardListener listener = new ShardListener() {
            @Override
            public void onAcquired(int shard, long token) {
                acquired.countDown();
            }

            @Override
            public void onReleased(int shard) {}
        };
        try (Session session = cluster.getClient().getNamespace("default").openSession(Duration.ofSeconds(30))) {
            session.joinShardSet("jobs", 2, "worker", listener);
            Polling.waitUntil("both shards", CommandRunner.TIMEOUT, () -> acquired.getCount() == 0);

            assertThat(cli.run("shards status jobs --json").getJson().findValuesAsText("owner"))
                    .containsExactly("worker", "worker");
            assertThat(cli.run("shards status jobs").getText()).containsPattern("1 +worker +[0-9]+ +owned");
            assertThat(cli.run("shards watch jobs --count 1").getJson().findValuesAsText("owner"))
                    .containsExactly("worker", "worker");
        }
    }

    private static List<String> listMembers(String namespace) throws IOException {
        return cli.run("status --json -n " + namespace)
                .getJson()
                .at("/namespaces/0/members")
                .findValuesAsText("node");
    }
}
