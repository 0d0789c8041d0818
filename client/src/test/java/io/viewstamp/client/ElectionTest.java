package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.SESSION_ID;
import static io.viewstamp.client.ScriptedCluster.getError;
import static io.viewstamp.client.ScriptedCluster.getValue;
import static io.viewstamp.protocol.Command.BodyCase.CAMPAIGN;
import static io.viewstamp.protocol.Command.BodyCase.RESIGN;
import static io.viewstamp.protocol.Request.BodyCase.RENEW_SESSIONS;
import static io.viewstamp.protocol.Request.BodyCase.WATCH_GRANTS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.GrantsUpdate;
import io.viewstamp.protocol.LeaderInfo;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SessionInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The session's TTL is 9 s: it is renewed every 3 s, and each renewal is valid for 8.1 s. */
class ElectionTest extends ScriptedTest {
    private final long openedNanos = loop.nanoTime();
    private final Session session = cluster.openSession(namespace, 9000);
    private final List<LossReason> losses = new ArrayList<>();
    private Exchange grants;

    private static CommandResult.Builder createResult(long revision, long leaderSessionId, long token) {
        return CommandResult.newBuilder()
                .setRevision(revision)
                .setLeader(LeaderInfo.newBuilder().setSessionId(leaderSessionId).setToken(token));
    }

    private CompletableFuture<Leadership> startFirstCampaign() {
        CompletableFuture<Leadership> campaign = session.campaignAsync("e", "worker");
        grants = a.take(WATCH_GRANTS);
        grants.respond(Response.newBuilder().setWatchGrants(GrantsUpdate.getDefaultInstance()));
        return campaign;
    }

    private Leadership winElection() {
        CompletableFuture<Leadership> campaign = startFirstCampaign();
        a.takeCommand(CAMPAIGN).respond(createResult(10, SESSION_ID, 10));
        Leadership leadership = getValue(campaign);
        leadership.onLost(losses::add);
        assertThat(leadership.isLeader()).isTrue();
        return leadership;
    }

    private long getDeadlineMillis(Leadership leadership) {
        return (leadership.getDeadlineNanos() - openedNanos) / 1_000_000;
    }

    @Test
    void renewalsKeepTheLeadership() {
        Leadership leadership = winElection();
        loop.advanceMillis(60_000);
        assertThat(leadership.isLeader()).isTrue();
        assertThat(getDeadlineMillis(leadership)).isEqualTo(68_100);
    }

    @Test
    void partitionedLeaderReportsTheLossAtItsDeadline() {
        Leadership leadership = winElection();
        a.silent = b.silent = c.silent = true;
        loop.advanceMillis(8099);
        assertThat(losses).isEmpty();
        loop.advanceMillis(1);
        assertThat(losses).containsExactly(LossReason.DEADLINE_PASSED);
        assertThat(leadership.isLeader()).isFalse();
    }

    @Test
    void pausedLeaderIsNoLeaderBeforeItsLoopRuns() {
        Leadership leadership = winElection();
        loop.pauseMillis(8100);
        assertThat(leadership.isLeader()).isFalse();
        assertThat(getDeadlineMillis(leadership)).isEqualTo(8100);
    }

    @Test
    void acknowledgementAfterAnUnnoticedDeadlineDoesNotReviveTheLeadership() {
        Leadership leadership = winElection();
        cluster.renewsSessions = false;
        loop.advanceMillis(3000);
        Exchange renewal = a.take(RENEW_SESSIONS);
        loop.pauseMillis(5200);
        renewal.respond(createRenewal(9000));
        assertThat(leadership.isLeader()).isFalse();
        assertThat(losses).containsExactly(LossReason.DEADLINE_PASSED);
    }

    @Test
    void retriedOpeningOfASessionCountsFromItsFirstSend() {
        cluster.renewsSessions = false;
        CompletableFuture<Session> opening = namespace.openSessionAsync(Duration.ofSeconds(9));
        a.takeCommand(Command.BodyCase.OPEN_SESSION);
        loop.advanceMillis(2000);
        failOverToB();
        loop.advanceMillis(500);
        b.takeCommand(Command.BodyCase.OPEN_SESSION)
                .respond(CommandResult.newBuilder()
                        .setSession(SessionInfo.newBuilder()
                                .setSessionId(SESSION_ID + 1)
                                .setGeneration(2)
                                .setTtlMillis(9000)));

        CompletableFuture<Leadership> campaign = getValue(opening).campaignAsync("e", "worker");
        b.take(WATCH_GRANTS).respond(Response.newBuilder().setWatchGrants(GrantsUpdate.getDefaultInstance()));
        b.takeCommand(CAMPAIGN).respond(createResult(10, SESSION_ID + 1, 10));

        assertThat(getDeadlineMillis(getValue(campaign))).isEqualTo(8100);
    }

    @Test
    void retriedRenewalCountsFromItsFirstSend() {
        Leadership leadership = winElection();
        cluster.renewsSessions = false;
        loop.advanceMillis(5000);

        a.take(RENEW_SESSIONS);
        failOverToB();
        b.take(RENEW_SESSIONS).respond(createRenewal(9000));
        assertThat(getDeadlineMillis(leadership)).isEqualTo(3000 + 8100);
    }

    @Test
    void sessionSurvivesALongOutageAndResignsTheLostToken() {
        Leadership leadership = winElection();
        a.silent = b.silent = c.silent = true;
        loop.advanceMillis(60_000);
        a.silent = b.silent = c.silent = false;
        loop.advanceMillis(4000);
        List<Exchange> streams = cluster.takeFromAllNodes(WATCH_GRANTS);
        assertThat(cluster.takeFromAllNodes(Request.BodyCase.CANCEL_STREAM)).hasSize(streams.size() - 1);
        streams.forEach(stream -> stream.respond(createGrant("e", 10, false)));
        assertThat(session.isOpen()).isTrue();
        assertThat(leadership.isLeader()).isFalse();

        CompletableFuture<Leadership> next = session.campaignAsync("e", "worker");
        cluster.takeCommandFromAnyNode(RESIGN).respondWithRevision(11);
        cluster.takeCommandFromAnyNode(CAMPAIGN).respond(createResult(12, SESSION_ID, 12));
        assertThat(getValue(next).getToken()).isEqualTo(12);
        assertThat(getValue(next).isLeader()).isTrue();
    }

    @Test
    void cachedGrantOfAnExpiredSessionIsNeverReported() {
        CompletableFuture<Leadership> campaign = startFirstCampaign();
        cluster.renewsSessions = false;
        loop.advanceMillis(9500);
        failOverToB();
        b.takeWrites().get(0).respond(createResult(10, SESSION_ID, 10));
        assertThat(campaign).isNotDone();
        List.of(b, c)
                .forEach(node -> node.takeAll(RENEW_SESSIONS).forEach(renewal -> renewal.respond(createRenewal(0))));
        assertThat(getError(campaign)).isInstanceOf(SessionEndedException.class);
        assertThat(getError(session.whenEnded())).isInstanceOf(SessionEndedException.class);
    }

    @Test
    void grantAfterTheDeadlineWaitsForARenewal() {
        CompletableFuture<Leadership> campaign = startFirstCampaign();
        cluster.renewsSessions = false;
        loop.advanceMillis(9500);
        assertThat(a.connectCount).isOne();
        a.takeWrites().get(0).respond(createResult(10, SESSION_ID, 10));
        assertThat(campaign).isNotDone();
        cluster.takeFromAllNodes(RENEW_SESSIONS).forEach(renewal -> renewal.respond(createRenewal(9000)));
        assertThat(getValue(campaign).isLeader()).isTrue();
    }

    @Test
    void revokedSessionStopsLeadingAndRenewing() {
        Leadership leadership = winElection();
        cluster.renewsSessions = false;
        grants.reject(FailureCode.SESSION_NOT_FOUND);
        assertThat(leadership.isLeader()).isFalse();
        assertThat(losses).containsExactly(LossReason.SESSION_ENDED);
        loop.advanceMillis(9000);
        assertThat(a.inbox).isEmpty();
    }

    @Test
    void leadershipEndsBeforeTheResignationIsSent() {
        Leadership leadership = winElection();
        CompletableFuture<Void> resigned = leadership.resignAsync();
        assertThat(leadership.isLeader()).isFalse();
        assertThat(a.inbox).isEmpty();
        a.takeCommand(RESIGN).respondWithRevision(11);
        assertThat(resigned).isCompleted();
        assertThat(losses).containsExactly(LossReason.RESIGNED);
    }

    @Test
    void leadershipEndsBeforeTheCloseIsSent() {
        Leadership leadership = winElection();
        CompletableFuture<Void> closed = session.closeAsync();
        assertThat(leadership.isLeader()).isFalse();
        a.takeCommand(Command.BodyCase.CLOSE_SESSION).respondWithRevision(11);
        assertThat(closed).isCompleted();
        assertThat(session.whenEnded()).isCompleted();
    }

    @Test
    void closingTheClientClosesItsSessionsAndUnregisters() {
        CompletableFuture<Void> closed = client.closeAsync();
        a.takeCommand(Command.BodyCase.CLOSE_SESSION).respondWithRevision(11);
        a.takeCommand(Command.BodyCase.UNREGISTER_CLIENT);
        assertThat(closed).isCompleted();
    }

    @Test
    void cancelledCampaignIsWithdrawnAndItsDelayedGrantIsIgnored() {
        CompletableFuture<Leadership> cancelled = startFirstCampaign();
        a.takeCommand(CAMPAIGN).respond(createResult(10, 99, 5));
        cancelled.cancel(false);
        CompletableFuture<Leadership> next = session.campaignAsync("e", "worker");
        a.takeCommand(RESIGN).respondWithRevision(12);
        grants.respond(createGrant("e", 11, false));
        a.takeCommand(CAMPAIGN).respond(createResult(13, 98, 12));
        grants.respond(createGrant("e", 11, false));
        assertThat(next).isNotDone();
        grants.respond(createGrant("e", 14, false));
        assertThat(getValue(next).getToken()).isEqualTo(14);
    }

    @Test
    void grantThatOvertakesTheCampaignResultIsKept() {
        CompletableFuture<Leadership> campaign = startFirstCampaign();
        grants.respond(createGrant("e", 11, false));
        a.takeCommand(CAMPAIGN).respond(createResult(10, 99, 5));
        assertThat(getValue(campaign).getToken()).isEqualTo(11);
    }

    @Test
    void timedOutCampaignIsWithdrawn() {
        CompletableFuture<Optional<Leadership>> campaign =
                session.tryCampaignAsync("e", ByteString.EMPTY, Duration.ofSeconds(1));
        loop.advanceMillis(1000);
        assertThat(getValue(campaign)).isEmpty();
        a.takeCommand(CAMPAIGN).respond(createResult(10, SESSION_ID, 10));
        a.takeCommand(RESIGN);
    }

    @Test
    void secondCampaignDoesNotDisturbTheLeadership() {
        Leadership leadership = winElection();
        CompletableFuture<Leadership> second = session.campaignAsync("e", "worker");
        assertThat(a.takeWrites()).isEmpty();
        assertThat(getError(second)).isInstanceOf(NotAppliedException.class);
        assertThat(leadership.isLeader()).isTrue();
    }

    @Test
    void replacedGroupVoidsTheSession() {
        Leadership leadership = winElection();
        cluster.route = ScriptedCluster.createRoute(2, 1);
        a.kill();
        assertThat(leadership.isLeader()).isFalse();
        assertThat(losses).containsExactly(LossReason.SESSION_ENDED);
        CompletableFuture<Long> ephemeral = namespace.withSession(session).putAsync("key", "value");
        loop.advanceMillis(9000);
        assertThat(getError(ephemeral)).isInstanceOf(NotAppliedException.class);
        assertThat(b.inbox).isEmpty();
    }

    @Test
    void renewalsOfOneNamespaceShareARequest() {
        cluster.renewsSessions = false;
        loop.advanceMillis(1000);
        cluster.openSession(namespace, 9000);
        loop.advanceMillis(2000);
        assertThat(a.take(RENEW_SESSIONS).request().getRenewSessions().getSessionsCount())
                .isEqualTo(2);
    }

    @Test
    void campaignThatIsRefusedAfterAnUnknownOutcomeIsWithdrawn() {
        CompletableFuture<Leadership> campaign = startFirstCampaign();
        refuseAfterUnknownOutcome(CAMPAIGN);
        assertThat(getError(campaign)).isInstanceOf(QuotaExceededException.class);
        assertThat(b.takeCommand(RESIGN).getCommand().getResign().getElection()).isEqualTo("e");
    }
}
