package io.viewstamp.statemachine.sessions;

import static io.viewstamp.statemachine.Requests.closeSession;
import static io.viewstamp.statemachine.Requests.executeAll;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.putEphemeral;
import static io.viewstamp.statemachine.Requests.read;
import static io.viewstamp.statemachine.Requests.renewSession;
import static io.viewstamp.statemachine.Requests.revokeSession;
import static io.viewstamp.statemachine.Requests.selectRange;
import static io.viewstamp.statemachine.Requests.toBytes;
import static io.viewstamp.statemachine.Requests.toSessionRef;
import static io.viewstamp.statemachine.Requests.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.statemachine.Requests;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestGroup;
import io.viewstamp.statemachine.snapshot.NamespaceSnapshot;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionTest {
    private static final long TTL_MILLIS = 2000;

    private final TestGroup group = TestGroup.createActive();
    private final long sessionId = group.openSession(TTL_MILLIS);

    @Test
    void massExpiryProceedsInBoundedStepsWithoutFurtherTicks() {
        for (int index = 1; index < 5000; index++) {
            group.openSession(TTL_MILLIS);
        }
        group.advanceTime(TTL_MILLIS);
        group.advanceTime(TestGroup.TICK_MILLIS);
        assertThat(group.primary.getInfo().getSessionCount()).isEqualTo(5000 - 2048);
        group.runUntilIdle();
        group.runUntilIdle();
        assertThat(group.primary.getInfo().getSessionCount()).isZero();
    }

    @Test
    void renewalsWriteNoLogEntryAndExpiryDeletesOnlyTheSessionsKeys() {
        assertThat(group.getRevision()).isEqualTo(1);
        group.execute(executeAll(
                putEphemeral("a", "", sessionId), putEphemeral("b", "", sessionId), putEphemeral("c", "", sessionId)));
        group.execute(put("b", "permanent"));
        long commitNumber = group.commitNumber;
        for (int round = 0; round < 10; round++) {
            assertThat(group.tryRenew(sessionId)).isTrue();
            group.advanceTime(TTL_MILLIS);
        }
        assertThat(group.commitNumber).isEqualTo(commitNumber);
        group.advanceTime(TestGroup.TICK_MILLIS);
        assertThat(group.tryRenew(sessionId)).isFalse();
        assertThat(group.call(read(selectRange("a", "\0"))).getRange().getKeyValuesList())
                .extracting(KeyValue::getKey)
                .containsExactly(toBytes("b"));
        assertThat(group.getRevision()).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void renewalBehindAnAppendedExpiryWaitsForItsOutcome(boolean expiryCommits) {
        group.runTicks(TTL_MILLIS + 100, group::runConfirmations);
        assertThat(group.getUncommittedCount()).isEqualTo(1);
        TestCaller renewal = group.send(renewSession(sessionId));
        group.runConfirmations();
        assertThat(renewal.responses).isEmpty();
        group.changeView(expiryCommits, 0);
        assertThat(renewal.getFailureCode()).isEqualTo(FailureCode.NOT_PRIMARY);
        assertThat(group.tryRenew(sessionId)).isEqualTo(!expiryCommits);
    }

    @Test
    void renewalBehindAnAppendedRevocationFails() {
        TestCaller renewal = group.send(renewSession(sessionId));
        group.send(write(revokeSession(sessionId)));
        group.runUntilIdle();
        assertThat(renewal.getOnlyResponse().getRenewSessions().getTtlMillisList())
                .containsExactly(0L);
    }

    @Test
    void outagesDoNotCountAgainstASession() {
        group.changeView(true, 10 * TTL_MILLIS);
        group.advanceTime(TTL_MILLIS / 2);
        group.changeView(true, 10 * TTL_MILLIS);
        group.advanceTime(TTL_MILLIS / 4);
        assertThat(group.tryRenew(sessionId)).as("after view changes").isTrue();

        group.nowMillis += 10 * TTL_MILLIS;
        group.advanceTime(TTL_MILLIS / 2);
        assertThat(group.tryRenew(sessionId)).as("after a pause of the primary").isTrue();

        group.runTicks(10 * TTL_MILLIS, () -> {});
        group.advanceTime(TTL_MILLIS / 2);
        assertThat(group.tryRenew(sessionId)).as("after a loss of the quorum").isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {TTL_MILLIS / 2, TTL_MILLIS / 10})
    void deadSessionExpiresDespiteRepeatedViewChanges(long viewMillis) throws IOException {
        long liveSessionId = group.openSession(TTL_MILLIS);
        long startMillis = group.nowMillis;
        while (group.hasSession(sessionId)) {
            assertThat(group.nowMillis - startMillis).isLessThan(2 * TTL_MILLIS);
            group.advanceTime(viewMillis);
            assertThat(group.tryRenew(liveSessionId)).isTrue();
            group.restoreBackup();
            group.changeView(true, 0);
        }
    }

    @Test
    void viewChangeLogsNoRenewalOfASessionThatIsOnTime() {
        List<Long> ids = LongStream.range(0, 100)
                .mapToObj(_ -> group.openSession(TTL_MILLIS))
                .toList();
        group.execute(closeSession(sessionId));
        for (int view = 0; view < 3; view++) {
            long commitNumber = group.commitNumber;
            group.changeView(true, 0);
            for (int round = 0; round < 3; round++) {
                group.advanceTime(TTL_MILLIS / 3);
                assertThat(ids).allMatch(group::tryRenew);
            }
            assertThat(group.commitNumber - commitNumber).isEqualTo(2);
        }
    }

    @Test
    void renewalBehindAnAppendedMarkSurvivesTheNextViewChange() {
        group.changeView(true, 0);
        group.runTicks(TTL_MILLIS * 3 / 4, group::runConfirmations);
        assertThat(group.tryRenew(sessionId)).isTrue();
        group.advanceTime(TestGroup.TICK_MILLIS);
        group.changeView(true, 0);
        group.advanceTime(TTL_MILLIS - 2 * TestGroup.TICK_MILLIS);
        assertThat(group.hasSession(sessionId)).isTrue();
    }

    @Test
    void backlogPostponesExpiryForAMinuteInTotalDespiteViewChanges() {
        group.mayRenewalsBeWaiting = true;
        long startMillis = group.nowMillis;
        while (group.hasSession(sessionId) && group.nowMillis - startMillis < 200_000) {
            group.advanceTime(TTL_MILLIS);
            group.changeView(true, 0);
        }
        assertThat(group.nowMillis - startMillis).isBetween(60_000 + TTL_MILLIS, (60_000 + 2 * TTL_MILLIS) * 5 / 4);
    }

    @Test
    void expiryIsRetriedWhileTheLogIsFull() {
        group.isLogFull = true;
        group.changeView(true, 0);
        group.advanceTime(2 * TTL_MILLIS);
        assertThat(group.hasSession(sessionId)).isTrue();
        group.isLogFull = false;
        group.advanceTime(TestGroup.TICK_MILLIS);
        assertThat(group.hasSession(sessionId)).isFalse();
    }

    @Test
    void generationDistinguishesSessionsWithOneId() {
        Command.Builder open = Command.newBuilder()
                .setOpenSession(
                        OpenSessionRequest.newBuilder().setTtlMillis(TTL_MILLIS).setSessionId(-5));
        SessionRef first = toSessionRef(-5).toBuilder()
                .setGeneration(group.execute(open).getSession().getGeneration())
                .build();
        assertThat(group.getFailureCode(open)).isEqualTo(FailureCode.ALREADY_EXISTS);
        group.execute(closeSession(-5));
        group.execute(open);
        Request.Builder renewal = Request.newBuilder()
                .setRenewSessions(
                        RenewSessionsRequest.newBuilder().addSessions(first).addSessions(toSessionRef(-5)));
        assertThat(group.call(renewal).getRenewSessions().getTtlMillisList()).containsExactly(0L, TTL_MILLIS);
    }

    @Test
    void counterAssignsNoIdThatAClientHasChosen() {
        for (long chosenId : new long[] {sessionId + 1, sessionId + 3, Long.MAX_VALUE}) {
            group.execute(Command.newBuilder()
                    .setOpenSession(OpenSessionRequest.newBuilder()
                            .setTtlMillis(TTL_MILLIS)
                            .setSessionId(chosenId)));
            group.execute(closeSession(chosenId));
        }

        assertThat(group.openSession(TTL_MILLIS)).isEqualTo(sessionId + 4);
        assertThat(group.tryRenew(sessionId + 1)).isFalse();
    }

    private record Renewal(long sessionId, long sendMillis, TestCaller caller) {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void noSessionEndsBeforeTheDeadlineOfAnAcknowledgedRenewal(long seed) {
        Random random = new Random(seed);
        Map<Long, Long> deadlinesMillis = new TreeMap<>();
        List<Renewal> renewals = new ArrayList<>();
        int expiredCount = 0;
        for (int step = 0; step < 20_000; step++) {
            int choice = random.nextInt(100);
            if (deadlinesMillis.size() < 4) {
                group.isLogFull = false;
                deadlinesMillis.put(group.openSession(500), group.nowMillis + 500);
            } else if (choice < 10) {
                long id = new ArrayList<>(deadlinesMillis.keySet()).get(random.nextInt(4));
                renewals.add(new Renewal(id, group.nowMillis, group.send(renewSession(id))));
            } else if (choice < 13) {
                group.changeView(random.nextBoolean(), random.nextBoolean() ? 0 : random.nextInt(100));
            } else if (choice < 18) {
                group.isLogFull = random.nextInt(4) == 0;
            } else if (choice < 40) {
                group.runConfirmations();
            } else if (choice < 55) {
                group.commitEntries();
            } else {
                group.runTicks(random.nextInt(40), () -> {});
            }
            for (Renewal renewal : renewals) {
                if (renewal.caller().responses.stream()
                        .anyMatch(response ->
                                response.getRenewSessions().getTtlMillisList().contains(500L))) {
                    deadlinesMillis.merge(renewal.sessionId(), renewal.sendMillis() + 500, Math::max);
                }
            }
            renewals.removeIf(renewal -> !renewal.caller().responses.isEmpty());
            Set<Long> endedIds = new TreeSet<>(deadlinesMillis.keySet());
            endedIds.removeAll(listCommittedSessions());
            for (long id : endedIds) {
                assertThat(group.nowMillis).isGreaterThanOrEqualTo(deadlinesMillis.remove(id));
                expiredCount++;
            }
        }
        assertThat(expiredCount).isGreaterThan(100);
    }

    /** Reads the state without committing an entry or running a confirmation. */
    private List<Long> listCommittedSessions() {
        try {
            byte[] snapshot = TestGroup.serializeSnapshot(group.backup.takeSnapshot());
            return NamespaceSnapshot.readState(new ByteArrayInputStream(snapshot)).sessions.getSessions().stream()
                    .map(session -> session.id)
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Test
    void grantStreamOnALaggingBackupWaitsForItsSession() {
        group.send(write(Command.newBuilder()
                .setOpenSession(OpenSessionRequest.newBuilder().setTtlMillis(TTL_MILLIS))));
        TestCaller grants = new TestCaller();
        group.backup.handle(
                Requests.watchGrants(sessionId + 1).setId(TestGroup.REQUEST_ID).build(), grants);
        group.commitEntries();
        group.runConfirmations();
        assertThat(grants.getOnlyResponse().hasWatchGrants()).isTrue();
    }
}
