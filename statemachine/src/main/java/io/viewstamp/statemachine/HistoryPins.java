package io.viewstamp.statemachine;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.RangeResponse;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/**
 * The revisions that the readers of one replica still need. Pins are implicit, expire, and are not replicated. They
 * only delay the entries of the {@code Compactor}, so a lost pin can cause a compaction error but no wrong answer.
 */
public final class HistoryPins {
    /** The oldest pinned revision if there is no pin. */
    public static final long NO_REVISION = Long.MAX_VALUE;

    private static final int MAX_OWNED_PIN_COUNT = 16_384;

    private static final long EXPIRY_GRANULARITY_MILLIS = 500;
    private static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);

    private record Pin(Object owner, long revision, long expiryMillis, long id) {}

    /** Identifies the request for the next page of a listing by the bound at which it continues. */
    private record NextPage(long revision, int boundHash) {}

    private record Member(String node) {}

    private final ServiceContext context;
    private final NamespaceOptions options;
    private final Map<Object, Pin> pinsByOwner = new HashMap<>();
    private final TreeSet<Pin> pinsByRevision =
            new TreeSet<>(Comparator.comparingLong(Pin::revision).thenComparingLong(Pin::id));

    /** The pins that only expire: by rounded expiry time, the oldest revision. */
    private final TreeMap<Long, Long> unownedPins = new TreeMap<>();

    private final ContinuedLists continuedLists;
    private long nextPinId;

    public HistoryPins(ServiceContext context, NamespaceOptions options) {
        this.context = context;
        this.options = options;
        this.continuedLists = new ContinuedLists(this::getNowMillis, options.getPinTimeoutMillis());
    }

    public ContinuedLists getContinuedLists() {
        return continuedLists;
    }

    /** Returns the oldest revision that a local reader or another member needs, or {@link #NO_REVISION}. */
    public long getOldestPinnedRevision() {
        return findOldestRevision(true);
    }

    /** Returns the same without the pins of other members, which would never expire if they were reported back. */
    public long getOldestLocalRevision() {
        return findOldestRevision(false);
    }

    /** Returns the revisions of the pins that may belong to a paged list, on this member or another. */
    public NavigableSet<Long> getListedRevisions() {
        removeExpiredPins();
        NavigableSet<Long> revisions = new TreeSet<>(unownedPins.values());
        pinsByRevision.stream().filter(HistoryPins::mayBelongToList).forEach(pin -> revisions.add(pin.revision()));
        revisions.addAll(continuedLists.getRevisions());
        return revisions;
    }

    private static boolean mayBelongToList(Pin pin) {
        return pin.owner() instanceof NextPage || pin.owner() instanceof Member;
    }

    private long findOldestRevision(boolean includesMembers) {
        if (pinsByRevision.isEmpty() && unownedPins.isEmpty()) {
            return NO_REVISION;
        }
        removeExpiredPins();
        long revision = NO_REVISION;
        for (Pin pin : pinsByRevision) {
            if (includesMembers || !(pin.owner() instanceof Member)) {
                revision = pin.revision();
                break;
            }
        }
        for (long unownedRevision : unownedPins.values()) {
            revision = Math.min(revision, unownedRevision);
        }
        return revision;
    }

    /** Replaces what member {@code node} last reported as its {@link #getOldestLocalRevision}. */
    public void setMemberPin(String node, long revision, long timeoutMillis) {
        setPin(new Member(node), revision, timeoutMillis);
    }

    /** Replaces the pin of {@code owner} without a delay; {@link #NO_REVISION} removes it. */
    public void setPin(Object owner, long revision) {
        setPin(owner, revision, options.getPinTimeoutMillis());
    }

    private void setPin(Object owner, long revision, long timeoutMillis) {
        Pin replaced = pinsByOwner.remove(owner);
        if (replaced != null) {
            pinsByRevision.remove(replaced);
        }
        if (revision != NO_REVISION) {
            addPin(owner, revision, timeoutMillis);
        }
    }

    /** Moves the pin of a listing in key order from the page that was just read to the next, if there is one. */
    public void onPageRead(RangeRequest request, RangeResponse page) {
        if (request.getRevision() != 0) {
            if (request.getPinRevision()) {
                addUnownedPin(request.getRevision(), options.maxHistoryAgeMillis());
            }
            ByteString bound = request.getDescending() ? request.getRangeEnd() : request.getKey();
            releasePin(new NextPage(request.getRevision(), bound.hashCode()));
            if (!request.getRangeEnd().isEmpty() && request.getSortTarget() == RangeRequest.SortTarget.KEY) {
                continuedLists.addLocalPage(request.getRevision(), page.getMore());
            }
        }
        if (page.getMore() && request.getSortTarget() == RangeRequest.SortTarget.KEY) {
            long revision = request.getRevision() == 0 ? page.getRevision() : request.getRevision();
            ByteString lastKey = page.getKeyValues(page.getKeyValuesCount() - 1).getKey();
            ByteString bound = request.getDescending() ? lastKey : lastKey.concat(ZERO_BYTE);
            addPin(new NextPage(revision, bound.hashCode()), revision);
        }
    }

    /** Pins {@code revision} for {@link NamespaceOptions#getPinTimeoutMillis}, or until {@link #releasePin}. */
    public void addPin(Object owner, long revision) {
        addPin(owner, revision, options.getPinTimeoutMillis());
    }

    private void addPin(Object owner, long revision, long timeoutMillis) {
        removeExpiredPins();
        // Two readers may have equal owners, and the release by one must not affect the other.
        if (pinsByOwner.size() >= MAX_OWNED_PIN_COUNT || pinsByOwner.containsKey(owner)) {
            addUnownedPin(revision, timeoutMillis);
            return;
        }
        Pin pin = new Pin(owner, revision, getNowMillis() + timeoutMillis, nextPinId++);
        pinsByOwner.put(owner, pin);
        pinsByRevision.add(pin);
    }

    /** Ends a pin after a delay, in which the reader may retry its last request or watch from the listed revision. */
    public void releasePin(Object owner) {
        Pin pin = pinsByOwner.remove(owner);
        if (pin != null) {
            pinsByRevision.remove(pin);
            addUnownedPin(pin.revision(), options.getRecentHistoryMillis());
        }
    }

    public void addUnownedPin(long revision, long timeoutMillis) {
        long expiryMillis =
                Math.ceilDiv(getNowMillis() + timeoutMillis, EXPIRY_GRANULARITY_MILLIS) * EXPIRY_GRANULARITY_MILLIS;
        unownedPins.merge(expiryMillis, revision, Math::min);
    }

    /**
     * Removes the pins whose readers will fail anyway, so that they do not keep the history at its limit.
     *
     * @param isListed tells whether a compacted revision is still readable for lists
     */
    public void removePinsBefore(long compactRevision, LongPredicate isListed) {
        continuedLists.removeRevisions(revision -> revision < compactRevision && !isListed.test(revision));
        for (Iterator<Pin> iterator = pinsByRevision.iterator(); iterator.hasNext(); ) {
            Pin pin = iterator.next();
            if (pin.revision() >= compactRevision) {
                return;
            }
            if (!mayBelongToList(pin) || !isListed.test(pin.revision())) {
                iterator.remove();
                pinsByOwner.remove(pin.owner());
            }
        }
    }

    private void removeExpiredPins() {
        long nowMillis = getNowMillis();
        while (!pinsByRevision.isEmpty() && pinsByRevision.first().expiryMillis() <= nowMillis) {
            pinsByOwner.remove(pinsByRevision.removeFirst().owner());
        }
        while (!unownedPins.isEmpty() && unownedPins.firstKey() <= nowMillis) {
            unownedPins.pollFirstEntry();
        }
    }

    private long getNowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(context.getNanoTime());
    }
}
