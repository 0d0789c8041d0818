package io.viewstamp.testkit.ownership;

import static io.viewstamp.testkit.load.GrantRecorder.LOST;
import static io.viewstamp.testkit.load.GrantRecorder.OPEN;
import static io.viewstamp.testkit.load.GrantRecorder.RESIGNED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.viewstamp.testkit.history.Call;
import io.viewstamp.testkit.history.CompactHistory;
import io.viewstamp.testkit.history.CompactHistoryWriter;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.Outcome;
import io.viewstamp.testkit.history.Result;
import io.viewstamp.testkit.load.LatencyDistribution;
import io.viewstamp.testkit.worker.OwnershipWorkload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Times are in milliseconds, and the measured window is from 1,000 to 10,000. */
class ServiceTimelineTest {
    private static final long START_NANOS = toNanos(1000);
    private static final long END_NANOS = toNanos(10_000);

    @TempDir
    Path directory;

    private CompactHistoryWriter writer;
    private long lastToken;

    @BeforeEach
    void openWriter() throws IOException {
        writer = new CompactHistoryWriter(directory, "workers");
    }

    @AfterEach
    void closeWriter() throws IOException {
        writer.close();
    }

    @Test
    void unservedTimeIncludesWarmUpsThatNeverFinished() throws IOException {
        recordGrant("a", 0, 10, 2000, RESIGNED, 2000);
        recordRead("a", 0, 100);
        recordGrant("b", 0, 2010, 3000, RESIGNED, 3000);
        recordRead("b", 0, 3001);
        recordGrant("c", 0, 3020, 9500, OPEN, 9500);
        recordRead("c", 0, 5020);
        ServiceTimeline timeline = readTimeline(1, Map.of(), Map.of());

        assertOneGap(timeline.measureUnserved(START_NANOS, END_NANOS), 3020);
        LatencyDistribution unowned =
                timeline.measureUnowned(START_NANOS, END_NANOS).lengths();
        assertThat(unowned.getCount()).isEqualTo(2);
        assertThat(unowned.getPercentileMillis(100)).isCloseTo(20, within(0.1));
        assertThat(timeline.countGrants(START_NANOS, END_NANOS)).isEqualTo(2);
        assertThat(timeline.findLastGrantNanos(START_NANOS, END_NANOS)).isEqualTo(toNanos(3020));
        assertThat(timeline.countLostGrants(START_NANOS, END_NANOS)).isZero();
    }

    @Test
    void gapBeginsAtTheFailureWhateverTheWorkerRecorded() throws IOException {
        // The last record of a killed worker precedes its failure. A silent worker later records its deadline.
        recordGrant("killed", 0, 10, 1200, OPEN, 1200);
        recordGrant("silent", 1, 10, 3500, LOST, 12_000);
        for (int shard = 0; shard < 2; shard++) {
            recordRead(shard == 0 ? "killed" : "silent", shard, 100);
            recordGrant("next", shard, 4000, 9500, OPEN, 9500);
            recordRead("next", shard, 6000);
        }
        ServiceTimeline timeline = readTimeline(2, Map.of("killed", toNanos(2000), "silent", toNanos(2000)), Map.of());

        ServiceTimeline.Gaps gaps = timeline.measureUnserved(START_NANOS, END_NANOS);
        assertThat(gaps.lengths().getCount()).isEqualTo(2);
        assertThat(gaps.shardSeconds()).isCloseTo(8, within(1e-6));
        assertThat(timeline.countLostGrants(START_NANOS, END_NANOS)).isZero();
    }

    @Test
    void shardThatIsNotServedAgainInTheWindowCountsAsInfinite() throws IOException {
        recordGrant("a", 0, 10, 2000, LOST, 2000);
        recordRead("a", 0, 100);
        recordGrant("b", 0, 9000, 12_000, OPEN, 12_000);
        recordRead("b", 0, 11_000);
        recordGrant("exited", 1, 10, 2500, OPEN, 2500);
        recordRead("exited", 1, 100);
        ServiceTimeline timeline = readTimeline(3, Map.of(), Map.of("exited", toNanos(3000)));

        ServiceTimeline.Gaps gaps = timeline.measureUnserved(START_NANOS, END_NANOS);
        assertThat(gaps.lengths().getFailedCount()).isEqualTo(3);
        assertThat(gaps.lengths().getPercentileMillis(50)).isInfinite();
        assertThat(gaps.shardSeconds()).isCloseTo(8 + 7 + 9, within(1e-6));
        assertThat(timeline.countLostGrants(START_NANOS, END_NANOS)).isEqualTo(2);
    }

    @Test
    void loadRatioCountsCurrentOwnersAndIdleWorkers() throws IOException {
        recordGrant("a", 0, 10, 9500, OPEN, 9500);
        recordGrant("a", 1, 10, 2000, RESIGNED, 2000);
        recordGrant("b", 1, 2001, 9500, OPEN, 9500);
        ServiceTimeline timeline = readTimeline(2, Map.of(), Map.of());
        double[] loads = {3, 1};

        assertThat(timeline.computeLoadRatio(START_NANOS, loads, 2)).isEqualTo(2);
        assertThat(timeline.computeLoadRatio(END_NANOS, loads, 2)).isEqualTo(1.5);
        assertThat(timeline.computeLoadRatio(END_NANOS, loads, 4)).isEqualTo(3);
    }

    private static void assertOneGap(ServiceTimeline.Gaps gaps, double expectedMillis) {
        assertThat(gaps.lengths().getCount()).isEqualTo(1);
        assertThat(gaps.lengths().getPercentileMillis(100)).isCloseTo(expectedMillis, within(expectedMillis / 500));
    }

    private ServiceTimeline readTimeline(int shardCount, Map<String, Long> failures, Map<String, Long> exits)
            throws IOException {
        return new ServiceTimeline(CompactHistory.openDirectory(directory), shardCount, failures, exits);
    }

    private void recordGrant(
            String worker, int shard, long startMillis, long endMillis, String reason, long recordedMillis) {
        Call call = Call.lead("shards/" + shard, ++lastToken);
        writer.append(Operation.invoke(
                        worker, OwnershipWorkload.NAMESPACE, 0, call, toNanos(recordedMillis), toNanos(startMillis))
                .complete(Outcome.OK, Result.failure(reason), toNanos(endMillis)));
    }

    private void recordRead(String worker, int shard, long millis) {
        Call call = Call.get(OwnershipWorkload.formatCheckpointKey(shard));
        writer.append(Operation.observe(worker, OwnershipWorkload.NAMESPACE, call, Result.NONE, toNanos(millis)));
    }

    private static long toNanos(long millis) {
        return millis * 1_000_000;
    }
}
