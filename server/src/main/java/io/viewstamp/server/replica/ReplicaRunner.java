package io.viewstamp.server.replica;

import io.viewstamp.replication.Replica;
import java.util.function.Consumer;

/** Runs calls into one replica. An exception from a call discards the replica and its state, which are then rebuilt. */
public interface ReplicaRunner {
    long getGroupId();

    boolean isRunning();

    boolean isRecovering();

    /** Returns true for the primary of the current view, also before that view has started. */
    boolean isPrimary();

    boolean hasLostState();

    /** Requires a running replica, and a caller that is already inside {@link #callReplica}. */
    Replica getReplica();

    /** Runs {@code action} unless the replica is stopped. Never called from within the replica or the service. */
    void callReplica(Consumer<Replica> action);

    /** Returns a runner for the current replica's storage callbacks, which discards them once that replica is gone. */
    Consumer<Runnable> createCallbackRunner();

    /** Stops the replica, and later rebuilds it from its durable state. */
    void fail(Throwable cause);

    /** The replica has lost its state, and recovers from other members. */
    void onCheckpointInvalid(long opNumber);

    /** The state has executed every committed command, or has been unloaded. */
    void onStateChanged();

    /** The state has got, started or lost a {@link StateLoader}. */
    void onLoaderChanged();

    /** See {@link LoadScheduler#scheduleSlice}. */
    void scheduleLoaderSlice(Runnable slice);

    boolean isDeleted();
}
