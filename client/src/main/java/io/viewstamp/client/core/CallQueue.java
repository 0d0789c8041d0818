package io.viewstamp.client.core;

import static io.viewstamp.client.core.Durations.MILLISECOND_NANOS;

import io.viewstamp.protocol.Failure;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Calls in send order, linked through their own fields, with flow control: a {@link SendWindow} limits the calls in
 * flight, and OVERLOADED also pauses the queue.
 */
final class CallQueue {
    private static final long INITIAL_OVERLOAD_DELAY_NANOS = 5 * MILLISECOND_NANOS;
    private static final long MAX_OVERLOAD_DELAY_NANOS = 500 * MILLISECOND_NANOS;

    private @Nullable Call head;
    private @Nullable Call tail;

    /** This call and all later ones wait to be sent. */
    private @Nullable Call nextUnsent;

    private int callCount;
    private int inFlightCount;
    private SendWindow window = new SendWindow();
    private int overloadCount;
    private long pausedUntilNanos;
    /** A slowly decaying maximum of the durations of successful attempts. */
    private long roundTripNanos;

    private long successCount;
    /** The mean time between successes; 0 unless the queue has shed a call since it last had no unsent one. */
    private long serviceIntervalNanos;

    @Nullable
    Call getHead() {
        return head;
    }

    @Nullable
    Call getNextUnsent() {
        return nextUnsent;
    }

    boolean isEmpty() {
        return head == null;
    }

    int getInFlightCount() {
        return inFlightCount;
    }

    void add(Call call, long nowNanos) {
        callCount++;
        call.queuedNanos = nowNanos;
        call.successCountWhenQueued = successCount;
        call.queue = this;
        call.previous = tail;
        if (tail == null) {
            head = call;
        } else {
            tail.next = call;
        }
        tail = call;
        if (call.requestId != 0) {
            inFlightCount++;
        } else if (nextUnsent == null) {
            nextUnsent = call;
        }
    }

    void remove(Call call) {
        callCount--;
        if (call.requestId != 0) {
            inFlightCount--;
        }
        if (nextUnsent == call) {
            nextUnsent = call.next;
        }
        if (call.previous == null) {
            head = call.next;
        } else {
            call.previous.next = call.next;
        }
        if (call.next == null) {
            tail = call.previous;
        } else {
            call.next.previous = call.previous;
        }
        call.previous = null;
        call.next = null;
        call.queue = null;
    }

    /** Returns the next call that flow control permits, or null. Requests a wake-up for the end of a pause. */
    @Nullable
    Call peekSendable(ClientCore core, @Nullable NodeConnection primary, long nowNanos) {
        if (nextUnsent == null) {
            return null;
        }
        if (primary != null && head != null && head.requestId != 0) {
            window.checkDelay(head.sentNanos, inFlightCount, primary.getLossDetector(), nowNanos);
        }
        if (!window.hasCapacity(inFlightCount)) {
            return null;
        }
        if (nowNanos < pausedUntilNanos) {
            core.wakeAt(pausedUntilNanos);
            return null;
        }
        return nextUnsent;
    }

    void markSent(Call call, long requestId, long nowNanos) {
        call.requestId = requestId;
        call.sentNanos = nowNanos;
        inFlightCount++;
        nextUnsent = call.next;
        if (nextUnsent == null) {
            serviceIntervalNanos = 0;
        } else if (serviceIntervalNanos != 0) {
            measureServiceInterval(call, nowNanos);
        }
    }

    private void measureServiceInterval(Call call, long nowNanos) {
        if (successCount > call.successCountWhenQueued) {
            serviceIntervalNanos = (nowNanos - call.queuedNanos) / (successCount - call.successCountWhenQueued);
        }
    }

    /**
     * Returns true if the queue already sheds calls, and a new one would spend over a quarter of its timeout in it. Failing
     * it at once costs no goodput, and the application does not hold a whole timeout's calls in memory.
     */
    boolean isTooLongFor(Call call, long nowNanos) {
        return serviceIntervalNanos != 0
                && nextUnsent != null
                && (callCount - inFlightCount) * serviceIntervalNanos > (call.deadlineNanos - nowNanos) / 4;
    }

    void markAttemptEnded(Call call) {
        call.requestId = 0;
        inFlightCount--;
    }

    /** Makes every call unsent again. */
    void rewind() {
        if (inFlightCount != 0) {
            throw new IllegalStateException("cannot rewind with inFlightCount=" + inFlightCount);
        }
        nextUnsent = head;
    }

    /**
     * Returns the next unsent calls whose deadline is less than two round trips away. In a queue that stays longer
     * than its timeout, every call would otherwise be sent just before its deadline, and no answer would be in time.
     * The calls of a short queue are kept, because they succeed if the node's stall has ended.
     */
    List<Call> listLateCalls(@Nullable NodeConnection primary, long nowNanos) {
        long minDeadlineNanos = nowNanos + 2 * roundTripNanos;
        if (nextUnsent == null
                || nextUnsent.deadlineNanos >= minDeadlineNanos
                // Dropping this write would leave a gap in the request numbers.
                || (nextUnsent.requestNumber != 0 && nextUnsent != head)
                || (primary != null && primary.getLossDetector().isShortQueue(callCount, nowNanos))) {
            return List.of();
        }
        if (window.isCongested(nowNanos)) {
            measureServiceInterval(nextUnsent, nowNanos);
        }
        List<Call> calls = new ArrayList<>();
        for (Call call = nextUnsent; call != null && call.deadlineNanos < minDeadlineNanos; call = call.next) {
            calls.add(call);
        }
        return calls;
    }

    void recordSuccess(Call call, long nowNanos) {
        roundTripNanos = Math.max(nowNanos - call.sentNanos, roundTripNanos - roundTripNanos / 16);
        overloadCount = 0;
        successCount++;
        window.recordSuccess(call.sentNanos, nowNanos);
    }

    /** All rejections during one pause count as one. */
    void recordOverload(ClientCore core, Failure failure, long nowNanos) {
        if (nowNanos >= pausedUntilNanos) {
            window.recordRejection(inFlightCount, nowNanos);
            pausedUntilNanos = nowNanos
                    + Integer.toUnsignedLong(failure.getRetryDelayMillis()) * MILLISECOND_NANOS
                    + core.computeBackoffNanos(INITIAL_OVERLOAD_DELAY_NANOS, overloadCount++, MAX_OVERLOAD_DELAY_NANOS);
        }
    }

    void resetWindow() {
        window = new SendWindow();
    }

    /** Keeps the window: a connection may have failed because of congestion, which resending everything would renew. */
    void resetFlowControl() {
        serviceIntervalNanos = 0;
        overloadCount = 0;
        pausedUntilNanos = 0;
        roundTripNanos = 0;
    }

    void collectCalls(List<Call> calls) {
        for (Call call = head; call != null; call = call.next) {
            calls.add(call);
        }
    }
}
