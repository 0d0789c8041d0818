package io.viewstamp.statemachine.snapshot;

/**
 * The estimated heap of a decoded snapshot.
 *
 * @param stateBytes without the history
 * @param totalBytes with the history
 */
public record SnapshotSize(long stateBytes, long totalBytes) {
    public static final SnapshotSize ZERO = new SnapshotSize(0, 0);
}
