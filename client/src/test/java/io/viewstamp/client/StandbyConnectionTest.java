package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.createRoute;
import static io.viewstamp.client.ScriptedCluster.getValue;
import static io.viewstamp.protocol.Request.BodyCase.RANGE;
import static io.viewstamp.protocol.Request.BodyCase.WATCH;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.WatchResponse;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The connections that a client opens before and during a failover. */
class StandbyConnectionTest extends ScriptedTest {
    private void readEverySecond(Namespace target, ScriptedCluster.Node primary, int readCount) {
        for (int index = 0; index < readCount; index++) {
            CompletableFuture<?> read = target.getAsync("key");
            primary.take(RANGE).respond(createRange(1, false));
            getValue(read);
            loop.advanceMillis(1000);
        }
    }

    private void failOverAndRead() {
        failOverToB();
        readEverySecond(namespace, b, 1);
        b.announceRoute(cluster.route);
    }

    @Test
    void failoverUsesTheStandbyConnectionAndTheNextOneFollowsLater() {
        readEverySecond(namespace, a, 26);
        int connectCount = b.connectCount;
        readEverySecond(namespace, a, 200);
        failOverAndRead();
        readEverySecond(namespace, b, 4);

        assertThat(b.connectCount).isEqualTo(connectCount);
        assertThat(c.links).isEmpty();

        readEverySecond(namespace, b, 23);
        assertThat(c.links).hasSize(1);
    }

    @Test
    void namespaceWithOnlyAStreamReopensItWithoutAHandshake() {
        var unused = namespace.watchAsync(KeyRange.all(), 0, event -> {});
        a.take(WATCH)
                .respond(Response.newBuilder()
                        .setWatch(WatchResponse.newBuilder().setCompleteRevision(1)));
        loop.advanceMillis(300_000);
        int connectCount = b.connectCount;

        failOverToB();

        assertThat(b.takeAll(WATCH)).hasSize(1);
        assertThat(b.connectCount).isEqualTo(connectCount);
    }

    @Test
    void unusedNamespaceClosesItsStandbyConnection() {
        readEverySecond(namespace, a, 26);
        assertThat(b.links).hasSize(1);
        loop.advanceMillis(100_000);
        assertThat(b.links).isEmpty();
    }

    @Test
    void standbyConnectionsCanBeTurnedOff() {
        Namespace plain =
                cluster.createBuilder().standbyConnections(false).build().getNamespace("default");
        readEverySecond(plain, a, 26);
        assertThat(b.links).isEmpty();
    }

    @Test
    void silentStandbyConnectionIsReplacedByOneToAnotherMember() {
        readEverySecond(namespace, a, 26);
        b.silent = true;
        readEverySecond(namespace, a, 50);
        assertThat(b.links).isEmpty();
        readEverySecond(namespace, a, 20);
        assertThat(c.links).hasSize(1);
        failOverToB();
        readEverySecond(namespace, c, 1);
    }

    @Test
    void successorThatHasClosedItsStandbyConnectionIsStillAskedAlone() {
        readEverySecond(namespace, a, 26);
        b.dropConnections();
        int connectCount = c.connectCount;
        loop.advanceMillis(1000);
        failOverAndRead();
        assertThat(c.connectCount).isEqualTo(connectCount);
    }

    @Test
    void thirdMemberIsUsedIfTheSuccessorFailsToo() {
        readEverySecond(namespace, a, 26);

        a.kill();
        CompletableFuture<?> read = namespace.getAsync("key");
        loop.advanceMillis(20);
        cluster.route = createRoute(1, 2);
        b.kill();
        loop.advanceMillis(60);

        c.take(RANGE).respond(createRange(1, false));
        getValue(read);
    }

    @Test
    void failedPrimaryIsDialedRarelyWhileABackupServes() {
        readEverySecond(namespace, a, 1);
        int connectCount = a.connectCount;
        a.kill();
        readEverySecond(namespace, b, 20);
        assertThat(a.connectCount - connectCount).isBetween(4, 12);
    }

    @Test
    void slowStandbyCausesNoHandshakeInTheFirstSecondOfAFailover() {
        readEverySecond(namespace, a, 26);
        int connectCount = c.connectCount;
        a.kill();
        b.silent = true;
        CompletableFuture<?> read = namespace.getAsync("key");

        loop.advanceMillis(990);
        assertThat(c.connectCount).isEqualTo(connectCount);
        loop.advanceMillis(20);
        c.take(RANGE).respond(createRange(1, false));
        getValue(read);
    }

    @Test
    void slowPrimaryCausesNoHandshakeJustAfterTheLossOfTheStandby() {
        readEverySecond(namespace, a, 26);
        int connectCount = c.connectCount;
        b.kill();
        a.pause();
        CompletableFuture<?> read = namespace.getAsync("key");
        loop.advanceMillis(400);
        a.resume();
        a.take(RANGE).respond(createRange(1, false));
        getValue(read);
        assertThat(c.connectCount).isEqualTo(connectCount);
    }

    @Test
    void refusingMemberIsAskedAgainWhileTheStandbyIsSilent() {
        readEverySecond(namespace, a, 26);
        b.silent = true;
        CompletableFuture<?> read = namespace.getAsync("key");
        a.take(RANGE).reject(FailureCode.UNAVAILABLE);
        loop.advanceMillis(100);
        a.take(RANGE).respond(createRange(1, false));
        getValue(read);
    }
}
