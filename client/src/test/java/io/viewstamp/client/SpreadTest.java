package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.createRoute;
import static io.viewstamp.client.ScriptedCluster.getValue;
import static io.viewstamp.protocol.Request.BodyCase.RANGE;
import static io.viewstamp.protocol.Request.BodyCase.WATCH;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.client.ScriptedCluster.Node;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.WatchResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many clients, each with a watch, whose group asks them to spread over its members. */
class SpreadTest extends ScriptedTest {
    private static final int CLIENT_COUNT = 60;

    private final List<Node> nodes = List.of(a, b, c);
    private final List<Namespace> namespaces = new ArrayList<>();
    private final List<Node> watchNodes = new ArrayList<>();
    private List<Node> preferredNodes;

    @BeforeEach
    void spreadClients() {
        for (int seed = 0; seed < CLIENT_COUNT; seed++) {
            namespaces.add(cluster.createBuilder()
                    .random(new SplittableRandom(seed))
                    .build()
                    .getNamespace(ScriptedCluster.NAMESPACE));
            CompletableFuture<?> watch = namespaces.get(seed).watchAsync(KeyRange.all(), 0, event -> {});
            confirmWatches();
            getValue(watch);
        }
        assertThat(readForSeconds(25)).containsOnly(a);
        watchNodes.clear();
        announceView(a, 0);
        preferredNodes = readForSeconds(100);
    }

    private void announceView(Node sender, long view) {
        cluster.route = createRoute(1, view);
        sender.announceRoute(cluster.route.toBuilder().setSpreadClients(true).build());
    }

    private void confirmWatches() {
        for (Node node : nodes) {
            for (Exchange watch : node.takeAll(WATCH)) {
                watchNodes.add(node);
                watch.respond(Response.newBuilder()
                        .setWatch(WatchResponse.newBuilder().setCompleteRevision(1)));
            }
        }
    }

    /** Returns, for each client, the node of its last read. */
    private List<Node> readForSeconds(int secondCount) {
        List<Node> readNodes = new ArrayList<>();
        for (int second = 0; second < secondCount; second++) {
            readNodes.clear();
            for (Namespace target : namespaces) {
                CompletableFuture<?> read = target.getAsync("key");
                for (Node node : nodes) {
                    for (Exchange exchange : node.takeAll(RANGE)) {
                        readNodes.add(node);
                        exchange.respond(createRange(1, false));
                    }
                }
                getValue(read);
            }
            advanceOneSecond();
        }
        return readNodes;
    }

    /** Confirms each reopened watch before it is late. */
    private void advanceOneSecond() {
        for (int step = 0; step < 10; step++) {
            confirmWatches();
            loop.advanceMillis(100);
        }
    }

    @Test
    void callsAndWatchesDivideAmongTheMembersOverTwoConnectionsEach() {
        assertThat(nodes)
                .allSatisfy(node ->
                        assertThat(Collections.frequency(preferredNodes, node)).isBetween(12, 28));
        assertThat(watchNodes)
                .containsExactlyInAnyOrderElementsOf(
                        preferredNodes.stream().filter(node -> !node.equals(a)).toList());
        assertThat(nodes.stream().mapToInt(node -> node.links.size()).sum()).isEqualTo(2 * CLIENT_COUNT);
    }

    @Test
    void callsAndWatchesLeaveASickMemberUntilAnotherMemberOmitsIt() {
        watchNodes.clear();
        for (Node sender : List.of(a, b)) {
            sender.announceRoute(cluster.route.toBuilder().addSickNodes(c.name).build());
        }
        assertThat(readForSeconds(1)).doesNotContain(c);
        assertThat(watchNodes).hasSize(Collections.frequency(preferredNodes, c)).doesNotContain(c);

        announceView(c, 0);
        assertThat(readForSeconds(60)).doesNotContain(c);

        announceView(a, 0);
        announceView(b, 0);
        assertThat(readForSeconds(20)).isEqualTo(preferredNodes);
    }

    @Test
    void clientsWithOnlyAStreamSpreadToo() {
        List<Node> firstNodes = new ArrayList<>(Collections.nCopies(CLIENT_COUNT, a));
        for (int seed = 0; seed < CLIENT_COUNT; seed++) {
            var unused = cluster.createBuilder()
                    .random(new SplittableRandom(CLIENT_COUNT + seed))
                    .build()
                    .getNamespace(ScriptedCluster.NAMESPACE)
                    .watchAsync(KeyRange.all(), 0, event -> {});
        }
        watchNodes.clear();
        confirmWatches();
        assertThat(watchNodes).isEqualTo(firstNodes);
        watchNodes.clear();

        announceView(a, 0);
        for (int second = 0; second < 100; second++) {
            advanceOneSecond();
        }

        assertThat(List.of(b, c))
                .allSatisfy(node ->
                        assertThat(Collections.frequency(watchNodes, node)).isBetween(12, 28));
        assertThat(watchNodes).doesNotContain(a);
        assertThat(nodes.stream().mapToInt(node -> node.links.size()).sum()).isEqualTo(4 * CLIENT_COUNT);
    }

    @Test
    void clientsOfAFailedMemberConnectToTheThirdAsTheirStandby() {
        c.kill();
        readForSeconds(25);
        int connectCount = a.connectCount;

        b.kill();

        assertThat(readForSeconds(1)).containsOnly(a);
        assertThat(a.connectCount).isEqualTo(connectCount);
    }

    /** Each client reads once a second. Node c answers after {@code delayMillis}, and the others at once. */
    private void readWithSlowMember(int secondCount, long delayMillis) {
        c.roundTripMillis = delayMillis;
        for (int second = 0; second < secondCount; second++) {
            for (Namespace target : namespaces) {
                var unused = target.getAsync("key");
            }
            answerReadsForSeconds(1);
        }
        c.roundTripMillis = 0;
        answerReadsForSeconds(3);
    }

    private void answerReadsForSeconds(int secondCount) {
        for (int step = 0; step < 10 * secondCount; step++) {
            nodes.forEach(node -> node.takeAll(RANGE).forEach(read -> read.respond(createRange(1, false))));
            confirmWatches();
            loop.advanceMillis(100);
        }
    }

    @Test
    void clientsLeaveAnOverloadedMemberGraduallyAndForGood() {
        int connectCount = a.connectCount + b.connectCount + c.connectCount;
        int clientCount = Collections.frequency(preferredNodes, c);

        readWithSlowMember(12, 450);

        List<Node> readNodes = readForSeconds(60);
        assertThat(Collections.frequency(readNodes, c)).isBetween(clientCount / 4, clientCount * 3 / 4);
        assertThat(readForSeconds(60)).isEqualTo(readNodes);
        for (int index = 0; index < CLIENT_COUNT; index++) {
            if (!preferredNodes.get(index).equals(c)) {
                assertThat(readNodes.get(index)).isEqualTo(preferredNodes.get(index));
            }
        }
        assertThat(a.connectCount + b.connectCount + c.connectCount).isEqualTo(connectCount);
    }

    @Test
    void clientsOfTwoOverloadedMembersConnectToTheThird() {
        int connectedCount = a.links.size();
        b.roundTripMillis = 450;
        readWithSlowMember(60, 450);
        b.roundTripMillis = 0;

        assertThat(Collections.frequency(readForSeconds(1), a)).isGreaterThan(connectedCount);
    }

    @Test
    void namespacesOfOneClientPreferTheSameNode() {
        for (int seed = 0; seed < 10; seed++) {
            ViewstampClient other =
                    cluster.createBuilder().random(new SplittableRandom(seed)).build();
            namespaces.clear();
            for (int groupId = 1; groupId <= 3; groupId++) {
                cluster.route = createRoute(groupId, 0).toBuilder()
                        .setNamespace("other" + groupId)
                        .setSpreadClients(true)
                        .build();
                namespaces.add(other.getNamespace("other" + groupId));
                readForSeconds(1);
            }

            assertThat(readForSeconds(20).stream().distinct()).hasSize(1);
        }
    }

    @Test
    void clientsStayWithAMemberThatIsSlightlySlower() {
        readWithSlowMember(30, 150);

        assertThat(readForSeconds(30)).isEqualTo(preferredNodes);
    }

    @Test
    void plannedViewChangeMovesNoClientAndOpensNoConnection() {
        int connectCount = a.connectCount + b.connectCount + c.connectCount;
        watchNodes.clear();
        List.of(b, c, a).forEach(node -> announceView(node, 1));

        assertThat(readForSeconds(30)).isEqualTo(preferredNodes);
        assertThat(watchNodes).isEmpty();
        assertThat(a.connectCount + b.connectCount + c.connectCount).isEqualTo(connectCount);
    }

    @Test
    void onlyTheClientsOfAFailedBackupMoveAndLaterReturn() {
        int connectCount = a.connectCount + b.connectCount;
        watchNodes.clear();
        c.kill();

        assertThat(readForSeconds(1)).containsOnly(a, b);
        assertThat(watchNodes).hasSize(Collections.frequency(preferredNodes, c)).containsOnly(a, b);
        assertThat(a.connectCount + b.connectCount).isEqualTo(connectCount);
        c.killed = false;
        assertThat(readForSeconds(30)).isEqualTo(preferredNodes);
        assertThat(Collections.frequency(watchNodes, c)).isEqualTo(Collections.frequency(preferredNodes, c));
    }

    @Test
    void noticeOfANewViewMovesTheClientsOfASilentPrimaryAtOnce() {
        watchNodes.clear();
        a.silent = true;
        List.of(b, c).forEach(node -> announceView(node, 1));

        assertThat(readForSeconds(1)).containsOnly(b, c);
        assertThat(watchNodes).hasSize(Collections.frequency(preferredNodes, a)).containsOnly(b, c);
    }
}
