package io.viewstamp.statemachine.watch;

import static io.viewstamp.statemachine.Requests.delete;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.watch;
import static io.viewstamp.statemachine.Requests.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestGroup;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many watches of the same keys, each with its own range. */
class OverlappingWatchTest {
    private static final int KEY_COUNT = 500;

    private final TestGroup group = TestGroup.createActive();

    private List<TestCaller> createKeysAndWatches(int watchCount) {
        for (int index = 0; index < KEY_COUNT; index++) {
            group.execute(put("k" + index, ""));
        }
        return IntStream.range(0, watchCount)
                .mapToObj(index -> group.openStream(watch("a" + index, "l", 0)))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 2_000})
    void watchesShareTheEncodingOfTheirEvents(int watchCount) {
        List<TestCaller> watchers = createKeysAndWatches(watchCount);

        group.execute(delete("k", "l"));
        group.execute(put("key", "later"));

        for (TestCaller watcher : watchers) {
            assertThat(watcher.getEvents())
                    .hasSize(KEY_COUNT + 1)
                    .isEqualTo(watchers.getFirst().getEvents());
        }
        // Only the small event of the later put is encoded for each range.
        assertThat(TestCaller.countEncodedBytes(watchers))
                .isLessThanOrEqualTo(TestCaller.countReceivedBytes(watchers) / 10 + 32L * watchCount);
    }

    @Test
    void millionEventsOfOneRevisionAreNotCollectedAtOnce() {
        List<TestCaller> watchers = createKeysAndWatches(2_000);
        watchers.forEach(watcher -> watcher.onSend = () -> group.deliveryCapacity--);
        group.deliveryCapacity = 400;

        group.send(write(delete("k", "l")));
        group.applyEntries();
        assertThat(watchers).allMatch(watcher -> watcher.responses.size() == 1);
        group.runDeferredActions();

        assertThat(watchers.stream()
                        .filter(watcher -> watcher.responses.size() > 1)
                        .count())
                .isBetween(1L, 500L);
    }
}
