package io.viewstamp.statemachine;

/** The feature level at which the current log entry executes. */
public interface FeatureLevelSource {
    /** Below a level, its fields must be ignored: a primary of an earlier release logs fields that it does not know. */
    boolean hasFeatureLevel(int level);
}
