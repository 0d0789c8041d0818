package io.viewstamp.statemachine.keys;

import static io.viewstamp.statemachine.Requests.compact;
import static io.viewstamp.statemachine.Requests.delete;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.read;
import static io.viewstamp.statemachine.Requests.selectRange;
import static io.viewstamp.statemachine.Requests.toBytes;
import static io.viewstamp.statemachine.Requests.watch;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.NamespaceConfiguration;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.statemachine.HistoryLimits;
import io.viewstamp.statemachine.HistoryPins;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryRetentionTest {
    private static final int KEY_COUNT = 100;
    private static final long MAX_HISTORY_BYTES = 16_000;
    /** The pin timeout after a watch's last response, one round of progress reports, and the rounding of the expiry. */
    private static final long WATCH_PIN_MILLIS = 31_500;

    private final TestGroup group =
            TestGroup.createActive(new NamespaceOptions(MAX_HISTORY_BYTES, 300_000, 10, 10_000, 10_000), 0);

    @BeforeEach
    void createKeys() {
        overwriteKeys(100);
    }

    /** Adds six times the history that is kept without a pin, and then waits for {@code delayMillis}. */
    private void overwriteKeys(long delayMillis) {
        for (int index = 0; index < KEY_COUNT; index++) {
            group.execute(put("k%03d".formatted(index), "v".repeat(1000)));
        }
        group.advanceTime(delayMillis);
    }

    /** Reads a page, and changes {@code request} into that for the next one. */
    private RangeResponse readPage(RangeRequest.Builder request) {
        RangeResponse page = group.call(read(request)).getRange();
        assertThat(page.getKeyValuesList()).isNotEmpty();
        ByteString lastKey = page.getKeyValuesList().getLast().getKey();
        if (request.getRevision() == 0) {
            request.setRevision(page.getRevision());
        }
        if (request.getDescending()) {
            request.setRangeEnd(lastKey);
        } else {
            request.setKey(lastKey.concat(toBytes("\0")));
        }
        return page;
    }

    private RangeRequest.Builder startListing() {
        RangeRequest.Builder request = selectRange("k", "l");
        readPage(request);
        return request;
    }

    private void assertHistoryIsUnpinnedAfter(long delayMillis) {
        group.advanceTime(delayMillis);
        assertThat(group.primary.getHistoryBytes()).isLessThanOrEqualTo(MAX_HISTORY_BYTES);
    }

    /** A response that was sent may still be lost, so the history must stay until the client would have resumed. */
    private void assertHistoryIsUnpinnedAtTheWatchTimeout() {
        group.advanceTime(WATCH_PIN_MILLIS - 2000);
        assertThat(group.primary.getHistoryBytes()).isGreaterThan(MAX_HISTORY_BYTES);
        assertHistoryIsUnpinnedAfter(2000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void listingOutlastsTheSizeAndTheAgeOfTheHistoryAndThenReleasesIt(boolean descending) {
        RangeRequest.Builder request = selectRange("k", "l").setLimit(5).setDescending(descending);
        for (int pageIndex = 0; pageIndex < KEY_COUNT / 5; pageIndex++) {
            overwriteKeys(25_000);
            assertThat(readPage(request).getKeyValuesList()).hasSize(5).allMatch(entry -> entry.getVersion() == 2);
        }
        assertHistoryIsUnpinnedAfter(6000);
    }

    @Test
    void listingAtAChosenRevisionKeepsItForTheMaximumAge() {
        RangeRequest.Builder request =
                selectRange("k", "k001").setRevision(group.primary.getInfo().getRevision());
        assertThat(readPage(request.clone().setPinRevision(true)).getMore()).isFalse();
        overwriteKeys(290_000);
        assertThat(readPage(request).getKeyValues(0).getVersion()).isEqualTo(1);
        assertHistoryIsUnpinnedAfter(20_000);
    }

    private void configureHistory(long historyMillis) {
        group.execute(Command.newBuilder()
                .setConfigure(NamespaceConfiguration.newBuilder().setHistoryMillis(historyMillis)));
    }

    @Test
    void configuredHistoryOutlastsTheDefaultSizeAndAgeAndThenExpires() {
        configureHistory(3_600_000);
        RangeRequest.Builder request =
                selectRange("k", "k001").setRevision(group.primary.getInfo().getRevision());
        overwriteKeys(3_590_000);
        assertThat(readPage(request).getKeyValues(0).getVersion()).isEqualTo(1);
        assertHistoryIsUnpinnedAfter(150_000);
    }

    @Test
    void configuredHistoryEndsWithItsSetting() {
        configureHistory(3_600_000);
        overwriteKeys(60_000);
        assertThat(group.primary.getHistoryBytes()).isGreaterThan(MAX_HISTORY_BYTES);
        configureHistory(0);
        assertHistoryIsUnpinnedAfter(1000);
    }

    @Test
    void compactionFailsOnlyBehindThatOfAClient() {
        overwriteKeys(6000);
        long revision = group.primary.getInfo().getCompactRevision() - 10;

        group.execute(compact(revision));

        assertThat(group.primary.getInfo().getCompactRevision()).isEqualTo(revision + 10);
        assertThat(group.getFailureCode(compact(revision))).isEqualTo(FailureCode.COMPACTED);
        assertThat(group.getFailureCode(compact(revision - 1))).isEqualTo(FailureCode.COMPACTED);
        group.execute(compact(revision + 10));
    }

    @Test
    void stalledListingLosesItsPin() {
        RangeRequest.Builder request = startListing();
        overwriteKeys(31_000);
        assertThat(group.getFailureCode(read(request))).isEqualTo(FailureCode.COMPACTED);
    }

    @Test
    void finishedListingLeavesThePinOfAnEqualOne() {
        RangeRequest.Builder slow = startListing();
        RangeRequest.Builder fast = startListing();
        while (readPage(fast).getMore()) {
            overwriteKeys(20);
        }
        group.advanceTime(20_000);
        readPage(slow);
    }

    @Test
    void listOutlastsTheLimitOfTheNodeWhileTheSameKeysChange() {
        group.historyLimits = new HistoryLimits(MAX_HISTORY_BYTES, MAX_HISTORY_BYTES, 200_000);
        RangeRequest.Builder request = startListing();
        RangeResponse expected = group.call(read(request)).getRange();
        for (int round = 0; round < 10; round++) {
            overwriteKeys(100);
        }

        assertThat(group.primary.getInfo().getCompactRevision()).isGreaterThan(request.getRevision());
        assertThat(group.call(read(request)).getRange().getKeyValuesList()).isEqualTo(expected.getKeyValuesList());
    }

    @Test
    void pinEndsAtTheLimitOfTheNode() {
        group.historyLimits = new HistoryLimits(MAX_HISTORY_BYTES, MAX_HISTORY_BYTES, 200_000);
        RangeRequest.Builder request = startListing();
        overwriteKeys(100);
        assertThat(group.primary.getHistoryBytes()).isGreaterThan(100_000);
        for (int index = 0; index < 2000; index++) {
            group.execute(put("new" + index, ""));
        }
        overwriteKeys(200);
        assertThat(group.getFailureCode(read(request))).isEqualTo(FailureCode.COMPACTED);
        assertHistoryIsUnpinnedAfter(0);
    }

    @Test
    void listingContinuesAfterAViewChange() {
        RangeRequest.Builder request = startListing();
        overwriteKeys(100);
        group.changeView(true, 0);
        overwriteKeys(25_000);
        readPage(request);
    }

    @Test
    void pinOfAnotherMemberLastsUntilItsTimeoutOrItsNextReport() {
        HistoryPins pins = group.primary.getHistoryPins();
        long revision = group.getRevision();
        pins.setMemberPin("n2", revision, 3000);
        overwriteKeys(2900);
        assertThat(group.primary.getInfo().getCompactRevision()).isLessThanOrEqualTo(revision);
        assertHistoryIsUnpinnedAfter(200);

        pins.setMemberPin("n2", group.getRevision(), 3000);
        overwriteKeys(100);
        pins.setMemberPin("n2", HistoryPins.NO_REVISION, 3000);
        assertHistoryIsUnpinnedAfter(100);
    }

    @Test
    void slowWatchReceivesEveryEvent() {
        TestCaller caller = group.openStream(watch("k", "l", 0));
        caller.responseLimit = 1;
        overwriteKeys(100);
        for (int round = 0; round < 20; round++) {
            group.advanceTime(25_000);
            caller.responseLimit++;
            group.primary.onCallerWritable(caller);
        }
        assertThat(caller.getEvents()).hasSize(KEY_COUNT);
        group.primary.onCallerClosed(caller);
        assertHistoryIsUnpinnedAfter(0);
    }

    @Test
    void stalledWatchLosesItsPin() {
        TestCaller caller = group.openStream(watch("k", "l", 0));
        caller.responseLimit = 1;
        overwriteKeys(20_000);
        overwriteKeys(0);
        assertHistoryIsUnpinnedAfter(11_000);
    }

    @Test
    void watchThatItsClientSuspendsResumesBeforeTheEventsInFlight() {
        TestCaller caller = group.openStream(watch("k", "l", 0));
        overwriteKeys(100);
        long resumeRevision = group.getRevision() - 4;
        group.send(Request.newBuilder().setCancelStream(Empty.getDefaultInstance()), caller);
        overwriteKeys(20_000);

        caller.responses.clear();
        group.send(watch("k", "l", resumeRevision), caller);
        group.runUntilIdle();
        assertThat(caller.getEvents()).hasSize(5 + KEY_COUNT);
        assertHistoryIsUnpinnedAtTheWatchTimeout();
    }

    @Test
    void deletionThatIsTheLastRevisionFreesAFullNode() throws IOException {
        group.historyLimits = new HistoryLimits(1000, 1000, 1000);
        long revision = group.execute(delete("k", "l")).getRevision();
        assertHistoryIsUnpinnedAfter(8000);
        group.advanceTime(60_000);
        assertThat(group.getRevision()).isEqualTo(revision + 1);
        group.restoreBackup();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionAboveTheLimitOutlastsTheWritesThatFollowIt(boolean isPinnedOnSmallNode) {
        if (isPinnedOnSmallNode) {
            group.historyLimits = new HistoryLimits(MAX_HISTORY_BYTES, MAX_HISTORY_BYTES, 80_000);
            startListing();
        }
        long revision = group.execute(delete("k", "l")).getRevision();
        for (int index = 0; index < (isPinnedOnSmallNode ? 25 : 8); index++) {
            group.execute(put("other", "v".repeat(1000)));
            group.advanceTime(100);
        }
        assertThat(group.openStream(watch("k", "l", revision)).getEvents()).hasSize(KEY_COUNT);
    }

    @Test
    void deletionOfAllKeysIsReleasedIfNobodyWatches() {
        long revision = group.execute(delete("k", "l")).getRevision();
        group.execute(put("other", ""));
        group.advanceTime(25_000);

        assertThat(group.primary.getInfo().getCompactRevision()).isLessThanOrEqualTo(revision);
        assertHistoryIsUnpinnedAfter(10_000);
    }

    @Test
    void deletionOfAllKeysStaysWatchableWithoutAPin() {
        long revision = group.execute(delete("k", "l")).getRevision();
        group.execute(put("other", ""));
        group.advanceTime(25_000);
        assertThat(group.openStream(watch("k", "l", revision)).getEvents()).hasSize(KEY_COUNT);
        assertHistoryIsUnpinnedAfter(WATCH_PIN_MILLIS);
    }

    @Test
    void pinOfABackupDoesNotChangeItsExecution() throws IOException {
        TestGroup small = TestGroup.createActive(new NamespaceOptions(16_000, 120_000, 10, 10_000, 10_000), 0);
        small.backup
                .getHistoryPins()
                .setMemberPin("reader", small.execute(put("key", "")).getRevision(), 60_000);
        for (int index = 0; index < 100; index++) {
            small.execute(put("key", "v".repeat(1000)));
        }
        small.advanceTime(1000);
        assertThat(small.backup.getInfo().getCompactRevision()).isGreaterThan(2);
        small.restoreBackup();
    }

    @Test
    void currentWatchResumesAfterItsResponsesWereLost() {
        TestCaller lost = group.openStream(watch("idle", "", 0));
        group.advanceTime(60_000);
        long resumeRevision = group.getRevision() + 1;
        for (int second = 0; second < 25; second++) {
            overwriteKeys(1_000);
            if (second == 15) {
                group.primary.onCallerClosed(lost);
            }
        }
        assertThat(group.primary.getInfo().getCompactRevision()).isLessThanOrEqualTo(resumeRevision);

        overwriteKeys(31_000);
        assertThat(group.primary.getHistoryBytes()).isLessThanOrEqualTo(MAX_HISTORY_BYTES);
    }
}
