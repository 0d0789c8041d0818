package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.Configurations;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FinishRestoreRequest;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.RemoveNodeRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The group of a running import or restore, which the catalog has not committed yet. */
class PendingGroupRepairTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void importSurvivesTwoDiskReplacementsInTurn(long seed) {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, seed);
        long groupId = cluster.run("n3", Requests.startRestore("imported", "n1", "n2", "n3"))
                .getRoute()
                .getGroupId();
        for (String node : List.of("n1", "n2")) {
            cluster.getNode(node).restartEmpty();
            cluster.waitUntilHealthy("default");
            cluster.runForMillis(15_000);
        }

        assertThat(cluster.await(cluster.sendAdmin("n3", createFinishRequest(groupId)))
                        .getFailure())
                .isEqualTo(Failure.getDefaultInstance());
    }

    @Test
    void drainMovesTheGroupWithItsKeysToANodeWithItsLabels() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(6, 1);
        for (String node : List.of("n1", "n2", "n3", "n6")) {
            cluster.getNode(node).restartAt("", "region=eu");
            cluster.waitUntilHealthy("default");
        }
        AdminRequest.Builder creation = Requests.startRestore("imported", "n1", "n2", "n3");
        creation.getCreateNamespaceBuilder()
                .getConfigurationBuilder()
                .setRequiredLabels(Configurations.toNames(List.of("region=eu")));
        long groupId = cluster.run("n4", creation).getRoute().getGroupId();
        importKey(cluster, groupId, "before");

        cluster.run("n4", Requests.drain("n1").setTimeoutMillis(30_000));

        importKey(cluster, groupId, "after");
        ClusterStatus status = cluster.getStatus("n4");
        assertThat(status.getNamespacesList())
                .extracting(NamespaceStatus::getName)
                .containsExactly("default");
        assertThat(status.getPendingGroups(0).getName()).isEqualTo("imported");
        assertThat(status.getPendingGroups(0).getMembersList())
                .extracting(MemberStatus::getNode)
                .containsExactlyInAnyOrder("n2", "n3", "n6");
        assertThat(listNamespaces(cluster)).containsExactly("default");

        Route route = cluster.run("n5", createFinishRequest(groupId)).getRoute();

        assertThat(route.getEpoch()).isEqualTo(1);
        cluster.waitUntilHealthy("default", "imported");
        assertThat(cluster.getStatus("n4").getPendingGroupsList()).isEmpty();
        Response info =
                cluster.callGroup(groupId, Request.newBuilder().setGetNamespaceInfo(Empty.getDefaultInstance()));
        assertThat(info.getGetNamespaceInfo().getKeyCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 2, 5, 10, 20, 50, 100, 200, 400})
    void commitDuringADrainKeepsTheNameAndTheLatestEpoch(long delayMillis) {
        ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
        long groupId = cluster.run("n1", Requests.startRestore("imported", "n4", "n5", "n6"))
                .getRoute()
                .getGroupId();
        CompletableFuture<Response> drain =
                cluster.sendAdmin("n2", Requests.drain("n6").setTimeoutMillis(30_000));
        cluster.runForMillis(delayMillis);

        cluster.run("n1", createFinishRequest(groupId));

        ScriptedCluster.requireSuccess(cluster.await(drain));
        cluster.runForMillis(5_000);
        for (String node : cluster.getNodeNames()) {
            assertThat(cluster.getStatus(node).getPendingGroupsList()).isEmpty();
            assertThat(cluster.getStatus(node, "imported").getServing()).isTrue();
            assertThat(cluster.getStatus(node, "imported").getEpoch()).isEqualTo(1);
        }
    }

    @Test
    void remedyForALostGroupFreesItsName() {
        ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
        cluster.run("n1", Requests.startRestore("imported", "n4", "n5", "n6"));
        cluster.runForMillis(1_000);
        cluster.getNode("n4").restartEmpty();
        cluster.getNode("n5").restartEmpty();
        cluster.runForMillis(10_000);
        assertThat(cluster.getStatus("n1").getPendingGroups(0).getRemedy())
                .isEqualTo("viewstamp namespace delete imported");

        cluster.run("n1", Requests.delete("imported"));

        cluster.waitUntil("the group is gone", () -> cluster.getStatus("n6").getPendingGroupsCount() == 0);
    }

    @Test
    void groupThatIsLostWithTheCatalogIsSetAside() {
        ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
        cluster.run("n1", Requests.move("default", "n4", "n5", "n6"));
        cluster.run("n1", Requests.startRestore("imported", "n1", "n2", "n4"));
        cluster.runForMillis(1_000);
        cluster.getNode("n1").kill();
        cluster.getNode("n2").kill();
        cluster.runForMillis(20_000);
        cluster.run("n4", Requests.forceRecovery("_catalog"));
        assertThat(cluster.getStatus("n4").getPendingGroups(0).getRemedy()).isEmpty();

        for (String node : List.of("n1", "n2")) {
            cluster.run(
                    "n4",
                    AdminRequest.newBuilder()
                            .setRemoveNode(RemoveNodeRequest.newBuilder().setNode(node)));
        }

        cluster.waitUntil("the group is gone", () -> cluster.getStatus("n4").getPendingGroupsCount() == 0);
        assertThat(listNamespaces(cluster)).containsExactly("default");
        cluster.run("n4", Requests.startRestore("imported"));
    }

    private static List<String> listNamespaces(ScriptedCluster cluster) {
        return cluster
                .run("n4", AdminRequest.newBuilder().setListNamespaces(Empty.getDefaultInstance()))
                .getNamespaces()
                .getNamespacesList()
                .stream()
                .map(Route::getNamespace)
                .toList();
    }

    private static void importKey(ScriptedCluster cluster, long groupId, String key) {
        AdminRequest.Builder request = AdminRequest.newBuilder();
        request.getImportKeysBuilder()
                .setGroupId(groupId)
                .getKeysBuilder()
                .addKeyValuesBuilder()
                .setKey(ByteString.copyFromUtf8(key));
        cluster.run("n4", request);
    }

    private static AdminRequest.Builder createFinishRequest(long groupId) {
        return AdminRequest.newBuilder()
                .setTimeoutMillis(20_000)
                .setFinishRestore(FinishRestoreRequest.newBuilder()
                        .setNamespace("imported")
                        .setGroupId(groupId));
    }
}
