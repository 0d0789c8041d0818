package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.SetQuotaRequest;
import io.viewstamp.server.api.NodeOptions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Forced recoveries during the rolling upgrade from the previous release. The catalog is on n1 to n3, and the survivor is n4. */
class RecoveryUpgradeTest {
    private final ScriptedCluster cluster =
            ScriptedCluster.startInitialized(6, 1, NodeOptions.DEFAULT.withFeatureLevel(FeatureLevel.PREVIOUS));
    private long groupId;

    @BeforeEach
    void createGroup() {
        cluster.run("n1", Requests.move("_catalog", "n1", "n2", "n3"));
        groupId = cluster.run("n1", Requests.create("orders", "n5", "n4", "n6"))
                .getRoute()
                .getGroupId();
        cluster.put(groupId, "key", "value");
    }

    @Test
    void upgradedMemberOfTheCatalogRunsTheRecovery() {
        upgradeNodes("n2");
        cluster.run("n1", Requests.transferPrimary("_catalog", "n1"));
        loseMajority();

        assertRecovers("n2");

        assertThat(cluster.getStatus("n2").getCatalog().getPrimary()).isEqualTo("n2");
    }

    @Test
    void refusalNamesTheMembersOfTheCatalogIfNoneIsUpgraded() {
        upgradeNodes("n4");
        loseMajority();

        assertThat(cluster.runExpectingFailure("n4", Requests.forceRecovery("orders"), FailureCode.FAILED_PRECONDITION))
                .contains("restart one of the catalog's members", "n1");

        upgradeNodes("n3");
        assertRecovers("n4");
    }

    @Test
    void survivorThatMayHaveSettingsOfShardSetsMustBeUpgraded() {
        cluster.callGroup(
                groupId,
                Requests.write(Command.newBuilder()
                        .setSetQuota(SetQuotaRequest.newBuilder().setQuotaBytes(5_000_000))));
        upgradeNodes("n2");
        loseMajority();

        assertThat(cluster.runExpectingFailure("n2", Requests.forceRecovery("orders"), FailureCode.FAILED_PRECONDITION))
                .contains("the survivor n4", "restart it with this release");

        upgradeNodes("n4");
        assertRecovers("n2");
    }

    private void upgradeNodes(String... names) {
        for (String name : names) {
            cluster.getNode(name).setFeatureLevel(FeatureLevel.CURRENT);
            cluster.getNode(name).kill();
            cluster.getNode(name).start();
            cluster.runForMillis(10_000);
        }
    }

    private void loseMajority() {
        cluster.put(groupId, "other", "");
        cluster.runForMillis(2_000);
        List.of("n5", "n6").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(10_000);
    }

    private void assertRecovers(String endpoint) {
        long successorId = cluster.run(endpoint, Requests.forceRecoveryOfWholeLog("orders"))
                .getRoute()
                .getGroupId();
        assertThat(cluster.getValues(successorId, "key")).containsExactly("value");
    }
}
