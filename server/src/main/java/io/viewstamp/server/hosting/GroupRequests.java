package io.viewstamp.server.hosting;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Admits the requests to one local replica, and serves, redirects or parks each. A request is parked while the answer
 * is about to change, so a client learns the outcome of a view change at once and without polling. Writes have their
 * own queue, so reads and renewals do not wait for space in the log.
 *
 * <p>Each queue dispatches at most a quantum per loop iteration, and parks the rest. Every request on the loop takes
 * several iterations, so their length must not depend on the backlog of the busiest group. Renewals are exempt.
 * The quantum grows with the connections that were read in the iteration: a socket read costs about as much as a request,
 * so with a fixed quantum the loop would spend most of its time on requests that it only parks.
 */
final class GroupRequests {
    /** A smaller quantum costs a busy group much of its throughput; see journal/overload.md. */
    private static final int QUANTA_PER_ADMISSION_LIMIT = 16;

    private static final int QUANTUM_WEIGHT_PER_ACTIVE_CALLER = 3;

    private final HostedGroup group;
    private final ReplicaLoop replicaLoop;
    private final long maxParkNanos;
    private final int minQuantumWeight;
    private final HeldProbes heldProbes;
    private final AdmissionControl.GroupAccount account = new AdmissionControl.GroupAccount();
    private final Set<GroupCaller> callers = new LinkedHashSet<>();
    private final RequestQueue writes = new RequestQueue();
    private final RequestQueue reads = new RequestQueue();
    private final RequestQueue renewals = new RequestQueue();
    private long iterationNumber;

    /** The callers that have sent a request in this iteration. */
    private int activeCallerCount;

    private boolean resumeScheduled;
    private boolean awaitingPrimary;
    private long awaitingSinceNanos;

    private final class RequestQueue {
        private final ArrayDeque<ParkedRequest> parkedRequests = new ArrayDeque<>(0);
        private int dispatchedWeight;

        void add(Request request, int weight, GroupCaller caller) {
            drain();
            if (!parkedRequests.isEmpty() || !tryDispatchWithinQuantum(request, weight, caller, true)) {
                parkedRequests.add(new ParkedRequest(
                        request, weight, caller, replicaLoop.getLoop().getNanoTime()));
            }
        }

        void drain() {
            while (!parkedRequests.isEmpty() && checkQuantum()) {
                ParkedRequest parked = parkedRequests.remove();
                boolean mayPark = replicaLoop.getLoop().getNanoTime() - parked.parkedNanos() < maxParkNanos;
                if (parked.isOpen()
                        && !tryDispatchWithinQuantum(parked.request(), parked.weight(), parked.caller(), mayPark)) {
                    parkedRequests.addFirst(parked);
                    return;
                }
            }
        }

        private boolean tryDispatchWithinQuantum(Request request, int weight, GroupCaller caller, boolean mayPark) {
            boolean dispatched = checkQuantum() && tryDispatch(request, caller, mayPark);
            dispatchedWeight += dispatched ? weight : 0;
            return dispatched;
        }

        /** Returns false if this iteration's quantum is used up, and then schedules the next one. */
        private boolean checkQuantum() {
            updateIteration();
            int quantumWeight = Math.max(minQuantumWeight, activeCallerCount * QUANTUM_WEIGHT_PER_ACTIVE_CALLER);
            if (dispatchedWeight < quantumWeight || this == renewals) {
                return true;
            }
            scheduleResume();
            return false;
        }
    }

    GroupRequests(HostedGroup group, ReplicaLoop replicaLoop) {
        this.group = group;
        this.heldProbes = new HeldProbes(group);
        this.replicaLoop = replicaLoop;
        this.maxParkNanos =
                TimeUnit.MILLISECONDS.toNanos(replicaLoop.getContext().options().maxParkMillis());
        this.minQuantumWeight =
                Math.ceilDiv(replicaLoop.getContext().options().maxOpenRequests(), QUANTA_PER_ADMISSION_LIMIT);
    }

    GroupCaller createCaller(RequestSource source) {
        GroupCaller caller = new GroupCaller(source, this, replicaLoop.getAdmission(), account);
        callers.add(caller);
        source.getCallers().put(group.getGroupId(), caller);
        return caller;
    }

    /** Returns true for a request that refers to a stream and has no response of its own. */
    static boolean isStreamControl(Request request) {
        return request.hasCancelStream() || request.hasRequestProgress();
    }

    void onRequest(Request request, int weight, GroupCaller caller) {
        long requestId = request.getId();
        if (isStreamControl(request)) {
            onStreamControl(request, caller);
            return;
        }
        if (caller.isOpen(requestId)) {
            caller.getSource().abort("request id=" + requestId + " is already open");
            return;
        }
        updateIteration();
        activeCallerCount += caller.markActive(iterationNumber) ? 1 : 0;
        boolean admitted = switch (request.getBodyCase()) {
            case WATCH, OBSERVE_LEADER, OBSERVE_SHARD_SET, WATCH_GRANTS -> caller.tryOpenStream(requestId);
            case WRITE -> caller.tryOpenWrite(requestId, weight, request.getWrite());
            default -> caller.tryOpenRequest(requestId, weight, AdmissionControl.isRenewal(request));
        };
        if (!admitted) {
            caller.getSource().send(Failures.createOverloaded(requestId, "the node has too many open requests"));
            return;
        }
        if (request.hasLocatePrimary()) {
            group.callReplica(replica -> replica.probePrimary());
            if (heldProbes.tryHold(
                    request, weight, caller, replicaLoop.getLoop().getNanoTime())) {
                return;
            }
        }
        RequestQueue queue = request.hasWrite() ? writes : AdmissionControl.isRenewal(request) ? renewals : reads;
        queue.add(request, weight, caller);
    }

    private void updateIteration() {
        if (iterationNumber != replicaLoop.getLoop().getIterationNumber()) {
            iterationNumber = replicaLoop.getLoop().getIterationNumber();
            activeCallerCount = 0;
            reads.dispatchedWeight = 0;
            writes.dispatchedWeight = 0;
            renewals.dispatchedWeight = 0;
        }
    }

    private void onStreamControl(Request request, GroupCaller caller) {
        if (!caller.isOpenStream(request.getId())) {
            return;
        }
        if (request.hasCancelStream()) {
            caller.finish(request.getId());
        }
        reads.drain();
        group.callServingService(service -> service.handle(request, caller));
    }

    /** Returns false if the request should wait, which it never does unless {@code mayPark}. */
    private boolean tryDispatch(Request request, GroupCaller caller, boolean mayPark) {
        long requestId = request.getId();
        boolean serving = group.isServing();
        if (!serving && mayPark && isPrimaryExpected()) {
            return false;
        }
        if (request.hasLocatePrimary()) {
            caller.send(Response.newBuilder()
                    .setId(requestId)
                    .setRoute(group.getRoute())
                    .build());
        } else if (!serving) {
            caller.send(replicaLoop.createRedirect(requestId, group.getGroupId(), group.getRoute()));
        } else if (request.hasWrite() && !group.isAcceptingWrites()) {
            if (mayPark) {
                return false;
            }
            caller.send(Failures.createOverloaded(requestId, "the log of the group is full"));
        } else {
            group.handleRequest(request, caller);
        }
        return true;
    }

    /** A replica that has long been without a primary may be cut off, and must not hold up every client. */
    private boolean isPrimaryExpected() {
        if (!group.isBetweenPrimaries()) {
            awaitingPrimary = false;
            return false;
        }
        long nowNanos = replicaLoop.getLoop().getNanoTime();
        if (!awaitingPrimary) {
            awaitingPrimary = true;
            awaitingSinceNanos = nowNanos;
        }
        return nowNanos - awaitingSinceNanos < maxParkNanos;
    }

    boolean hasParkedRequests() {
        return !(heldProbes.isEmpty()
                && writes.parkedRequests.isEmpty()
                && reads.parkedRequests.isEmpty()
                && renewals.parkedRequests.isEmpty());
    }

    /** Dispatches the parked requests that can proceed or have waited too long. */
    void resume() {
        awaitingPrimary = awaitingPrimary && group.isBetweenPrimaries();
        while (heldProbes.hasDueProbe(replicaLoop.getLoop().getNanoTime())) {
            ParkedRequest probe = heldProbes.removeOldest();
            if (probe.isOpen()) {
                reads.add(probe.request(), probe.weight(), probe.caller());
            }
        }
        renewals.drain();
        reads.drain();
        writes.drain();
    }

    private void scheduleResume() {
        if (!resumeScheduled) {
            resumeScheduled = true;
            replicaLoop.getLoop().runInNextIteration(() -> {
                resumeScheduled = false;
                resume();
            });
        }
    }

    void onCallerWritable(GroupCaller caller) {
        group.callServingService(service -> service.onCallerWritable(caller));
    }

    void onCallerClosed(GroupCaller caller) {
        removeCaller(caller);
        caller.finishAll(_ -> null);
        group.callServingService(service -> service.onCallerClosed(caller));
    }

    private void removeCaller(GroupCaller caller) {
        callers.remove(caller);
        caller.getSource().getCallers().remove(group.getGroupId());
    }

    /** Ends every open request without the service's help, and so without knowing which writes reached the log. */
    void abortAll(String reason) {
        heldProbes.clear();
        List.of(writes, reads, renewals).forEach(queue -> queue.parkedRequests.clear());
        for (GroupCaller caller : List.copyOf(callers)) {
            removeCaller(caller);
            caller.finishAll(requestId -> Failures.createFailure(
                    requestId,
                    caller.isOpenStream(requestId) ? FailureCode.NOT_PRIMARY : FailureCode.OUTCOME_UNKNOWN,
                    reason));
        }
    }
}
