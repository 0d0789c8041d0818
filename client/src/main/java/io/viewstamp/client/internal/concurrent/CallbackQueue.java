package io.viewstamp.client.internal.concurrent;

/** Callbacks that run one at a time, on whichever thread arrives first. Thread-safe. */
public interface CallbackQueue {
    /** True if callbacks are queued and no thread runs them. */
    boolean isWaitingForThread();

    /** Runs callbacks until none is queued. Returns at once if another thread does that. */
    void runCallbacks();
}
