package io.viewstamp.etcd.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TicketLimitTest {
    private final TicketLimit limit = new TicketLimit();

    @Test
    void writesWaitInOrderUntilTheirKeysFit() {
        CompletableFuture<Integer> first = new CompletableFuture<>();
        var _ = limit.runWrite(127, () -> first);
        assertThat(limit.runWrite(1, () -> CompletableFuture.completedFuture(1)))
                .isCompleted();

        List<CompletableFuture<Integer>> waiting = IntStream.range(0, 20_000)
                .mapToObj(
                        index -> limit.runWrite(index == 0 ? 1000 : 1, () -> CompletableFuture.completedFuture(index)))
                .toList();
        assertThat(waiting).noneMatch(CompletableFuture::isDone);

        first.completeExceptionally(new IllegalStateException("the first write has failed"));
        assertThat(waiting).allMatch(write -> write.state() == CompletableFuture.State.SUCCESS);
    }
}
