package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FinishRestoreRequest;
import io.viewstamp.testsupport.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The group of a running import or restore, which has no descriptor yet. */
class PendingGroupRepairTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    @ExpectedFailure("A node recovers a replica only from a descriptor")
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

        AdminRequest.Builder finish = AdminRequest.newBuilder()
                .setTimeoutMillis(20_000)
                .setFinishRestore(FinishRestoreRequest.newBuilder()
                        .setNamespace("imported")
                        .setGroupId(groupId));

        assertThat(cluster.await(cluster.sendAdmin("n3", finish)).getFailure()).isEqualTo(Failure.getDefaultInstance());
    }
}
