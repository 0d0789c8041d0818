package io.viewstamp.client.internal.concurrent;

import io.viewstamp.protocol.Failure;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A future without a value. */
@SuppressWarnings("NullAway") // Null is the only value of Void.
public final class VoidFuture extends ClientFuture<Void> {
    public VoidFuture(@Nullable Executor executor) {
        super(executor);
    }

    /** Succeeds if {@code failure} is null. */
    public void finish(@Nullable Failure failure) {
        if (failure == null) {
            succeed(null);
        } else {
            fail(failure);
        }
    }
}
