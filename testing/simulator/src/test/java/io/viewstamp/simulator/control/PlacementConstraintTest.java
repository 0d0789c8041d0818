package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Configurations;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceConfiguration;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.server.api.NodeOptions;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The zones are a (n1, n4), b (n2, n5) and c (n3, n6). The nodes n3 to n6 have the label. */
class PlacementConstraintTest {
    private static final String LABEL = "disk=ssd";
    private static final List<String> LABELLED_NODES = List.of("n3", "n4", "n5", "n6");

    private final ScriptedCluster cluster =
            ScriptedCluster.startWithReplacementTimeout(6, 1, NodeOptions.DEFAULT, Duration.ofSeconds(10));

    @BeforeEach
    void assignZonesAndLabels() {
        for (int index = 0; index < 6; index++) {
            String[] labels = index < 2 ? new String[0] : new String[] {LABEL, "rack=" + index};
            cluster.getNode("n" + (index + 1)).restartAt("abc".substring(index % 3, index % 3 + 1), labels);
            cluster.waitUntilHealthy("default");
        }
        cluster.run("n2", Requests.setBalancer(false));
    }

    private static NamespaceConfiguration.Builder requireLabels(String... labels) {
        return NamespaceConfiguration.newBuilder().setRequiredLabels(Configurations.toNames(List.of(labels)));
    }

    private static NamespaceConfiguration.Builder chooseNodes(String... nodes) {
        return NamespaceConfiguration.newBuilder().setChosenNodes(Configurations.toNames(List.of(nodes)));
    }

    private static AdminRequest.Builder createRequest(
            String name, NamespaceConfiguration.Builder settings, String... nodes) {
        AdminRequest.Builder request = Requests.create(name, nodes);
        request.getCreateNamespaceBuilder().setConfiguration(settings);
        return request;
    }

    private void configure(String name, NamespaceConfiguration.Builder change) {
        ScriptedCluster.requireSuccess(cluster.callGroup(
                getStatus(name).getGroupId(),
                Requests.write(Command.newBuilder().setConfigure(change))));
    }

    private NamespaceStatus getStatus(String name) {
        return cluster.getStatus("n2", name);
    }

    private Set<String> getMembers(String name) {
        return getStatus(name).getMembersList().stream()
                .map(MemberStatus::getNode)
                .collect(Collectors.toSet());
    }

    @Test
    void labelsAndZoneBindCreationAndBalancing() {
        List<String> names =
                IntStream.range(0, 12).mapToObj(index -> "orders" + index).toList();
        names.forEach(name ->
                cluster.run("n2", createRequest(name, requireLabels(LABEL).setPrimaryZone("c"))));
        for (int round = 0; round < 30; round++) {
            for (String name : names) {
                assertThat(getMembers(name)).isSubsetOf(LABELLED_NODES).contains("n4", "n5");
                assertThat(getStatus(name).getPrimary()).isIn("n3", "n6");
                assertThat(getStatus(name).getNoticesList()).isEmpty();
            }
            cluster.runForMillis(3_000);
        }
    }

    @Test
    void changedSettingsMoveTheGroupAndThenNothingMoves() {
        cluster.run("n2", Requests.setBalancer(true));
        cluster.run("n2", Requests.create("orders", "n1", "n2", "n3"));
        configure("orders", requireLabels(LABEL).setPrimaryZone("b"));
        cluster.waitUntil(
                "the group conforms",
                () -> getMembers("orders").equals(Set.of("n3", "n4", "n5"))
                        && getStatus("orders").getPrimary().equals("n5"));
        cluster.runForMillis(5_000);
        NamespaceStatus settled = getStatus("orders");
        cluster.run("n2", Requests.setBalancer(false));
        cluster.runForMillis(120_000);
        assertThat(getStatus("orders").getEpoch()).isEqualTo(settled.getEpoch()).isEqualTo(2);
        assertThat(getStatus("orders").getView()).isEqualTo(settled.getView());
    }

    @Test
    void repairUsesOnlyLabelledNodesAndStatusExplainsWhyItStops() {
        cluster.run("n2", createRequest("orders", requireLabels(LABEL), "n3", "n4", "n5"));
        cluster.getNode("n4").kill();
        cluster.waitUntil("n6 replaces n4", () -> getMembers("orders").equals(Set.of("n3", "n5", "n6")));
        cluster.runForMillis(5_000);
        cluster.getNode("n5").kill();
        cluster.runForMillis(60_000);
        assertThat(getMembers("orders")).containsExactlyInAnyOrder("n3", "n5", "n6");
        assertThat(getStatus("orders").getRepairBlockedBy()).contains(LABEL);

        cluster.getNode("n1").restartAt("a", LABEL);
        cluster.waitUntil("n1 replaces n5", () -> getMembers("orders").equals(Set.of("n1", "n3", "n6")));
    }

    @Test
    void primaryLeavesItsZoneOnlyWhileTheZoneIsDown() {
        cluster.run(
                "n2",
                createRequest("orders", NamespaceConfiguration.newBuilder().setPrimaryZone("a")));
        cluster.getNode("n1").kill();
        cluster.getNode("n4").kill();
        cluster.runForMillis(40_000);
        assertThat(getStatus("orders").getServing()).isTrue();
        assertThat(getStatus("orders").getNoticesList())
                .singleElement()
                .asString()
                .contains("zone \"a\"", "no live node");

        cluster.getNode("n4").start();
        cluster.runForMillis(150_000);
        cluster.waitUntil("n4 leads", () -> getStatus("orders").getPrimary().equals("n4"));
        assertThat(getStatus("orders").getNoticesList()).isEmpty();
    }

    @Test
    void chosenNodesOutlastBalancingAndARepair() {
        String[] nodes = {"n1", "n4", "n3"};
        cluster.run("n2", createRequest("chosen", chooseNodes(nodes), nodes));
        cluster.run("n2", Requests.create("free", nodes));
        cluster.waitUntil(
                "the balancer spreads the other group",
                () -> !getMembers("free").equals(Set.of(nodes)));
        cluster.runForMillis(60_000);
        assertThat(getStatus("chosen").getEpoch()).isZero();

        cluster.getNode("n4").kill();
        cluster.waitUntil(
                "n4 is replaced",
                () -> !getMembers("chosen").contains("n4")
                        && getStatus("chosen").getServing());
        assertThat(getStatus("chosen").getNoticesList())
                .singleElement()
                .asString()
                .contains("chosen nodes [n4]");
        cluster.getNode("n4").start();
        cluster.runForMillis(150_000);
        cluster.waitUntil("the replica returns", () -> getMembers("chosen").equals(Set.of(nodes)));
    }

    @Test
    void requestsThatContradictAConstraintAreRefused() {
        cluster.run("n2", createRequest("orders", requireLabels(LABEL).setPrimaryZone("a"), "n4", "n3", "n5"));
        for (AdminRequest.Builder request : List.of(
                createRequest("other", requireLabels(LABEL), "n1", "n3", "n4"),
                createRequest("other", requireLabels(LABEL, "rack=2")),
                Requests.move("orders", "n2", "n3", "n4"),
                Requests.resize("orders", 5))) {
            assertThat(cluster.runExpectingFailure("n2", request, FailureCode.FAILED_PRECONDITION))
                    .contains(LABEL);
        }
        assertThat(cluster.runExpectingFailure(
                        "n2", Requests.transferPrimary("orders", "n3"), FailureCode.FAILED_PRECONDITION))
                .contains("primary_zone");
        assertThat(cluster.runExpectingFailure(
                        "n2", createRequest("other", requireLabels("ssd")), FailureCode.INVALID_ARGUMENT))
                .contains("KEY=VALUE");

        configure("orders", requireLabels("disk=tape"));
        cluster.runForMillis(10_000);
        assertThat(getStatus("orders").getEpoch()).isZero();
        assertThat(getStatus("orders").getNoticesList())
                .singleElement()
                .asString()
                .contains("disk=tape", "no other live node");
    }

    @Test
    void forcedRecoveryKeepsTheConstraints() {
        long groupId = cluster.run("n2", createRequest("orders", NamespaceConfiguration.newBuilder(), "n4", "n5", "n6"))
                .getRoute()
                .getGroupId();
        cluster.run("n2", Requests.setBalancer(true));
        cluster.run("n2", Requests.move("_catalog", "n1", "n2", "n3"));
        configure("orders", requireLabels(LABEL).setPrimaryZone("b"));
        cluster.runForMillis(5_000);
        cluster.getNode("n4").restartEmpty();
        cluster.getNode("n5").restartEmpty();
        cluster.runForMillis(10_000);
        cluster.run("n2", Requests.forceRecovery("orders"));
        cluster.runForMillis(60_000);
        assertThat(getStatus("orders").getGroupId()).isNotEqualTo(groupId);
        assertThat(getMembers("orders")).isSubsetOf(LABELLED_NODES);
        assertThat(cluster.runExpectingFailure(
                        "n2", Requests.move("orders", "n1", "n2", "n3"), FailureCode.FAILED_PRECONDITION))
                .contains(LABEL);
    }

    @Test
    void forcedRecoveryUsesItsOwnMembersIfNoNodeHasTheLabels() {
        createNamespaceWithUnmetLabel();
        cluster.getNode("n4").restartEmpty();
        cluster.getNode("n5").restartEmpty();
        cluster.runForMillis(10_000);

        cluster.run("n2", Requests.forceRecovery("orders"));

        assertThat(getMembers("orders")).containsExactlyInAnyOrder("n4", "n5", "n6");
        assertThat(getStatus("orders").getNoticesList())
                .singleElement()
                .asString()
                .contains("disk=tape");
    }

    @Test
    void statusNamesTheLabelsThatAForcedRecoveryNeeds() {
        createNamespaceWithUnmetLabel();
        cluster.getNode("n4").kill();
        cluster.getNode("n5").restartEmpty();
        cluster.runForMillis(20_000);
        String remedy = "more with: viewstamp server --label disk=tape";
        assertThat(getStatus("orders").getWaitingFor()).contains("start or restart 1 " + remedy);
        assertThat(cluster.runExpectingFailure("n2", Requests.forceRecovery("orders"), FailureCode.FAILED_PRECONDITION))
                .contains(remedy);

        cluster.getNode("n1").restartAt("a", "disk=tape");
        cluster.runForMillis(10_000);
        cluster.run("n2", Requests.forceRecovery("orders"));

        assertThat(getMembers("orders")).containsExactlyInAnyOrder("n1", "n5", "n6");
    }

    private void createNamespaceWithUnmetLabel() {
        cluster.run("n2", Requests.setBalancer(true));
        cluster.run("n2", Requests.create("orders", "n4", "n5", "n6"));
        cluster.run("n2", Requests.move("_catalog", "n1", "n2", "n3"));
        configure("orders", requireLabels("disk=tape"));
        cluster.runForMillis(5_000);
    }
}
