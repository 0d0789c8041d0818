package io.viewstamp.server.admission;

import io.viewstamp.server.transport.Loop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Deficit round robin for one kind of request to one group. Every request takes several iterations of the loop, so their
 * length must not depend on the backlog of the busiest group: a queue dispatches one quantum per iteration, which its
 * callers share in turn. A caller's first requests of an iteration are free, because its socket read has cost as much.
 */
public final class RequestQueue {
    /** A smaller quantum costs a busy group much of its throughput; see journal/decisions/overload.md. */
    private static final int QUANTUM_WEIGHT = 512;

    /** Shorter turns spread a quantum's responses over more connections, each of which costs a system call. */
    static final int TURN_WEIGHT = 128;

    static final int FREE_WEIGHT = 4;

    private final Loop loop;
    private final Predicate<OpenRequest> dispatcher;
    private final Supplier<String> blockingCause;
    private final InFlightLimit inFlight;
    private final SequencedMap<Object, ArrayDeque<OpenRequest>> backlogs = new LinkedHashMap<>();
    private long iterationNumber = -1;
    private int remainingWeight;

    /** What the first backlog may still dispatch in its turn, which can span iterations. */
    private int turnWeight = TURN_WEIGHT;

    private boolean drainScheduled;

    /** The dispatcher declined the last request, so the backlog waits for an event and not for the loop. */
    private boolean blocked;

    /**
     * @param dispatcher returns false if the request must wait for a later call of {@link #drain}
     * @param blockingCause the error message for a request whose timeout passes during that wait
     */
    public RequestQueue(Loop loop, Predicate<OpenRequest> dispatcher, Supplier<String> blockingCause) {
        this(loop, dispatcher, blockingCause, _ -> false);
    }

    /** Has an {@link InFlightLimit} while {@code isNodeShared} holds for the time. It needs a call of {@link #drain} per tick. */
    public RequestQueue(
            Loop loop, Predicate<OpenRequest> dispatcher, Supplier<String> blockingCause, LongPredicate isNodeShared) {
        this.loop = loop;
        this.dispatcher = dispatcher;
        this.blockingCause = blockingCause;
        this.inFlight = new InFlightLimit(isNodeShared);
    }

    public boolean isEmpty() {
        return backlogs.isEmpty();
    }

    public void add(OpenRequest request) {
        renewQuantum();
        long nowNanos = loop.getNanoTime();
        boolean free = request.countArrival(iterationNumber) <= FREE_WEIGHT;
        remainingWeight += free ? request.queueWeight : 0;
        ArrayDeque<OpenRequest> backlog = backlogs.isEmpty() ? null : backlogs.get(request.getBacklogKey());
        if (backlog == null
                && (backlogs.isEmpty() ? free || hasCapacity(nowNanos) : free && !blocked)
                && tryDispatch(request, nowNanos)) {
            return;
        }
        long waitNanos = backlog == null || blocked ? 0 : nowNanos - backlog.getFirst().arrivalNanos;
        if (waitNanos > request.getTimeoutNanos() / 2) {
            refuseAsLate(request, waitNanos);
        } else if (backlog == null) {
            backlogs.put(request.getBacklogKey(), new ArrayDeque<>(List.of(request)));
        } else {
            backlog.add(request);
        }
        drain();
    }

    /** Dispatches {@code request} if the backlog waits for an event that this request does not need. */
    public boolean tryOvertake(OpenRequest request) {
        if (backlogs.isEmpty() || !(blocked || request.queueWeight <= FREE_WEIGHT)) {
            return false;
        }
        boolean wasBlocked = blocked;
        boolean isDispatched = tryDispatch(request, loop.getNanoTime());
        blocked = wasBlocked;
        return isDispatched;
    }

    public void drain() {
        if (backlogs.isEmpty()) {
            return;
        }
        renewQuantum();
        long nowNanos = loop.getNanoTime();
        while (!backlogs.isEmpty() && hasCapacity(nowNanos)) {
            Map.Entry<Object, ArrayDeque<OpenRequest>> turn = backlogs.firstEntry();
            if (!runTurn(turn.getKey(), turn.getValue(), nowNanos)) {
                return;
            }
        }
        if (remainingWeight <= 0) {
            scheduleDrain();
        }
    }

    private boolean hasCapacity(long nowNanos) {
        return remainingWeight > 0 && inFlight.hasCapacity(nowNanos);
    }

    private void scheduleDrain() {
        if (!backlogs.isEmpty() && !drainScheduled) {
            drainScheduled = true;
            loop.runInNextIteration(() -> {
                drainScheduled = false;
                drain();
            });
        }
    }

    /** An interrupted turn keeps its remainder. With a new turn each time, one backlog would stay first while it lasts. */
    private boolean runTurn(Object key, ArrayDeque<OpenRequest> backlog, long nowNanos) {
        while (!backlog.isEmpty() && turnWeight > 0) {
            OpenRequest request = backlog.getFirst();
            if (!inFlight.hasCapacity(nowNanos) || !tryDispatch(request, nowNanos)) {
                return false;
            }
            backlog.removeFirst();
            turnWeight -= request.queue == null ? 0 : request.queueWeight;
        }
        turnWeight = TURN_WEIGHT;
        backlogs.remove(key);
        if (!backlog.isEmpty()) {
            backlogs.put(key, backlog);
        }
        return true;
    }

    private boolean tryDispatch(OpenRequest request, long nowNanos) {
        if (!request.open) {
            return true;
        }
        request.queueDelayNanos = nowNanos - request.arrivalNanos;
        if (request.queueDelayNanos > request.getTimeoutNanos()) {
            refuseAsLate(request, request.queueDelayNanos);
            return true;
        }
        blocked = !dispatcher.test(request);
        if (blocked) {
            return false;
        }
        remainingWeight -= request.queueWeight;
        request.queue = this;
        if (request.open) {
            inFlight.addRequest(request, nowNanos);
        }
        return true;
    }

    void onRequestFinished(OpenRequest request) {
        if (inFlight.removeRequest(request)) {
            scheduleDrain();
        }
    }

    private void refuseAsLate(OpenRequest request, long waitNanos) {
        long requestId = request.request.id();
        request.caller.send(
                blocked
                        ? Failures.createOverloaded(requestId, blockingCause.get())
                        : Failures.createOverloaded(requestId, Failures.createLateRefusal(request.request, waitNanos)));
    }

    private void renewQuantum() {
        if (iterationNumber != loop.getIterationNumber()) {
            iterationNumber = loop.getIterationNumber();
            remainingWeight = QUANTUM_WEIGHT;
        }
    }
}
