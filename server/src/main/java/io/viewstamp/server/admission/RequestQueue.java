package io.viewstamp.server.admission;

import io.viewstamp.protocol.Failure;
import io.viewstamp.server.transport.Loop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The requests of one kind to one group that wait for their loop's {@link RequestScheduler}, or for an event of the group.
 * Their clients take turns. A request is refused if it has waited too long for its timeout, or is expected to. A client
 * that was refused goes first when it returns, so that none is refused again and again.
 *
 * <p>A request that exceeds a turn is <em>large</em>. One turn of each of many such requests would take seconds, so their
 * clients have a round of their own, and the other clients may dispatch as much after each of them.
 */
public final class RequestQueue<R extends QueuedRequest> {
    /** The responses of one turn share a system call. */
    static final int TURN_WEIGHT = 16;

    /** Receives the requests of a queue. */
    public interface Dispatcher<R> {
        /** Returns false if {@code request} must wait for a later call of {@link RequestQueue#resume}. */
        boolean tryDispatch(R request);

        void refuse(R request, Failure refusal);

        /** Returns the error message for a request that has waited too long because {@link #tryDispatch} declined. */
        default String describeBlockingCause() {
            return "";
        }
    }

    /** The waiting requests of one client. */
    private final class Backlog {
        final ArrayDeque<R> requests = new ArrayDeque<>(2);
        long weight;

        void addWeight(int addedWeight) {
            weight += addedWeight;
            waitingWeight += addedWeight;
            scheduler.addWaitingWeight(addedWeight);
        }
    }

    private final Loop loop;
    private final RequestScheduler scheduler;
    private final RefusedClients refusedClients;
    private final Dispatcher<R> dispatcher;
    private final Map<Object, Backlog> backlogsByKey = new HashMap<>(0);

    // By the size of their first request.
    private final RoundRobin<Backlog> smallBacklogs = new RoundRobin<>(TURN_WEIGHT);
    private final RoundRobin<Backlog> largeBacklogs = new RoundRobin<>(TURN_WEIGHT);

    /** What the small requests may dispatch before the next large one. */
    private long smallCreditWeight;

    private long waitingWeight;

    /** The scheduler gives this queue turns. */
    private boolean isReady;

    /** The dispatcher declined the last request, so the backlog waits for an event and not for the loop. */
    private boolean isBlocked;

    public RequestQueue(RequestScheduler scheduler, Dispatcher<R> dispatcher) {
        this.loop = scheduler.getLoop();
        this.scheduler = scheduler;
        this.refusedClients = new RefusedClients(loop);
        this.dispatcher = dispatcher;
    }

    public boolean isEmpty() {
        return backlogsByKey.isEmpty();
    }

    boolean isReady() {
        return isReady;
    }

    /** Returns true if the caller may dispatch a request with {@code weight} by itself, which is then charged. */
    public boolean tryBypass(int weight) {
        if (!isEmpty() || !scheduler.hasSpareBudget(loop.getNanoTime())) {
            return false;
        }
        scheduler.charge(weight);
        return true;
    }

    public void add(R request) {
        long nowNanos = loop.getNanoTime();
        boolean isAttempted = isEmpty() && scheduler.hasSpareBudget(nowNanos);
        // A request that was late in its socket is refused at once, so that its client stops sending.
        if (tryRefuse(request, nowNanos) || (isAttempted && tryDispatch(request))) {
            return;
        }
        Object key = request.getBacklogKey();
        Backlog backlog = backlogsByKey.get(key);
        request.goesFirst = backlog == null
                ? refusedClients.tryTakePriorityTurn(key)
                : backlog.requests.getFirst().goesFirst && backlog.weight < TURN_WEIGHT;
        long waitNanos = estimateWaitNanos((backlog == null ? 0 : backlog.weight) + request.queueWeight);
        if (!request.goesFirst && waitNanos > request.getMaxWaitNanos()) {
            dispatcher.refuse(request, createLateRefusal(request, waitNanos));
            return;
        }
        if (!request.goesFirst && !request.isLocal() && scheduler.isReadingLate()) {
            refusedClients.add(key);
            dispatcher.refuse(
                    request, scheduler.createRefusal(request.queueWeight, "the event loop is behind its sockets"));
            return;
        }
        if (backlog == null) {
            backlog = new Backlog();
            backlogsByKey.put(key, backlog);
            if (request.goesFirst) {
                getBacklogs(request).addFirst(backlog);
            } else {
                getBacklogs(request).add(backlog);
            }
        }
        backlog.requests.add(request);
        backlog.addWeight(request.queueWeight);
        if (!isAttempted) {
            resume();
        }
    }

    private RoundRobin<Backlog> getBacklogs(R firstRequest) {
        return firstRequest.queueWeight > TURN_WEIGHT ? largeBacklogs : smallBacklogs;
    }

    /** Each other client may dispatch as much as one with {@code clientWeight}, so the deepest backlogs are refused first. */
    private long estimateWaitNanos(long clientWeight) {
        return isBlocked
                ? 0
                : scheduler.estimateWaitNanos(Math.min(waitingWeight, clientWeight * backlogsByKey.size()));
    }

    /** Dispatches {@code request} if the backlog waits for an event that this request does not need. */
    public boolean tryOvertake(R request) {
        if (isEmpty() || !isBlocked) {
            return false;
        }
        request.queueDelayNanos = loop.getNanoTime() - request.arrivalNanos;
        boolean isDispatched = tryDispatch(request);
        isBlocked = true;
        return isDispatched;
    }

    /** Offers the first request to the dispatcher again, as soon as the loop's budget permits. */
    public void resume() {
        if (!isReady && !isEmpty()) {
            isReady = true;
            scheduler.addReadyQueue(this);
        }
    }

    /** Returns the weight that it has dispatched. */
    int dispatchNextRequest(long nowNanos) {
        boolean isLarge = smallBacklogs.isEmpty() || (smallCreditWeight <= 0 && !largeBacklogs.isEmpty());
        RoundRobin<Backlog> backlogs = isLarge ? largeBacklogs : smallBacklogs;
        Backlog backlog = backlogs.selectCurrent();
        R request = backlog.requests.getFirst();
        boolean isSkipped = !request.isOpen() || tryRefuse(request, nowNanos);
        if (!isSkipped && !tryDispatch(request)) {
            isReady = false;
            return 0;
        }
        int weight = isSkipped ? 0 : request.queueWeight;
        backlogs.chargeCurrent(weight);
        if (!isLarge) {
            smallCreditWeight -= weight;
        } else if (!isSkipped) {
            smallCreditWeight = Math.max(weight, (long) TURN_WEIGHT * smallBacklogs.getSize() / backlogs.getSize());
        }
        backlog.requests.remove();
        backlog.addWeight(-request.queueWeight);
        if (backlog.requests.isEmpty()) {
            backlogs.removeCurrent();
            backlogsByKey.remove(request.getBacklogKey());
        } else if (!getBacklogs(backlog.requests.getFirst()).equals(backlogs)) {
            backlogs.removeCurrent();
            getBacklogs(backlog.requests.getFirst()).add(backlog);
        }
        isReady = !isEmpty();
        isBlocked &= isReady;
        return weight;
    }

    private boolean tryDispatch(R request) {
        isBlocked = !dispatcher.tryDispatch(request);
        scheduler.charge(isBlocked ? 0 : request.queueWeight);
        return !isBlocked;
    }

    private boolean tryRefuse(R request, long nowNanos) {
        request.queueDelayNanos = nowNanos - request.arrivalNanos;
        if (request.queueDelayNanos <= request.getMaxWaitNanos()) {
            return false;
        }
        dispatcher.refuse(
                request,
                isBlocked
                        ? Failures.createOverloaded(dispatcher.describeBlockingCause())
                        : createLateRefusal(request, request.queueDelayNanos));
        return true;
    }

    private Failure createLateRefusal(R request, long waitNanos) {
        refusedClients.add(request.getBacklogKey());
        String message = "requests wait " + TimeUnit.NANOSECONDS.toMillis(waitNanos)
                + " ms for the event loop, too long for timeout_millis=" + request.request.timeoutMillis();
        // Such a call has spent its timeout in the client's pause. Another long pause would only repeat that.
        return request.goesFirst
                ? Failures.createOverloaded(message)
                : scheduler.createRefusal(request.queueWeight, message);
    }
}
