package io.viewstamp.statemachine.watch;

import io.viewstamp.statemachine.ServiceContext;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Limits the bytes per second of a member's streams of owners. Thousands of routers need gigabytes for the table of a large
 * set, and the sockets accept those long before the network has carried them, beside the renewals and the group's log.
 */
final class TransferPacer {
    static final long BYTES_PER_MILLISECOND = 128 * 1024;
    static final long MAX_BURST_BYTES = 8L << 20;

    /** The few changes for a router that is up to date do not wait behind the tables of new ones. */
    private static final int MAX_UNPACED_BYTES = 2048;

    /** Applies to the rate while renewals are late. */
    static final int BACKLOG_DIVISOR = 4;

    private static final long NANOS_PER_MILLISECOND = 1_000_000;

    private final ServiceContext context;

    /** These count as not behind, so that only {@link #resumeStreams} schedules them. */
    private final SequencedSet<ResponseStream> waitingStreams = new LinkedHashSet<>();

    /** These have waited, and precede {@link #waitingStreams}. */
    private final SequencedSet<ResponseStream> resumedStreams = new LinkedHashSet<>();

    private long availableBytes = MAX_BURST_BYTES;
    private long refillNanos;
    private int lastResponseBytes;

    TransferPacer(ServiceContext context) {
        this.context = context;
        this.refillNanos = context.getNanoTime();
    }

    /** Returns true if {@code stream} may send {@code sizeBytes} now. Otherwise a later tick marks it as behind again. */
    boolean tryStartResponse(ResponseStream stream, int sizeBytes) {
        boolean hasWaited = resumedStreams.remove(stream);
        if (sizeBytes <= MAX_UNPACED_BYTES) {
            return true;
        }
        lastResponseBytes = sizeBytes;
        refillBytes();
        if (availableBytes > 0 && (hasWaited || waitingStreams.isEmpty())) {
            availableBytes -= sizeBytes;
            return true;
        }
        stream.isBehind = false;
        if (hasWaited) {
            waitingStreams.addFirst(stream);
        } else {
            waitingStreams.addLast(stream);
        }
        return false;
    }

    boolean hasWaitingStreams() {
        return !waitingStreams.isEmpty();
    }

    /** Schedules as many streams as the available bytes suffice for, if their responses are as large as the last one. */
    void resumeStreams() {
        if (waitingStreams.isEmpty()) {
            return;
        }
        refillBytes();
        for (long remainingBytes = availableBytes;
                remainingBytes > 0 && !waitingStreams.isEmpty();
                remainingBytes -= lastResponseBytes) {
            ResponseStream stream = waitingStreams.removeFirst();
            resumedStreams.add(stream);
            stream.markBehind();
        }
    }

    void removeStream(ResponseStream stream) {
        waitingStreams.remove(stream);
        resumedStreams.remove(stream);
    }

    private void refillBytes() {
        long elapsedMillis = (context.getNanoTime() - refillNanos) / NANOS_PER_MILLISECOND;
        if (elapsedMillis > 0) {
            refillNanos += elapsedMillis * NANOS_PER_MILLISECOND;
            long addedBytes =
                    elapsedMillis * BYTES_PER_MILLISECOND / (context.mayRenewalsBeWaiting() ? BACKLOG_DIVISOR : 1);
            availableBytes = Math.min(MAX_BURST_BYTES, availableBytes + addedBytes);
        }
    }
}
