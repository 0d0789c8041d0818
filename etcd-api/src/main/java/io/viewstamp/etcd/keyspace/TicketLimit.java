package io.viewstamp.etcd.keyspace;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * Bounds the conflicting writes that request tickets at once, for one event loop, namespace and write class. The others wait here,
 * where they hold no ticket that can expire and do not poll the primary. The window follows the latency of writes with a ticket.
 */
public final class TicketLimit {
    /** The primary checks each request for a ticket against all tickets of its keys. */
    private static final int MAX_KEY_COUNT = 256;

    private static final int MIN_WINDOW_SIZE = 2;
    private static final int INITIAL_WINDOW_SIZE = 8;
    private static final int MAX_WINDOW_SIZE = 128;

    /** Well below the lifetime of a first ticket. */
    private static final Duration TARGET_LATENCY = Duration.ofMillis(400);

    /** A write leaves the window after this time, because a stalled client may never complete it. */
    private static final Duration SLOT_TIMEOUT = Duration.ofSeconds(1);

    private record Waiter(int keyCount, CompletableFuture<Boolean> admission) {}

    private final BiFunction<Runnable, Duration, Future<?>> scheduler;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>(0);

    /** Of the waiting and the active writes, and of the open attempts without a ticket. */
    private final Map<ByteString, Integer> writeCountsByKey = new HashMap<>(0);

    private int windowSize = INITIAL_WINDOW_SIZE;
    private int activeWriteCount;
    private int activeKeyCount;
    private boolean isAdmitting;

    TicketLimit(BiFunction<Runnable, Duration, Future<?>> scheduler) {
        this.scheduler = scheduler;
    }

    /** Returns true if an open write or attempt has one of {@code keys}. */
    public boolean containsAnyKey(List<ByteString> keys) {
        return !writeCountsByKey.isEmpty() && keys.stream().anyMatch(writeCountsByKey::containsKey);
    }

    /** Includes {@code keys} in {@link #containsAnyKey} until {@code attempt}, which has no ticket, completes. */
    public <T> CompletableFuture<T> trackAttempt(List<ByteString> keys, CompletableFuture<T> attempt) {
        addKeys(keys);
        return attempt.whenComplete((_, _) -> removeKeys(keys));
    }

    /** Starts {@code write} in call order, once it fits the window and the key limit, or no other write is active. */
    public <T> CompletableFuture<T> runWrite(List<ByteString> keys, Supplier<CompletableFuture<T>> write) {
        addKeys(keys);
        CompletableFuture<Boolean> slotEnd = new CompletableFuture<>();
        var _ = slotEnd.thenRun(() -> releaseSlot(keys));
        CompletableFuture<Boolean> admission = new CompletableFuture<>();
        waiters.add(new Waiter(keys.size(), admission));
        CompletableFuture<T> result = admission
                .thenCompose(_ -> {
                    Future<?> timer = scheduler.apply(() -> slotEnd.complete(true), SLOT_TIMEOUT);
                    var _ = slotEnd.thenRun(() -> timer.cancel(false));
                    return write.get();
                })
                .whenComplete((_, _) -> slotEnd.complete(true));
        admitWaiters();
        return result;
    }

    /** Reports the time from the submission of a write with a ticket until its response. */
    void recordLatency(Duration latency) {
        if (latency.compareTo(TARGET_LATENCY) > 0) {
            windowSize = Math.max(MIN_WINDOW_SIZE, windowSize - 1);
        } else if (activeWriteCount >= windowSize) {
            windowSize = Math.min(MAX_WINDOW_SIZE, windowSize + 1);
        }
    }

    private void addKeys(List<ByteString> keys) {
        keys.forEach(key -> writeCountsByKey.merge(key, 1, Integer::sum));
    }

    private void removeKeys(List<ByteString> keys) {
        keys.forEach(key -> writeCountsByKey.computeIfPresent(key, (_, count) -> count == 1 ? null : count - 1));
    }

    private void releaseSlot(List<ByteString> keys) {
        removeKeys(keys);
        activeWriteCount--;
        activeKeyCount -= keys.size();
        admitWaiters();
    }

    /** Not reentrant, because thousands of cancelled writes can end at their start. */
    private void admitWaiters() {
        if (isAdmitting) {
            return;
        }
        isAdmitting = true;
        while (!waiters.isEmpty()
                && activeWriteCount < windowSize
                && (activeWriteCount == 0 || activeKeyCount + waiters.getFirst().keyCount <= MAX_KEY_COUNT)) {
            Waiter waiter = waiters.remove();
            activeWriteCount++;
            activeKeyCount += waiter.keyCount;
            waiter.admission.complete(true);
        }
        isAdmitting = false;
    }
}
