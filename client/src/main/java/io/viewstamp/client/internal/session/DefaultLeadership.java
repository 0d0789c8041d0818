package io.viewstamp.client.internal.session;

import com.google.protobuf.ByteString;
import io.viewstamp.client.FencingToken;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.LossReason;
import io.viewstamp.client.internal.concurrent.CallbackQueue;
import io.viewstamp.client.internal.concurrent.SerialExecutor;
import io.viewstamp.client.internal.concurrent.Signal;
import io.viewstamp.client.internal.concurrent.VoidFuture;
import io.viewstamp.client.internal.request.ClientContext;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.ProclaimRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One grant. The first thread that finds it invalid records the loss, so {@link #isLeader} never turns true again. */
public final class DefaultLeadership implements Leadership {
    /** The candidacy or shard membership that received the grant. */
    public interface Holder {
        /** Runs on the loop, before the loss callbacks are queued or, after {@link #queueLoss}, when they start. */
        default void onLoss() {}

        /** Runs on the loop once the cluster may give the grant to another process, after the loss callbacks are queued. */
        default void onExpiry() {}

        /** Returns the queue of the loss callbacks. */
        CallbackQueue getCallbackQueue();

        /** Returns the reason for a callback that starts now. Runs on the listener executor. */
        default LossReason getReportedReason(LossReason reason) {
            return reason;
        }

        /** Runs on the listener executor, after the loss callbacks. */
        default void stopWork(LossReason reason) {}

        /** Runs {@code task}, on any thread, once the work that outlasts {@link #stopWork} has ended. */
        default void runAfterWork(Runnable task) {
            task.run();
        }

        /** Runs on the loop after {@link #runAfterWork}, also if the release has started without waiting for it. */
        default void onWorkStopped() {}

        /** Runs on the loop once the application has stopped; must cause {@code released} to fire. */
        void release(Signal released);

        /** True if the grant stays valid while its session is closing. Callable from any thread. */
        default boolean outlastsClose() {
            return false;
        }

        /** True if an explicit resignation need not wait for the listeners, which may be its caller. */
        boolean resignsImmediately();

        /** True if the current thread starts a blocking call in a callback for which the release may wait. */
        default boolean isReleaseBlockedByCaller() {
            return false;
        }
    }

    private record Loss(LossReason reason, long timeNanos) {}

    private final DefaultSession session;
    private final ClientContext context;
    private final FencingToken fencingToken;

    /** Runs its tasks in order, one at a time. */
    private final Executor listenerExecutor;

    private final Holder holder;
    private final AtomicReference<@Nullable Loss> loss = new AtomicReference<>();
    private final Signal released = new Signal();

    /** Null once the loss has been reported. Guarded by this object's lock. */
    private @Nullable List<Consumer<LossReason>> lossCallbacks = new ArrayList<>(0);

    private boolean releaseStarted;

    public DefaultLeadership(
            DefaultSession session, FencingToken fencingToken, Executor listenerExecutor, Holder holder) {
        this.session = session;
        this.context = session.getContext();
        this.fencingToken = fencingToken;
        this.listenerExecutor = listenerExecutor;
        this.holder = holder;
        session.addGrant(this);
    }

    @Override
    public FencingToken getFencingToken() {
        return fencingToken;
    }

    @Override
    public boolean isLeader() {
        LossReason reason = session.findLossReason(context.getNowNanos());
        if (reason == LossReason.RESIGNED && holder.outlastsClose()) {
            reason = session.findExpiryReason();
        }
        if (reason != null) {
            requestLoss(reason);
        }
        return loss.get() == null;
    }

    @Override
    public long getDeadlineNanos() {
        long deadlineNanos = session.getCoreDeadlineNanos();
        return context.toSystemNanos(isLeader() ? deadlineNanos : getLoss().timeNanos());
    }

    @Override
    public void onLost(Consumer<LossReason> callback) {
        synchronized (this) {
            if (lossCallbacks != null) {
                lossCallbacks.add(callback);
                return;
            }
        }
        listenerExecutor.execute(() -> callback.accept(holder.getReportedReason(getLossReason())));
    }

    @Override
    public CompletableFuture<Long> proclaimAsync(ByteString value) {
        Command command = Command.newBuilder()
                .setProclaim(ProclaimRequest.newBuilder()
                        .setFence(fencingToken.toFence())
                        .setValue(value))
                .build();
        return session.getNamespace()
                .withPinnedGroup(session.getGroupId())
                .write(command, response -> response.getWrite().getRevision());
    }

    @Override
    public CompletableFuture<Void> resignAsync() {
        requestLoss(LossReason.RESIGNED);
        if (holder.isReleaseBlockedByCaller()) {
            VoidFuture future = new VoidFuture(context.getResultExecutor());
            future.finish(null);
            return future;
        }
        return session.runWithTimeout("the resignation from election '" + fencingToken.election() + "'", () -> {
            if (holder.resignsImmediately()) {
                startRelease();
            }
            return released;
        });
    }

    @Override
    public String toString() {
        return "Leadership[election=" + fencingToken.election() + ", token=" + fencingToken.token() + "]";
    }

    /** Ends the leadership from any thread. */
    public void requestLoss(LossReason reason) {
        if (recordLoss(reason)) {
            try {
                context.runOnLoop(this::reportLoss);
            } catch (RejectedExecutionException e) {
                // The application has shut the event loop down; isLeader() must still answer.
                LoggerFactory.getLogger(DefaultLeadership.class).debug("cannot report the loss of {}", this, e);
            }
        }
    }

    /** Ends the leadership from the loop. */
    public void endLeadership(LossReason reason) {
        recordLoss(reason);
        reportLoss();
    }

    /** Ends the leadership when its loss callbacks have their turn, unless it ends earlier. */
    public void queueLoss(LossReason reason) {
        listenerExecutor.execute(() -> {
            List<Consumer<LossReason>> callbacks = isLeader() && recordLoss(reason) ? takeLossCallbacks() : null;
            if (callbacks != null) {
                context.runOnLoop(holder::onLoss);
                runLossCallbacks(callbacks);
            }
        });
    }

    /** Ends a grant that the cluster may give to another process without waiting, also one whose handoff is queued. */
    public void expireGrant(LossReason reason) {
        session.removeGrant(this);
        endLeadership(reason);
        context.expediteCallbacks(holder.getCallbackQueue());
        holder.onExpiry();
    }

    /** Requires that the leadership has been lost. */
    public LossReason getLossReason() {
        return getLoss().reason();
    }

    private boolean recordLoss(LossReason reason) {
        return loss.get() == null
                && loss.compareAndSet(
                        null, new Loss(reason, Math.min(context.getNowNanos(), session.getCoreDeadlineNanos())));
    }

    private Loss getLoss() {
        return Objects.requireNonNull(loss.get());
    }

    private void reportLoss() {
        List<Consumer<LossReason>> callbacks = takeLossCallbacks();
        if (callbacks != null) {
            holder.onLoss();
            listenerExecutor.execute(() -> runLossCallbacks(callbacks));
        }
    }

    private synchronized @Nullable List<Consumer<LossReason>> takeLossCallbacks() {
        List<Consumer<LossReason>> callbacks = lossCallbacks;
        lossCallbacks = null;
        return callbacks;
    }

    private void runLossCallbacks(List<Consumer<LossReason>> callbacks) {
        callbacks.forEach(callback ->
                SerialExecutor.runListener(() -> callback.accept(holder.getReportedReason(getLossReason()))));
        SerialExecutor.runListener(() -> holder.stopWork(getLoss().reason()));
        holder.runAfterWork(() -> context.runOnLoop(this::finishWork));
    }

    public void finishWork() {
        session.removeGrant(this);
        holder.onWorkStopped();
        startRelease();
    }

    /** Requires that the leadership has been lost. */
    public void startRelease() {
        if (!releaseStarted) {
            releaseStarted = true;
            holder.release(released);
        }
    }
}
