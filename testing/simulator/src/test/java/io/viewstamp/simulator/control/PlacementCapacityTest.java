package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FinishRestoreRequest;
import io.viewstamp.protocol.ImportKeysRequest;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.RouteMember;
import io.viewstamp.server.budget.ResourceLimits;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Only n4 is too small for a replica of 20 MB. */
class PlacementCapacityTest {
    private final ScriptedCluster cluster = ScriptedCluster.startInitialized(4, 1);

    @BeforeEach
    void limitLeastLoadedNode() {
        List.of("_catalog", "default").forEach(name -> cluster.run("n1", Requests.move(name, "n1", "n2", "n3")));
        cluster.restartWithLimits(new ResourceLimits(4 << 20, 1 << 24, 1 << 24, 1000), List.of("n4"));
        cluster.runForMillis(3_000);
    }

    @Test
    void restoreChoosesNodesWithRoomAndCanBeAborted() {
        AdminRequest.Builder restore = Requests.startRestore("orders");
        restore.getCreateNamespaceBuilder().setRestoredKeyCount(200_000);

        Route route = cluster.run("n1", restore).getRoute();

        assertThat(route.getMembersList()).map(RouteMember::getNode).doesNotContain("n4");
        cluster.run(
                "n1",
                AdminRequest.newBuilder()
                        .setImportKeys(ImportKeysRequest.newBuilder()
                                .setGroupId(route.getGroupId())
                                .setAbort(true)));
        cluster.run("n1", Requests.create("orders"));
    }

    @Test
    void moveNeedsRoomForTheHeapOfSmallKeys() {
        long groupId = cluster.run("n1", Requests.startRestore("orders", "n1", "n2", "n3"))
                .getRoute()
                .getGroupId();
        ImportKeysRequest.Builder keys = ImportKeysRequest.newBuilder().setGroupId(groupId);
        for (int index = 0; index < 35_000; index++) {
            keys.getKeysBuilder()
                    .addKeyValuesBuilder()
                    .setKey(ByteString.copyFromUtf8(Integer.toString(index, 36)))
                    .setCreateRevision(1)
                    .setModRevision(1)
                    .setVersion(1);
        }
        cluster.run("n1", AdminRequest.newBuilder().setImportKeys(keys));
        cluster.run(
                "n1",
                AdminRequest.newBuilder()
                        .setFinishRestore(FinishRestoreRequest.newBuilder()
                                .setNamespace("orders")
                                .setGroupId(groupId)));
        cluster.runForMillis(3_000);

        cluster.runExpectingFailure("n1", Requests.move("orders", "n1", "n2", "n4"), FailureCode.QUOTA_EXCEEDED);
    }
}
