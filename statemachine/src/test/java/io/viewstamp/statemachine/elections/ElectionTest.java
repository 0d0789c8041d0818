package io.viewstamp.statemachine.elections;

import static io.viewstamp.statemachine.Requests.campaign;
import static io.viewstamp.statemachine.Requests.closeSession;
import static io.viewstamp.statemachine.Requests.joinShardSet;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.registerClient;
import static io.viewstamp.statemachine.Requests.resign;
import static io.viewstamp.statemachine.Requests.revokeSession;
import static io.viewstamp.statemachine.Requests.toBytes;
import static io.viewstamp.statemachine.Requests.toFence;
import static io.viewstamp.statemachine.Requests.watchGrants;
import static io.viewstamp.statemachine.Requests.writeNumbered;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.ObserveLeaderRequest;
import io.viewstamp.protocol.ProclaimRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ElectionTest {
    private final TestGroup group = TestGroup.createActive();
    private final long shortSessionId = group.openSession(1000);
    private final long longSessionId = group.openSession(60_000);

    @Test
    void candidatesLeadInOrderAndStreamsReportEachChange() {
        TestCaller observer = group.openStream(Request.newBuilder()
                .setObserveLeader(ObserveLeaderRequest.newBuilder().setElection("e")));
        TestCaller grants = group.openStream(watchGrants(longSessionId));
        long thirdSessionId = group.openSession(1000);
        group.execute(campaign("e", shortSessionId));
        group.execute(campaign("e", longSessionId));
        group.execute(campaign("e", thirdSessionId));
        assertThat(group.execute(campaign("e", longSessionId)).getLeader().getWaitingCandidateCount())
                .isEqualTo(2);
        group.execute(resign("e", shortSessionId, 99));
        group.execute(resign("e", shortSessionId, 2));
        assertThat(grants.responses.getLast().getWatchGrants().getGrantsList())
                .containsExactly(Grant.newBuilder()
                        .setKind(Grant.Kind.ELECTION)
                        .setElection("e")
                        .setToken(3)
                        .build());
        group.execute(Command.newBuilder()
                .setProclaim(
                        ProclaimRequest.newBuilder().setFence(toFence("e", 3)).setValue(toBytes("new"))));
        assertThat(observer.responses.getLast().getLeader().getValue()).isEqualTo(toBytes("new"));
        group.execute(closeSession(longSessionId));
        group.execute(resign("e", thirdSessionId, 0));
        assertThat(observer.responses)
                .extracting(response -> response.getLeader().getToken())
                .containsExactly(0L, 2L, 3L, 3L, 5L, 0L);
        assertThat(grants.getFailureCode()).isEqualTo(FailureCode.SESSION_NOT_FOUND);
    }

    @Test
    void pausedOwnerIsFencedAfterItsSessionExpires() {
        long token = group.execute(campaign("e", shortSessionId)).getLeader().getToken();
        group.execute(campaign("e", longSessionId));
        group.advanceTime(1000);
        group.execute(put("k", "1").setFence(toFence("e", token)));
        group.advanceTime(TestGroup.TICK_MILLIS);
        assertThat(group.getLeader("e").getToken()).isGreaterThan(token);
        assertThat(group.getFailureCode(put("k", "2").setFence(toFence("e", token))))
                .isEqualTo(FailureCode.FENCED);
        assertThat(List.of(token, 0L, group.getLeader("e").getToken()))
                .extracting(candidate -> group.call(Request.newBuilder()
                                .setReadTxn(TxnRequest.newBuilder()
                                        .addCompares(Compare.newBuilder().setFence(toFence("e", candidate)))))
                        .getReadTxn()
                        .getSucceeded())
                .containsExactly(false, false, true);
    }

    @Test
    void expiredCandidateGetsAnErrorAndNeverTheGrant() {
        group.execute(campaign("e", longSessionId));
        group.execute(campaign("e", shortSessionId));
        TestCaller grants = group.openStream(watchGrants(shortSessionId));
        group.advanceTime(1100);
        group.execute(resign("e", longSessionId, 0));
        assertThat(grants.responses)
                .allMatch(response -> response.getWatchGrants().getGrantsCount() == 0);
        assertThat(grants.getFailureCode()).isEqualTo(FailureCode.SESSION_NOT_FOUND);
        assertThat(group.getLeader("e").getToken()).isZero();
        assertThat(group.getFailureCode(put("k", "v").setFence(toFence("e", 0))))
                .isEqualTo(FailureCode.FENCED);
    }

    @Test
    void retriedCampaignDoesNotReviveAnExpiredGrant() {
        Request.Builder request =
                writeNumbered(group.execute(registerClient()).getClientId(), 1, 1, campaign("e", shortSessionId));
        Response result = group.call(request);
        group.advanceTime(1100);
        assertThat(group.call(request)).isEqualTo(result);
        assertThat(group.tryRenew(shortSessionId)).isFalse();
        assertThat(group.getLeader("e").getToken()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void successorOfARevokedLeaderWaitsAFullTtlAcrossViewChanges(boolean restoreFromSnapshot) throws IOException {
        long token = group.execute(campaign("e", shortSessionId)).getLeader().getToken();
        group.execute(joinShardSet("s", 1, shortSessionId));
        group.advanceTime(100);
        assertThat(group.getLeader("s/0").getSessionId()).isEqualTo(shortSessionId);
        assertThat(group.tryRenew(shortSessionId)).isTrue();
        group.execute(revokeSession(shortSessionId));
        assertThat(group.tryRenew(shortSessionId)).isFalse();
        assertThat(group.getFailureCode(put("k", "v").setFence(toFence("e", token))))
                .isEqualTo(FailureCode.FENCED);
        group.execute(campaign("e", longSessionId));
        group.execute(joinShardSet("s", 1, longSessionId));
        if (restoreFromSnapshot) {
            group.restoreBackup();
        }
        for (int view = 0; view < 9; view++) {
            group.changeView(true, 0);
            group.advanceTime(110);
            assertThat(group.getLeader("e").getToken() + group.getLeader("s/0").getToken())
                    .isZero();
        }
        group.advanceTime(2 * TestGroup.TICK_MILLIS);
        assertThat(group.getLeader("e").getSessionId()).isEqualTo(longSessionId);
        assertThat(group.getLeader("s/0").getSessionId()).isEqualTo(longSessionId);
    }

    @Test
    void blockedGrantStreamResumesWithTheCurrentGrants() {
        TestCaller grants = group.openStream(watchGrants(longSessionId));
        grants.responseLimit = 0;
        group.execute(campaign("a", longSessionId));
        group.execute(campaign("b", longSessionId));
        assertThat(grants.responses).hasSize(1);
        grants.responseLimit = Integer.MAX_VALUE;
        group.primary.onCallerWritable(grants);
        assertThat(grants.responses.getLast().getWatchGrants().getGrantsList())
                .extracting(Grant::getElection)
                .containsExactly("a", "b");
    }

    @Test
    void sessionWithALongTtlCannotCampaign() {
        assertThat(group.getFailureCode(campaign("e", group.openSession(Limits.MAX_CANDIDATE_TTL_MILLIS + 1))))
                .isEqualTo(FailureCode.INVALID_ARGUMENT);
    }
}
