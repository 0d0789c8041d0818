package io.viewstamp.server.admission;

import io.viewstamp.server.transport.Loop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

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
    private final SequencedMap<GroupCaller, ArrayDeque<OpenRequest>> backlogs = new LinkedHashMap<>();
    private long iterationNumber = -1;
    private int remainingWeight;
    private boolean drainScheduled;

    /** The dispatcher declined the last request, so the backlog waits for an event and not for the loop. */
    private boolean blocked;

    /** @param dispatcher returns false if the request must wait for a later call of {@link #drain} */
    public RequestQueue(Loop loop, Predicate<OpenRequest> dispatcher) {
        this.loop = loop;
        this.dispatcher = dispatcher;
    }

    public boolean isEmpty() {
        return backlogs.isEmpty();
    }

    public void add(OpenRequest request) {
        renewQuantum();
        long nowNanos = loop.getNanoTime();
        boolean free = request.caller.countArrival(request.getQueueWeight(), iterationNumber) <= FREE_WEIGHT;
        remainingWeight += free ? request.getQueueWeight() : 0;
        ArrayDeque<OpenRequest> backlog = backlogs.isEmpty() ? null : backlogs.get(request.caller);
        if (backlog == null
                && (backlogs.isEmpty() ? free || remainingWeight > 0 : free && !blocked)
                && tryDispatch(request, nowNanos)) {
            return;
        }
        long waitNanos = backlog == null || blocked ? 0 : nowNanos - backlog.getFirst().arrivalNanos;
        if (waitNanos > request.getTimeoutNanos() / 2) {
            refuseAsLate(request, waitNanos);
        } else {
            backlogs.computeIfAbsent(request.caller, _ -> new ArrayDeque<>()).add(request);
        }
        drain();
    }

    /** Dispatches {@code request} if the backlog waits for an event that this request does not need. */
    public boolean tryOvertake(OpenRequest request) {
        if (!blocked || backlogs.isEmpty()) {
            return false;
        }
        boolean isDispatched = tryDispatch(request, loop.getNanoTime());
        blocked = true;
        return isDispatched;
    }

    public void drain() {
        renewQuantum();
        while (!backlogs.isEmpty() && remainingWeight > 0) {
            if (!runTurn(backlogs.firstEntry().getKey(), backlogs.firstEntry().getValue())) {
                return;
            }
        }
        if (!backlogs.isEmpty() && !drainScheduled) {
            drainScheduled = true;
            loop.runInNextIteration(() -> {
                drainScheduled = false;
                drain();
            });
        }
    }

    private boolean runTurn(GroupCaller caller, ArrayDeque<OpenRequest> backlog) {
        long nowNanos = loop.getNanoTime();
        int endWeight = remainingWeight - TURN_WEIGHT;
        while (!backlog.isEmpty() && remainingWeight > endWeight) {
            if (!tryDispatch(backlog.getFirst(), nowNanos)) {
                return false;
            }
            backlog.removeFirst();
        }
        backlogs.remove(caller);
        if (!backlog.isEmpty()) {
            backlogs.put(caller, backlog);
        }
        return true;
    }

    private boolean tryDispatch(OpenRequest request, long nowNanos) {
        if (!request.open) {
            return true;
        }
        int weight = request.getQueueWeight();
        request.queueDelayNanos = nowNanos - request.arrivalNanos;
        if (request.queueDelayNanos > request.getTimeoutNanos()) {
            refuseAsLate(request, request.queueDelayNanos);
            return true;
        }
        blocked = !dispatcher.test(request);
        remainingWeight -= blocked ? 0 : weight;
        return !blocked;
    }

    private static void refuseAsLate(OpenRequest request, long waitNanos) {
        request.refuseAsOverloaded("requests wait " + TimeUnit.NANOSECONDS.toMillis(waitNanos)
                + " ms for the event loop, too long for timeout_millis=" + request.request.timeoutMillis());
    }

    private void renewQuantum() {
        if (iterationNumber != loop.getIterationNumber()) {
            iterationNumber = loop.getIterationNumber();
            remainingWeight = QUANTUM_WEIGHT;
        }
    }
}
