package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.NamespaceName;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.control.ScriptedCluster;
import io.viewstamp.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two processes with one instance id, which each join a shard set in two namespaces. */
class TakeoverAcrossNamespacesTest extends ScriptedFailureTest implements ShardListener {
    private static final String OTHER_NAMESPACE = "other";

    @Override
    public void onAcquired(int shard, long token) {}

    @Override
    public void onReleased(int shard) {}

    @Test
    void oneProcessWinsInBothNamespaces() {
        startCluster();
        cluster.run(primary, Requests.create(OTHER_NAMESPACE));
        ScriptedClient successor = new ScriptedClient(cluster, "successor");

        ShardMembership predecessorFirst = joinShardSet(client, ScriptedClient.NAMESPACE);
        joinShardSet(successor, OTHER_NAMESPACE);
        ShardMembership predecessorSecond = joinShardSet(client, OTHER_NAMESPACE);
        joinShardSet(successor, ScriptedClient.NAMESPACE);
        cluster.runForMillis(2000);

        assertThat(predecessorSecond.isReplaced()).isEqualTo(predecessorFirst.isReplaced());
    }

    @Test
    void laterProcessWinsConcurrentJoinsInOppositeOrder() {
        startCluster();
        cluster.run(primary, Requests.create(OTHER_NAMESPACE));
        ScriptedClient successor = new ScriptedClient(cluster, "successor");
        ShardMembership predecessorFirst = joinShardSet(client, ScriptedClient.NAMESPACE);
        ShardMembership successorFirst = joinShardSet(successor, OTHER_NAMESPACE);
        Session predecessorSession = openSession(client, OTHER_NAMESPACE);
        Session successorSession = openSession(successor, ScriptedClient.NAMESPACE);

        CompletableFuture<ShardMembership> predecessorSecond = startJoin(client, predecessorSession);
        CompletableFuture<ShardMembership> successorSecond = startJoin(successor, successorSession);

        assertTakeover(
                List.of(predecessorFirst, client.await(predecessorSecond)),
                List.of(successorFirst, successor.await(successorSecond)));
    }

    @Test
    void predecessorThatHasNotLearnedOfItsReplacementDisplacesNobody() {
        startCluster();
        cluster.run(primary, Requests.create(OTHER_NAMESPACE));
        ScriptedClient successor = new ScriptedClient(cluster, "successor");
        ShardMembership predecessorFirst = joinShardSet(client, ScriptedClient.NAMESPACE);
        Session predecessorSession = openSession(client, OTHER_NAMESPACE);

        client.disconnectFrom(cluster.getNodeNames(), 2000);
        CompletableFuture<ShardMembership> predecessorSecond = startJoin(client, predecessorSession);
        List<ShardMembership> successors =
                List.of(joinShardSet(successor, ScriptedClient.NAMESPACE), joinShardSet(successor, OTHER_NAMESPACE));

        assertTakeover(List.of(predecessorFirst, client.await(predecessorSecond)), successors);
    }

    @Test
    void successorWhoseClockIsBehindWinsIfItsFirstJoinMeetsThePredecessor() {
        ScriptedClient successor = startSuccessorWithClockBehind();
        List<ShardMembership> predecessors =
                List.of(joinShardSet(client, ScriptedClient.NAMESPACE), joinShardSet(client, OTHER_NAMESPACE));

        assertTakeover(
                predecessors,
                List.of(joinShardSet(successor, OTHER_NAMESPACE), joinShardSet(successor, ScriptedClient.NAMESPACE)));
    }

    @Test
    void successorWhoseClockIsBehindWinsAfterJoiningANewNamespaceFirst() {
        ScriptedClient successor = startSuccessorWithClockBehind();
        ShardMembership predecessor = joinShardSet(client, ScriptedClient.NAMESPACE);

        assertTakeover(
                List.of(predecessor),
                List.of(joinShardSet(successor, OTHER_NAMESPACE), joinShardSet(successor, ScriptedClient.NAMESPACE)));
    }

    @Test
    @ExpectedFailure("A primary of 0.3.0 orders the processes of an instance id by their wall clocks")
    void successorWhoseClockIsBehindWinsAfterJoiningANewNamespaceFirstBelowLevelFour() {
        startCluster(NodeOptions.DEFAULT.withFeatureLevel(FeatureLevel.MIN_SUPPORTED));
        cluster.run(primary, Requests.create(OTHER_NAMESPACE));
        client.runtime.setWallClockOffsetMicros(60_000_000);
        ScriptedClient successor = new ScriptedClient(cluster, "successor");
        ShardMembership predecessor = joinShardSet(client, ScriptedClient.NAMESPACE);
        joinShardSet(successor, OTHER_NAMESPACE);

        CompletableFuture<ShardMembership> join =
                startJoin(successor, openSession(successor, ScriptedClient.NAMESPACE));
        cluster.runForMillis(15_000);

        assertThat(join).isCompleted();
        assertThat(predecessor.isReplaced()).isTrue();
    }

    @Test
    void oneProcessWinsAfterRefusedConcurrentJoins() {
        startCluster();
        cluster.run(primary, Requests.create(OTHER_NAMESPACE));
        List<String> namespaces = List.of(ScriptedClient.NAMESPACE, OTHER_NAMESPACE);
        ScriptedClient creator = new ScriptedClient(cluster, "creator");
        namespaces.forEach(namespace -> joinShardSet(creator, namespace));
        List<Session> sessions = namespaces.stream()
                .map(namespace -> openSession(client, namespace))
                .toList();
        List<CompletableFuture<ShardMembership>> refused = sessions.stream()
                .map(session -> startJoin(client, session, "routes", 8))
                .toList();
        cluster.waitUntil(
                "both joins are refused", () -> refused.stream().allMatch(CompletableFuture::isCompletedExceptionally));
        ScriptedClient other = new ScriptedClient(cluster, "other");
        namespaces.forEach(namespace -> joinShardSet(other, namespace));

        ShardMembership first = joinShardSet(client, OTHER_NAMESPACE);
        ShardMembership second = joinShardSet(client, ScriptedClient.NAMESPACE);
        cluster.runForMillis(2000);

        assertThat(second.isReplaced()).as("replaced in the second set").isEqualTo(first.isReplaced());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, FeatureLevel.MIN_SUPPORTED, FeatureLevel.CURRENT})
    void oneProcessWinsAfterAFirstJoinWithAnEndedSession(int featureLevel) {
        startClusterWithGroupLevel(featureLevel);
        ScriptedClient other = new ScriptedClient(cluster, "other");
        Session revoked = openSession(client, ScriptedClient.NAMESPACE);
        other.await(other.namespace.revokeSessionAsync(revoked.getId()));
        cluster.waitUntil("the join has failed", startJoin(client, revoked)::isCompletedExceptionally);
        Session otherSession = openSession(other, ScriptedClient.NAMESPACE);
        other.await(startJoin(other, otherSession));
        other.await(startJoin(other, otherSession, "invoices", 4));
        Session session = openSession(client, ScriptedClient.NAMESPACE);

        ShardMembership first = client.await(startJoin(client, session, "invoices", 4));
        ShardMembership second = client.await(startJoin(client, session));
        cluster.runForMillis(2000);

        assertThat(second.isReplaced()).as("replaced in the second set").isEqualTo(first.isReplaced());
    }

    @Test
    void successorWinsAfterRefusedConcurrentJoinsAtLevelTwo() {
        startClusterWithGroupLevel(2);
        cluster.run(primary, Requests.create(OTHER_NAMESPACE));
        List<String> namespaces = List.of(ScriptedClient.NAMESPACE, OTHER_NAMESPACE);
        ScriptedClient successor = new ScriptedClient(cluster, "successor");
        List<Session> sessions = namespaces.stream()
                .map(namespace -> openSession(successor, namespace))
                .toList();
        List<ShardMembership> predecessors = namespaces.stream()
                .map(namespace -> joinShardSet(client, namespace))
                .toList();
        List<CompletableFuture<ShardMembership>> refused = sessions.stream()
                .map(session -> startJoin(successor, session, "routes", 8))
                .toList();
        cluster.waitUntil(
                "both joins are refused", () -> refused.stream().allMatch(CompletableFuture::isCompletedExceptionally));

        assertTakeover(
                predecessors,
                sessions.stream()
                        .map(session -> successor.await(startJoin(successor, session)))
                        .toList());
    }

    @Test
    void successorWinsAfterAFirstJoinWithAnEndedSession() {
        startCluster();
        assertTakeoverAfterEndedSession();
    }

    @Test
    void successorWinsAfterAFirstJoinWithAnEndedSessionAtLevelTwo() {
        startClusterWithGroupLevel(2);
        assertTakeoverAfterEndedSession();
    }

    @Test
    void successorWhoseClockIsBehindWinsAfterAFirstJoinWithAnEndedSession() {
        startCluster();
        client.runtime.setWallClockOffsetMicros(60_000_000);
        assertTakeoverAfterEndedSession();
    }

    private void assertTakeoverAfterEndedSession() {
        ScriptedClient successor = new ScriptedClient(cluster, "successor");
        Session revoked = openSession(successor, ScriptedClient.NAMESPACE);
        ShardMembership predecessor = joinShardSet(client, ScriptedClient.NAMESPACE);
        client.await(client.namespace.revokeSessionAsync(revoked.getId()));
        cluster.waitUntil("the join has failed", startJoin(successor, revoked)::isCompletedExceptionally);

        assertTakeover(List.of(predecessor), List.of(joinShardSet(successor, ScriptedClient.NAMESPACE)));
    }

    @Test
    void predecessorDisplacesNobodyInAFurtherNamespaceWhileANodeOfLevelTwoIsAbsent() {
        startClusterWithGroupLevel(2);
        for (String node : cluster.getNodeNames()) {
            cluster.getNode(node).kill();
            cluster.getNode(node).setFeatureLevel(FeatureLevel.CURRENT);
            cluster.getNode(node).start();
            cluster.runForMillis(5_000);
        }
        assertTakeoverInFurtherNamespace();
    }

    @Test
    void predecessorDisplacesNobodyInAFurtherNamespace() {
        startCluster();
        assertTakeoverInFurtherNamespace();
    }

    private void assertTakeoverInFurtherNamespace() {
        cluster.run(primary, Requests.create(OTHER_NAMESPACE));
        joinShardSet(client, ScriptedClient.NAMESPACE);
        ShardMembership successor = joinShardSet(new ScriptedClient(cluster, "successor"), OTHER_NAMESPACE);

        assertTakeover(List.of(joinShardSet(client, OTHER_NAMESPACE)), List.of(successor));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void pendingFirstJoinDisplacesNobody(boolean isReplacementDelivered) {
        cluster = ScriptedCluster.startInitialized(6, seed);
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);
        List<String> routingNodes = cluster.getNodeNames().subList(0, 3);
        List<String> billingNodes = cluster.getNodeNames().subList(3, 6);
        cluster.run(routingNodes.getFirst(), Requests.create("routing", routingNodes.toArray(String[]::new)));
        cluster.run(routingNodes.getFirst(), Requests.create("billing", billingNodes.toArray(String[]::new)));
        client = new ScriptedClient(cluster, "predecessor");
        Session routing = client.await(client.client.getNamespace("routing").openSessionAsync(Duration.ofMinutes(1)));
        Session billing = client.await(client.client.getNamespace("billing").openSessionAsync(Duration.ofMinutes(1)));
        client.disconnectFrom(routingNodes, 6000);
        // An established connection would deliver the first attempt after the partition.
        client.process.resetConnections(100);
        cluster.runForMillis(100);
        CompletableFuture<ShardMembership> pending = startJoin(client, routing);
        ShardMembership replaced = client.await(startJoin(client, billing));
        if (!isReplacementDelivered) {
            client.disconnectFrom(billingNodes, 15_000);
        }
        ScriptedClient successor = new ScriptedClient(cluster, "successor");
        List<ShardMembership> successors =
                List.of(joinShardSet(successor, "routing"), joinShardSet(successor, "billing"));
        cluster.runForMillis(1000);
        assertThat(replaced.isReplaced()).isEqualTo(isReplacementDelivered);
        assertThat(pending).isNotDone();

        assertTakeover(List.of(replaced, client.await(pending)), successors);
    }

    @Test
    void successorTakesOverInBothNamespacesWhileTheCatalogIsDown() {
        startClusterWithoutCatalog();
        client.runtime.setWallClockOffsetMicros(60_000_000);
        List<ShardMembership> predecessors = List.of(joinShardSet(client, "routing"), joinShardSet(client, "billing"));
        ScriptedClient successor = new ScriptedClient(cluster, "successor");
        Session routing = openSession(successor, "routing");
        Session billing = openSession(successor, "billing");

        CompletableFuture<ShardMembership> first = startJoin(successor, billing);
        CompletableFuture<ShardMembership> second = startJoin(successor, routing);

        assertTakeover(predecessors, List.of(successor.await(first), successor.await(second)));
    }

    @Test
    void predecessorWaitsInAFurtherNamespaceWhileTheCatalogIsDown() {
        startClusterWithoutCatalog();
        client.runtime.setWallClockOffsetMicros(60_000_000);
        joinShardSet(client, "routing");
        ScriptedClient successor = new ScriptedClient(cluster, "successor");
        ShardMembership holder = joinShardSet(successor, "billing");

        CompletableFuture<ShardMembership> waiting = startJoin(client, openSession(client, "billing"));
        cluster.runForMillis(5000);
        assertThat(waiting).isNotDone();
        assertThat(holder.getOwnedShards()).hasSize(4);

        successor.await(holder.leaveAsync());
        assertThat(client.await(waiting).isReplaced()).isFalse();
    }

    @Test
    void numbersOfARebuiltCatalogExceedTheEarlierOnes() {
        startClusterWithSeparateCatalog();
        for (int index = 0; index < 50; index++) {
            cluster.run(
                    "n4",
                    AdminRequest.newBuilder()
                            .setAllocateProcessNumber(NamespaceName.newBuilder().setNamespace("routing")));
        }
        ShardMembership predecessor = joinShardSet(client, "routing");
        stopCatalog();
        cluster.run(
                "n4",
                AdminRequest.newBuilder()
                        .setForceRecovery(NamespaceName.newBuilder().setNamespace("_catalog")));
        cluster.runForMillis(5000);
        ScriptedClient successor = new ScriptedClient(cluster, "successor");

        assertTakeover(
                List.of(predecessor), List.of(joinShardSet(successor, "billing"), joinShardSet(successor, "routing")));
    }

    private void startClusterWithSeparateCatalog() {
        cluster = ScriptedCluster.startInitialized(6, seed);
        cluster.run("n4", Requests.move("_catalog", "n1", "n2", "n3"));
        cluster.run("n4", Requests.create("routing", "n4", "n5", "n6"));
        cluster.run("n4", Requests.create("billing", "n4", "n5", "n6"));
        cluster.runForMillis(2000);
        client = new ScriptedClient(cluster, "predecessor");
    }

    private void startClusterWithoutCatalog() {
        startClusterWithSeparateCatalog();
        stopCatalog();
    }

    private void stopCatalog() {
        cluster.getNode("n1").kill();
        cluster.getNode("n2").kill();
        cluster.runForMillis(2000);
    }

    private ScriptedClient startSuccessorWithClockBehind() {
        startCluster();
        cluster.run(primary, Requests.create(OTHER_NAMESPACE));
        client.runtime.setWallClockOffsetMicros(60_000_000);
        return new ScriptedClient(cluster, "successor");
    }

    private void assertTakeover(List<ShardMembership> predecessors, List<ShardMembership> successors) {
        cluster.runForMillis(15_000);
        assertThat(successors).noneMatch(ShardMembership::isReplaced);
        assertThat(successors)
                .allSatisfy(
                        membership -> assertThat(membership.getOwnedShards()).hasSize(4));
        assertThat(predecessors).allMatch(ShardMembership::isReplaced);
    }

    private ShardMembership joinShardSet(ScriptedClient process, String namespace) {
        return process.await(startJoin(process, openSession(process, namespace)));
    }

    private static Session openSession(ScriptedClient process, String namespace) {
        return process.await(process.client.getNamespace(namespace).openSessionAsync(Duration.ofSeconds(10)));
    }

    private CompletableFuture<ShardMembership> startJoin(ScriptedClient process, Session session) {
        return startJoin(process, session, "routes", 4);
    }

    private CompletableFuture<ShardMembership> startJoin(
            ScriptedClient process, Session session, String shardSet, int shardCount) {
        return session.joinShardSetAsync(
                shardSet, shardCount, process.host, ShardOptions.defaults().withInstanceId("pod"), this);
    }
}
