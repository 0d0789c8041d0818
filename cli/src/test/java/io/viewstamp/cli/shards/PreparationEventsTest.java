package io.viewstamp.cli.shards;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;

class PreparationEventsTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int SHARD = 3;

    private final List<Long> sentIds = new ArrayList<>();
    private final PreparationEvents events = new PreparationEvents(Duration.ofSeconds(4), (_, id) -> sentIds.add(id));

    private CompletionStage<Void> repeatUnansweredPreparation() {
        events.startPreparation(SHARD);
        assertThat(events.endPreparation(SHARD, 0)).isTrue();
        return events.startPreparation(SHARD);
    }

    @Test
    void lateAnswerWithoutAnIdStartsTheNextPreparationInsteadOfCompletingIt() {
        CompletionStage<Void> next = repeatUnansweredPreparation();
        assertThat(sentIds).containsExactly(1L);

        events.onAnswer(SHARD, OptionalLong.empty(), true);
        assertThat(next).isNotDone();
        assertThat(sentIds).containsExactly(1L, 2L);

        events.onAnswer(SHARD, OptionalLong.empty(), true);
        assertThat(next).isCompleted();
    }

    @Test
    void omittedAnswerIsAwaitedForAMinute() {
        repeatUnansweredPreparation();
        assertThat(events.endPreparation(SHARD, TIMEOUT.toNanos() - 1)).isFalse();
        CompletionStage<Void> next = events.startPreparation(SHARD);
        events.sendDueEvents(TIMEOUT.toNanos() - 1);
        assertThat(sentIds).containsExactly(1L);

        events.sendDueEvents(TIMEOUT.toNanos());
        events.onAnswer(SHARD, OptionalLong.empty(), true);

        assertThat(sentIds).containsExactly(1L, 3L);
        assertThat(next).isCompleted();
    }

    @Test
    void commandThatRepeatsIdsNeverWaitsAndMayAnswerInAnyOrder() {
        events.startPreparation(0);
        events.onAnswer(0, OptionalLong.of(1), true);
        CompletionStage<Void> next = repeatUnansweredPreparation();
        assertThat(sentIds).containsExactly(1L, 2L, 3L);

        events.onAnswer(SHARD, OptionalLong.of(2), true);
        assertThat(next).isNotDone();

        events.onAnswer(SHARD, OptionalLong.of(3), false);
        assertThat(next).isCompletedExceptionally();
    }
}
