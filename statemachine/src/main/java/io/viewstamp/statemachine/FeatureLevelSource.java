package io.viewstamp.statemachine;

/** The feature level at which the current log entry executes. */
public interface FeatureLevelSource {
    /**
     * Returns true if {@code level} applies. Execution must ignore the fields of a higher level, because a primary of
     * an earlier release logs fields that it does not know.
     */
    boolean hasFeatureLevel(int level);
}
