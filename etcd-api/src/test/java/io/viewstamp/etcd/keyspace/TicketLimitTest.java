package io.viewstamp.etcd.keyspace;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TicketLimitTest {
    private final List<FutureTask<Boolean>> timers = new ArrayList<>();
    private final List<CompletableFuture<Integer>> activeWrites = new ArrayList<>();
    private final TicketLimit limit = new TicketLimit((task, _) -> {
        timers.add(new FutureTask<>(task, true));
        return timers.getLast();
    });

    @Test
    void writesWaitInOrderUntilTheirKeysFit() {
        CompletableFuture<Integer> first = new CompletableFuture<>();
        var _ = limit.runWrite(createKeys(255), () -> first);
        assertThat(limit.runWrite(createKeys(1), () -> CompletableFuture.completedFuture(1)))
                .isCompleted();

        List<CompletableFuture<Integer>> waiting = IntStream.range(0, 20_000)
                .mapToObj(index -> limit.runWrite(
                        createKeys(index == 0 ? 1000 : 1), () -> CompletableFuture.completedFuture(index)))
                .toList();
        assertThat(waiting).noneMatch(CompletableFuture::isDone);
        assertThat(limit.containsAnyKey(List.of(copyFromUtf8("999")))).isTrue();

        first.completeExceptionally(new IllegalStateException("the first write has failed"));
        assertThat(waiting).allMatch(write -> write.state() == CompletableFuture.State.SUCCESS);
        assertThat(limit.containsAnyKey(createKeys(1000))).isFalse();
        assertThat(timers).allMatch(FutureTask::isCancelled);
    }

    @Test
    void windowFollowsTheLatencyOfWritesWithATicket() {
        addWrites(1000, 1);
        assertThat(activeWrites).hasSize(8);

        completeWrites(200, Duration.ofMillis(5));
        assertThat(activeWrites).hasSize(128);

        completeWrites(200, Duration.ofMillis(500));
        assertThat(activeWrites).hasSize(2);
    }

    @Test
    void stalledWriteReleasesItsSlotOnce() {
        addWrites(3, 256);
        assertThat(activeWrites).hasSize(1);

        timers.getFirst().run();
        assertThat(activeWrites).hasSize(2);

        completeWrites(1, Duration.ZERO);
        assertThat(activeWrites).hasSize(1);
    }

    private void addWrites(int writeCount, int keyCount) {
        for (int index = 0; index < writeCount; index++) {
            var _ = limit.runWrite(createKeys(keyCount), () -> {
                activeWrites.add(new CompletableFuture<>());
                return activeWrites.getLast();
            });
        }
    }

    private void completeWrites(int writeCount, Duration latency) {
        for (int index = 0; index < writeCount; index++) {
            limit.recordLatency(latency);
            activeWrites.removeFirst().complete(index);
        }
    }

    private static List<ByteString> createKeys(int keyCount) {
        return IntStream.range(0, keyCount)
                .mapToObj(index -> copyFromUtf8(Integer.toString(index)))
                .toList();
    }
}
