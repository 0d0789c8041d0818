package io.viewstamp.cli.shards;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BiConsumer;

/**
 * Matches the answers of COMMAND to its "prepare" events, by their ids. If COMMAND does not repeat the ids, it gets one
 * unanswered event per shard at a time. Not thread-safe.
 */
final class PreparationEvents {
    private record Preparation(long id, CompletableFuture<Void> answered) {}

    private record LateAnswer(long id, long deadlineNanos) {}

    /** A preparation that has exceeded a short timeout may well take several times as long. */
    private static final Duration MIN_LATE_ANSWER_TIMEOUT = Duration.ofSeconds(60);

    private final long lateAnswerTimeoutNanos;
    private final BiConsumer<Integer, Long> sender;

    /** By shard, until "acquired" or "discard". The event has been sent unless the shard is in {@link #lateAnswers}. */
    private final Map<Integer, Preparation> preparations = new HashMap<>();

    /** By shard: the ended preparations whose answer is awaited. COMMAND may omit that answer. */
    private final Map<Integer, LateAnswer> lateAnswers = new LinkedHashMap<>();

    private long lastId;
    private boolean repeatsIds;

    /** {@code sender} gets the shard and the id of each "prepare" event. */
    PreparationEvents(Duration preparationTimeout, BiConsumer<Integer, Long> sender) {
        this.lateAnswerTimeoutNanos = Math.max(preparationTimeout.toNanos(), MIN_LATE_ANSWER_TIMEOUT.toNanos());
        this.sender = sender;
    }

    /** The result completes with the answer of COMMAND. */
    CompletionStage<Void> startPreparation(int shard) {
        Preparation preparation = new Preparation(++lastId, new CompletableFuture<>());
        preparations.put(shard, preparation);
        if (!lateAnswers.containsKey(shard)) {
            sender.accept(shard, preparation.id());
        }
        return preparation.answered();
    }

    /** Returns true if COMMAND has been sent the event of the preparation that ends. */
    boolean endPreparation(int shard, long nowNanos) {
        Preparation preparation = preparations.remove(shard);
        if (preparation == null || lateAnswers.containsKey(shard)) {
            return false;
        }
        if (!repeatsIds && !preparation.answered().isDone()) {
            lateAnswers.put(shard, new LateAnswer(preparation.id(), nowNanos + lateAnswerTimeoutNanos));
        }
        return true;
    }

    void onAnswer(int shard, OptionalLong id, boolean isPrepared, long nowNanos) {
        repeatsIds |= id.isPresent();
        Preparation preparation = preparations.get(shard);
        LateAnswer lateAnswer = lateAnswers.get(shard);
        if (lateAnswer != null) {
            stopAwaitingAnswer(shard);
            restartLaterTimeouts(lateAnswer.id(), nowNanos);
        } else if (preparation != null && id.orElse(preparation.id()) == preparation.id()) {
            if (!preparation.answered().isDone()) {
                restartLaterTimeouts(preparation.id(), nowNanos);
            }
            if (isPrepared) {
                preparation.answered().complete(null);
            } else {
                preparation
                        .answered()
                        .completeExceptionally(new IllegalStateException("COMMAND answered prepare_failed"));
            }
        }
    }

    /** COMMAND may handle one event at a time, so an answer shows progress towards all later events. */
    private void restartLaterTimeouts(long answeredId, long nowNanos) {
        lateAnswers.replaceAll((_, late) ->
                late.id() > answeredId ? new LateAnswer(late.id(), nowNanos + lateAnswerTimeoutNanos) : late);
    }

    /** Sends the events that need no longer wait for a late answer. */
    void sendDueEvents(long nowNanos) {
        lateAnswers.entrySet().stream()
                .filter(entry -> repeatsIds || nowNanos - entry.getValue().deadlineNanos() >= 0)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::stopAwaitingAnswer);
    }

    private void stopAwaitingAnswer(int shard) {
        lateAnswers.remove(shard);
        Preparation preparation = preparations.get(shard);
        if (preparation != null) {
            sender.accept(shard, preparation.id());
        }
    }
}
