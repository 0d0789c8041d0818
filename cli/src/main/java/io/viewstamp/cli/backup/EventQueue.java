package io.viewstamp.cli.backup;

import io.viewstamp.client.Entry;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.WatchEvent;
import io.viewstamp.client.WatchListener;
import io.viewstamp.protocol.Event;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Passes the events of a watch to the follower's thread. A full queue blocks the watch's listener. */
final class EventQueue implements WatchListener, AutoCloseable {
    private static final int MAX_QUEUED_BYTES = 4 << 20;
    private static final int EVENT_OVERHEAD_BYTES = 200;

    private final ArrayDeque<Event> events = new ArrayDeque<>();
    private long queuedBytes;
    private long completeRevision;
    private @Nullable ViewstampException error;
    private boolean isClosed;

    EventQueue(long completeRevision) {
        this.completeRevision = completeRevision;
    }

    @Override
    public synchronized void onEvent(WatchEvent change) {
        Entry entry = change.entry();
        // A backup has no ephemeral keys, so a put with a session removes the key from it.
        Event.Builder event = Event.newBuilder().setDeleted(change.deleted() || entry.sessionId() != 0);
        event.getKeyValueBuilder().setKey(entry.key()).setModRevision(entry.modRevision());
        if (!event.getDeleted()) {
            event.getKeyValueBuilder()
                    .setValue(entry.value())
                    .setCreateRevision(entry.createRevision())
                    .setVersion(entry.version());
        }
        events.add(event.build());
        queuedBytes += estimateBytes(events.getLast());
        notifyAll();
        try {
            while (queuedBytes > MAX_QUEUED_BYTES && !isClosed) {
                wait();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public synchronized void onProgress(long revision) {
        completeRevision = Math.max(completeRevision, revision);
        notifyAll();
    }

    @Override
    public synchronized void onError(ViewstampException watchError) {
        error = watchError;
        notifyAll();
    }

    /** Returns true if every event up to {@code revision} has been removed. */
    synchronized boolean isDrainedTo(long revision) {
        return events.isEmpty() ? completeRevision >= revision : getRevision(events.getFirst()) > revision;
    }

    /** Removes the next event up to {@code revision}. Returns null if there is none, or none arrives within {@code timeout}. */
    synchronized @Nullable Event pollEvent(long revision, Duration timeout) throws InterruptedException {
        waitUntil(() -> !events.isEmpty() || completeRevision >= revision, timeout);
        if (events.isEmpty() || isDrainedTo(revision)) {
            return null;
        }
        queuedBytes -= estimateBytes(events.getFirst());
        notifyAll();
        return events.removeFirst();
    }

    synchronized void waitForEvent(Duration timeout) throws InterruptedException {
        waitUntil(() -> !events.isEmpty(), timeout);
    }

    /** Returns early if the queue is half full, so that a pause between commits does not limit the throughput. */
    synchronized void waitForBatch(Duration timeout) throws InterruptedException {
        waitUntil(() -> queuedBytes > MAX_QUEUED_BYTES / 2, timeout);
    }

    private void waitUntil(BooleanSupplier condition, Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean() && deadlineNanos - System.nanoTime() > 0) {
            if (error != null) {
                throw error;
            }
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
    }

    private static long getRevision(Event event) {
        return event.getKeyValue().getModRevision();
    }

    private static int estimateBytes(Event event) {
        return event.getSerializedSize() + EVENT_OVERHEAD_BYTES;
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        notifyAll();
    }
}
