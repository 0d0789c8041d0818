package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.RemoveNodeRequest;
import io.viewstamp.simulator.control.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only spare node receives fewer bytes than the clients write. */
class SlowLearnerTest extends ScriptedFailureTest {
    private static final String NAME = "orders";
    private static final String VALUE = "x".repeat(10_000);
    private static final List<String> MEMBERS = List.of("n1", "n2", "n3");

    @Test
    void slowLearnerFailsNoWriteAndCatchesUpOnceTheWritesEnd() {
        startReplacement();

        writeFor(30);
        assertThat(haveEqualCommitNumbers()).isFalse();

        for (int round = 0; round < 20 && !haveEqualCommitNumbers(); round++) {
            cluster.runForMillis(10_000);
        }
        assertThat(listMembers()).containsExactlyInAnyOrder("n1", "n2", "n4");
        assertThat(haveEqualCommitNumbers()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"n1", "n2"})
    void memberThatJoinedWithALagCompletesAQuorumAfterAFurtherFailure(String failedNode) {
        startReplacement();
        writeFor(60);
        long revision = client.await(client.client.getNamespace(NAME).putAsync("last", "value"));

        cluster.getNode(failedNode).kill();
        cluster.runForMillis(300_000);

        assertThat(client.await(client.client.getNamespace(NAME).putAsync("next", "value")))
                .isEqualTo(revision + 1);
    }

    @Test
    void deadMemberIsReplacedUnderContinuousWrites() {
        startReplacement();
        for (int round = 0; round < 20 && listMembers().contains("n3"); round++) {
            writeFor(10);
        }

        assertThat(listMembers()).containsExactlyInAnyOrder("n1", "n2", "n4");
    }

    private void startReplacement() {
        cluster = ScriptedCluster.startInitialized(4, seed);
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);
        client = new ScriptedClient(cluster, "worker");
        client.await(client.client
                .getAdmin()
                .callAsync(AdminRequest.newBuilder()
                        .setCreateNamespace(CreateNamespaceRequest.newBuilder()
                                .setNamespace(NAME)
                                .addAllNodes(MEMBERS)
                                .setRequestToken(1))
                        .build()));
        MEMBERS.forEach(member -> cluster.network.limitConnectionRate(member, "n4", 250_000));
        writeFor(2);
        assertThat(listMembers()).containsExactlyInAnyOrderElementsOf(MEMBERS);

        cluster.getNode("n3").kill();
        var _ = client.client
                .getAdmin()
                .callAsync(AdminRequest.newBuilder()
                        .setRemoveNode(RemoveNodeRequest.newBuilder().setNode("n3"))
                        .build());
    }

    /** Writes up to 1 MB a second. */
    private void writeFor(int durationSeconds) {
        for (long endMillis = cluster.getNowMillis() + 1_000L * durationSeconds; cluster.getNowMillis() < endMillis; ) {
            client.startCalls(10, 10, index -> client.client.getNamespace(NAME).putAsync("key" + index, VALUE))
                    .forEach(client::await);
        }
    }

    private boolean haveEqualCommitNumbers() {
        return cluster.getStatus("n1", NAME).getMembersList().stream()
                        .map(MemberStatus::getCommitNumber)
                        .distinct()
                        .count()
                == 1;
    }

    private List<String> listMembers() {
        return cluster.getStatus("n1", NAME).getMembersList().stream()
                .map(MemberStatus::getNode)
                .toList();
    }
}
