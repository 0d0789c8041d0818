package io.viewstamp.statemachine.watch;

import io.viewstamp.statemachine.ServiceContext;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * Limits the rate of a member's updates of owners. Thousands of routers need gigabytes for the table of a large set, and the
 * sockets accept those long before the network has carried them. They also need one packet each per change, which a
 * node with lastingly overloaded loops saves by sending several changes at once.
 */
final class TransferPacer {
    static final long BYTES_PER_MILLISECOND = 128 * 1024;
    static final long MAX_BURST_BYTES = 8L << 20;

    /** Applies to the rate during an overload. */
    static final int OVERLOAD_DIVISOR = 4;

    /** The least that an update counts during a lasting overload, which allows 2,048 a second. */
    static final int OVERLOAD_UPDATE_BYTES = 16 * 1024;

    /** The pace relieves the node, so an overload that is not seen for a moment may not have ended. */
    static final long OVERLOAD_MILLIS = 1000;

    /** A failover or a pause delays the loops for less than this, and its routers need their updates most. */
    static final long LASTING_OVERLOAD_MILLIS = 2000;

    /** A smaller update counts only during a lasting overload, and never waits behind a larger one. */
    static final int MAX_SMALL_UPDATE_BYTES = 2048;

    private final ServiceContext context;
    private final Queue smallUpdates = new Queue();
    private final Queue largeUpdates = new Queue();
    private long refillMillis;

    /** Includes late renewals, which are the only sign of a saturated network. */
    private final Overload anyOverload = new Overload();

    private final Overload loopOverload = new Overload();

    private static final class Overload {
        long startMillis;
        long endMillis = Long.MIN_VALUE;

        void addSample(boolean isOverloaded, long nowMillis) {
            if (isOverloaded) {
                startMillis = isActive(nowMillis) ? startMillis : nowMillis;
                endMillis = nowMillis + OVERLOAD_MILLIS;
            }
        }

        boolean isActive(long nowMillis) {
            return nowMillis < endMillis;
        }

        boolean isLasting(long nowMillis) {
            return isActive(nowMillis) && endMillis - OVERLOAD_MILLIS - startMillis >= LASTING_OVERLOAD_MILLIS;
        }
    }

    private static final class Queue {
        /** These count as not behind, so that only {@link #resumeStreams} schedules them. */
        final SequencedSet<ResponseStream> waitingStreams = new LinkedHashSet<>(0);

        /** These have waited, and precede {@link #waitingStreams}. */
        final SequencedSet<ResponseStream> resumedStreams = new LinkedHashSet<>(0);

        long availableBytes = MAX_BURST_BYTES;
        int lastCostBytes;

        boolean tryStartResponse(ResponseStream stream, int costBytes, boolean hasWaited) {
            lastCostBytes = costBytes;
            if (availableBytes > 0 && (hasWaited || waitingStreams.isEmpty())) {
                availableBytes -= costBytes;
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

        /** Schedules as many streams as the available bytes suffice for, if each costs as much as the last one. */
        void resumeStreams() {
            for (long remainingBytes = availableBytes;
                    remainingBytes > 0 && !waitingStreams.isEmpty();
                    remainingBytes -= lastCostBytes) {
                ResponseStream stream = waitingStreams.removeFirst();
                resumedStreams.add(stream);
                stream.markBehind();
            }
        }

        void addBytes(long addedBytes) {
            availableBytes = Math.min(MAX_BURST_BYTES, availableBytes + addedBytes);
        }

        void removeStream(ResponseStream stream) {
            waitingStreams.remove(stream);
            resumedStreams.remove(stream);
        }
    }

    TransferPacer(ServiceContext context) {
        this.context = context;
        this.refillMillis = TimeUnit.NANOSECONDS.toMillis(context.getNanoTime());
    }

    /** Returns true if {@code stream} may send {@code sizeBytes} now. Otherwise a later tick marks it as behind again. */
    boolean tryStartResponse(ResponseStream stream, int sizeBytes) {
        refillBytes();
        boolean isSmall = sizeBytes <= MAX_SMALL_UPDATE_BYTES;
        int costBytes =
                Math.max(isSmall ? 0 : sizeBytes, loopOverload.isLasting(refillMillis) ? OVERLOAD_UPDATE_BYTES : 0);
        boolean hasWaited = smallUpdates.resumedStreams.remove(stream) || largeUpdates.resumedStreams.remove(stream);
        return (isSmall ? smallUpdates : largeUpdates).tryStartResponse(stream, costBytes, hasWaited);
    }

    boolean hasWaitingStreams() {
        return !smallUpdates.waitingStreams.isEmpty() || !largeUpdates.waitingStreams.isEmpty();
    }

    void resumeStreams() {
        if (hasWaitingStreams()) {
            refillBytes();
            smallUpdates.resumeStreams();
            largeUpdates.resumeStreams();
        }
    }

    void removeStream(ResponseStream stream) {
        smallUpdates.removeStream(stream);
        largeUpdates.removeStream(stream);
    }

    private void refillBytes() {
        long nowMillis = TimeUnit.NANOSECONDS.toMillis(context.getNanoTime());
        if (nowMillis == refillMillis) {
            return;
        }
        long elapsedMillis = nowMillis - refillMillis;
        refillMillis = nowMillis;
        boolean isSaturated = context.isLoopSaturated();
        boolean mayRenewalsBeWaiting = context.mayRenewalsBeWaiting();
        anyOverload.addSample(isSaturated || mayRenewalsBeWaiting, nowMillis);
        loopOverload.addSample(isSaturated || (mayRenewalsBeWaiting && context.hasRecentLoopDelay()), nowMillis);
        long addedBytes =
                elapsedMillis * BYTES_PER_MILLISECOND / (anyOverload.isActive(nowMillis) ? OVERLOAD_DIVISOR : 1);
        smallUpdates.addBytes(addedBytes);
        largeUpdates.addBytes(addedBytes);
    }
}
