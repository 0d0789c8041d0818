package io.viewstamp.testkit.checker;

import static io.viewstamp.testkit.checker.ViolationKind.CLIENT_ORDER;
import static io.viewstamp.testkit.checker.ViolationKind.CURRENT_TOKEN_REJECTED;
import static io.viewstamp.testkit.checker.ViolationKind.DUPLICATED_WRITE;
import static io.viewstamp.testkit.checker.ViolationKind.DUPLICATE_REVISION;
import static io.viewstamp.testkit.checker.ViolationKind.LEADERSHIP_OVERLAP;
import static io.viewstamp.testkit.checker.ViolationKind.REAL_TIME_ORDER;
import static io.viewstamp.testkit.checker.ViolationKind.REJECTED_WRITE_APPLIED;
import static io.viewstamp.testkit.checker.ViolationKind.STALE_TOKEN;
import static io.viewstamp.testkit.checker.ViolationKind.TOKEN_ORDER;
import static io.viewstamp.testkit.checker.ViolationKind.UNKNOWN_VALUE;
import static io.viewstamp.testkit.checker.ViolationKind.WATCH_GAP;
import static io.viewstamp.testkit.checker.ViolationKind.WATCH_ORDER;
import static io.viewstamp.testkit.checker.ViolationKind.WATCH_UNEXPECTED_EVENT;
import static io.viewstamp.testkit.checker.ViolationKind.WRONG_READ;
import static io.viewstamp.testkit.checker.ViolationKind.WRONG_WRITE_RESULT;
import static io.viewstamp.testkit.history.Call.compareAndSet;
import static io.viewstamp.testkit.history.Call.delete;
import static io.viewstamp.testkit.history.Call.get;
import static io.viewstamp.testkit.history.Call.put;
import static io.viewstamp.testkit.history.Result.atRevision;
import static io.viewstamp.testkit.history.Result.found;
import static io.viewstamp.testkit.history.Result.written;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.testkit.history.Call;
import io.viewstamp.testkit.history.MemoryHistory;
import io.viewstamp.testkit.history.Result;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HistoryCheckerTest {
    private final MemoryHistory history = new MemoryHistory();
    private long nowNanos;

    @Test
    void rejectsStaleReadOfAnotherKey() {
        addOk(put("a", "1"), written(2));
        addOk(put("b", "2"), written(3));
        addOk(get("a"), found(2, "1", 2));
        assertViolations(REAL_TIME_ORDER);
        assertThat(HistoryChecker.checkHistory(history).toString()).contains("\"key\":\"b\"", "\"operation\":\"get\"");
    }

    @Test
    void acceptsOldReadThatOverlapsTheWrite() {
        MemoryHistory.Invocation read = invoke("reader", get("a"));
        addOk(put("a", "1"), written(2));
        read.recordOk(atRevision(1), ++nowNanos);
        assertViolations();
    }

    @Test
    void rejectsReadsThatGoBackDuringAnUnknownWrite() {
        addUnknown(put("a", "1"));
        addOk(get("a"), found(2, "1", 2));
        addOk(get("a"), atRevision(1));
        assertViolations(REAL_TIME_ORDER);
    }

    @Test
    void rejectsReadOfAWriteInvokedLater() {
        addOk(get("a"), found(2, "1", 2));
        addUnknown(put("a", "1"));
        assertViolations(REAL_TIME_ORDER);
    }

    @Test
    void rejectsLostWrite() {
        addOk(put("a", "1"), written(2));
        addOk(put("a", "2"), written(3));
        addOk(get("a"), found(3, "1", 2));
        assertViolations(WRONG_READ);
    }

    @Test
    void rejectsLostKeyDespiteUnknownPut() {
        addOk(put("a", "1"), written(2));
        addUnknown(put("a", "2"));
        addOk(get("a"), atRevision(3));
        assertViolations(WRONG_READ);
    }

    @Test
    void rejectsTwoWritesAtOneRevision() {
        MemoryHistory.Invocation other = invoke("other", put("b", "2"));
        addOk(put("a", "1"), written(2));
        other.recordOk(written(2), ++nowNanos);
        assertViolations(DUPLICATE_REVISION);
    }

    @Test
    void rejectsAcknowledgedWriteAppliedTwice() {
        addOk(put("a", "1"), written(2));
        addOk(get("a"), found(3, "1", 3));
        assertViolations(DUPLICATED_WRITE);
    }

    @Test
    void acceptsUnknownWriteOnceOnly() {
        addUnknown(put("a", "1"));
        addUnknown(put("a", "never applied"));
        addOk(get("a"), atRevision(1));
        addOk(get("a"), found(2, "1", 2));
        assertViolations();
        addOk(get("a"), found(3, "1", 3));
        assertViolations(DUPLICATED_WRITE);
    }

    @Test
    void rejectsFailedWriteThatAppears() {
        invoke("client", put("a", "1")).recordFailure("UNAVAILABLE", ++nowNanos);
        addOk(get("a"), found(2, "1", 2));
        assertViolations(REJECTED_WRITE_APPLIED);
    }

    @Test
    void rejectsValueThatNobodyWrote() {
        addOk(put("a", "1"), written(2));
        addOk(get("a"), found(2, "other", 2));
        assertViolations(UNKNOWN_VALUE);
    }

    @Test
    void rejectsCompareAndSetThatSucceedsOnAnOldRevision() {
        addOk(put("a", "1"), written(2));
        addOk(compareAndSet("a", "2", 2), written(3));
        assertViolations();
        addOk(compareAndSet("a", "3", 2), written(4));
        assertViolations(WRONG_WRITE_RESULT);
    }

    @Test
    void rejectsCompareAndSetThatFailsOnTheCurrentRevision() {
        addOk(put("a", "1"), written(2));
        addOk(compareAndSet("a", "2", 2), atRevision(2));
        assertViolations(WRONG_WRITE_RESULT);
    }

    @Test
    void rejectsOldValueAfterAComparisonShowedItReplaced() {
        addOk(put("a", "1"), written(2));
        addUnknown(put("a", "2"));
        addOk(compareAndSet("a", "3", 2), atRevision(3));
        assertViolations();
        addOk(get("a"), found(4, "1", 2));
        assertViolations(WRONG_READ);
    }

    @Test
    void rejectsUnknownCompareAndSetAppliedWithAFalseCondition() {
        addOk(put("a", "1"), written(2));
        addUnknown(compareAndSet("a", "2", 0));
        addOk(get("a"), found(3, "2", 3));
        assertViolations(WRONG_WRITE_RESULT);
    }

    @Test
    void rejectsDeleteOfAnAbsentKey() {
        addOk(delete("a"), written(2));
        assertViolations(WRONG_WRITE_RESULT);
    }

    @Test
    void acceptsUnknownDeleteOnceOnly() {
        addOk(put("a", "1"), written(2));
        addUnknown(delete("a"));
        addOk(get("a"), atRevision(3));
        addOk(delete("a"), atRevision(3));
        assertViolations();
        addOk(put("a", "2"), written(4));
        addOk(get("a"), atRevision(5));
        assertViolations(WRONG_READ);
    }

    @Test
    void rejectsReorderedPipeline() {
        MemoryHistory.Invocation first = invoke("client", put("a", "1"));
        addOk(put("b", "2"), written(2));
        first.recordOk(written(3), ++nowNanos);
        assertViolations(CLIENT_ORDER);
    }

    @Test
    void rejectsFencedWriteAfterALaterGrant() {
        addLeadership("first", 2);
        addOk(put("a", "1").withFence("e", 2), written(3));
        addLeadership("second", 4);
        assertViolations();
        addOk(put("a", "2").withFence("e", 2), written(5));
        assertViolations(STALE_TOKEN);
    }

    @Test
    void rejectsFencedWriteAfterResignation() {
        addOk(Call.resign("e", 2), atRevision(3));
        addOk(put("a", "1").withFence("e", 2), written(4));
        assertViolations(STALE_TOKEN);
    }

    @Test
    void rejectsLeaderQueryThatReturnsAnEndedGrant() {
        addLeadership("first", 2);
        addOk(Call.getLeader("e"), Result.leader(3, 0));
        addOk(Call.getLeader("e"), Result.leader(4, 2));
        assertViolations(STALE_TOKEN);
    }

    @Test
    void rejectsFencingOfTheCurrentToken() {
        addLeadership("client", 2);
        invoke("client", put("a", "1").withFence("e", 2)).recordFailure(Result.FENCED, ++nowNanos);
        assertViolations();
        addOk(put("a", "2").withFence("e", 2), written(3));
        assertViolations(CURRENT_TOKEN_REJECTED);
    }

    @Test
    void rejectsOverlapBeyondTheClockUncertainty() {
        history.recordLeadership("first", "ns", "e", 2, 0, 100);
        history.recordLeadership("second", "ns", "e", 3, 90, 200);
        history.recordLeadership("third", "ns", "other", 3, 90, 200);
        assertViolations(LEADERSHIP_OVERLAP);
        assertThat(HistoryChecker.checkHistory(history, Duration.ofNanos(10)).isValid())
                .isTrue();
    }

    @Test
    void rejectsOneTokenForTwoClients() {
        addLeadership("first", 2);
        addLeadership("second", 2);
        assertViolations(TOKEN_ORDER);
    }

    @Test
    void acceptsEmptyNamespaceButNotALowerTokenAfterRecreation() {
        addOk(put("a", "1"), written(2));
        addLeadership("first", 9);
        addOk(Call.recreateNamespace(), atRevision(10));
        addOk(get("a"), atRevision(10));
        assertViolations();
        addLeadership("second", 3);
        assertViolations(TOKEN_ORDER);
    }

    @Test
    void rejectsWatchGap() {
        startWatchAndWrite();
        addEvent("p/b", "2", 3);
        assertViolations(WATCH_GAP);
    }

    @Test
    void rejectsWatchProgressPastAMissingEvent() {
        startWatchAndWrite();
        addEvent("p/a", "1", 2);
        assertViolations();
        addOk(Call.watchProgress(1), atRevision(4));
        assertViolations(WATCH_GAP);
    }

    @Test
    void rejectsRepeatedWatchEvent() {
        startWatchAndWrite();
        addEvent("p/a", "1", 2);
        addEvent("p/a", "1", 2);
        assertViolations(WATCH_ORDER);
    }

    @Test
    void rejectsReorderedWatchEvents() {
        startWatchAndWrite();
        addEvent("p/b", "2", 3);
        addEvent("p/a", "1", 2);
        assertViolations(WATCH_ORDER);
    }

    @Test
    void rejectsWatchEventOutsideThePrefixOrWithoutAWrite() {
        startWatchAndWrite();
        addEvent("p/a", "1", 2);
        addEvent("p/b", "2", 3);
        addEvent("q", "3", 4);
        addEvent("p/a", null, 5);
        assertViolations(WATCH_UNEXPECTED_EVENT, UNKNOWN_VALUE);
    }

    private void startWatchAndWrite() {
        addOk(Call.watch(1, "p/"), atRevision(1));
        addOk(put("p/a", "1"), written(2));
        addOk(put("p/b", "2"), written(3));
        addOk(put("q", "3"), written(4));
    }

    private void addEvent(String key, String value, long revision) {
        addOk(Call.watchEvent(1, key), Result.event(revision, value));
    }

    private void addLeadership(String client, long token) {
        history.recordLeadership(client, "ns", "e", token, nowNanos + 1, nowNanos + 2);
        nowNanos += 2;
    }

    private MemoryHistory.Invocation invoke(String client, Call call) {
        return history.invoke(client, "ns", call, ++nowNanos);
    }

    private void addOk(Call call, Result result) {
        invoke("client", call).recordOk(result, ++nowNanos);
    }

    private void addUnknown(Call call) {
        invoke("timed out at " + nowNanos, call).recordUnknown("TIMEOUT", ++nowNanos);
    }

    private void assertViolations(ViolationKind... expectedKinds) {
        CheckResult result = HistoryChecker.checkHistory(history);
        assertThat(result.violations().stream().map(Violation::kind))
                .as(result.toString())
                .containsExactlyInAnyOrder(expectedKinds);
        assertThat(result.violations())
                .allSatisfy(violation -> assertThat(violation.operations()).isNotEmpty());
    }
}
