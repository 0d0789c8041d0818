package io.viewstamp.client;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One grant of an election or a shard.
 *
 * <p>Loss is final: once {@link #isLeader} has returned false, it never returns true. If the deadline passes and a
 * later renewal succeeds, the session lives on, but the client resigns this grant; campaign again for a greater token.
 */
public interface Leadership extends AutoCloseable {
    FencingToken getFencingToken();

    default long getToken() {
        return getFencingToken().token();
    }

    /**
     * Compares the clock with {@link #getDeadlineNanos}; needs neither the network nor the I/O thread. Time for which
     * the host was suspended counts.
     */
    boolean isLeader();

    /**
     * Returns the {@link System#nanoTime} at which leadership ends unless a renewal extends it: the first send of the
     * last acknowledged renewal, plus the TTL, minus the drift margin. After the loss it is not in the future.
     * {@code System.nanoTime} stops while the host is suspended, so a suspension makes the result earlier.
     */
    long getDeadlineNanos();

    /** Runs {@code callback} once when leadership ends for any reason, also if it has already ended. */
    void onLost(Consumer<LossReason> callback);

    /** Replaces the value that observers see, and returns the revision. */
    CompletableFuture<Long> proclaimAsync(ByteString value);

    default CompletableFuture<Long> proclaimAsync(String value) {
        return proclaimAsync(Utf8.encodeString(value));
    }

    default CompletableFuture<Long> proclaimAsync(byte[] value) {
        return proclaimAsync(ByteString.copyFrom(value));
    }

    default long proclaim(String value) {
        return Blocking.call(() -> proclaimAsync(Utf8.encodeString(value)));
    }

    /** Stops leading before it returns, then resigns. After a timeout the client keeps retrying in the background. */
    CompletableFuture<Void> resignAsync();

    /** For a shard, returns at once inside any shard callback; the release follows. */
    default void resign() {
        Blocking.call(this::resignAsync);
    }

    @Override
    default void close() {
        resign();
    }
}
