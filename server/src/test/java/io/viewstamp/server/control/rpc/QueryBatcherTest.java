package io.viewstamp.server.control.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.server.api.ControlRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryBatcherTest implements ControlRuntime {
    private static final BytesValue FIRST = BytesValue.of(ByteString.copyFromUtf8("first"));
    private static final BytesValue SECOND = BytesValue.of(ByteString.copyFromUtf8("second"));

    private final TreeMap<Long, List<Runnable>> timersByNanos = new TreeMap<>();
    private final List<CompletableFuture<BytesValue>> runs = new ArrayList<>();
    private final QueryBatcher<String, BytesValue> batcher = new QueryBatcher<>(new Scheduler(this));
    private long nowNanos;

    @Test
    void queriesThatArriveDuringARunShareTheNextOne() {
        CompletableFuture<BytesValue> first = submitQuery("a");
        List<CompletableFuture<BytesValue>> later = submitQueries(100);

        runs.getLast().complete(FIRST);
        advanceTime(1);
        runs.getLast().complete(SECOND);

        assertThat(runs).hasSize(2);
        assertThat(first).isCompletedWithValue(FIRST);
        assertThat(later).allSatisfy(result -> assertThat(result).isCompletedWithValue(SECOND));
    }

    @Test
    void runThatWaitsDelaysNoOtherKeyAndItsOwnForOneTurn() {
        submitQueries(2);
        var _ = submitQuery("b");
        assertThat(runs).hasSize(2);

        advanceTime(QueryBatcher.MAX_TURN_MILLIS + 1);

        assertThat(runs).hasSize(3);
    }

    @Test
    void largeResultIsDeliveredAtALimitedRateBeforeTheNextRun() {
        var _ = submitQuery("a");
        List<CompletableFuture<BytesValue>> results = submitQueries(10);
        runs.getLast().complete(FIRST);
        advanceTime(1);
        var _ = submitQuery("a");

        runs.getLast()
                .complete(BytesValue.of(ByteString.copyFrom(new byte[QueryBatcher.MAX_RESULT_BYTES_PER_MILLISECOND])));
        advanceTime(4);

        assertThat(results).filteredOn(CompletableFuture::isDone).hasSize(5);
        assertThat(runs).hasSize(2);
        advanceTime(7);
        assertThat(results).allMatch(CompletableFuture::isDone);
        assertThat(runs).hasSize(3);
    }

    @Test
    void failureReachesItsBatchOnlyAndAFullBatchRefuses() {
        CompletableFuture<BytesValue> first = submitQuery("a");
        List<CompletableFuture<BytesValue>> later = submitQueries(QueryBatcher.MAX_BATCH_SIZE + 1);

        runs.getLast().completeExceptionally(new ControlException(FailureCode.UNAVAILABLE, "no majority"));

        assertThat(first.exceptionNow()).hasMessageContaining("no majority");
        assertThat(later).filteredOn(CompletableFuture::isDone).containsExactly(later.getLast());
        assertThat(later.getLast().exceptionNow()).hasMessageContaining("already waiting");
    }

    private List<CompletableFuture<BytesValue>> submitQueries(int count) {
        return Stream.generate(() -> submitQuery("a")).limit(count).toList();
    }

    private CompletableFuture<BytesValue> submitQuery(String key) {
        return batcher.submitQuery(key, () -> {
            runs.add(new CompletableFuture<>());
            return runs.getLast();
        });
    }

    private void advanceTime(long durationMillis) {
        long endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(durationMillis);
        while (!timersByNanos.isEmpty() && timersByNanos.firstKey() <= endNanos) {
            nowNanos = timersByNanos.firstKey();
            timersByNanos.remove(nowNanos).forEach(Runnable::run);
        }
        nowNanos = endNanos;
    }

    @Override
    public long getNanoTime() {
        return nowNanos;
    }

    @Override
    public long getWallClockMicros() {
        return TimeUnit.NANOSECONDS.toMicros(nowNanos);
    }

    @Override
    public RandomGenerator getRandom() {
        return new SplittableRandom(1);
    }

    @Override
    public void schedule(long delayNanos, Runnable action) {
        timersByNanos
                .computeIfAbsent(nowNanos + delayNanos, _ -> new ArrayList<>())
                .add(action);
    }
}
