package io.viewstamp.server.admission;

import io.viewstamp.protocol.Failure;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.statemachine.codec.ClientRequest;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the calls that one loop passes from its connections to the groups in each iteration. A renewal needs up to seven
 * iterations on three nodes, so their length must not depend on the offered load. Further calls wait here, where a renewal
 * overtakes them. Connections take turns, and so do the groups of one connection.
 *
 * <p>The budget follows the duration of each iteration at once. That is safe because a budget that is too low, as after a
 * pause of the process, only moves calls to the next iterations. See journal/decisions/overload.md.
 */
public final class IterationBudget {
    private static final long TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    /** The largest budget of a loop with little load. From there it can double in each iteration. */
    private static final int INITIAL_WEIGHT = 2048;

    private static final int MIN_WEIGHT = 32;

    /** The responses of one turn share a system call. */
    private static final int TURN_WEIGHT = 8;

    /** A call that has waited for its timeout divided by this is refused, which makes its client send fewer. */
    private static final int TIMEOUT_DIVISOR = 3;

    /** Receives the calls of one connection that have waited. */
    public interface Listener {
        void dispatchRequest(ClientRequest request, int weight, long waitNanos);

        void refuseRequest(ClientRequest request, Failure refusal);
    }

    private record WaitingRequest(ClientRequest request, int weight, long arrivalNanos) {}

    private final Loop loop;
    private final RequestLimit.GroupShare waitingLimit;
    private final ArrayDeque<Connection> waitingConnections = new ArrayDeque<>();
    private final Runnable finishTask = this::finishIteration;
    private long budgetWeight = INITIAL_WEIGHT;
    private long iterationNumber;
    private boolean isIterationOpen;

    // Of the open iteration.
    private long startNanos;
    private long dispatchedWeight;
    private int readConnectionCount;

    /** {@code maxWaitingWeight} bounds the waiting calls as a {@link RequestLimit} bounds the open ones. */
    public IterationBudget(Loop loop, int maxWaitingWeight) {
        this.loop = loop;
        this.waitingLimit = new RequestLimit(maxWaitingWeight).createGroupShare();
    }

    public Connection addConnection(Listener listener) {
        return new Connection(listener);
    }

    private void finishIteration() {
        long nowNanos = loop.getNanoTime();
        updateBudget(nowNanos - startNanos);
        iterationNumber++;
        readConnectionCount = 0;
        dispatchedWeight = 0;
        while (!waitingConnections.isEmpty() && dispatchedWeight < budgetWeight) {
            Connection connection = waitingConnections.remove();
            connection.runTurn(nowNanos);
            if (connection.waitingWeight > 0) {
                waitingConnections.add(connection);
            }
        }
        startNanos = nowNanos;
        isIterationOpen = dispatchedWeight > 0;
        if (isIterationOpen) {
            loop.runInNextIteration(() -> loop.defer(finishTask));
        }
    }

    /** Each read of a socket pays for one call, so that the reads of many connections cannot take all of the time. */
    private void updateBudget(long durationNanos) {
        // A short iteration with few calls already shows their cost, which bounds the first one of a sudden overload.
        long targetWeight = Math.min(budgetWeight, dispatchedWeight) * TARGET_NANOS / Math.max(1, durationNanos);
        long weight =
                Math.min(targetWeight, Math.min(2 * budgetWeight, Math.max(INITIAL_WEIGHT, 2 * dispatchedWeight)));
        budgetWeight = Math.max(weight, Math.max(MIN_WEIGHT, readConnectionCount));
    }

    /** The calls of one client connection. */
    public final class Connection {
        private final Listener listener;
        private final Long2ObjectLinkedOpenHashMap<ArrayDeque<WaitingRequest>> requestsByGroupId =
                new Long2ObjectLinkedOpenHashMap<>(0);
        private long waitingWeight;
        private long lastReadIteration = -1;

        private Connection(Listener listener) {
            this.listener = listener;
        }

        /** Returns true if the caller may dispatch {@code request} now. Otherwise the listener receives it. */
        public boolean tryAdmit(ClientRequest request, int weight) {
            if (!isIterationOpen) {
                isIterationOpen = true;
                startNanos = loop.getNanoTime();
                loop.defer(finishTask);
            }
            if (lastReadIteration != iterationNumber) {
                lastReadIteration = iterationNumber;
                readConnectionCount++;
            }
            if (dispatchedWeight < budgetWeight && waitingConnections.isEmpty()) {
                dispatchedWeight += weight;
                return true;
            }
            if (waitingLimit.hasCapacity(waitingWeight, false)) {
                enqueueRequest(new WaitingRequest(request, weight, loop.getNanoTime()));
            } else {
                listener.refuseRequest(request, waitingLimit.createRefusal());
            }
            return false;
        }

        private void enqueueRequest(WaitingRequest waiting) {
            if (waitingWeight == 0) {
                waitingConnections.add(this);
            }
            requestsByGroupId
                    .computeIfAbsent(waiting.request().groupId(), _ -> new ArrayDeque<>(2))
                    .add(waiting);
            addWaitingWeight(waiting.weight());
        }

        private void addWaitingWeight(long weight) {
            waitingLimit.onCallerWeightChanged(waitingWeight, waitingWeight + weight);
            waitingWeight += weight;
        }

        private void runTurn(long nowNanos) {
            long endWeight = dispatchedWeight + TURN_WEIGHT;
            while (waitingWeight > 0 && dispatchedWeight < endWeight) {
                WaitingRequest waiting = removeNextRequest();
                long waitNanos = nowNanos - waiting.arrivalNanos();
                if (waitNanos > OpenRequest.getTimeoutNanos(waiting.request()) / TIMEOUT_DIVISOR) {
                    listener.refuseRequest(waiting.request(), Failures.createLateRefusal(waiting.request(), waitNanos));
                } else {
                    dispatchedWeight += waiting.weight();
                    listener.dispatchRequest(waiting.request(), waiting.weight(), waitNanos);
                }
            }
        }

        private WaitingRequest removeNextRequest() {
            long groupId = requestsByGroupId.firstLongKey();
            ArrayDeque<WaitingRequest> requests = requestsByGroupId.getAndMoveToLast(groupId);
            WaitingRequest waiting = requests.remove();
            if (requests.isEmpty()) {
                requestsByGroupId.remove(groupId);
            }
            addWaitingWeight(-waiting.weight());
            return waiting;
        }

        /** Discards the waiting calls. */
        public void close() {
            requestsByGroupId.clear();
            addWaitingWeight(-waitingWeight);
        }
    }
}
