package io.viewstamp.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.viewstamp.testkit.history.Call;
import io.viewstamp.testkit.history.CompactHistory;
import io.viewstamp.testkit.history.CompactHistoryWriter;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.Outcome;
import io.viewstamp.testkit.history.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.HdrHistogram.EncodableHistogram;
import org.HdrHistogram.HistogramLogReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WindowStatisticsTest {
    private static final long MILLISECOND_NANOS = 1_000_000;

    @TempDir
    Path directory;

    @Test
    void countsFromTheScheduledTimeAndTreatsFailuresAsInfinite() throws IOException {
        try (CompactHistoryWriter writer = new CompactHistoryWriter(directory, "w")) {
            for (int millis = 0; millis < 300; millis++) {
                Outcome outcome = millis == 150 || millis == 151 ? Outcome.UNKNOWN : Outcome.OK;
                writer.append(createOperation("ns", Call.get("a"), millis, millis + 4, millis + 5, Outcome.OK, ""));
                writer.append(
                        createOperation("ns", Call.put("a", "1"), millis, millis, millis + 2, outcome, "TIMEOUT"));
                writer.append(createOperation("other", Call.get("a"), millis, millis, millis + 90, Outcome.OK, ""));
            }
        }
        WindowStatistics window = measureWindow();
        assertThat(window.getReads().getCount()).isEqualTo(100);
        assertThat(window.getReads().getPercentileMillis(99)).isCloseTo(5, within(0.01));
        assertThat(window.getWrites().getPercentileMillis(98)).isCloseTo(2, within(0.01));
        assertThat(window.getWrites().getPercentileMillis(99)).isInfinite();
        assertThat(window.getErrorCounts()).isEqualTo(Map.of("TIMEOUT", 2L));
        assertThat(window.getAchievedOpsPerSecond()).isEqualTo(1980);
    }

    @Test
    void measuresAHandoffThatEndsAfterTheWindow() throws IOException {
        try (CompactHistoryWriter writer = new CompactHistoryWriter(directory, "w")) {
            writer.append(createOperation("ns", Call.lead("e", 2), 195, 10, 195, Outcome.OK, GrantRecorder.RESIGNED));
            writer.append(createOperation("ns", Call.lead("e", 3), 900, 207, 900, Outcome.OK, GrantRecorder.LOST));
            writer.append(createOperation("ns", Call.lead("f", 4), 150, 10, 150, Outcome.OK, GrantRecorder.LOST));
        }
        WindowStatistics window = measureWindow();
        assertThat(window.getHandoffs().getPercentileMillis(100)).isCloseTo(12, within(0.02));
        assertThat(window.getLostGrantCount()).isEqualTo(1);
    }

    @Test
    void latencyLogHasOneHistogramPerNamespaceKindAndInterval() throws IOException {
        try (CompactHistoryWriter writer = new CompactHistoryWriter(directory, "w")) {
            writer.append(createOperation("ns", Call.get("a"), 999, 999, 1999, Outcome.OK, ""));
            writer.append(createOperation("ns", Call.get("a"), 5999, 6000, 6001, Outcome.OK, ""));
            writer.append(createOperation("ns", Call.put("a", "1"), 6000, 6000, 6001, Outcome.UNKNOWN, "TIMEOUT"));
        }
        Path file = directory.resolve("latency.hlog");
        LatencyLog.writeFile(
                file,
                CompactHistory.openDirectory(directory),
                new LatencyLog.Period(
                        1000 * MILLISECOND_NANOS,
                        11_000 * MILLISECOND_NANOS,
                        Instant.ofEpochSecond(1_900_000_000),
                        Duration.ofSeconds(5)));
        try (HistogramLogReader reader = new HistogramLogReader(file.toFile())) {
            EncodableHistogram reads = reader.nextIntervalHistogram();
            assertThat(reads.getTag()).isEqualTo("ns/read");
            assertThat(reads.getStartTimeStamp()).isEqualTo(1_900_000_000_000L);
            assertThat(reads.getMaxValueAsDouble()).isCloseTo(2000, within(20.0));
            EncodableHistogram writes = reader.nextIntervalHistogram();
            assertThat(writes.getTag()).isEqualTo("ns/write");
            assertThat(writes.getStartTimeStamp()).isEqualTo(1_900_000_005_000L);
            assertThat(writes.getMaxValueAsDouble()).isGreaterThanOrEqualTo((double) LatencyLog.FAILURE_MICROS);
            assertThat(reader.nextIntervalHistogram()).isNull();
        }
    }

    @Test
    void shardMovementSeparatesInstancesAndTheFailover() throws IOException {
        try (CompactHistoryWriter writer = new CompactHistoryWriter(directory, "w")) {
            writer.append(createGrant("w1", "shards/0", 10, 150));
            writer.append(createGrant("w1.1", "shards/0", 154, 9000));
            writer.append(createGrant("w1", "shards/1", 11, 990));
            writer.append(createGrant("w12", "shards/1", 1290, 9000));
            writer.append(createGrant("w2", "shard-0", 500, 9000));
        }
        ShardMovement movement = ShardMovement.measure(
                CompactHistory.openDirectory(directory),
                100 * MILLISECOND_NANOS,
                8000 * MILLISECOND_NANOS,
                1000 * MILLISECOND_NANOS);
        assertThat(movement.getGrantCount()).isEqualTo(2);
        assertThat(movement.getMovedShardCount()).isEqualTo(1);
        assertThat(movement.getUnownedTimes().getPercentileMillis(100)).isCloseTo(4, within(0.02));
        assertThat(movement.getUnownedTimesInFailover().getPercentileMillis(100))
                .isCloseTo(300, within(0.5));
    }

    private static Operation createGrant(String client, String election, long startMillis, long endMillis) {
        long endNanos = endMillis * MILLISECOND_NANOS;
        return Operation.invoke(
                        client, "ns", 0, Call.lead(election, startMillis), endNanos, startMillis * MILLISECOND_NANOS)
                .complete(Outcome.OK, Result.NONE, endNanos);
    }

    private WindowStatistics measureWindow() throws IOException {
        return WindowStatistics.measure(
                CompactHistory.openDirectory(directory),
                100 * MILLISECOND_NANOS,
                200 * MILLISECOND_NANOS,
                "ns"::equals);
    }

    private static Operation createOperation(
            String namespace,
            Call call,
            long scheduledMillis,
            long invokeMillis,
            long completeMillis,
            Outcome outcome,
            String error) {
        return Operation.invoke(
                        "c", namespace, 0, call, scheduledMillis * MILLISECOND_NANOS, invokeMillis * MILLISECOND_NANOS)
                .complete(outcome, Result.failure(error), completeMillis * MILLISECOND_NANOS);
    }
}
