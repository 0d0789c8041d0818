package io.viewstamp.statemachine;

import java.util.TreeMap;

/** The revisions of the paged lists that have just read a page. */
final class ActiveListings {
    /** A slower reader does not delay writes. */
    private static final long TIMEOUT_MILLIS = 2000;

    private static final int MAX_REVISION_COUNT = 1024;

    private final TreeMap<Long, Long> expiryMillisByRevision = new TreeMap<>();

    void addListing(long revision, long nowMillis) {
        expiryMillisByRevision.put(revision, nowMillis + TIMEOUT_MILLIS);
        if (expiryMillisByRevision.size() > MAX_REVISION_COUNT) {
            expiryMillisByRevision.pollLastEntry();
        }
    }

    /** Returns {@link HistoryPins#NO_REVISION} if there is no listing. */
    long getOldestRevision(long nowMillis) {
        while (!expiryMillisByRevision.isEmpty()
                && expiryMillisByRevision.firstEntry().getValue() <= nowMillis) {
            expiryMillisByRevision.pollFirstEntry();
        }
        return expiryMillisByRevision.isEmpty() ? HistoryPins.NO_REVISION : expiryMillisByRevision.firstKey();
    }
}
