package io.viewstamp.etcd.call;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the keys for which the conflicting writes of one connection request tickets at once. The primary checks each request
 * against all tickets of its keys, so without a bound tickets expire while their writes wait behind the polls of others.
 */
public final class TicketLimit {
    private static final int MAX_KEY_COUNT = 128;

    private record Waiter(int keyCount, CompletableFuture<Boolean> admission) {}

    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>(0);
    private int activeKeyCount;
    private boolean isAdmitting;

    /** Starts {@code write} in call order, once its keys fit the limit or no other write is active. */
    public <T> CompletableFuture<T> runWrite(int keyCount, Supplier<CompletableFuture<T>> write) {
        CompletableFuture<Boolean> admission = new CompletableFuture<>();
        waiters.add(new Waiter(keyCount, admission));
        CompletableFuture<T> result = admission.thenCompose(_ -> write.get()).whenComplete((_, _) -> {
            activeKeyCount -= keyCount;
            admitWaiters();
        });
        admitWaiters();
        return result;
    }

    /** Not reentrant, because thousands of cancelled writes can end at their start. */
    private void admitWaiters() {
        if (isAdmitting) {
            return;
        }
        isAdmitting = true;
        while (!waiters.isEmpty()
                && (activeKeyCount == 0 || activeKeyCount + waiters.getFirst().keyCount <= MAX_KEY_COUNT)) {
            Waiter waiter = waiters.remove();
            activeKeyCount += waiter.keyCount;
            waiter.admission.complete(true);
        }
        isAdmitting = false;
    }
}
