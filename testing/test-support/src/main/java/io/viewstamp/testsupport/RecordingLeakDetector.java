package io.viewstamp.testsupport;

import io.netty.util.ResourceLeakDetector;

/**
 * Tracks every buffer instead of a sample, and passes each leak to {@link LeakCheckExtension}. Netty creates it by
 * reflection, from the system property that the parent POM sets for all tests.
 */
public final class RecordingLeakDetector<T> extends ResourceLeakDetector<T> {
    @SuppressWarnings("unchecked") // The detector only compares and hashes a tracked object.
    public RecordingLeakDetector(Class<?> resourceType, int unusedSamplingInterval) {
        super(resourceType, 1);
        setLeakListener((type, records) -> LeakCheckExtension.addReport(type + " was not released" + records));
        // A detector looks for leaks only when it starts to track another object.
        LeakCheckExtension.addPoller(() -> {
            T probe = (T) new Object();
            trackForcibly(probe).close(probe);
        });
    }

    /** Netty requires this form too. */
    public RecordingLeakDetector(Class<?> resourceType, int unusedSamplingInterval, long unusedMaxActive) {
        this(resourceType, unusedSamplingInterval);
    }

    /** Reports leaks also if logging is off. */
    @Override
    protected boolean needReport() {
        return true;
    }

    /** The listener has the same report, so Netty need not log it. */
    @Override
    protected void reportTracedLeak(String resourceType, String records) {}
}
