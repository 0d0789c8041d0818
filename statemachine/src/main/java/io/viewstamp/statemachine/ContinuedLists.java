package io.viewstamp.statemachine;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * The revisions of the paged lists, on any member, that have named their revision in a request. Unlike the reader of a first
 * page, such a reader is known to want further pages. A list can move between members, so the latest page sets its timeout.
 */
public final class ContinuedLists {
    private static final int MAX_REVISION_COUNT = 64;

    /** The last page may be requested again, or another range at the same revision. */
    private static final long FINISHED_TIMEOUT_MILLIS = 2000;

    private final LongSupplier millisClock;
    private final long pageTimeoutMillis;
    private final Map<Long, Long> expiryMillisByRevision = new TreeMap<>();

    /** Of the local pages since {@link #pollLocalPages}. */
    private final Map<Long, Boolean> hasMoreByRevision = new TreeMap<>();

    ContinuedLists(LongSupplier millisClock, long pageTimeoutMillis) {
        this.millisClock = millisClock;
        this.pageTimeoutMillis = pageTimeoutMillis;
    }

    void addLocalPage(long revision, boolean hasMore) {
        addPage(revision, hasMore);
        if (expiryMillisByRevision.containsKey(revision)) {
            hasMoreByRevision.put(revision, hasMore);
        }
    }

    /** Records a page that was read on any member. */
    public void addPage(long revision, boolean hasMore) {
        if (expiryMillisByRevision.containsKey(revision)
                || (hasMore && getRevisions().size() < MAX_REVISION_COUNT)) {
            expiryMillisByRevision.put(
                    revision, millisClock.getAsLong() + (hasMore ? pageTimeoutMillis : FINISHED_TIMEOUT_MILLIS));
        }
    }

    /** Returns what the other members must pass to {@link #addPage}. */
    public Map<Long, Boolean> pollLocalPages() {
        Map<Long, Boolean> pages = hasMoreByRevision.isEmpty() ? Map.of() : new TreeMap<>(hasMoreByRevision);
        hasMoreByRevision.clear();
        return pages;
    }

    public boolean isEmpty() {
        return expiryMillisByRevision.isEmpty() || getRevisions().isEmpty();
    }

    public Set<Long> getRevisions() {
        long nowMillis = millisClock.getAsLong();
        expiryMillisByRevision.values().removeIf(expiryMillis -> expiryMillis <= nowMillis);
        return expiryMillisByRevision.keySet();
    }

    void removeRevisions(LongPredicate isUnreadable) {
        expiryMillisByRevision.keySet().removeIf(isUnreadable::test);
    }
}
