package io.viewstamp.testkit.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.testkit.history.CompactHistory;
import io.viewstamp.testkit.history.CompactHistoryWriter;
import io.viewstamp.testkit.load.GrantRecorder;
import io.viewstamp.testkit.load.LatencyDistribution;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RouterDelaysTest {
    private static final int SHARD = 7;

    @TempDir
    Path directory;

    @Test
    void laterGrantCoversAnEarlierOneAndAMissedGrantIsInfinite() throws IOException, InterruptedException {
        RouterLog log = createLog(3);
        recordGrant("a", 10);
        log.recordToken(0, SHARD, 10, 10);
        log.recordWorkerName(2, SHARD, "a");
        Thread.sleep(30);
        long secondGrantNanos = System.nanoTime();
        recordGrant("b", 20);
        log.recordToken(0, SHARD, 20, 20);
        log.recordToken(1, SHARD, 20, 20);
        RouterDelays delays = readDelays(3);

        LatencyDistribution first = delays.getDelaysBetween(0, secondGrantNanos);
        assertThat(first.getCount()).isEqualTo(3);
        assertThat(first.getPercentileMillis(100)).isFinite().isGreaterThanOrEqualTo(30);
        LatencyDistribution second = delays.getDelaysBetween(secondGrantNanos, Long.MAX_VALUE);
        assertThat(second.getCount()).isEqualTo(3);
        assertThat(second.getFailedCount()).isEqualTo(1);
    }

    @Test
    void tableWithoutTokensIsCurrentAgainWhenTheShardReturns() throws IOException {
        RouterLog log = createLog(1);
        recordGrant("a", 10);
        log.recordWorkerName(0, SHARD, "a");
        recordGrant("b", 20);
        recordGrant("a", 30);

        LatencyDistribution delays = readDelays(1).getDelaysBetween(0, Long.MAX_VALUE);
        assertThat(delays.getCount()).isEqualTo(3);
        assertThat(delays.getFailedCount()).isZero();
    }

    @Test
    void expectsExactlyTheRoutersThatRecordAShard() throws IOException {
        RouterLog log = createLog(5000);
        recordGrant("a", 10);
        IntStream.range(0, 5000)
                .filter(router -> log.isRecorded(router, SHARD))
                .forEach(router -> log.recordToken(router, SHARD, 10, 10));

        LatencyDistribution delays = readDelays(5000).getDelaysBetween(0, Long.MAX_VALUE);
        assertThat(delays.getCount()).isBetween(16L, 17L);
        assertThat(delays.getFailedCount()).isZero();
    }

    private RouterLog createLog(int routerCount) {
        return new RouterLog(new RouterSettings(List.of(), "", "n", routerCount, directory.toString()));
    }

    private RouterDelays readDelays(int routerCount) throws IOException {
        return RouterDelays.readHistory(CompactHistory.openDirectory(directory), "n", routerCount, 0);
    }

    private void recordGrant(String worker, long token) throws IOException {
        try (CompactHistoryWriter writer = new CompactHistoryWriter(directory, worker + token)) {
            GrantRecorder recorder = new GrantRecorder(writer, worker, "n", "shards/" + SHARD, token);
            recorder.recordInterval(recorder.getStartNanos(), GrantRecorder.RESIGNED, recorder.getStartNanos());
        }
    }
}
