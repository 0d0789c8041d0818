package io.viewstamp.cli.shards;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.testsupport.ExpectedFailure;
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

        events.onAnswer(SHARD, OptionalLong.empty(), true, 0);
        assertThat(next).isNotDone();
        assertThat(sentIds).containsExactly(1L, 2L);

        events.onAnswer(SHARD, OptionalLong.empty(), true, 0);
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
        events.onAnswer(SHARD, OptionalLong.empty(), true, 0);

        assertThat(sentIds).containsExactly(1L, 3L);
        assertThat(next).isCompleted();
    }

    @Test
    void answersToEarlierEventsRestartTheWaitForALateAnswer() {
        events.startPreparation(0);
        events.startPreparation(1);
        events.endPreparation(1, 0);
        CompletionStage<Void> next = repeatUnansweredPreparation();
        long nowNanos = 0;

        for (int shard : List.of(0, 1, SHARD)) {
            nowNanos += TIMEOUT.toNanos() - 1;
            events.sendDueEvents(nowNanos);
            events.onAnswer(shard, OptionalLong.empty(), true, nowNanos);
        }

        assertThat(next).isNotDone();
        assertThat(sentIds).containsExactly(1L, 2L, 3L, 4L);
    }

    @Test
    void answersToLaterEventsDoNotProlongTheWaitForAnOmittedAnswer() {
        repeatUnansweredPreparation();
        events.startPreparation(0);

        events.onAnswer(0, OptionalLong.empty(), true, TIMEOUT.toNanos() - 1);
        events.sendDueEvents(TIMEOUT.toNanos());

        assertThat(sentIds).containsExactly(1L, 3L, 2L);
    }

    @Test
    @ExpectedFailure("An answer without an id that follows a silence of 60 s completes the shard's next preparation")
    void answerAfterASilenceCompletesNoLaterPreparation() {
        CompletionStage<Void> next = repeatUnansweredPreparation();
        events.sendDueEvents(TIMEOUT.toNanos());

        events.onAnswer(SHARD, OptionalLong.empty(), true, TIMEOUT.toNanos());

        assertThat(next).isNotDone();
    }

    @Test
    void commandThatRepeatsIdsNeverWaitsAndMayAnswerInAnyOrder() {
        events.startPreparation(0);
        events.onAnswer(0, OptionalLong.of(1), true, 0);
        CompletionStage<Void> next = repeatUnansweredPreparation();
        assertThat(sentIds).containsExactly(1L, 2L, 3L);

        events.onAnswer(SHARD, OptionalLong.of(2), true, 0);
        assertThat(next).isNotDone();

        events.onAnswer(SHARD, OptionalLong.of(3), false, 0);
        assertThat(next).isCompletedExceptionally();
    }
}
