package io.viewstamp.server.serving;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.Write;
import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.replication.ReplicaStatus;
import io.viewstamp.server.admission.CallerListener;
import io.viewstamp.server.admission.Failures;
import io.viewstamp.server.admission.GroupCaller;
import io.viewstamp.server.admission.InFlightLimit;
import io.viewstamp.server.admission.OpenRequest;
import io.viewstamp.server.admission.RequestLimit;
import io.viewstamp.server.admission.RequestQueue;
import io.viewstamp.server.admission.RequestSource;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.server.capacity.WriteGate;
import io.viewstamp.server.transport.ListProgress;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.server.transport.ServingMessage;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.codec.GetBatch;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Admits the requests to one local replica, and serves, forwards or redirects each. A request waits while the replica is
 * between primaries, so that a view change delays it and does not fail it. Writes have their own queue, so that reads
 * do not wait for space in the log. Renewals wait for nothing else.
 */
public final class GroupRequests implements CallerListener, RequestQueue.Dispatcher<OpenRequest> {
    /** A write of this weight adds little to the queues of the links and disks. */
    private static final int SMALL_WRITE_WEIGHT = 4;

    private final ServingReplica replica;
    private final ServingLoop servingLoop;
    private final MemberChannel channel;
    private final WriteGate gate;
    private final ResourceBudget buffers;
    private final int spreadConnectionCount;
    private final Loop loop;
    private final long maxParkNanos;
    private final Set<GroupCaller> callers = new LinkedHashSet<>();
    private final Map<String, ForwardingMember> forwardingMembers = new HashMap<>();

    /** The renewals that wait for a primary, and the batches of gets, which their connections' loops have scheduled. */
    private final ArrayDeque<OpenRequest> unscheduledRequests = new ArrayDeque<>(0);

    private final RequestQueue<OpenRequest> priorityRequests;
    private final RequestQueue<OpenRequest> reads;
    private final RequestQueue<OpenRequest> writes;
    private final InFlightLimit inFlightWrites;
    private final RateLimits rateLimits;
    private final RefusedWrites refusedWrites = new RefusedWrites();
    private final RequestLimit.GroupShare limit;
    private final RequestForwarder forwarder;
    private final BackupReports reports;
    private final SharedReads sharedReads;
    private final ApplyLagReporter applyLag;
    private final Consumer<ServingMessage.Builder> peerSender = this::sendToReachablePeers;
    private final Consumer<GroupService> reportSender = this::sendReports;

    /** Of the latest view in which this replica was normal. */
    private @Nullable Response routeNotice;

    /** Of that same view. */
    private @Nullable ReplicaReport normalReport;

    /** False only if all queues are empty. Spares each message of the group a look at them. */
    private boolean mayHaveParkedRequests;

    private long linkCheckIteration = -1;
    private boolean wereLinksBacklogged;
    private boolean redirecting;
    private boolean awaitingPrimary;
    private long awaitingSinceNanos;
    private long requestCount;
    private int connectionCount;

    public GroupRequests(
            ServingReplica replica,
            ServingLoop servingLoop,
            MemberChannel channel,
            WriteGate gate,
            ResourceBudget buffers,
            RenewalBacklog renewalBacklog,
            LongPredicate isNodeShared,
            NodeOptions options) {
        this.replica = replica;
        this.servingLoop = servingLoop;
        this.channel = channel;
        this.gate = gate;
        this.buffers = buffers;
        this.loop = servingLoop.getLoop();
        this.spreadConnectionCount = options.spreadConnectionCount();
        this.maxParkNanos = TimeUnit.MILLISECONDS.toNanos(options.maxParkMillis());
        this.priorityRequests = new RequestQueue<>(servingLoop.getRequestScheduler(), this);
        this.reads = new RequestQueue<>(servingLoop.getRequestScheduler(), this);
        this.writes = new RequestQueue<>(servingLoop.getRequestScheduler(), this);
        this.inFlightWrites =
                new InFlightLimit(isNodeShared, this::areLinksBacklogged, () -> loop.defer(writes::resume));
        this.rateLimits = new RateLimits(loop::getNanoTime, this::enqueueRequest);
        this.limit = servingLoop.getRequestLimit().createGroupShare();
        this.forwarder = new RequestForwarder(loop, channel, replica);
        this.reports = new BackupReports(loop::getNanoTime, renewalBacklog);
        this.applyLag = new ApplyLagReporter(replica, channel, loop::getNanoTime);
        this.sharedReads = new SharedReads(replica, servingLoop, channel, this);
    }

    public SharedReads getSharedReads() {
        return sharedReads;
    }

    public GroupCaller createCaller(RequestSource source) {
        replica.wake();
        GroupCaller caller =
                new GroupCaller(source, this, () -> routeNotice, limit, servingLoop.getDeliveryWindow(), loop);
        callers.add(caller);
        connectionCount += source.hasManyClients() ? 0 : 1;
        source.getCallers().put(channel.getGroupId(), caller);
        return caller;
    }

    @Override
    public void onRequest(ClientRequest request, int weight, long arrivalNanos, GroupCaller caller) {
        replica.wake();
        OpenRequest existing = caller.findRequest(request.id());
        if (GroupService.isStreamControl(request)) {
            if (existing != null && GroupService.opensStream(existing.request)) {
                controlStream(request, existing);
            }
        } else if (existing != null) {
            caller.getSource().abort("request id=" + request.id() + " is already open");
        } else {
            requestCount += request instanceof GetBatch batch ? batch.getSize() : 1;

            OpenRequest opened = caller.tryOpen(request, weight, arrivalNanos);
            if (opened != null && !rateLimits.tryThrottle(opened, replica)) {
                enqueueRequest(opened);
            }
        }
    }

    private void enqueueRequest(OpenRequest open) {
        ClientRequest request = open.request;
        if (request.getBodyCase() == Request.BodyCase.RENEW_SESSIONS || request instanceof GetBatch) {
            unscheduledRequests.add(open);
            drainUnscheduledRequests();
        } else if (request.getBodyCase() != Request.BodyCase.WRITE) {
            (GroupService.hasPriority(request) ? priorityRequests : reads).add(open);
        } else if (!(mayOvertake(request) && writes.tryOvertake(open))) {
            writes.add(open);
        }
        mayHaveParkedRequests = true;
    }

    private void drainUnscheduledRequests() {
        while (!unscheduledRequests.isEmpty()) {
            OpenRequest open = unscheduledRequests.remove();
            open.queueDelayNanos = loop.getNanoTime() - open.arrivalNanos;
            if (open.open && !tryDispatch(open)) {
                unscheduledRequests.addFirst(open);
                return;
            }
        }
    }

    /** Returns true for a write other than a put, which follows no pending write of its client. */
    private static boolean mayOvertake(ClientRequest request) {
        if (request instanceof ClientRequest.Put) {
            return false;
        }
        Write write = request.toMessage().getWrite();
        return write.getClientId() == 0
                ? write.getCommand().hasRegisterClient()
                : write.getRequestNumber() == write.getLowestPendingNumber();
    }

    private void controlStream(ClientRequest request, OpenRequest stream) {
        if (request.getBodyCase() == Request.BodyCase.CANCEL_STREAM) {
            stream.caller.finish(stream);
        }
        replica.callLoadedService(service -> service.handle(request, stream.caller));
    }

    public void onServingMessage(String sender, ServingMessage message) {
        replica.wake();
        switch (message.getBodyCase()) {
            case FORWARDED_REQUEST -> onForwardedRequest(sender, message);
            case RESPONSES_LOST -> forwarder.abandonRequests();
            case RESPONSE -> forwarder.onResponse(message.getResponse());
            case PINNED_REVISION ->
                replica.callLoadedService(service -> service.getHistoryPins()
                        .setMemberPin(sender, message.getPinnedRevision(), BackupReports.PIN_TIMEOUT_MILLIS));
            case LIST_PROGRESS ->
                replica.callLoadedService(service -> service.getHistoryPins()
                        .getContinuedLists()
                        .addPage(
                                message.getListProgress().getRevision(),
                                message.getListProgress().getHasMore()));
            case RENEWAL_BACKLOG -> reports.onRenewalBacklog(message.getHasLoopDelay());
            case ADMITTED_READ_COUNT -> rateLimits.chargePeerReads(message.getAdmittedReadCount());
            case APPLY_LAG -> applyLag.onReport(sender, message.getApplyLag());
            case GET_BACKUP_STATE -> sharedReads.onStateRequested(sender);
            case BACKUP_STATE -> sharedReads.onBackupState(sender, message.getBackupState());
            case RESERVATION_REQUEST, RESERVATION_RESPONSE, UNLOADED_NOTICE, LINK_PROBE, LINK_ROUND, BODY_NOT_SET -> {}
        }
    }

    private void onForwardedRequest(String sender, ServingMessage message) {
        Request request = message.getForwardedRequest();
        ForwardingMember member = forwardingMembers.computeIfAbsent(
                sender, node -> new ForwardingMember(channel, replica::getRoute, node, buffers));
        if (member.tryChargeRequest(request)) {
            servingLoop.onRequest(
                    forwarder.decodeForwardedRequest(sender, message),
                    RequestLimit.getWeight(request.getSerializedSize()),
                    servingLoop.estimateArrivalNanos(),
                    member);
        }
    }

    @Override
    public boolean tryDispatch(OpenRequest open) {
        ClientRequest request = open.request;
        boolean mayWait = open.queueDelayNanos < maxParkNanos;
        boolean serving = replica.isServing();
        if (!serving && mayWait && isPrimaryExpected()) {
            return false;
        }
        if (request.getBodyCase() == Request.BodyCase.RENEW_SESSIONS
                && (serving || replica.findPrimaryForForwarding() != null)) {
            reports.onRenewal();
        }
        if (request.getBodyCase() == Request.BodyCase.LOCATE_PRIMARY) {
            replica.probePrimary();
            open.caller.send(Response.newBuilder()
                    .setId(request.id())
                    .setRoute(replica.getRoute())
                    .build());
        } else if (request.getBodyCase() == Request.BodyCase.WRITE) {
            return tryDispatchWrite(open, serving, mayWait);
        } else if (!serving) {
            dispatchAsBackup(open);
        } else {
            replica.tryHandleRequest(request, open.caller);
        }
        return true;
    }

    @Override
    public void refuse(OpenRequest open, Failure refusal) {
        if (open.request.getBodyCase() == Request.BodyCase.WRITE) {
            refusedWrites.addWrite(open.request, refusal);
        }
        open.refuse(refusal);
    }

    @Override
    public String describeBlockingCause() {
        if (!hasReplicationCapacity()) {
            return "the write waits for the replication of earlier writes";
        }
        return replica.isServing()
                ? gate.describeDelay()
                : "the request waits for a primary of group " + channel.getGroupId();
    }

    private boolean tryDispatchWrite(OpenRequest open, boolean serving, boolean mayWait) {
        Failure earlierRefusal = refusedWrites.findRefusal(open.request);
        if (earlierRefusal != null) {
            open.refuse(earlierRefusal);
            return true;
        }
        if (!hasReplicationCapacity() && !(open.queueWeight <= SMALL_WRITE_WEIGHT && mayOvertake(open.request))) {
            return false;
        }
        if (!serving) {
            dispatchAsBackup(open);
        } else if (!(replica.isAcceptingWrites() && replica.tryHandleRequest(open.request, open.caller))) {
            if (mayWait) {
                return false;
            }
            refuse(open, Failures.createOverloaded(gate.describeDelay()));
        }
        if (open.open) {
            inFlightWrites.addRequest(open, loop.getNanoTime());
        }
        return true;
    }

    private boolean hasReplicationCapacity() {
        return inFlightWrites.hasCapacity(loop.getNanoTime());
    }

    /** The links change little within an iteration, so they are checked once in each. */
    private boolean areLinksBacklogged() {
        if (linkCheckIteration != loop.getIterationNumber()) {
            linkCheckIteration = loop.getIterationNumber();
            String primary = replica.findPrimaryForForwarding();
            wereLinksBacklogged = primary == null ? isQuorumBacklogged() : channel.isBacklogged(primary);
        }
        return wereLinksBacklogged;
    }

    /** A slow minority delays no write. */
    private boolean isQuorumBacklogged() {
        if (!replica.isServing()) {
            return false;
        }
        List<String> peers = replica.listReachablePeers();
        int backloggedCount = 0;
        for (String node : peers) {
            backloggedCount += channel.isBacklogged(node) ? 1 : 0;
        }
        return backloggedCount > 0
                && 1 + peers.size() - backloggedCount
                        < replica.getReplica().getConfiguration().getQuorumSize();
    }

    private void dispatchAsBackup(OpenRequest open) {
        String primary = open.caller.getSource().acceptsAnyMember() ? replica.findPrimaryForForwarding() : null;
        if (primary == null || shouldRedirectRequest(open, primary)) {
            open.caller.send(Failures.createRedirect(
                    open.request.id(), channel.getNodeName(), channel.getGroupId(), replica.getRoute()));
        } else if (GroupService.needsPrimary(open.request)) {
            forwarder.forward(open, primary);
        } else {
            replica.tryHandleRequest(open.request, open.caller);
        }
    }

    /** A renewal is never redirected, because its client may have too little time left to find another member. */
    private boolean shouldRedirectRequest(OpenRequest open, String primary) {
        return replica.shouldRedirectClients(primary)
                && open.request.getBodyCase() != Request.BodyCase.RENEW_SESSIONS
                && !open.caller.isNode()
                && open.caller.tryRedirect();
    }

    /** Makes the clients leave the sick members. */
    public void onPeerHealthChanged() {
        Route route = routeNotice == null ? null : routeNotice.getRouteChange();
        if (route != null && !route.getSickNodesList().equals(replica.listSickBackups(route.getPrimary()))) {
            publishRoute(route);
        }
        redirectStreamsIfSick();
    }

    /** Ends the streams once when this backup becomes sick, so that their clients reopen them on another member. */
    private void redirectStreamsIfSick() {
        String primary = replica.findPrimaryForForwarding();
        // A sick backup often suspects its primary for a moment, which does not end its sickness.
        if (primary == null) {
            return;
        }
        boolean wasRedirecting = redirecting;
        redirecting = replica.shouldRedirectClients(primary);
        if (redirecting && !wasRedirecting) {
            replica.callLoadedService(GroupService::stopReads);
        }
    }

    /**
     * A replica that reaches no quorum, or has long been without a primary, may be cut off. It must not hold up its clients,
     * whose late renewals would also postpone expiry on the new primary.
     */
    private boolean isPrimaryExpected() {
        if (!replica.isBetweenPrimaries() || !replica.isQuorumReachable()) {
            awaitingPrimary = false;
            return false;
        }
        long nowNanos = loop.getNanoTime();
        if (!awaitingPrimary) {
            awaitingPrimary = true;
            awaitingSinceNanos = nowNanos;
        }
        return nowNanos - awaitingSinceNanos < maxParkNanos;
    }

    public long getRequestCount() {
        return requestCount;
    }

    /** Counts a get that has bypassed {@link #onRequest}. */
    void countSharedGet() {
        replica.wake();
        requestCount++;
    }

    /** Returns true if a read must take its turn under a rate limit. */
    boolean mayDelayReads() {
        return rateLimits.limitsReads();
    }

    public boolean hasParkedRequests() {
        if (mayHaveParkedRequests) {
            mayHaveParkedRequests = !(unscheduledRequests.isEmpty()
                    && priorityRequests.isEmpty()
                    && reads.isEmpty()
                    && writes.isEmpty());
        }
        return mayHaveParkedRequests;
    }

    public boolean hasCallers() {
        return !callers.isEmpty();
    }

    /** Dispatches the queued requests that can proceed or have waited too long. */
    public void resume() {
        // The wait counts from the loss of the primary, and not from the first request after it.
        var _ = isPrimaryExpected();
        if (mayHaveParkedRequests) {
            drainUnscheduledRequests();
            priorityRequests.resume();
            reads.resume();
            writes.resume();
        }
    }

    /** The epoch, the view or the status of the replica has changed. */
    public void onStatusChanged(ReplicaReport report) {
        forwarder.abandonRequests();
        if (report.status() == ReplicaStatus.NORMAL) {
            if (normalReport == null
                    || normalReport.view() != report.view()
                    || normalReport.configuration().epoch()
                            != report.configuration().epoch()) {
                reports.onViewStarted();
            }
            normalReport = report;
            publishRoute(replica.getRoute());
            redirectStreamsIfSick();
        }
    }

    private void publishRoute(Route route) {
        Response notice = Response.newBuilder()
                .setRouteChange(route.toBuilder()
                        .setSpreadClients(shouldSpreadClients())
                        .clearSickNodes()
                        .addAllSickNodes(replica.listSickBackups(route.getPrimary())))
                .build();
        if (!Objects.equals(notice, routeNotice)) {
            routeNotice = notice;
            servingLoop.getRouteNotifier().addCallers(callers);
        }
    }

    private boolean shouldSpreadClients() {
        return connectionCount >= spreadConnectionCount;
    }

    /** Messages to {@code node} may have been lost. */
    public void onPeerReconnected(String node, String primary) {
        if (node.equals(primary)) {
            forwarder.abandonRequests();
        } else if (primary.equals(channel.getNodeName()) && forwardingMembers.containsKey(node)) {
            channel.sendMessage(node, ServingMessage.newBuilder().setResponsesLost(true));
        }
    }

    public void tick() {
        if (writes.isEmpty()) {
            refusedWrites.clear();
        }
        tickRateLimits();
        applyLag.sendReport();
        if (forwarder.checkTimeout()) {
            replica.probePrimary();
        }
        if (!callers.isEmpty()) {
            replica.callLoadedService(reportSender);
        }
    }

    /** A tick follows each executed entry, so a changed limit applies within one interval. */
    private void tickRateLimits() {
        replica.callLoadedService(service -> rateLimits.setConfiguration(service.getConfiguration()));
        long readCount = rateLimits.tick();
        if (readCount > 0) {
            for (String node : replica.listReachablePeers()) {
                channel.sendMessage(node, ServingMessage.newBuilder().setAdmittedReadCount(readCount));
            }
        }
    }

    /** Returns true if {@link #tick} has no effect until a request arrives or a backlog of renewals begins. */
    public boolean isIdle() {
        return !hasParkedRequests()
                && rateLimits.isIdle()
                && applyLag.isIdle()
                && forwarder.isIdle()
                && (callers.isEmpty() || reports.isIdle());
    }

    /** Returns true if a backlog of renewals on this node would concern the group. */
    public boolean hasRecentRenewals() {
        return reports.hasRecentRenewals();
    }

    private void sendReports(GroupService service) {
        if (routeNotice != null && !routeNotice.getRouteChange().getSpreadClients() && shouldSpreadClients()) {
            publishRoute(routeNotice.getRouteChange());
        }

        reports.sendPin(service.getHistoryPins().getOldestLocalRevision(), peerSender);
        service.getHistoryPins()
                .getContinuedLists()
                .pollLocalPages()
                .forEach((revision, hasMore) -> sendToReachablePeers(ServingMessage.newBuilder()
                        .setListProgress(
                                ListProgress.newBuilder().setRevision(revision).setHasMore(hasMore))));
        String primary = reports.hasRecentRenewals() ? replica.findPrimaryForForwarding() : null;
        // A tick can precede the call of onStatusChanged for a new view.
        if (primary != null && normalReport != null && primary.equals(normalReport.primary())) {
            reports.sendBacklog(report -> channel.sendMessage(primary, report));
        }
    }

    private void sendToReachablePeers(ServingMessage.Builder message) {
        replica.listReachablePeers().forEach(node -> channel.sendMessage(node, message));
    }

    /** See {@link io.viewstamp.replication.ReplicaHost#hasLongApplyLag}. */
    public boolean hasLongApplyLag(String member) {
        return applyLag.hasLongLag(member);
    }

    public void releaseForwardedBuffers() {
        forwardingMembers.values().forEach(ForwardingMember::releaseBuffers);
    }

    /** See {@link io.viewstamp.statemachine.ServiceContext#mayRenewalsBeWaiting}. */
    public boolean mayRenewalsBeWaiting() {
        return reports.mayRenewalsBeWaiting();
    }

    /** See {@link io.viewstamp.statemachine.ServiceContext#recordRenewalDelay}. */
    public void recordRenewalDelay(long delayNanos) {
        reports.recordRenewalDelay(delayNanos);
    }

    /** See {@link io.viewstamp.statemachine.ServiceContext#hasRecentLoopDelay}. */
    public boolean hasRecentLoopDelay() {
        return reports.hasRecentLoopDelay();
    }

    @Override
    public void onCallerWritable(GroupCaller caller) {
        replica.callLoadedService(service -> service.onCallerWritable(caller));
    }

    @Override
    public void onCallerClosed(GroupCaller caller) {
        removeCaller(caller);
        caller.listOpenRequests().forEach(caller::finish);
        replica.callLoadedService(service -> service.onCallerClosed(caller));
    }

    private void removeCaller(GroupCaller caller) {
        connectionCount -= callers.remove(caller) && !caller.getSource().hasManyClients() ? 1 : 0;
        caller.getSource().getCallers().remove(channel.getGroupId());
        caller.getSource().onCallerRemoved(channel.getGroupId());
    }

    /** Ends every open request without the service's help, and so without knowing which writes reached the log. */
    public void abortAll(String reason) {
        for (GroupCaller caller : List.copyOf(callers)) {
            removeCaller(caller);
            for (OpenRequest open : caller.listOpenRequests()) {
                FailureCode code =
                        GroupService.opensStream(open.request) ? FailureCode.NOT_PRIMARY : FailureCode.OUTCOME_UNKNOWN;
                caller.send(Failures.createFailure(open.request.id(), code, reason));
            }
        }
    }
}
