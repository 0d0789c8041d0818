package io.viewstamp.statemachine.keys;

import static io.viewstamp.statemachine.Requests.compact;
import static io.viewstamp.statemachine.Requests.delete;
import static io.viewstamp.statemachine.Requests.executeAll;
import static io.viewstamp.statemachine.Requests.put;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.HistoryLimits;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.Requests;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lists whose revisions automatic compactions have passed. */
class ListedRevisionsTest {
    private static final int KEY_COUNT = 60;

    /** Each read takes several steps, between which entries execute. */
    private final TestGroup group = new TestGroup(new NamespaceOptions(4096, 300_000, 100, 1 << 20, 1 << 20, 4));

    private record Listing(long revision, List<KeyValue> keyValues) {}

    ListedRevisionsTest() {
        group.execute(Requests.activate(1, 0, 0));
        group.historyLimits = new HistoryLimits(4096, 4096, 150_000);
        for (int index = 0; index < KEY_COUNT; index += 2) {
            group.execute(put("k" + index, "initial"));
        }
    }

    private static Request.Builder createRead(RangeRequest.Builder range) {
        return Request.newBuilder().setRange(range);
    }

    private Listing startListing() {
        RangeResponse all =
                group.call(createRead(Requests.selectRange("k", "l"))).getRange();
        assertThat(group.call(createRead(Requests.selectRange("k", "l").setLimit(1)))
                        .getRange()
                        .getMore())
                .isTrue();
        return new Listing(all.getRevision(), all.getKeyValuesList());
    }

    private void changeKeys(SplittableRandom random, int changeCount) {
        for (int index = 0; index < changeCount; index++) {
            String key = "k" + random.nextInt(KEY_COUNT);
            group.execute(random.nextInt(3) == 0 ? delete(key, "") : put(key, "x".repeat(random.nextInt(300))));
        }
        group.advanceTime(TestGroup.TICK_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void eachListSeesItsOwnRevision(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Listing> listings = new ArrayList<>();
        for (int round = 0; round < 12; round++) {
            if (round % 3 == 0) {
                listings.add(startListing());
            }
            changeKeys(random, 600);
            for (Listing listing : listings) {
                boolean descending = random.nextBoolean();
                TestCaller caller = group.send(createRead(Requests.selectRange("k", "l")
                        .setRevision(listing.revision())
                        .setDescending(descending)
                        .setWithCount(true)));
                group.runConfirmations();
                changeKeys(random, 100);

                RangeResponse page = caller.getOnlyResponse().getRange();
                assertThat(descending ? page.getKeyValuesList().reversed() : page.getKeyValuesList())
                        .isEqualTo(listing.keyValues());
                assertThat(page.getCount()).isEqualTo(listing.keyValues().size());
            }
        }
        assertThat(group.primary.getInfo().getCompactRevision())
                .isGreaterThan(listings.getLast().revision());
    }

    private RangeRequest.Builder startCompactedListing() {
        long revision = startListing().revision();
        changeKeys(new SplittableRandom(1), 3000);
        assertThat(group.primary.getInfo().getCompactRevision()).isGreaterThan(revision);
        RangeRequest.Builder range = Requests.selectRange("k", "l").setRevision(revision);
        assertThat(group.call(createRead(range)).hasRange()).isTrue();
        return range;
    }

    /** The watch keeps the history at its limit, and pins a further revision every second. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5, 20})
    void listsBesideAWatchOutlastOverwritesOfFewKeys(int hotKeyCount) {
        group.openStream(Requests.watch("hot", "hou", 0));
        int[] writeCount = {0};
        Runnable overwrite = () -> {
            group.send(Requests.write(put("hot" + writeCount[0]++ % hotKeyCount, "x".repeat(600))));
            group.runUntilIdle();
        };
        for (int round = 0; round < 12; round++) {
            RangeRequest.Builder range = Requests.selectRange("k", "l").setLimit(1);
            RangeResponse page = group.call(createRead(range)).getRange();
            range.setRevision(page.getRevision());
            while (page.getMore()) {
                group.runTicks(300, overwrite);
                range.setKey(page.getKeyValues(0).getKey().concat(ByteString.copyFrom(new byte[1])));
                Response response = group.call(createRead(range));
                assertThat(response.getFailure().getMessage())
                        .as("round=%d", round)
                        .isEmpty();
                page = response.getRange();
            }
        }
    }

    @Test
    void executionNeverReadsAListedRevision() throws IOException {
        Command.Builder txn = executeAll(put("other", ""));
        txn.getTxnBuilder().addSuccessBuilder().setRange(startCompactedListing());

        assertThat(group.getFailureCode(txn)).isEqualTo(FailureCode.COMPACTED);
        group.restoreBackup();
    }

    @Test
    void compactionByAClientEndsTheList() {
        RangeRequest.Builder range = startCompactedListing();

        group.execute(compact(group.getRevision()));

        assertThat(group.getFailureCode(createRead(range))).isEqualTo(FailureCode.COMPACTED);
    }

    @Test
    void abandonedListFreesItsMemory() {
        RangeRequest.Builder range = startCompactedListing();

        group.advanceTime(40_000);

        assertThat(group.getFailureCode(createRead(range))).isEqualTo(FailureCode.COMPACTED);
        assertThat(group.primary.getHistoryBytes()).isLessThan(5000);
    }
}
