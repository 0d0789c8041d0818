package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NamespaceLifecycleTest {
    @Test
    void newNamespaceResolvesOnEveryNodeAtOnce() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(5, 1);
        long groupId = cluster.run("n5", Requests.create("orders")).getRoute().getGroupId();

        for (String node : cluster.getNodeNames()) {
            assertThat(cluster.resolve(node, "orders").getRoute().getGroupId()).isEqualTo(groupId);
        }
        assertThat(cluster.resolve("n1", "absent").getFailure().getCode()).isEqualTo(FailureCode.NAMESPACE_NOT_FOUND);
        cluster.runExpectingFailure("n2", Requests.create("orders"), FailureCode.ALREADY_EXISTS);
    }

    @Test
    void invalidArgumentsAreNamed() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        FailureCode invalid = FailureCode.INVALID_ARGUMENT;

        assertThat(cluster.runExpectingFailure("n1", Requests.create("a\nb"), invalid))
                .contains("namespace=\"a\\nb\"");
        assertThat(cluster.runExpectingFailure("n1", Requests.create(""), invalid))
                .contains("namespace=\"\"");
        assertThat(cluster.runExpectingFailure("n1", Requests.delete("_catalog"), invalid))
                .contains("_catalog");
        assertThat(cluster.runExpectingFailure("n1", Requests.resize("default", 4), invalid))
                .contains("replica_count=4");
        assertThat(cluster.runExpectingFailure("n1", Requests.create("a", "n1", "n1", "n2"), invalid))
                .contains("more than once");
        assertThat(cluster.runExpectingFailure("n1", Requests.move("default", "n1", "n2", "n9"), FailureCode.NOT_FOUND))
                .contains("n9");
        assertThat(cluster.runExpectingFailure("n1", Requests.resize("default", 5), FailureCode.FAILED_PRECONDITION))
                .contains("replica_count=5");
        cluster.runExpectingFailure("n1", Requests.delete("absent"), FailureCode.NAMESPACE_NOT_FOUND);
    }

    @Test
    void clientsCannotReachTheCatalog() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        NamespaceStatus catalog = cluster.getStatus("n1").getCatalog();

        assertThat(cluster.offer(catalog.getGroupId(), List.of(catalog.getPrimary()), Requests.get("next-group-id"))
                        .hasFailure())
                .isTrue();
        assertThat(cluster.resolve("n1", "").getFailure().getCode()).isEqualTo(FailureCode.INVALID_ARGUMENT);
        assertThat(cluster.resolve("n1", "_catalog").getFailure().getCode()).isEqualTo(FailureCode.INVALID_ARGUMENT);
    }

    @Test
    void concurrentCreationsGetDistinctGroupsAndOneWinnerPerName() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(6, 1);
        List<CompletableFuture<Response>> calls = IntStream.range(0, 200)
                .mapToObj(index -> cluster.sendAdmin("n" + (1 + index % 6), Requests.create("name" + index / 2)))
                .toList();

        List<Response> responses = calls.stream().map(cluster::await).toList();

        assertThat(responses.stream()
                        .filter(Response::hasFailure)
                        .map(response -> response.getFailure().getCode()))
                .hasSize(100)
                .containsOnly(FailureCode.ALREADY_EXISTS);
        assertThat(responses.stream()
                        .filter(Response::hasAdmin)
                        .map(response -> response.getAdmin().getRoute().getGroupId()))
                .hasSize(100)
                .doesNotHaveDuplicates();
    }

    @Test
    void groupWhoseStartReportsAreLostNeverServes() {
        ScriptedCluster cluster = startWithCatalogOnFirstNodes();
        Map<String, Long> firstGroupIdsByNode = new TreeMap<>();
        cluster.replicaListener = (node, groupId) -> {
            // The last member has started, and has not yet reported that its replica is durable.
            if (firstGroupIdsByNode.putIfAbsent(node, groupId) == null && firstGroupIdsByNode.size() == 3) {
                cluster.partition("n4", "n5", "n6");
            }
        };
        CompletableFuture<Response> creation = cluster.sendAdmin("n1", Requests.create("orders", "n4", "n5", "n6"));
        cluster.runForMillis(6_000);
        long firstGroupId = firstGroupIdsByNode.get("n4");

        List<String> failures = Stream.of("n4", "n5", "n6")
                .map(node -> cluster.offer(firstGroupId, List.of(node), Requests.put("key", "value")))
                .map(response -> response.getFailure().getMessage())
                .toList();
        cluster.partition();
        Route route = ScriptedCluster.requireSuccess(cluster.await(creation))
                .getAdmin()
                .getRoute();

        assertThat(failures).doesNotContain("").anyMatch(message -> message.contains("not active"));
        assertThat(route.getGroupId()).isGreaterThan(firstGroupId);
        cluster.waitUntilHealthy("default", "orders");
        assertThat(cluster.offer(firstGroupId, List.of("n4"), Requests.get("key"))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.NAMESPACE_NOT_FOUND);
    }

    @Test
    void nextCatalogPrimaryFinishesOrAbortsACreation() {
        boolean finished = false;
        for (long delayMicros = 100; !finished; delayMicros += 100 + delayMicros / 8) {
            ScriptedCluster cluster = startWithCatalogOnFirstNodes();
            String primary = cluster.getStatus("n1").getCatalog().getPrimary();
            CompletableFuture<Response> creation =
                    cluster.sendAdmin(primary, Requests.create("orders", "n4", "n5", "n6"));
            cluster.scheduler.runFor(delayMicros * Scheduler.MICROSECOND);
            finished = creation.isDone();
            cluster.getNode(primary).reboot();
            cluster.runForMillis(5_000);

            boolean exists = cluster.resolve("n4", "orders").hasRoute();

            assertThat(exists || !finished)
                    .as("an acknowledged creation survives")
                    .isTrue();
            if (!exists) {
                cluster.waitUntilHealthy("default");
                cluster.run("n4", Requests.create("orders"));
            }
            cluster.waitUntilHealthy("default", "orders");
        }
    }

    @Test
    void deletionWaitsOutGrantsAndTheSuccessorStartsAboveThem() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        long oldGroupId =
                cluster.run("n1", Requests.create("orders")).getRoute().getGroupId();
        cluster.put(oldGroupId, "key", "old");
        long oldToken = cluster.campaign(oldGroupId, 8_000);
        long startMillis = cluster.getNowMillis();

        cluster.run("n2", Requests.delete("orders"));

        assertThat(cluster.getNowMillis() - startMillis).isGreaterThan(8_000);
        assertThat(cluster.resolve("n2", "orders").getFailure().getCode()).isEqualTo(FailureCode.NAMESPACE_NOT_FOUND);
        long newGroupId =
                cluster.run("n3", Requests.create("orders")).getRoute().getGroupId();
        assertThat(newGroupId).isGreaterThan(oldGroupId);
        assertThat(cluster.getValues(newGroupId, "key")).isEmpty();
        assertThat(cluster.campaign(newGroupId, 8_000)).isGreaterThan(oldToken);
        assertThat(oldToken).isPositive();
    }

    @Test
    void repeatedRequestsDoNotActOnASuccessor() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        long groupId = cluster.run("n1", Requests.create("orders").setRequestToken(1))
                .getRoute()
                .getGroupId();
        assertThat(cluster.run("n2", Requests.create("orders").setRequestToken(1))
                        .getRoute()
                        .getGroupId())
                .isEqualTo(groupId);
        cluster.run("n1", Requests.delete("orders").setRequestToken(2));

        cluster.runExpectingFailure(
                "n2", Requests.create("orders").setRequestToken(1), FailureCode.NAMESPACE_NOT_FOUND);
        long successorId =
                cluster.run("n3", Requests.create("orders")).getRoute().getGroupId();
        cluster.run("n2", Requests.delete("orders").setRequestToken(2));

        cluster.waitUntilHealthy("default", "orders");
        assertThat(cluster.resolve("n2", "orders").getRoute().getGroupId()).isEqualTo(successorId);
    }

    @Test
    void nextCatalogPrimaryFinishesADeletion() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        cluster.campaign(cluster.run("n1", Requests.create("orders")).getRoute().getGroupId(), 8_000);
        String primary = cluster.getStatus("n1").getCatalog().getPrimary();
        CompletableFuture<Response> deletion = cluster.sendAdmin(primary, Requests.delete("orders"));
        cluster.runForMillis(2_000);

        cluster.getNode(primary).reboot();

        assertThat(cluster.await(deletion).getFailure().getCode()).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
        cluster.waitUntilHealthy("default");
    }

    @Test
    void catalogSideOfAPartitionCannotReplaceAGroupThatServesOnTheOtherSide() {
        ScriptedCluster cluster = startWithCatalogOnFirstNodes();
        long groupId = cluster.run("n1", Requests.create("orders", "n4", "n5", "n3"))
                .getRoute()
                .getGroupId();
        cluster.runForMillis(1_000);
        cluster.partition("n4", "n5", "n6");

        Response deletion =
                cluster.await(cluster.sendAdmin("n1", Requests.delete("orders").setTimeoutMillis(8_000)));
        cluster.runExpectingFailure("n1", Requests.create("orders"), FailureCode.ALREADY_EXISTS);
        cluster.runExpectingFailure("n6", Requests.create("other").setTimeoutMillis(3_000), FailureCode.UNAVAILABLE);
        cluster.put(groupId, "key", "value");
        cluster.partition();

        assertThat(deletion.getFailure().getCode()).isIn(FailureCode.UNAVAILABLE, FailureCode.OUTCOME_UNKNOWN);
        cluster.waitUntilHealthy("default", "orders");
        assertThat(cluster.getValues(groupId, "key")).containsExactly("value");
    }

    @Test
    void nodeCutOffFromTheCatalogRefusesLongBeforeTheTimeout() {
        ScriptedCluster cluster = startWithCatalogOnFirstNodes();
        cluster.partition("n6");
        long startMillis = cluster.getNowMillis();

        cluster.runExpectingFailure("n6", Requests.create("other").setTimeoutMillis(30_000), FailureCode.UNAVAILABLE);

        assertThat(cluster.getNowMillis() - startMillis).isLessThan(3_000);
    }

    @Test
    void everyNodeListsACreationOrDeletionAtOnce() {
        ScriptedCluster cluster = startWithCatalogOnFirstNodes();
        for (String node : cluster.getNodeNames()) {
            cluster.run("n1", Requests.create("orders"));
            assertThat(listNamespaces(cluster, node)).containsExactly("default", "orders");
            cluster.run("n1", Requests.delete("orders"));
            assertThat(listNamespaces(cluster, node)).containsExactly("default");
        }
        cluster.partition("n6");
        cluster.runExpectingFailure("n6", Requests.list(), FailureCode.UNAVAILABLE);
    }

    private static List<String> listNamespaces(ScriptedCluster cluster, String node) {
        return cluster.run(node, Requests.list()).getNamespaces().getNamespacesList().stream()
                .map(Route::getNamespace)
                .toList();
    }

    static ScriptedCluster startWithCatalogOnFirstNodes() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(6, 1);
        cluster.run("n1", Requests.move("_catalog", "n1", "n2", "n3"));
        cluster.runForMillis(1_000);
        return cluster;
    }
}
