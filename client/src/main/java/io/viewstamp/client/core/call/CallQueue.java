package io.viewstamp.client.core.call;

import static io.viewstamp.client.core.runtime.Durations.MILLISECOND_NANOS;

import io.viewstamp.client.core.flow.BacklogMeter;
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

    /** More than one, so that a backlog shrinks as fast as it has grown. */
    private static final int MAX_REPLACED_COUNT = 2;

    /** A read also waits for its read round, which a saturated link between nodes delays. That delay has a longer target. */
    private static final int READ_DELAY_DIVISOR = 5;

    private final CongestionWindow window = new CongestionWindow(TARGET_QUEUE_DELAY_NANOS, CongestionWindow.BATCH_SIZE);
    private final OverloadBackoff backoff = new OverloadBackoff();
    private final BacklogMeter backlog = new BacklogMeter();
    private @Nullable Call head;
    private @Nullable Call tail;

    /** This call and all later ones wait to be sent. */
    private @Nullable Call nextUnsent;

    private int callCount;
    private int inFlightCount;
    private int inFlightWeight;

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
            backlog.reset(nowNanos);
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
    void rewind(long nowNanos) {
        if (inFlightCount != 0) {
            throw new IllegalStateException("cannot rewind with inFlightCount=" + inFlightCount);
        }
        if (nextUnsent == null) {
            backlog.reset(nowNanos);
        }
        nextUnsent = head;
    }

    void recordResult(Attempt attempt, Response response, long nowNanos) {
        backoff.recordResult();
        backlog.recordResult(nowNanos);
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
        lastResponseNanos = nowNanos;
        if (!hasLongBacklog()) {
            return List.of();
        }
        List<Call> calls = new ArrayList<>(0);
        if (canDropNextUnsent()) {
            for (Call call = nextUnsent;
                    call != null && call.deadlineNanos < nowNanos + 2 * roundTripNanos;
                    call = call.next) {
                calls.add(call);
            }
        }
        if (!calls.isEmpty()) {
            backlog.startShedding(1 + roundTripNanos / (inFlightCount + 1));
        }
        return calls;
    }

    private boolean hasLongBacklog() {
        return nextUnsent != null && callCount - inFlightCount > 2 * (inFlightCount + 1);
    }

    /** Dropping a numbered write other than the first would leave a gap in the request numbers. */
    private boolean canDropNextUnsent() {
        return nextUnsent != null && (nextUnsent.requestNumber == 0 || nextUnsent == head);
    }

    /**
     * Returns false if the backlog is too long for {@code added}. Failing a call at once then costs no goodput, and the application
     * does not hold a whole timeout's calls in memory. An outage sheds nothing.
     */
    boolean hasRoom(Call added, long nowNanos) {
        Call next = nextUnsent;
        long timeoutNanos = added.deadlineNanos - nowNanos;
        if (next == null
                || !hasLongBacklog()
                || nowNanos - Math.max(lastResponseNanos, backoff.getEndNanos()) >= timeoutNanos / 2) {
            return true;
        }
        if (next.deadlineNanos <= backoff.getEndNanos()) {
            backlog.startShedding(1 + (backoff.getEndNanos() - next.startNanos) / CongestionWindow.BATCH_SIZE);
        }
        return backlog.hasRoom(callCount - inFlightCount, timeoutNanos);
    }

    /** Returns the calls that a new one replaces in a full backlog. A node would refuse them sooner than a fresh one. */
    List<Call> listStaleCalls(long nowNanos) {
        List<Call> calls = new ArrayList<>(0);
        for (Call call = canDropNextUnsent() ? nextUnsent : null;
                call != null
                        && calls.size() < MAX_REPLACED_COUNT
                        && call.admitted
                        && BacklogMeter.isStale(call.startNanos, call.deadlineNanos, nowNanos);
                call = call.next) {
            calls.add(call);
        }
        return calls;
    }

    void collectCalls(List<Call> calls) {
        for (Call call = head; call != null; call = call.next) {
            calls.add(call);
        }
    }
}
