package io.viewstamp.client.internal.worker;

import static io.viewstamp.client.core.runtime.Durations.NEVER;

import io.viewstamp.client.internal.concurrent.CallbackQueue;
import io.viewstamp.client.internal.concurrent.SerialExecutor;
import io.viewstamp.client.internal.concurrent.Signal;
import io.viewstamp.client.internal.request.ClientContext;
import io.viewstamp.client.spi.IoThreads;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs callbacks of one listener in order and never at the same time: those of one shard, or those of all its shards in a
 * set if they are serial. Releases precede the other queued callbacks. It records when the running callback started, from which all timeouts count. Thread-safe.
 */
final class ShardCallbackQueue implements CallbackQueue {
    /** What a callback acts for, such as one grant. */
    interface Owner {
        DefaultShardMembership getMembership();

        int getShard();

        /** Fires when no callback of the owner runs or will run. */
        Signal getFinished();

        /** True if the owner has been given up at its timeout, while its callback was running. */
        boolean isOverdue();

        /** Reports that a hung callback blocks the queue. Runs on the loop. */
        void onQueueBlocked();
    }

    private record Callback(Owner owner, Runnable body) {}

    private static final ThreadLocal<@Nullable Owner> CURRENT_OWNER = new ThreadLocal<>();

    private final ClientContext context;

    /** When a callback of any queue of the client last returned. */
    private final AtomicLong lastReturnNanos;

    private final Queue<Callback> releases = new ArrayDeque<>(1);
    private final Queue<Callback> otherCallbacks = new ArrayDeque<>(2);

    /** Null while the queue is empty or waits for a thread. */
    private @Nullable Callback runningCallback;

    /** When {@link #runningCallback} started; otherwise {@code NEVER}. */
    private long startNanos = NEVER;

    private boolean hasThread;

    ShardCallbackQueue(ClientContext context, AtomicLong lastReturnNanos) {
        this.context = context;
        this.lastReturnNanos = lastReturnNanos;
    }

    /** True while a callback of an {@code awaited} membership starts a blocking call on this thread. */
    static boolean isCallbackBlocking(Predicate<DefaultShardMembership> awaited) {
        Owner owner = CURRENT_OWNER.get();
        return IoThreads.isStartingBlockingCall() && owner != null && awaited.test(owner.getMembership());
    }

    /** Returns the owner of the callback that runs on this thread. */
    static Owner getCurrentOwner() {
        return Objects.requireNonNull(CURRENT_OWNER.get(), "the thread runs no shard callback");
    }

    void submitCallback(Owner owner, Runnable body) {
        addCallback(otherCallbacks, new Callback(owner, body));
    }

    /** A grant must skip an {@code onAcquired} that is still queued. */
    void submitRelease(Owner owner, Runnable body) {
        addCallback(releases, new Callback(owner, body));
    }

    private void addCallback(Queue<Callback> callbacks, Callback callback) {
        synchronized (this) {
            callbacks.add(callback);
            if (runningCallback != null || releases.size() + otherCallbacks.size() > 1) {
                return;
            }
            if (context.hasSimulatedExecutor()) {
                takeNextCallback();
            }
        }
        requestThread();
    }

    /** Moves the queued releases of each owner that satisfies {@code isSelected}, and runs no callback, to a new queue. */
    void separateReleases(Predicate<Owner> isSelected, BiConsumer<Owner, ShardCallbackQueue> onSeparated) {
        List<Callback> separated = new ArrayList<>();
        synchronized (this) {
            releases.removeIf(callback -> isSelected.test(callback.owner())
                    && !isRunningCallbackOf(callback.owner())
                    && separated.add(callback));
        }
        Map<Owner, ShardCallbackQueue> queues = new HashMap<>();
        for (Callback callback : separated) {
            ShardCallbackQueue queue = queues.computeIfAbsent(callback.owner(), owner -> {
                ShardCallbackQueue created = new ShardCallbackQueue(context, lastReturnNanos);
                onSeparated.accept(owner, created);
                return created;
            });
            queue.submitRelease(callback.owner(), callback.body());
            context.expediteCallbacks(queue);
        }
    }

    /** May be repeated, in case the application's executor has discarded the earlier request. */
    void requestThread() {
        context.getListenerExecutor().execute(this::runCallbacks);
    }

    /** Starts the timeout again, for a task that calls the application more than once. */
    synchronized void restartTimeout() {
        startNanos = context.getNowNanos();
    }

    /** Returns when the running callback started or, while the queue waits for a thread, when any callback last returned. */
    synchronized long getLastProgressNanos() {
        return startNanos == NEVER ? lastReturnNanos.get() : startNanos;
    }

    synchronized boolean isRunningCallbackOf(Owner owner) {
        return runningCallback != null && runningCallback.owner().equals(owner);
    }

    /** True if a callback that is added now waits for one of another owner. */
    synchronized boolean isBusyForOwner(Owner owner) {
        return runningCallback == null ? isWaitingForThread() : !isRunningCallbackOf(owner);
    }

    synchronized boolean isRunningOverdueCallback() {
        return runningCallback != null && runningCallback.owner().isOverdue();
    }

    /** Returns the owners of the running callback and of all queued ones. */
    synchronized List<Owner> listOwners() {
        return Stream.concat(
                        Stream.ofNullable(runningCallback), Stream.concat(releases.stream(), otherCallbacks.stream()))
                .map(Callback::owner)
                .toList();
    }

    @Override
    public synchronized boolean isWaitingForThread() {
        return !hasThread && !(releases.isEmpty() && otherCallbacks.isEmpty());
    }

    @Override
    public void runCallbacks() {
        for (Callback callback = startFirstCallback(); callback != null; callback = startNextCallback()) {
            CURRENT_OWNER.set(callback.owner());
            SerialExecutor.runListener(callback.body());
            CURRENT_OWNER.remove();
        }
    }

    private synchronized @Nullable Callback startFirstCallback() {
        if (hasThread) {
            return null;
        }
        if (runningCallback == null) {
            takeNextCallback();
        } else {
            restartTimeout();
        }
        hasThread = runningCallback != null;
        return runningCallback;
    }

    private synchronized @Nullable Callback startNextCallback() {
        lastReturnNanos.set(context.getNowNanos());
        takeNextCallback();
        hasThread = runningCallback != null;
        return runningCallback;
    }

    private void takeNextCallback() {
        runningCallback = releases.isEmpty() ? otherCallbacks.poll() : releases.poll();
        startNanos = runningCallback == null ? NEVER : context.getNowNanos();
    }
}
