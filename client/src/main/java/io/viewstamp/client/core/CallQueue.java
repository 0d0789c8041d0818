package io.viewstamp.client.core;

import static io.viewstamp.client.core.Durations.MILLISECOND_NANOS;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Calls in send order, linked through their own fields, with flow control: OVERLOADED pauses the queue and halves the
 * number of calls in flight, and each success raises that number by one.
 */
final class CallQueue {
    private static final int MAX_WINDOW = Limits.MAX_PENDING_WRITES_PER_CLIENT;
    private static final long INITIAL_OVERLOAD_DELAY_NANOS = 5 * MILLISECOND_NANOS;
    private static final long MAX_OVERLOAD_DELAY_NANOS = 500 * MILLISECOND_NANOS;

    private @Nullable Call head;
    private @Nullable Call tail;

    /** This call and all later ones wait to be sent. */
    private @Nullable Call nextUnsent;

    private int inFlightCount;
    private int window = MAX_WINDOW;
    private int overloadCount;
    private long pausedUntilNanos;
    /** A slowly decaying maximum of the durations of successful attempts. */
    private long roundTripNanos;

    @Nullable
    Call getHead() {
        return head;
    }

    boolean isEmpty() {
        return head == null;
    }

    int getInFlightCount() {
        return inFlightCount;
    }

    void add(Call call) {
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
    Call peekSendable(ClientCore core, long nowNanos) {
        if (nextUnsent == null || inFlightCount >= window) {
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
     */
    List<Call> listLateCalls(long nowNanos) {
        long minDeadlineNanos = nowNanos + 2 * roundTripNanos;
        if (nextUnsent == null
                || nextUnsent.deadlineNanos >= minDeadlineNanos
                // Dropping this write would leave a gap in the request numbers.
                || (nextUnsent.requestNumber != 0 && nextUnsent != head)) {
            return List.of();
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
        window = Math.min(window + 1, MAX_WINDOW);
    }

    /** All rejections during one pause count as one. */
    void recordOverload(ClientCore core, Failure failure, long nowNanos) {
        if (nowNanos >= pausedUntilNanos) {
            window = Math.max(1, inFlightCount / 2);
            pausedUntilNanos = nowNanos
                    + Integer.toUnsignedLong(failure.getRetryDelayMillis()) * MILLISECOND_NANOS
                    + core.computeBackoffNanos(INITIAL_OVERLOAD_DELAY_NANOS, overloadCount++, MAX_OVERLOAD_DELAY_NANOS);
        }
    }

    /** Forgets the load of the previous primary. */
    void resetFlowControl() {
        window = MAX_WINDOW;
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
