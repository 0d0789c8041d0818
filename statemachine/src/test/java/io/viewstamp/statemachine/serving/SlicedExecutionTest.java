package io.viewstamp.statemachine.serving;

import static io.viewstamp.statemachine.Requests.closeSession;
import static io.viewstamp.statemachine.Requests.compact;
import static io.viewstamp.statemachine.Requests.delete;
import static io.viewstamp.statemachine.Requests.executeAll;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.putEphemeral;
import static io.viewstamp.statemachine.Requests.read;
import static io.viewstamp.statemachine.Requests.renewSession;
import static io.viewstamp.statemachine.Requests.revokeSession;
import static io.viewstamp.statemachine.Requests.selectRange;
import static io.viewstamp.statemachine.Requests.toBytes;
import static io.viewstamp.statemachine.Requests.watch;
import static io.viewstamp.statemachine.Requests.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.GetSessionRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.WatchResponse;
import io.viewstamp.statemachine.HistoryLimits;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlicedExecutionTest {
    private static final List<String> KEYS =
            IntStream.range(10_000, 15_000).mapToObj(index -> "k" + index).toList();

    private final TestGroup group =
            TestGroup.createActive(new NamespaceOptions(16 << 20, 300_000, 10, 10_000, 1 << 20, 100), 0);
    private final long ownerId = group.openSession(1000);
    private final long otherSessionId = group.openSession(60_000);

    @BeforeEach
    void createKeys() {
        KEYS.forEach(key -> group.execute(putEphemeral(key, "", ownerId)));
    }

    private TxnRequest.Builder createScanningTxn() {
        return TxnRequest.newBuilder()
                .addCompares(Compare.newBuilder()
                        .setKey(toBytes("k"))
                        .setRangeEnd(toBytes("l"))
                        .setSessionId(ownerId))
                .addSuccess(
                        TxnOperation.newBuilder().setRange(selectRange("k", "l").setWithCount(true)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"delete", "close", "revoke", "expire", "rollback", "compare"})
    void renewalPassesALongEntryWhileReadsAndWritesWait(String kind) throws IOException {
        switch (kind) {
            case "delete" -> group.send(write(delete("k", "l")));
            case "close" -> group.send(write(closeSession(ownerId)));
            case "revoke" -> group.send(write(revokeSession(ownerId)));
            case "expire" -> group.runTicks(1100, group::runConfirmations);
            case "rollback" -> group.send(write(executeAll(delete("k", "l"), putEphemeral("a", "", 99))));
            default -> group.send(write(Command.newBuilder().setTxn(createScanningTxn())));
        }
        TestCaller writer = group.send(write(put("k", "")));
        group.applyEntries();
        TestCaller reader = group.send(read(selectRange("k", "l").setCountOnly(true)));
        TestCaller renewer = group.send(renewSession(otherSessionId));
        group.runConfirmations();

        assertThat(renewer.getOnlyResponse().getRenewSessions().getTtlMillis(0)).isPositive();
        assertThat(writer.responses).isEmpty();
        assertThat(reader.responses).isEmpty();
        group.runUntilIdle();
        assertThat(writer.getOnlyResponse().hasWrite()).isTrue();
        assertThat(reader.getOnlyResponse().getRange().getCount())
                .isEqualTo(kind.equals("rollback") || kind.equals("compare") ? KEYS.size() + 1 : 1);
        group.restoreBackup();
    }

    @Test
    void renewalOfARevokedSessionWaitsForTheRevocation() {
        group.send(write(revokeSession(ownerId)));
        group.applyEntries();
        assertThat(group.tryRenew(ownerId)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"page", "sorted", "filtered", "past", "txn", "session"})
    void writePassesALongReadWithoutChangingItsResult(String kind) {
        RangeRequest.Builder range = selectRange("k", "l").setWithCount(true);
        Request.Builder request = switch (kind) {
            case "page" -> read(range);
            case "sorted" ->
                read(range.setSortTarget(RangeRequest.SortTarget.MOD_REVISION)
                        .setDescending(true)
                        .setLimit(3));
            case "filtered" -> read(range.setMinModRevision(group.getRevision() - 3));
            case "past" -> read(range.setRevision(4000));
            case "txn" -> Request.newBuilder().setReadTxn(createScanningTxn());
            default ->
                Request.newBuilder()
                        .setGetSession(GetSessionRequest.newBuilder()
                                .setSessionId(ownerId)
                                .setWithKeys(true));
        };
        Response expected = group.call(request);
        assertThat(expected.hasFailure()).isFalse();
        assertThat(expected.getGetSession().getKeysCount()).isEqualTo(kind.equals("session") ? KEYS.size() : 0);
        TestCaller reader = group.send(request);
        group.runConfirmations();
        TestCaller writer = group.send(write(executeAll(
                putEphemeral("k14999", "", ownerId), delete("k14998", ""), delete("k13900", ""), put("k9", ""))));
        group.applyEntries();

        assertThat(writer.getOnlyResponse().hasWrite()).isTrue();
        assertThat(reader.responses).isEmpty();
        group.runUntilIdle();
        assertThat(reader.getOnlyResponse()).isEqualTo(expected);
    }

    @Test
    void sortedPageIsCutAtTheResponseLimit() {
        for (int index = 0; index < 20; index++) {
            group.execute(put("a" + index, "v".repeat(300_000)));
        }
        RangeRequest.Builder request = selectRange("a", "b")
                .setSortTarget(RangeRequest.SortTarget.MOD_REVISION)
                .setDescending(true);
        RangeResponse page = group.call(read(request)).getRange();

        assertThat(page.getKeyValuesList())
                .map(entry -> entry.getKey().toStringUtf8())
                .containsExactly("a19", "a18", "a17");
        assertThat(page.getMore()).isTrue();
        assertThat(group.getFailureCode(read(request.setRequireComplete(true)))).isEqualTo(FailureCode.LIMIT_EXCEEDED);
    }

    @Test
    void explicitCompactionFailsAStartedReadOfThatHistory() {
        TestCaller reader = group.send(read(selectRange("k", "l").setRevision(4000)));
        group.runConfirmations();
        group.execute(compact(4500));
        assertThat(reader.getFailureCode()).isEqualTo(FailureCode.COMPACTED);
    }

    @Test
    void newPrimaryFinishesALongEntryBeforeItServes() throws IOException {
        group.restoreBackup();
        group.send(write(revokeSession(ownerId)));
        group.applyEntries();
        group.swapPrimary();
        assertThat(group.send(renewSession(ownerId)).getFailureCode()).isEqualTo(FailureCode.OVERLOADED);
        group.runUntilIdle();
        assertThat(group.tryRenew(ownerId)).isFalse();
        assertThat(group.tryRenew(otherSessionId)).isTrue();
        group.restoreBackup();
    }

    @Test
    void largeRevisionReachesEachWatchInTheFormThatItAccepts() {
        Request.Builder request = watch("k", "l", 0);
        TestCaller whole = group.openStream(request);
        TestCaller unaffected = group.openStream(watch("a", "", 0));
        request.getWatchBuilder().setAcceptFragments(true);
        TestCaller fragmented = group.openStream(request);
        group.call(write(executeAll(delete("k", "l"), putEphemeral("a", "", 99))));
        group.execute(delete("k", "l"));

        assertThat(whole.responses).hasSize(2);
        assertThat(whole.getEvents())
                .map(event -> event.getKeyValue().getKey().toStringUtf8())
                .isEqualTo(KEYS);
        assertThat(fragmented.getEvents()).isEqualTo(whole.getEvents());
        assertThat(fragmented.responses)
                .allMatch(response -> response.getWatch().getEventsCount() <= 200);
        assertThat(unaffected.responses).hasSize(1);
    }

    @Test
    void watchResumesWithinARevisionOnAnotherReplica() throws IOException {
        long revision = group.execute(delete("k", "l")).getRevision();
        Request.Builder request = watch("k", "l", revision);
        List<Event> events = new ArrayList<>();
        while (request.getWatch().getStartRevision() == revision) {
            TestCaller caller = new TestCaller();
            caller.responseLimit = 6;
            request.getWatchBuilder().setAcceptFragments(true);
            group.send(request, caller);
            group.runUntilIdle();
            events.addAll(caller.getEvents());
            assertThat(events.size()).isLessThanOrEqualTo(KEYS.size());
            WatchResponse last = caller.responses.getLast().getWatch();
            request.getWatchBuilder()
                    .setStartRevision(last.getCompleteRevision() + 1)
                    .setStartChangeIndex(last.getNextChangeIndex());
            group.restoreBackup();
            group.changeView(true, 0);
        }
        assertThat(events)
                .map(event -> event.getKeyValue().getKey().toStringUtf8())
                .isEqualTo(KEYS);
    }

    @Test
    void wholeRevisionsStayWithinTheMemoryOfTheNode() {
        group.historyLimits = new HistoryLimits(0, 0, 10_000_000);
        for (int index = 10; index < 40; index++) {
            group.execute(put("a" + index, "v".repeat(800_000)));
        }
        List<TestCaller> callers = new ArrayList<>();
        for (String rangeEnd : List.of("a2", "a2", "a2")) {
            Request.Builder request = watch("a", rangeEnd, 0);
            request.getWatchBuilder().setWithPrevious(true);
            callers.add(group.openStream(request));
        }
        Request.Builder tooLarge =
                watch("a", "b", group.execute(delete("a", "b")).getRevision());
        tooLarge.getWatchBuilder().setWithPrevious(true);

        assertThat(callers).anyMatch(caller -> caller.getEvents().size() == 10);
        assertThat(callers).anyMatch(caller -> caller.getFailureCode() == FailureCode.OVERLOADED);
        assertThat(group.openStream(tooLarge).getFailureCode()).isEqualTo(FailureCode.LIMIT_EXCEEDED);
    }
}
