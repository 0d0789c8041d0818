package io.viewstamp.client;

import io.viewstamp.protocol.Failure;

/** The requested revision is no longer in the namespace's history. */
public final class CompactedException extends NotAppliedException {
    CompactedException(Failure failure) {
        super(failure);
    }

    /** Returns the oldest readable revision, or 0 if the namespace was replaced and that revision is not known. */
    public long getCompactRevision() {
        return getFailure().getCompactRevision();
    }
}
