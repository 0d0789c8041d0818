package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.SESSION_ID;
import static io.viewstamp.client.ScriptedCluster.getValue;
import static io.viewstamp.protocol.Command.BodyCase.CAMPAIGN;
import static io.viewstamp.protocol.Command.BodyCase.RESIGN;
import static io.viewstamp.protocol.Request.BodyCase.RENEW_SESSIONS;
import static io.viewstamp.protocol.Request.BodyCase.WATCH_GRANTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.GrantsUpdate;
import io.viewstamp.protocol.LeaderInfo;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Every grant is either delivered to the application or resigned. The session's TTL is 9 s. */
class GrantDeliveryTest extends ScriptedTest implements ShardListener {
    private final DeferringExecutor executor = new DeferringExecutor(loop);
    private final Namespace worker =
            cluster.createBuilder().callbackExecutor(executor).build().getNamespace(ScriptedCluster.NAMESPACE);
    private final Session session = cluster.openSession(worker, 9000);

    @Override
    public void onAcquired(int shard, long token) {}

    @Override
    public void onReleased(int shard) {}

    private static CommandResult.Builder createGrantedResult(long token) {
        return CommandResult.newBuilder()
                .setRevision(token)
                .setLeader(LeaderInfo.newBuilder().setSessionId(SESSION_ID).setToken(token));
    }

    private Exchange establishGrantStream() {
        Exchange grants = a.take(WATCH_GRANTS);
        grants.respond(Response.newBuilder().setWatchGrants(GrantsUpdate.getDefaultInstance()));
        return grants;
    }

    private Leadership winElection() {
        CompletableFuture<Leadership> campaign = session.campaignAsync("e", "worker");
        establishGrantStream();
        a.takeCommand(CAMPAIGN).respond(createGrantedResult(10));
        return getValue(campaign);
    }

    @Test
    void blockedOnLostKeepsALostGrantForOneTtl() {
        winElection().onLost(reason -> {});
        cluster.renewsSessions = false;
        executor.deferNextTask();
        loop.advanceMillis(8100);
        cluster.renewsSessions = true;
        loop.advanceMillis(8999);
        assertThat(cluster.takeFromAllNodes(Request.BodyCase.WRITE)).isEmpty();
        loop.advanceMillis(1);

        cluster.takeCommandFromAnyNode(RESIGN);
    }

    @Test
    void campaignFollowsAnyNumberOfTimedOutOnes() {
        for (int index = 0; index < 20_000; index++) {
            CompletableFuture<Optional<Leadership>> attempt =
                    session.tryCampaignAsync("e", "worker", Duration.ofMillis(1));
            loop.advanceMillis(1);
            assertThat(getValue(attempt)).isEmpty();
        }
        CompletableFuture<Leadership> campaign = session.campaignAsync("e", "worker");
        cluster.takeCommandFromAnyNode(CAMPAIGN).respond(createGrantedResult(10));
        loop.advanceMillis(100);
        cluster.takeCommandFromAnyNode(RESIGN).respondWithRevision(11);
        loop.advanceMillis(100);
        cluster.takeCommandFromAnyNode(CAMPAIGN).respond(createGrantedResult(12));

        assertThat(getValue(campaign).getToken()).isEqualTo(12);
    }

    @Test
    void campaignWhoseFutureTheApplicationCompletesIsWithdrawn() {
        CompletableFuture<Leadership> campaign = session.campaignAsync("e", "worker");
        Exchange command = a.takeCommand(CAMPAIGN);
        campaign.complete(null);
        command.respond(createGrantedResult(10));

        a.takeCommand(RESIGN);
    }

    @Test
    void shortSessionDoesNotEndTheLeadershipOfAnother() {
        Leadership leadership = winElection();
        cluster.openSession(worker, 500);
        a.roundTripMillis = b.roundTripMillis = c.roundTripMillis = 300;
        loop.advanceMillis(30_000);

        assertThat(leadership.isLeader()).isTrue();
    }

    @Test
    void lateAcknowledgementCountsFromItsOwnFirstSend() {
        Leadership leadership = winElection();
        long firstDeadlineNanos = leadership.getDeadlineNanos();
        cluster.renewsSessions = false;
        loop.advanceMillis(3000);
        Exchange renewal = a.take(RENEW_SESSIONS);
        loop.advanceMillis(5000);
        renewal.respond(createRenewal(9000));

        assertThat(Duration.ofNanos(leadership.getDeadlineNanos() - firstDeadlineNanos))
                .hasSeconds(3);
    }

    @Test
    void grantThatCannotBeDeliveredForATtlIsResignedAndTheCampaignContinues() {
        CompletableFuture<Leadership> campaign = session.campaignAsync("e", "worker");
        Exchange grants = establishGrantStream();
        a.takeCommand(CAMPAIGN).respondWithRevision(9);
        cluster.renewsSessions = false;
        loop.advanceMillis(9000);
        grants.respond(createGrant("e", 10, false));
        loop.advanceMillis(8999);
        assertThat(cluster.takeFromAllNodes(Request.BodyCase.WRITE)).isEmpty();
        loop.advanceMillis(1);
        cluster.renewsSessions = true;
        loop.advanceMillis(20_000);
        assertThat(campaign).isNotDone();
        cluster.takeCommandFromAnyNode(RESIGN).respondWithRevision(11);
        loop.advanceMillis(100);
        cluster.takeCommandFromAnyNode(CAMPAIGN).respond(createGrantedResult(12));

        assertThat(getValue(campaign).getToken()).isEqualTo(12);
    }

    @Test
    void streamLimitAfterAFailoverDoesNotEndALeadership() {
        Leadership leadership = winElection();
        failOverToB();
        b.take(WATCH_GRANTS).reject(FailureCode.LIMIT_EXCEEDED);
        loop.advanceMillis(30_000);

        assertThat(leadership.isLeader()).isTrue();
    }

    @Test
    void refusedStreamOfACandidateIsReopenedWithTheNextRenewal() {
        CompletableFuture<Leadership> campaign = session.campaignAsync("e", "worker");
        a.take(WATCH_GRANTS).reject(FailureCode.LIMIT_EXCEEDED);
        a.takeCommand(CAMPAIGN).respondWithRevision(9);
        loop.advanceMillis(3000);
        a.take(WATCH_GRANTS).respond(createGrant("e", 10, false));

        assertThat(getValue(campaign).getToken()).isEqualTo(10);
    }

    @Test
    void missingRightsEndASessionOnlyAfterATtl() {
        var unused = session.campaignAsync("e", "worker");
        a.takeCommand(CAMPAIGN).respondWithRevision(9);
        cluster.renewsSessions = false;
        for (int refusalCount = 0; refusalCount < 4; refusalCount++) {
            assertThat(session.isOpen()).isTrue();
            cluster.takeFromAllNodes(WATCH_GRANTS).forEach(stream -> stream.reject(FailureCode.PERMISSION_DENIED));
            loop.advanceMillis(3000);
        }

        assertThat(session.isOpen()).isFalse();
    }

    @Test
    void burstOfRefusedStreamsCountsAsOneRefusal() {
        for (int index = 0; index < 10; index++) {
            var unused = session.campaignAsync("e" + index, "worker");
            a.take(WATCH_GRANTS).reject(FailureCode.LIMIT_EXCEEDED);
        }

        assertThat(session.isOpen()).isTrue();
    }

    @Test
    void candidateWithoutAStreamForATtlEndsItsSession() {
        CompletableFuture<Leadership> campaign = session.campaignAsync("e", "worker");
        a.takeCommand(CAMPAIGN).respondWithRevision(9);
        for (int refusalCount = 0; refusalCount < 4; refusalCount++) {
            assertThat(session.isOpen()).isTrue();
            a.take(WATCH_GRANTS).reject(FailureCode.LIMIT_EXCEEDED);
            loop.advanceMillis(3000);
        }

        assertThat(ScriptedCluster.getError(campaign)).isInstanceOf(SessionEndedException.class);
    }

    @Test
    void grantThatItsStreamNeverReportsIsFoundByReopeningIt() {
        CompletableFuture<Leadership> campaign = session.campaignAsync("e", "worker");
        establishGrantStream();
        a.takeCommand(CAMPAIGN).respondWithRevision(9);
        loop.advanceMillis(60_000);
        a.take(WATCH_GRANTS).respond(createGrant("e", 10, false));

        assertThat(getValue(campaign).getToken()).isEqualTo(10);
    }
}
