package io.viewstamp.statemachine;

import java.util.TreeMap;

/** The revisions of the paged lists that have just read a page. */
final class ActiveListings {
    /** A slower reader does not delay writes. */
    static final long TIMEOUT_MILLIS = 2000;

    /** A reader also has the time to receive its page at this rate. */
    static final int MIN_PAGE_BYTES_PER_MILLISECOND = 200;

    private static final int MAX_REVISION_COUNT = 1024;

    private final TreeMap<Long, Long> expiryMillisByRevision = new TreeMap<>();

    void addListing(long revision, long expiryMillis) {
        expiryMillisByRevision.merge(revision, expiryMillis, Math::max);
        if (expiryMillisByRevision.size() > MAX_REVISION_COUNT) {
            expiryMillisByRevision.pollLastEntry();
        }
    }

    /** Another list may have the same revision, and extends the time again with its next page. */
    void finishListing(long revision, long nowMillis) {
        expiryMillisByRevision.computeIfPresent(
                revision, (_, expiryMillis) -> Math.min(expiryMillis, nowMillis + TIMEOUT_MILLIS));
    }

    void removeListingsBefore(long compactRevision) {
        expiryMillisByRevision.headMap(compactRevision).clear();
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
