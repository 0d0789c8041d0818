package io.viewstamp.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.viewstamp.client.Entry;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.ShardSetAdmin;
import io.viewstamp.client.ShardSetConfiguration;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.NamespaceSettings;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every way to copy a namespace carries the same state. A new field of {@code NamespaceSettings} fails this test until
 * {@link #configureNamespace} sets it, and a new field of {@code NamespaceInfo} until it is copied or listed as no setting.
 */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NamespaceCopyTest {
    private static final String SOURCE = "orders";

    /** The fields of {@code NamespaceInfo} that describe one group and its sessions. */
    private static final Set<String> UNCOPIED_FIELDS = Set.of(
            "revision",
            "compact_revision",
            "session_count",
            "shard_totals",
            "settings_version",
            "longest_ttl_millis",
            "lock_wait",
            "group_id");

    private record State(List<Entry> entries, NamespaceSettings settings, NamespaceInfo info) {}

    private LocalCluster cluster;
    private CommandRunner cli;

    @TempDir
    Path directory;

    @BeforeEach
    void startCluster() {
        cluster = LocalCluster.start(
                new ClusterOptions(3).addJvmOptions("-XX:TieredStopAtLevel=1").addServerArguments("--label=region=eu"));
        cli = new CommandRunner(cluster.getEndpoints());
    }

    @AfterEach
    void stopCluster() {
        cli.close();
        cluster.close();
    }

    @Test
    void backupsExportsAndForcedRecoveriesCarryTheSameState() {
        cli.run("namespace create " + SOURCE).getText();
        cli.startProcess(
                "backup", "--follow", "-n", SOURCE, directory.resolve("live").toString());
        Path history = directory.resolve("live/" + SOURCE + ".history");
        ContinuousBackupTest.waitForState(history, _ -> true);
        try (ViewstampClient workers = cluster.newClientBuilder().build()) {
            configureNamespace(workers.getNamespace(SOURCE).withTimeout(CommandRunner.TIMEOUT));
            State expected = readState(SOURCE);
            assertThat(listSetFields(expected.settings())).containsAll(listFields(NamespaceSettings.getDescriptor()));

            cli.run("backup -n " + SOURCE + " " + directory.resolve("single")).getText();
            assertRestores("single", directory.resolve("single"), expected);

            long revision = getNamespace(SOURCE).getInfo().getRevision();
            ContinuousBackupTest.waitForState(
                    history,
                    point -> point.revision() >= revision && point.settings().equals(expected.settings()));
            assertRestores("continuous", history, expected);
            cli.close();

            recoverFromFirstNode();
            assertThat(readState(SOURCE)).isEqualTo(expected);

            cli.run("set-aside export n1 " + waitForSetAsideGroupId() + " " + directory.resolve("export"))
                    .getText();
            assertRestores("exported", directory.resolve("export"), expected);
        }
    }

    private void configureNamespace(Namespace namespace) {
        namespace.put("first", "1");
        namespace.put("second", "1");
        namespace.put("second", "2");
        for (String worker : List.of("a", "b", "c")) {
            joinShardSet(namespace, "resized", worker, ShardOptions.defaults().withResizeAccepted(true));
            joinShardSet(namespace, "hashed", worker, ShardOptions.defaults().withKeyHashing(true));
        }
        ShardSetAdmin resized = namespace.getShardSetAdmin("resized");
        resized.resize(6);
        resized.pinShard(1, "b");
        resized.drainWorker("c");
        resized.configure(ShardSetConfiguration.empty().withStandbyCount(1).withMaxMoves(7));
        namespace.getShardSetAdmin("hashed").drainWorker("a");
        namespace
                .getShardSetAdmin("unused")
                .configure(ShardSetConfiguration.empty().withStandbyCount(2));
        for (String command : List.of(
                "move %s --to n1,n2,n3",
                "configure %s --history 2h --read-lease 40ms --require-label region=eu --primary-zone east",
                "set-quota %s --quota-bytes 5000000 --writes-per-second 7000 --reads-per-second 8000"
                        + " --watches-per-client 70 --sessions-per-client 80")) {
            cli.run("namespace " + command.formatted(SOURCE)).getText();
        }
    }

    private static void joinShardSet(Namespace namespace, String shardSet, String worker, ShardOptions options) {
        ShardListener listener = new ShardListener() {
            @Override
            public void onAcquired(int shard, long token) {}

            @Override
            public void onReleased(int shard) {}
        };
        namespace
                .openSession(Duration.ofSeconds(60))
                .joinShardSet(shardSet, 4, worker, options.withInstanceId(worker), listener);
    }

    private void recoverFromFirstNode() {
        long opNumber = listOpNumbers().stream().max(Long::compare).orElseThrow();
        Polling.waitUntil(
                "all members have the settings",
                CommandRunner.TIMEOUT,
                () -> listOpNumbers().stream().allMatch(number -> number >= opNumber));
        List<LocalNode> lostNodes = cluster.getNodes().subList(1, 3);
        lostNodes.forEach(LocalNode::kill);
        lostNodes.forEach(node -> node.getDisk().wipe());
        cluster.startNodes(lostNodes);
        cluster.waitForStatus(
                "the known loss of the catalog",
                status -> status.getCatalog().getWaitingFor().contains("lost their state"));
        cli.run("namespace force-recover " + SOURCE + " --yes --allow-stale-survivor --timeout 2m")
                .getText();
    }

    private List<Long> listOpNumbers() {
        return cluster.getStatus().getNamespacesList().stream()
                .filter(status -> status.getName().equals(SOURCE))
                .flatMap(status -> status.getMembersList().stream())
                .map(member -> member.getOpNumber())
                .toList();
    }

    private String waitForSetAsideGroupId() {
        Polling.waitUntil(
                "the replica is set aside",
                CommandRunner.TIMEOUT,
                () -> cli.run("set-aside list --json")
                        .getJson()
                        .findValuesAsText("node")
                        .contains("n1"));
        return cli.run("set-aside list --json").getJson().findValue("group_id").asText();
    }

    private void assertRestores(String name, Path file, State expected) {
        cli.run("restore -n " + name + " " + file).getText();
        assertThat(readState(name)).as(name).isEqualTo(expected);
    }

    private State readState(String name) {
        NamespaceInfo.Builder info = getNamespace(name).getInfo().toBuilder();
        UNCOPIED_FIELDS.forEach(
                field -> info.clearField(NamespaceInfo.getDescriptor().findFieldByName(field)));
        return new State(
                getNamespace(name).list(KeyRange.all()).entries(),
                cluster.getAdmin().getSettings(name),
                info.build());
    }

    private Namespace getNamespace(String name) {
        return cluster.getClient().getNamespace(name).withTimeout(CommandRunner.TIMEOUT);
    }

    private static Set<String> listFields(Descriptor type) {
        Set<String> names = new TreeSet<>();
        for (FieldDescriptor field : type.getFields()) {
            names.add(field.getFullName());
            if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
                names.addAll(listFields(field.getMessageType()));
            }
        }
        return names;
    }

    private static Set<String> listSetFields(Message message) {
        Set<String> names = new TreeSet<>();
        message.getAllFields().forEach((field, value) -> {
            names.add(field.getFullName());
            for (Object element : value instanceof List<?> list ? list : List.of(value)) {
                if (element instanceof Message child) {
                    names.addAll(listSetFields(child));
                }
            }
        });
        return names;
    }
}
