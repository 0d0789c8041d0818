package io.viewstamp.storage;

/** Notifications from the storage executors. A method must not block or call {@link Storage#close}. */
public interface StorageListener {
    /** Every write up to and including {@code writeSequence} is durable. Called at most once per sync, in order. */
    void onDurable(long writeSequence);

    /** One frame took {@code durationNanos} to encode, write and sync. */
    default void onSynced(long durationNanos) {}

    /** The group pins old WAL segments, and should call {@link GroupStorage#rewrite} or {@link GroupStorage#delete}. */
    void onRewriteRequested(long groupId);

    /** A file operation failed. Called once; the instance does no further work, and must be closed and reopened. */
    void onFailure(Exception cause);
}
