package io.viewstamp.testkit.scenario.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class AgreementTest {
    private static final NamespaceStatus LATEST = createGroup("a", 2, 1, "n1");
    private static final NamespaceStatus DELETED = createGroup("deleted", 3, 0, "n1");

    private final Agreement agreement = new Agreement(
            List.of(createStatus(createGroup("a", 1, 5, "n2"), DELETED), createStatus(LATEST)), "deleted"::equals);

    @Test
    void acceptsTheLatestDescriptorOrALaterOne() {
        assertThat(agreement.findDescriptorDifferences(createStatus(LATEST))).isEmpty();
        assertThat(agreement.findDescriptorDifferences(createStatus(createGroup("a", 2, 2, "n3"))))
                .isEmpty();
    }

    @Test
    void rejectsMissingOldContradictoryAndDeletedDescriptors() {
        assertThat(List.of(
                        createStatus(),
                        createStatus(createGroup("a", 1, 5, "n2")),
                        createStatus(createGroup("a", 2, 0, "n1")),
                        createStatus(createGroup("a", 2, 1, "n2")),
                        createStatus(LATEST, DELETED)))
                .allSatisfy(state ->
                        assertThat(agreement.findDescriptorDifferences(state)).hasSize(1));
    }

    @Test
    void findsStaleAndSurplusReplicasAndAbsentNodes() {
        ClusterStatus status = createStatus(LATEST).toBuilder()
                .addNodes(
                        NodeStatus.newBuilder().setName("n1").setState("alive").setReplicaCount(1))
                .addNodes(NodeStatus.newBuilder()
                        .setName("n2")
                        .setState("dead")
                        .setReplicaCount(1)
                        .addStaleGroupIds(1))
                .build();

        assertThat(List.of(
                        Agreement.findStaleReplicas(status),
                        Agreement.findSurplusReplicas(status),
                        Agreement.findAbsentNodes(status, List.of("n1", "n2"))))
                .allSatisfy(problems ->
                        assertThat(problems).singleElement().asString().contains("n2"));
    }

    private static NamespaceStatus createGroup(String name, long groupId, long epoch, String member) {
        return NamespaceStatus.newBuilder()
                .setName(name)
                .setGroupId(groupId)
                .setEpoch(epoch)
                .addMembers(MemberStatus.newBuilder().setNode(member))
                .build();
    }

    private static ClusterStatus createStatus(NamespaceStatus... groups) {
        return ClusterStatus.newBuilder().addAllNamespaces(List.of(groups)).build();
    }
}
