package io.viewstamp.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.client.internal.shardset.ShardSetDecoder;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.LockWaits;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.NodeStatus;
import io.viewstamp.protocol.ShardSetInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterPageTest {
    private static NamespaceStatus.Builder createGroup(String name, String node, String memberStatus) {
        return NamespaceStatus.newBuilder()
                .setName(name)
                .setServing(true)
                .addMembers(MemberStatus.newBuilder().setNode(node).setStatus(memberStatus));
    }

    @Test
    void everyFieldStaysText() {
        String markup = "'\"><img src=x onerror=alert(1)>{}";
        ClusterStatus status = ClusterStatus.newBuilder()
                .setReportingNode(markup)
                .setCatalog(createGroup("_catalog", markup, "normal"))
                .addNodes(NodeStatus.newBuilder()
                        .setName(markup)
                        .setAddress(markup)
                        .setZone(markup)
                        .setHttpAddress(markup)
                        .setState("dead"))
                .addNamespaces(createGroup(markup, markup, markup)
                        .setServing(false)
                        .setWaitingFor(markup)
                        .setRemedy(markup))
                .build();

        assertThat(ClusterPage.renderPage(status, List.of(markup), markup))
                .contains("Zone &#39;&#34;&#62;&#60;img src=x onerror=alert(1)&#62;{}")
                .doesNotContain("<img", "'\"");
    }

    @Test
    void lockWaitsNameTheirRemedyAndTheKnownTtl() {
        ClusterStatus.Builder status = ClusterStatus.newBuilder()
                .setCatalog(createGroup("_catalog", "n1", "normal"))
                .addNamespaces(createGroup("orders", "n1", "normal").setLockWait(LockWaits.createUnstated(400_000)))
                .addNamespaces(createGroup("billing", "n1", "normal")
                        .setLockWait(
                                LockWaits.createRunning(90_000, 0).toBuilder().setRemainingMillis(41_500)));

        assertThat(renderPage(status, ""))
                .containsSubsequence(
                        "refused: orders", "400s", "set-lock-wait orders DURATION", "refused: billing", "within 42s");
    }

    @Test
    void problemsComeFirstAndShareAnEntryPerCause() {
        ClusterStatus.Builder status = ClusterStatus.newBuilder()
                .setCatalog(createGroup("_catalog", "n1", "normal"))
                .addNodes(NodeStatus.newBuilder().setName("n2").setState("dead"))
                .addNamespaces(createGroup("healthy", "n1", "normal"));
        for (int index = 0; index < 50; index++) {
            status.addNamespaces(createGroup("lost" + index, "n2", "unreachable")
                    .setServing(false)
                    .setWaitingFor("n2 to return")
                    .setRemedy("viewstamp namespace force-recover lost" + index));
        }

        assertThat(renderPage(status, ""))
                .containsOnlyOnce("Restart")
                .containsSubsequence(
                        "and 44 more",
                        "Restart or reconnect n2",
                        "force-recover lost0",
                        "force-recover lost49",
                        "<h2>Nodes",
                        ">lost49<",
                        ">healthy<");
    }

    private static String renderPage(ClusterStatus.Builder status, String sortKey) {
        return ClusterPage.renderPage(status.build(), List.of(), sortKey);
    }

    /** Returns a cluster of the nodes n1, n2, ... with a healthy catalog. */
    private static ClusterStatus.Builder createCluster(String... nodeStates) {
        ClusterStatus.Builder status =
                ClusterStatus.newBuilder().setReportingNode("n1").setCatalog(createGroup("_catalog", "n1", "normal"));
        for (String state : nodeStates) {
            String name = "n" + (status.getNodesCount() + 1);
            status.addNodesBuilder().setName(name).setState(state).setHttpAddress(name + ":7501");
        }
        return status;
    }

    private static NamespaceStatus.Builder createMinorityGroup(String name, String... absentNodes) {
        NamespaceStatus.Builder group = createGroup(name, "n1", "view_change")
                .setServing(false)
                .setWaitingFor(List.of(absentNodes) + " to return")
                .setRemedy("viewstamp namespace force-recover " + name);
        group.getMembersBuilder(0).setOpNumber(1);
        List.of(absentNodes)
                .forEach(node -> group.addMembersBuilder().setNode(node).setStatus("unreachable"));
        return group;
    }

    @Test
    void outageHasOneEntryWhoseStepsSatisfyEachOthersPreconditions() {
        ClusterStatus.Builder status = createCluster("alive", "dead", "dead", "dead", "alive")
                .setCatalog(createMinorityGroup("_catalog", "n2", "n3"))
                .addNamespaces(createMinorityGroup("orders", "n3", "n4"));
        String[] steps = {
            "start 2 new nodes",
            "force-recover _catalog",
            "node remove n2",
            "node remove n3",
            "node remove n4",
            "force-recover orders"
        };

        assertThat(renderPage(status, ""))
                .contains("Viewstamp: 1 problem")
                .containsSubsequence(steps)
                .doesNotContain(">0 B");
        assertThat(NamespacePage.renderPage(
                        status.build(), status.getNamespaces(0), new NamespaceReader.Unavailable("")))
                .containsSubsequence(steps);
    }

    @Test
    void nodesThatARecoveredCatalogAwaitsAreRemovedBeforeAForcedRecovery() {
        ClusterStatus.Builder status = createCluster("alive", "dead", "dead", "dead", "alive", "alive", "alive")
                .addNamespaces(
                        createMinorityGroup("orders", "n3", "n4")
                                .setWaitingFor(
                                        "n3, n4 to return; the recovered catalog can refuse the remedy until you start or remove n2"));

        assertThat(renderPage(status, ""))
                .containsSubsequence("node remove n2", "force-recover orders")
                .doesNotContain("new node");
    }

    @Test
    void restartIsConfirmedOnceAndWithItsConditionAndNoNodeIsRemoved() {
        ClusterStatus.Builder status = createCluster("alive", "dead", "dead");
        for (String name : List.of("orders", "loads")) {
            status.addNamespaces(createGroup(name, "n1", "normal")
                    .setServing(false)
                    .setWaitingFor("a reply from every node: run the remedy only if no partition exists")
                    .setRemedy("viewstamp confirm-restart"));
        }

        assertThat(renderPage(status, ""))
                .containsOnlyOnce("viewstamp confirm-restart")
                .containsSubsequence("only if no partition exists", "viewstamp confirm-restart");
        assertThat(Problem.listProblems(status.build()).getFirst().commands())
                .containsExactly("viewstamp confirm-restart");
    }

    @Test
    void confirmationInACombinedRemedyIsListedOnceAndWithItsCondition() {
        ClusterStatus.Builder status = createCluster("alive", "alive", "dead", "alive", "dead")
                .setCatalog(createGroup("_catalog", "n3", "unreachable")
                        .setServing(false)
                        .setWaitingFor("n3 to return: confirm only if no partition exists")
                        .setRemedy("viewstamp confirm-restart && viewstamp node remove n3 --lost"));

        assertThat(renderPage(status, "")).containsSubsequence("only if no partition exists", "confirm-restart");
        assertThat(Problem.listProblems(status.build()).getFirst().commands())
                .containsExactly("viewstamp confirm-restart", "viewstamp node remove n3 --lost");
    }

    @Test
    void removedNodeIsNeitherCountedNorLoading() {
        ClusterStatus.Builder status =
                createCluster("alive", "removed").addNamespaces(createGroup("orders", "n2", "unreachable"));

        assertThat(renderPage(status, ""))
                .contains("1 of 1 node alive", "not replaced yet")
                .doesNotContain("loading");
    }

    @Test
    void removedMembersAreRestartedBeforeAForcedRecovery() {
        ClusterStatus.Builder status = createCluster("alive", "removed", "removed", "alive", "alive")
                .addNamespaces(createMinorityGroup("orders", "n2", "n3"));

        assertThat(renderPage(status, ""))
                .containsSubsequence(
                        "Restart or reconnect n2, n3", "Only if that data is permanently lost", "force-recover orders");
    }

    @Test
    void outageStatesEachCauseOnce() {
        String cause = "an operator: %s have lost their state";
        ClusterStatus.Builder status = createCluster("alive", "dead", "dead", "dead", "alive")
                .addNamespaces(createMinorityGroup("orders", "n2", "n3").setWaitingFor(cause.replace("%s", "n2, n3")))
                .addNamespaces(createMinorityGroup("loads", "n3", "n2").setWaitingFor(cause.replace("%s", "n3, n2")));

        assertThat(Problem.listProblems(status.build()).getFirst().explanation())
                .containsOnlyOnce("have lost their state");
    }

    @Test
    void waitingShardIsNamedAndALongOwnerEndsAtACharacter() {
        ShardSetInfo.Builder owners = ShardSetInfo.newBuilder();
        owners.addMembersBuilder().setSessionId(1).setValue(ByteString.copyFromUtf8("a" + "🚚".repeat(200)));
        owners.addShardsBuilder().setSessionId(1).setToken(1);
        owners.addShardsBuilder().setState(ShardSetInfo.Shard.State.WAITING);

        assertThat(NamespacePage.renderPage(
                        createCluster("alive").build(),
                        createGroup("orders", "n1", "normal").build(),
                        new NamespaceReader.Contents(
                                NamespaceInfo.getDefaultInstance(),
                                "set",
                                ShardSetDecoder.toStatus(owners.build()),
                                null)))
                .contains("<td>waiting<", "🚚…");
    }

    @Test
    void deletionIsNoOutage() {
        ClusterStatus.Builder status = createCluster("alive")
                .addNamespaces(
                        createGroup("orders", "n1", "normal").setServing(false).setDeleting(true));

        assertThat(renderPage(status, "")).contains("Viewstamp: healthy", "being deleted");
    }

    @Test
    void warnsOfQuotasAndBudgetsAndSortsByUse() {
        ClusterStatus.Builder status = createCluster("alive")
                .addNamespaces(createGroup("busy", "n1", "normal")
                        .setQuotaBytes(1000)
                        .setStoredBytes(200)
                        .setRequestsPerSecond(500))
                .addNamespaces(
                        createGroup("full", "n1", "normal").setQuotaBytes(100).setStoredBytes(99));
        status.getNodesBuilder(0)
                .addResourcesBuilder()
                .setResource("memory_bytes")
                .setUsed(90)
                .setLimit(100);

        assertThat(renderPage(status, "quota"))
                .contains("set-quota full --quota-bytes 200", "memory_bytes used on n1")
                .doesNotContain("problem good")
                .containsSubsequence(">full<", "99% of 100 B", ">busy<");
        assertThat(renderPage(status, "rate")).containsSubsequence(">busy<", ">500<", ">full<");
    }

    @Test
    void stalePageLinksToOtherNodes() {
        assertThat(renderPage(createCluster("alive", "alive"), ""))
                .contains(".stale { position: sticky; top: 0;")
                .containsSubsequence("Data of", "class='stale'", "href='//n2:7501/'", "<h2>Nodes");
    }

    @Test
    void everyShardSetHasALink() {
        NamespaceInfo.Builder info = NamespaceInfo.newBuilder();
        IntStream.range(0, 300).forEach(index -> info.addShardSets("set" + index));
        NamespaceReader.Contents contents = new NamespaceReader.Contents(
                info.build(), "set0", ShardSetDecoder.toStatus(ShardSetInfo.getDefaultInstance()), null);

        assertThat(NamespacePage.renderPage(
                        createCluster("alive").build(),
                        createGroup("orders", "n1", "normal").build(),
                        contents))
                .contains("set=set299'");
    }
}
