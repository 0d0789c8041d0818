package io.viewstamp.server.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.server.serving.TickClock;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every group has a client, as under a continuous backup. */
class TickSchedulerTest {
    private final TickScheduler scheduler = new TickScheduler();
    private final List<Integer> tickedIndexes = new ArrayList<>();

    private List<TickScheduler.Entry> addEntries(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> scheduler.addEntry(
                        () -> {
                            tickedIndexes.add(index);
                            return Long.MAX_VALUE;
                        },
                        () -> true))
                .toList();
    }

    @Test
    void groupInUsePrecedesThousandsThatOnlyHaveAClient() {
        List<TickScheduler.Entry> entries = addEntries(2_000);
        entries.getLast().recordUse();

        entries.forEach(TickScheduler.Entry::wake);
        scheduler.runPass(0);

        assertThat(tickedIndexes).startsWith(1_999).hasSize(1 + 256);
    }

    @Test
    void useCountsForTwentySeconds() {
        TickScheduler.Entry entry = addEntries(2_000).getFirst();
        entry.recordUse();

        IntStream.range(0, (int) (19_000 / TickClock.INTERVAL_MILLIS)).forEach(scheduler::runPass);
        assertThat(entry.isForeground()).isTrue();

        IntStream.range(0, (int) (1_000 / TickClock.INTERVAL_MILLIS)).forEach(scheduler::runPass);
        assertThat(entry.isForeground()).isFalse();
    }

    @Test
    void clientSufficesOnALoopWithFewGroups() {
        List<TickScheduler.Entry> entries = addEntries(GroupNotifier.MAX_IMMEDIATE_GROUP_COUNT + 1);
        assertThat(entries.getFirst().isForeground()).isFalse();

        entries.getLast().cancel();

        assertThat(entries.getFirst().isForeground()).isTrue();
    }
}
