package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.BackupSource;
import io.viewstamp.protocol.FinishRestoreRequest;
import io.viewstamp.protocol.LockWaitInfo;
import org.junit.jupiter.api.Test;

/** The lock wait of an import from etcd under the name of a deleted namespace. */
class TrialImportTest {
    private static final long HELD_TTL_MILLIS = 3_600_000;

    private final ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);

    @Test
    void importDoesNotInheritTheWaitsOfTrials() {
        for (int index = 0; index < 2; index++) {
            assertThat(fillNamespace(true, HELD_TTL_MILLIS)).isEqualTo(LockWaitInfo.State.UNSTATED);
            deleteNamespace();
        }

        assertThat(fillNamespace(true, 0)).isEqualTo(LockWaitInfo.State.NONE);
    }

    @Test
    void importInheritsTheWaitOfARestoreThroughATrial() {
        fillNamespace(false, HELD_TTL_MILLIS);
        deleteNamespace();
        fillNamespace(true, HELD_TTL_MILLIS);
        deleteNamespace();

        assertThat(fillNamespace(true, 0)).isEqualTo(LockWaitInfo.State.UNSTATED);
    }

    private void deleteNamespace() {
        cluster.run("n1", Requests.delete("orders").setTimeoutMillis(100_000));
    }

    private LockWaitInfo.State fillNamespace(boolean isFromEtcd, long longestTtlMillis) {
        long groupId =
                cluster.run("n1", Requests.startRestore("orders")).getRoute().getGroupId();
        cluster.run(
                "n1",
                AdminRequest.newBuilder()
                        .setFinishRestore(FinishRestoreRequest.newBuilder()
                                .setNamespace("orders")
                                .setGroupId(groupId)
                                .setIsFromEtcd(isFromEtcd)
                                .setSource(BackupSource.newBuilder().setLongestTtlMillis(longestTtlMillis))));
        return cluster.getStatus("n1", "orders").getLockWait().getState();
    }
}
