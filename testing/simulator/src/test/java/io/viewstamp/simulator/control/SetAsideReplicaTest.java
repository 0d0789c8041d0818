package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.FailureCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The group on n4, n5 and n6 has a checkpoint and a log after it. n6 has missed its last write. */
class SetAsideReplicaTest {
    private static final String LARGE_VALUE = "v".repeat(100_000);

    private final ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
    private final Map<String, String> expectedValues = new TreeMap<>();
    private long groupId;

    @BeforeEach
    void createGroup() {
        groupId = cluster.run("n1", Requests.create("orders", "n4", "n5", "n6"))
                .getRoute()
                .getGroupId();
        for (int index = 0; index < 15; index++) {
            expectedValues.put("key" + index, LARGE_VALUE);
        }
        expectedValues.forEach((key, value) -> cluster.put(groupId, key, value));
        cluster.runForMillis(2_000);
        cluster.getNode("n6").kill();
        expectedValues.put("last", "acknowledged");
        cluster.put(groupId, "last", "acknowledged");
    }

    @Test
    void replicaOutlastsRestartsTheReclamationOfTheWalAndTheDeletionOfItsNamespace() {
        long successorId = replaceGroup();
        assertThat(cluster.getValues(successorId, "last")).isEmpty();
        assertThat(cluster.listSetAsideNodes("n1", groupId)).containsExactly("n4", "n5", "n6");

        cluster.run("n1", Requests.move("orders", "n4", "n5", "n6"));
        List<Long> segmentCounts = new ArrayList<>();
        for (int index = 0; index < 80; index++) {
            cluster.put(successorId, "filler", LARGE_VALUE);
            segmentCounts.add(cluster.getNode("n4").disk.listFiles().stream()
                    .filter(name -> name.startsWith("wal-"))
                    .count());
        }
        // The count drops at each checkpoint, whose time is random.
        assertThat(segmentCounts.subList(55, 80)).anyMatch(count -> count < 15).allMatch(count -> count <= 20);
        cluster.run("n1", Requests.delete("orders").setTimeoutMillis(100_000));
        cluster.getNode("n4").reboot();
        cluster.runForMillis(5_000);

        assertThat(cluster.exportReplica("n1", "n4", groupId)).isEqualTo(expectedValues);
        assertThat(cluster.offer(groupId, List.of("n4"), Requests.get("last"))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.NAMESPACE_NOT_FOUND);
    }

    @Test
    void deletionFreesOneReplicaDurably() {
        replaceGroup();

        cluster.run("n1", Requests.deleteSetAsideReplica("n4", groupId));
        cluster.getNode("n4").reboot();
        cluster.runForMillis(5_000);

        assertThat(cluster.listSetAsideNodes("n1", groupId)).containsExactly("n5", "n6");
        assertThat(cluster.getNode("n4").disk.listFiles())
                .noneMatch(name -> name.startsWith("checkpoint-" + groupId + "-"));
        assertThat(cluster.getNode("n5").disk.listFiles())
                .anyMatch(name -> name.startsWith("checkpoint-" + groupId + "-"));
    }

    @Test
    void currentReplicaIsNeitherExportedNorDeleted() {
        AdminRequest.Builder export = AdminRequest.newBuilder();
        export.getExportReplicaBuilder().getReplicaBuilder().setNode("n4").setGroupId(groupId);

        cluster.runExpectingFailure("n1", export, FailureCode.NOT_FOUND);
        cluster.run("n1", Requests.deleteSetAsideReplica("n4", groupId));

        assertThat(cluster.getValues(groupId, "last")).containsExactly("acknowledged");
    }

    @Test
    void deletionOfANamespaceSetsNothingAside() {
        cluster.run("n1", Requests.delete("orders"));
        cluster.getNode("n6").start();
        cluster.runForMillis(5_000);

        assertThat(cluster.listSetAsideNodes("n1", groupId)).isEmpty();
    }

    private long replaceGroup() {
        List.of("n4", "n5").forEach(node -> cluster.getNode(node).kill());
        cluster.getNode("n6").start();
        cluster.runForMillis(10_000);
        long successorId = cluster.run("n1", Requests.forceRecoveryKeepingUncommitted("orders"))
                .getRoute()
                .getGroupId();
        List.of("n4", "n5").forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(10_000);
        return successorId;
    }
}
