package io.viewstamp.client.internal.concurrent;

import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.spi.IoThreads;
import io.viewstamp.protocol.Failure;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A future that completes on the callback executor and refuses to block an I/O thread. */
public class ClientFuture<T extends @Nullable Object> extends CompletableFuture<T> {
    /** Null to complete on the calling thread. */
    private final @Nullable Executor executor;

    private volatile @Nullable T offeredValue;

    public ClientFuture(@Nullable Executor executor) {
        this.executor = executor;
    }

    public final void succeed(T value) {
        offeredValue = value;
        if (executor == null) {
            complete(value);
        } else {
            executor.execute(() -> complete(value));
        }
    }

    public final void fail(Failure failure) {
        if (executor == null) {
            completeExceptionally(ViewstampException.from(failure));
        } else {
            executor.execute(() -> completeExceptionally(ViewstampException.from(failure)));
        }
    }

    /** Runs {@code action} if this future fails, which includes cancellation and {@link #orTimeout}. */
    @SuppressWarnings("FutureReturnValueIgnored") // The derived future only repeats this one's failure.
    public final void runOnFailure(Runnable action) {
        whenComplete((value, error) -> {
            if (error != null) {
                action.run();
            }
        });
    }

    /** Like {@link #runOnFailure}, and also if the application supplies a value, as with {@link #completeOnTimeout}. */
    @SuppressWarnings({"FutureReturnValueIgnored", "ReferenceEquality"})
    public final void runUnlessDelivered(Runnable action) {
        whenComplete((value, error) -> {
            if (value == null || value != offeredValue) {
                action.run();
            }
        });
    }

    @Override
    public final <U extends @Nullable Object> CompletableFuture<U> newIncompleteFuture() {
        return new ClientFuture<U>(null);
    }

    @Override
    public final T join() {
        checkWaitAllowed();
        return super.join();
    }

    @Override
    public final T get() throws InterruptedException, ExecutionException {
        checkWaitAllowed();
        return super.get();
    }

    @Override
    public final T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        checkWaitAllowed();
        return super.get(timeout, unit);
    }

    private void checkWaitAllowed() {
        if (!isDone()) {
            IoThreads.checkBlockingAllowed();
        }
    }
}
