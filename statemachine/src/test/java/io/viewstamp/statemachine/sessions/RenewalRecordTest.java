package io.viewstamp.statemachine.sessions;

import static io.viewstamp.statemachine.Requests.renewSession;
import static io.viewstamp.statemachine.Requests.revokeSession;
import static io.viewstamp.statemachine.Requests.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.CampaignRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestGroup;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.format.RenewalSummary;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RenewalRecordTest {
    private static final long TTL_MILLIS = 3000;

    private TestGroup group = TestGroup.createActive();

    /** Checks that the session still exists after {@code remainingMillis}, and has expired two ticks later. */
    private void assertExpiresAfter(long sessionId, long remainingMillis) {
        group.advanceTime(remainingMillis);
        assertThat(group.hasSession(sessionId)).as("exists at its deadline").isTrue();
        group.advanceTime(2 * TestGroup.TICK_MILLIS);
        assertThat(group.hasSession(sessionId)).as("exists after its deadline").isFalse();
    }

    private void changeView(long outageMillis) {
        group.changeView(true, outageMillis);
        group.runUntilIdle();
    }

    /** Returns a session that was opened 1 s ago, and has just been renewed. */
    private long openAndRenewSession() {
        long sessionId = group.openSession(TTL_MILLIS);
        group.advanceTime(1000);
        assertThat(group.tryRenew(sessionId)).isTrue();
        return sessionId;
    }

    @Test
    void deadlineSurvivesViewChangesAndCountsTheirDuration() {
        long sessionId = openAndRenewSession();
        for (int view = 0; view < 4; view++) {
            group.advanceTime(400);
            changeView(200);
        }
        assertExpiresAfter(sessionId, TTL_MILLIS - 4 * 600);
    }

    @Test
    void renewalThatTheNewPrimaryMissedComesFromASummary() {
        long sessionId = group.openSession(TTL_MILLIS);
        group.advanceTime(1000);
        group.isBackupMissingNotes = true;
        assertThat(group.tryRenew(sessionId)).isTrue();
        group.isBackupMissingNotes = false;
        group.advanceTime(500);
        changeView(0);
        assertExpiresAfter(sessionId, TTL_MILLIS - 500);
    }

    @Test
    void renewalThatItsBackupHasRecordedNeedsNoRound() {
        long sessionId = group.openSession(TTL_MILLIS);
        group.advanceTime(1000);
        Request renewal = renewSession(sessionId).build();
        TestCaller caller = new TestCaller();

        group.backup.recordRenewal(renewal.getRenewSessions());
        group.primary.tryHandle(new ClientRequest.NotedRenewal(renewal), caller);

        assertThat(caller.getOnlyResponse().getRenewSessions().getTtlMillisList())
                .containsExactly(TTL_MILLIS);
        group.advanceTime(500);
        changeView(0);
        assertExpiresAfter(sessionId, TTL_MILLIS - 500);
    }

    @Test
    void confirmedRenewalsReplaceTheProbes() {
        long sessionId = openAndRenewSession();
        long initialCount = group.confirmationCount;

        for (int count = 0; count < 20; count++) {
            group.advanceTime(TTL_MILLIS / 5);
            assertThat(group.tryRenew(sessionId)).isTrue();
        }

        assertThat(group.confirmationCount - initialCount).isEqualTo(20);
    }

    /** Each outage leaves a gap, and a record keeps only 32 apart. */
    @Test
    void manyOutagesDoNotCount() {
        SessionTable sessions = new SessionTable();
        RenewalRecord record = new RenewalRecord(group, sessions, _ -> true);
        Session session = sessions.openSession(
                OpenSessionRequest.newBuilder().setTtlMillis(TTL_MILLIS).build(), 1, 0, 0);
        record.onSessionOpened(session);

        for (int count = 0; count < 80; count++) {
            group.nowMillis += count % 2 == 0 ? 60_000 : 10;
            record.advanceClock();
        }

        assertThat(new QuorumAges(record, List.of(record.createSummary())).getAgeMillis(session))
                .isEqualTo(400);
    }

    @Test
    void openingCountsAsARenewal() {
        openAndRenewSession();
        group.advanceTime(1000);
        long sessionId = group.openSession(TTL_MILLIS);
        group.advanceTime(500);
        changeView(0);
        assertExpiresAfter(sessionId, TTL_MILLIS - 500);
    }

    /** The backup has applied the opening before the renewal is sent, and the primary afterwards. */
    @Test
    void renewalOfASessionThatThePrimaryHasNotAppliedIsNoted() throws IOException {
        long sessionId = group.openSession(TTL_MILLIS) + 1;
        group.send(write(Command.newBuilder()
                .setOpenSession(OpenSessionRequest.newBuilder().setTtlMillis(TTL_MILLIS))));
        Runnable applyOnPrimary = group.applyNextEntryOnBackup();
        group.nowMillis += 500;
        TestCaller renewal = group.send(renewSession(sessionId));
        applyOnPrimary.run();
        group.runConfirmations();
        assertThat(renewal.getOnlyResponse().getRenewSessions().getTtlMillis(0)).isPositive();

        assertThat(RenewalSummary.parseFrom(group.backup.summarizeNotes()).getAgesMillisList())
                .containsExactly(500L, 0L);
    }

    @Test
    void installingASnapshotCountsAsARenewal() throws IOException {
        long sessionId = openAndRenewSession();
        group.advanceTime(1000);
        group.restoreBackup();
        changeView(0);
        assertExpiresAfter(sessionId, TTL_MILLIS);
    }

    @Test
    void missedNotesCountAsARenewal() {
        long sessionId = openAndRenewSession();
        group.advanceTime(1000);
        group.backup.onNotesMissed();
        group.advanceTime(500);
        changeView(0);
        assertExpiresAfter(sessionId, TTL_MILLIS - 500);
    }

    @Test
    void sessionThatASummaryOmitsStartsItsTtlAgain() {
        long sessionId = openAndRenewSession();
        group.advanceTime(2000);
        group.areSummariesWithheld = true;
        changeView(0);
        group.summaryConsumer.accept(List.of(group.backup.summarizeNotes(), new byte[0]));
        assertExpiresAfter(sessionId, TTL_MILLIS);
    }

    @Test
    void lateSummaryCountsFromItsArrivalAndOverridesNoRenewalOfTheNewView() {
        long silentId = group.openSession(TTL_MILLIS);
        long renewedId = group.openSession(TTL_MILLIS);
        group.advanceTime(2000);
        group.areSummariesWithheld = true;
        changeView(0);
        byte[] summary = group.backup.summarizeNotes();
        group.advanceTime(300);
        assertThat(group.tryRenew(renewedId)).isTrue();
        group.summaryConsumer.accept(List.of(summary));

        assertExpiresAfter(silentId, TTL_MILLIS - 2000);
        assertExpiresAfter(renewedId, 2000 - 2 * TestGroup.TICK_MILLIS);
    }

    @ParameterizedTest
    @CsvSource({"1900, 1000", "300000, 0"})
    void slowFailoverCountsAsAThirdOfTheTtlAndAnOutageNotAtAll(long gapMillis, long countedMillis) {
        long sessionId = openAndRenewSession();
        changeView(gapMillis);
        changeView(0);
        assertExpiresAfter(sessionId, TTL_MILLIS - countedMillis);
    }

    @Test
    void renewalsThatWaitedForThePreviousPrimaryGetAWholeTtl() {
        long sessionId = openAndRenewSession();
        group.mayRenewalsBeWaiting = true;
        group.advanceTime(2 * TTL_MILLIS);
        group.mayRenewalsBeWaiting = false;
        changeView(0);
        group.advanceTime(500);
        changeView(0);
        assertExpiresAfter(sessionId, TTL_MILLIS - 500);
    }

    @Test
    void briefPostponementBeforeAViewChangeAddsOnlyItsDuration() {
        long silentId = openAndRenewSession();
        long renewedId = group.openSession(TTL_MILLIS);
        group.advanceTime(1500);
        group.mayRenewalsBeWaiting = true;
        assertThat(group.tryRenew(renewedId)).isTrue();
        group.advanceTime(100);
        assertThat(group.tryRenew(renewedId)).isTrue();
        group.mayRenewalsBeWaiting = false;
        changeView(200);

        assertExpiresAfter(silentId, TTL_MILLIS - 1500);
        assertExpiresAfter(renewedId, 1500 - 2 * TestGroup.TICK_MILLIS);
    }

    @Test
    void renewalWithoutANoteBelowTheFeatureLevelIsNotShortened() {
        group = TestGroup.createActiveAtInitialLevel();
        group.supportedFeatureLevel = FeatureLevel.MIN_SUPPORTED;
        long sessionId = openAndRenewSession();
        group.supportedFeatureLevel = FeatureLevel.CURRENT;
        group.advanceTime(TestGroup.TICK_MILLIS);
        group.advanceTime(500);
        changeView(0);
        assertExpiresAfter(sessionId, TTL_MILLIS - 500);
    }

    @Test
    void renewalIsNotedOnceTheFeatureLevelIsAppended() throws IOException {
        group = TestGroup.createActiveAtInitialLevel();
        long sessionId = group.openSession(TTL_MILLIS);
        group.supportedFeatureLevel = FeatureLevel.CURRENT;
        group.runTicks(TestGroup.TICK_MILLIS, group::runConfirmations);
        group.applyNextEntryOnBackup();
        group.nowMillis += 500;
        group.send(renewSession(sessionId));
        group.runConfirmations();

        assertThat(RenewalSummary.parseFrom(group.backup.summarizeNotes()).getAgesMillisList())
                .containsExactly(0L);
    }

    @Test
    void groupBelowTheFeatureLevelExchangesNoSummaries() {
        group = TestGroup.createActiveAtInitialLevel();
        openAndRenewSession();
        assertThat(group.backup.summarizeNotes()).isEmpty();
        changeView(0);
        assertThat(group.summaryConsumer).isNull();
    }

    @Test
    void fullSummaryPrefersLateSessions() throws IOException {
        SessionTable sessions = new SessionTable();
        RenewalRecord record = new RenewalRecord(group, sessions, _ -> true);
        OpenSessionRequest.Builder request = OpenSessionRequest.newBuilder().setTtlMillis(100 * TTL_MILLIS);
        for (int count = 0; count < RenewalRecord.MAX_SUMMARY_SESSIONS; count++) {
            sessions.openSession(request.build(), 1, 0, 0);
        }
        Session late = sessions.openSession(request.setTtlMillis(TTL_MILLIS).build(), 1, 0, 0);
        for (int count = 0; count < 3; count++) {
            record.advanceClock();
            group.nowMillis += 1000;
        }
        assertThat(RenewalSummary.parseFrom(record.createSummary()).getSessionIdsList())
                .hasSize(RenewalRecord.MAX_SUMMARY_SESSIONS)
                .startsWith(late.id);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revocationWaitsForTheRestOfTheTtl(boolean changesView) {
        long ownerId = group.openSession(TTL_MILLIS);
        long successorId = group.openSession(10 * TTL_MILLIS);
        for (long sessionId : List.of(ownerId, successorId)) {
            group.execute(Command.newBuilder()
                    .setCampaign(CampaignRequest.newBuilder()
                            .setElection("leader")
                            .setSession(SessionRef.newBuilder().setSessionId(sessionId))));
        }
        group.advanceTime(1000);
        assertThat(group.tryRenew(ownerId)).isTrue();
        group.advanceTime(2000);
        group.execute(revokeSession(ownerId));
        if (changesView) {
            changeView(0);
        }

        group.advanceTime(TTL_MILLIS - 2000);
        assertThat(group.getLeader("leader").getSessionId()).isZero();
        group.advanceTime(TestGroup.TICK_MILLIS);
        assertThat(group.getLeader("leader").getSessionId()).isEqualTo(successorId);
    }
}
