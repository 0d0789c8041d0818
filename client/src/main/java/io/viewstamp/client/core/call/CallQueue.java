package io.viewstamp.client.core.call;

import static io.viewstamp.client.core.runtime.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.runtime.Durations.SECOND_NANOS;

import io.viewstamp.client.core.flow.CongestionWindow;
import io.viewstamp.client.core.flow.OverloadBackoff;
import io.viewstamp.client.core.runtime.ClientRuntime;
import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Calls in send order, linked through their own fields. A {@link CongestionWindow} limits those in flight by their delay in
 * the node's queue, and a refusal as overloaded also pauses the queue.
 */
final class CallQueue {
    private static final long TARGET_QUEUE_DELAY_NANOS = 50 * MILLISECOND_NANOS;

    /** The growth of the window per result after a refusal. The next refusal wastes a window of writes, and follows eight windows of results. */
    private static final double INCREMENT_AFTER_REFUSAL = 1.0 / 16;

    /** A read also waits for its read round, which a saturated link between nodes delays. That delay has a longer target. */
    private static final int READ_DELAY_DIVISOR = 5;

    private final CongestionWindow window = new CongestionWindow(TARGET_QUEUE_DELAY_NANOS, CongestionWindow.BATCH_SIZE);
    private final OverloadBackoff backoff = new OverloadBackoff();
    private @Nullable Call head;
    private @Nullable Call tail;

    /** This call and all later ones wait to be sent. */
    private @Nullable Call nextUnsent;

    private int callCount;
    private int inFlightCount;
    private int inFlightWeight;

    /** The mean time between responses; 0 unless the queue has shed a call since it last had no unsent one. */
    private long serviceIntervalNanos;

    private long lastResponseNanos;

    @Nullable
    Call getHead() {
        return head;
    }

    boolean isEmpty() {
        return head == null;
    }

    boolean hasUnsentCalls() {
        return nextUnsent != null;
    }

    boolean hasUnsentCallBefore(Call other) {
        return nextUnsent != null && nextUnsent.queuedNanos < other.queuedNanos;
    }

    int getInFlightCount() {
        return inFlightCount;
    }

    int getInFlightWeight() {
        return inFlightWeight;
    }

    void add(Call call, long nowNanos) {
        callCount++;
        call.queuedNanos = nowNanos;
        call.queue = this;
        call.previous = tail;
        if (tail == null) {
            head = call;
        } else {
            tail.next = call;
        }
        tail = call;
        if (nextUnsent == null) {
            nextUnsent = call;
            serviceIntervalNanos = 0;
        }
    }

    /** Requires that the call is not in flight. */
    void remove(Call call) {
        callCount--;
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

    /** Returns the next call that flow control permits, or null.  */
    @Nullable
    Call peekSendable(ClientRuntime runtime, long nowNanos) {
        return nextUnsent == null || inFlightCount + 1 > window.getSize(nowNanos) || isPaused(runtime, nowNanos)
                ? null
                : nextUnsent;
    }

    /** Also requests a wake-up for the end of the pause. */
    boolean isPaused(ClientRuntime runtime, long nowNanos) {
        if (nowNanos < backoff.getEndNanos()) {
            runtime.wakeAt(backoff.getEndNanos());
        }
        return nowNanos < backoff.getEndNanos();
    }

    void markSent(Call call, Attempt attempt) {
        attempt.member.addCall(attempt.sentNanos);
        call.addOpenAttempt(attempt);
        call.attempt = attempt;
        inFlightCount++;
        call.sentWeight = attempt.getWeight();
        inFlightWeight += call.sentWeight;
        nextUnsent = call.next;
    }

    /** The call no longer waits for its latest attempt, if it did. */
    void markNotInFlight(Call call) {
        if (call.attempt != null) {
            call.attempt.member.removeCall();
            call.attempt = null;
            inFlightCount--;
            inFlightWeight -= call.sentWeight;
        }
    }

    /** Makes every call unsent again. */
    void rewind() {
        if (inFlightCount != 0) {
            throw new IllegalStateException("cannot rewind with inFlightCount=" + inFlightCount);
        }
        nextUnsent = head;
        serviceIntervalNanos = 0;
    }

    void recordResult(Attempt attempt, Response response, long nowNanos) {
        backoff.recordResult();
        long delayNanos = Durations.fromUnsignedMillis(response.getQueueDelayMillis());
        if (!response.hasWrite()) {
            delayNanos = Math.max(
                    delayNanos, Durations.fromUnsignedMillis(response.getServerDelayMillis()) / READ_DELAY_DIVISOR);
        }
        double increment = backoff.isRecent(nowNanos) ? INCREMENT_AFTER_REFUSAL : 1;
        window.recordDelay(delayNanos, attempt.sentNanos, increment, inFlightCount, nowNanos);
    }

    void recordOverload(ClientRuntime runtime, Attempt attempt, Failure failure, long nowNanos) {
        long retryDelayNanos = Durations.fromUnsignedMillis(failure.getRetryDelayMillis());
        if (backoff.tryStartPause(attempt.sentNanos, retryDelayNanos, runtime.getRandom(), nowNanos)) {
            window.decreaseSize(Math.max(1, inFlightCount / 2), backoff.getEndNanos());
        }
    }

    /**
     * Called after each response. Returns the next unsent calls whose deadline is less than two round trips away. In a queue
     * that stays longer than its timeout, every call would otherwise be sent just before its deadline, and no response
     * would be in time. The calls of a short queue are kept, because they succeed if the node's stall has ended.
     */
    List<Call> listLateCalls(long roundTripNanos, long nowNanos) {
        int maxKeptCount = 2 * (inFlightCount + 1);
        if (nextUnsent == null || callCount - inFlightCount <= maxKeptCount) {
            return List.of();
        }
        List<Call> calls = new ArrayList<>(0);
        // Dropping a numbered write other than the first would leave a gap in the request numbers.
        if (nextUnsent.requestNumber == 0 || nextUnsent == head) {
            for (Call call = nextUnsent;
                    call != null && call.deadlineNanos < nowNanos + 2 * roundTripNanos;
                    call = call.next) {
                calls.add(call);
            }
        }
        if (serviceIntervalNanos != 0 || !calls.isEmpty()) {
            serviceIntervalNanos = 1 + roundTripNanos / (inFlightCount + 1);
            lastResponseNanos = nowNanos;
        }
        return calls;
    }

    /**
     * Returns true if the queue already sheds calls, and a new one would spend over a quarter of its timeout in it. Failing
     * it at once costs no goodput, and the application does not hold a whole timeout's calls in memory.
     */
    boolean exceedsQueueDelayLimit(Call call, long nowNanos) {
        return serviceIntervalNanos != 0
                && nextUnsent != null
                && nowNanos - lastResponseNanos < SECOND_NANOS
                && (callCount - inFlightCount) * serviceIntervalNanos > (call.deadlineNanos - nowNanos) / 4;
    }

    void collectCalls(List<Call> calls) {
        for (Call call = head; call != null; call = call.next) {
            calls.add(call);
        }
    }
}
