package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.SetQuotaRequest;
import io.viewstamp.server.api.NodeOptions;
import java.util.List;
import org.junit.jupiter.api.Test;

class QuotaChangeTest {
    private static Request.Builder createRequest(long quotaBytes) {
        return Requests.write(
                Command.newBuilder().setSetQuota(SetQuotaRequest.newBuilder().setQuotaBytes(quotaBytes)));
    }

    @Test
    void loweredQuotaIsReportedInAnOutageAndSurvivesAForcedRecovery() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        long groupId = cluster.run("n1", Requests.create("orders")).getRoute().getGroupId();
        cluster.put(groupId, "key", "v".repeat(2000));
        ScriptedCluster.requireSuccess(cluster.callGroup(groupId, createRequest(1000)));
        cluster.runForMillis(1_000);
        cluster.getNode("n1").restartEmpty();
        cluster.getNode("n2").restartEmpty();
        cluster.runForMillis(10_000);
        assertThat(cluster.getStatus("n1", "orders").getQuotaBytes()).isEqualTo(1000);

        cluster.run("n1", Requests.forceRecoveryOfWholeLog("orders"));

        NamespaceStatus recovered = cluster.getStatus("n1", "orders");
        assertThat(recovered.getGroupId()).isNotEqualTo(groupId);
        assertThat(recovered.getQuotaBytes()).isEqualTo(1000);
        assertThat(recovered.getStoredBytes()).isGreaterThan(2000);
    }

    @Test
    void forcedRecoveryWithoutASurvivorRevertsTheQuotaOnlyAfterADecision() {
        ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
        long groupId = cluster.run("n1", Requests.create("orders", "n4", "n5", "n6"))
                .getRoute()
                .getGroupId();
        ScriptedCluster.requireSuccess(cluster.callGroup(groupId, createRequest(1000)));
        List.of("n4", "n5", "n6").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(10_000);

        assertThat(cluster.runExpectingFailure("n1", Requests.forceRecovery("orders"), FailureCode.FAILED_PRECONDITION))
                .contains("no keys", "quota", "--allow-stale-survivor");

        cluster.run("n1", Requests.forceStaleRecovery("orders"));
        assertThat(cluster.getStatus("n1", "orders").getQuotaBytes()).isEqualTo(Limits.DEFAULT_QUOTA_BYTES);
    }

    @Test
    void delayedChangeDoesNotUndoALaterOneThatKeptTheValueAlsoAfterARecoveryFromACheckpoint() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        long groupId = cluster.getStatus("n1", "default").getGroupId();
        Request.Builder delayed = createRequest(1000);
        delayed.getWriteBuilder().getCommandBuilder().setExpectedSettingsVersion(0);
        ScriptedCluster.requireSuccess(cluster.callGroup(groupId, createRequest(Limits.DEFAULT_QUOTA_BYTES)));
        long logBytes = 2 * NodeOptions.DEFAULT.minCheckpointLogBytes();
        for (long writtenBytes = 0; writtenBytes < logBytes; writtenBytes += 500_000) {
            cluster.put(groupId, "key", "v".repeat(500_000));
        }
        for (String node : cluster.getNodeNames()) {
            cluster.getNode(node).restartEmpty();
            cluster.runForMillis(10_000);
        }

        assertThat(cluster.offer(groupId, cluster.getNodeNames(), delayed)
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.SETTINGS_CHANGED);

        assertThat(cluster.getStatus("n1", "default").getQuotaBytes()).isEqualTo(Limits.DEFAULT_QUOTA_BYTES);
        delayed.getWriteBuilder().getCommandBuilder().setExpectedSettingsVersion(1);
        ScriptedCluster.requireSuccess(cluster.callGroup(groupId, delayed));
    }

    @Test
    void changeIsRefusedAtFeatureLevelOne() {
        ScriptedCluster cluster = ScriptedCluster.startWithGroupLevel(3, 1, FeatureLevel.INITIAL);
        cluster.waitUntilHealthy("default");
        NamespaceStatus group = cluster.getStatus("n1", "default");

        assertThat(cluster.offer(group.getGroupId(), List.of(group.getPrimary()), createRequest(1000))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.UNSUPPORTED);
        assertThat(cluster.getStatus("n1", "default").getQuotaBytes()).isEqualTo(Limits.DEFAULT_QUOTA_BYTES);
    }
}
