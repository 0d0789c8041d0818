package io.viewstamp.server.frontend;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.viewstamp.protocol.ClientRate;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureGate;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.MessageShape;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.security.Principal;
import io.viewstamp.server.admission.Failures;
import io.viewstamp.server.admission.RequestLimit;
import io.viewstamp.server.admission.RequestSource;
import io.viewstamp.server.api.ControlPlane;
import io.viewstamp.server.api.RequestRecorder;
import io.viewstamp.server.hosting.HostingContext;
import io.viewstamp.server.hosting.ReplicaLoop;
import io.viewstamp.server.runtime.ConnectionHandler.CloseCause;
import io.viewstamp.server.transport.ChannelListener;
import io.viewstamp.server.transport.FramedChannel;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.codec.ClientResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection, on the loop that accepted it. That loop parses requests and serializes responses, so a
 * single busy group shares this work with the other loops.
 */
public final class ClientConnection implements ChannelListener {
    private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

    /** A longer frame is treated as a protocol error, not as a request. */
    private static final long MAX_SKIPPED_FRAME_BYTES = 256L * 1024 * 1024;

    private static final int REQUEST_ID_TAG = Request.ID_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;
    private static final int MAX_CONTROL_WEIGHT = 4096;

    private static final long SEND_WINDOW_BYTES = 512 * 1024;

    /** Pauses the streams of slow clients early while the node is short of buffers. */
    private static final long MIN_SEND_WINDOW_BYTES = 16 * 1024;

    private final FramedChannel channel;
    private final boolean clusterIdReported;
    private final int featureLevel;
    private final String principalName;
    private final String remoteAddress;
    private final RequestAccess access;
    private final Loop loop;
    private final HostingContext context;
    private final List<ReplicaLoop> replicaLoops;
    private final @Nullable LoopSource[] sources;

    private final RequestBuffer requests;
    private final ResponseBuffer responses;
    private final GetDispatcher.Client gets;
    private final RequestAudit audit;
    private final @Nullable RequestTimer timer;

    private final List<Runnable> withheldCredits = new ArrayList<>(0);

    private final AtomicLong requestCount = new AtomicLong();
    private final UploadProgress upload = new UploadProgress();
    private int controlWeight;

    /** The connection has carried more than pings and look-ups. */
    private boolean hasCarriedCalls;

    /** {@code reportedClusterId} is the one in this node's HelloReply. */
    public ClientConnection(
            FramedChannel channel,
            Principal principal,
            long reportedClusterId,
            int featureLevel,
            HostingContext context,
            List<ReplicaLoop> replicaLoops,
            GetDispatcher getDispatcher,
            RequestAudit audit) {
        this.channel = channel;
        this.clusterIdReported = reportedClusterId != 0;
        this.featureLevel = featureLevel;
        this.principalName = principal.name();
        this.remoteAddress = channel.getConnection().getRemoteAddress();
        this.access = new RequestAccess(principal);
        this.loop = channel.getLoop();
        this.context = context;
        this.replicaLoops = replicaLoops;
        this.sources = new LoopSource[replicaLoops.size()];
        this.requests = new RequestBuffer(channel, context.budget().getBuffers());
        this.responses = new ResponseBuffer(channel, context, this::grantWithheldCredits);
        this.gets = getDispatcher.addClient(this::send, responses::isWritable, this::attachToGroup, this::postToGroup);
        this.audit = audit;
        RequestRecorder recorder = context.observer().getRequestRecorder();
        this.timer = recorder == null ? null : new RequestTimer(recorder, loop.getIndex(), context.routes()::find);
        channel.addCloseAction(audit::close);
        channel.addCloseAction(gets::close);
        channel.addCloseAction(requests::close);
        channel.addCloseAction(responses::close);
        channel.getConnection().setMaxFrameBytes(Limits.MAX_REQUEST_BYTES);
        channel.getConnection().deferReads();
    }

    @Override
    public void onPartialFrame() {
        if (featureLevel >= FeatureLevel.UPLOAD_NOTICES
                && upload.pollNotice(loop.getNanoTime())
                && responses.isWritable()) {
            send(UploadProgress.NOTICE);
        }
    }

    @Override
    public void onFrame(byte[] buffer, int offset, int length) throws IOException {
        upload.onFrameEnded();
        ClientRequest flatRequest = ClientRequest.tryDecodeFlat(buffer, offset, length);
        if (flatRequest != null) {
            onRequest(flatRequest, length, length);
            return;
        }
        MessageShape shape = MessageShape.measureMessage(Request.getDescriptor(), buffer, offset, length);
        if (shape.exceedsLimits()) {
            requests.discardFrame();
            String problem = shape.describeExceededLimit();
            long requestId = readRequestId(CodedInputStream.newInstance(buffer, offset, length), problem);
            send(Failures.createFailure(requestId, FailureCode.LIMIT_EXCEEDED, problem));
            return;
        }
        ClientRequest request = ClientRequest.decode(buffer, offset, length);
        if (requests.tryReserveParsedRequest(request, shape.estimateParsedBytes())) {
            onRequest(request, length, shape.estimateParsedBytes());
        } else {
            send(createBufferRefusal(request.id()));
        }
    }

    private void onRequest(ClientRequest request, int length, int parsedBytes) throws IOException {
        requests.onRequest(request);
        long requestId = request.id();
        if (requestId == 0) {
            throw new IOException("a request has id=0");
        }
        if (!clusterIdReported
                && context.transport().getClusterId() != 0
                && request.getBodyCase() != Request.BodyCase.PING) {
            // Otherwise the client would use a cluster whose id it has neither pinned nor compared with its own.
            String problem = "the handshake preceded this node's cluster id, so the client must reconnect";
            send(Failures.createFailure(requestId, FailureCode.UNAVAILABLE, problem));
            channel.closeAndNotify(problem);
            return;
        }
        context.observer().onRequestReceived(loop.getIndex(), request.getBodyCase(), length);
        audit.onRequest(request);
        if (timer != null) {
            timer.onRequest(request, replicaLoops.get(loop.getIndex()).estimateArrivalNanos());
        }
        requestCount.incrementAndGet();
        updateEvictability(request);
        if (maintainsSession(request)) {
            channel.pinPermit();
        }
        int weight = RequestLimit.getWeight(parsedBytes);
        switch (request.getBodyCase()) {
            case PING ->
                send(Response.newBuilder()
                        .setId(requestId)
                        .setPing(Empty.getDefaultInstance())
                        .build());
            case RESOLVE, ADMIN -> dispatchToControlPlane(request, weight);
            case BODY_NOT_SET ->
                send(Failures.createFailure(
                        requestId, FailureCode.INVALID_ARGUMENT, "the request has no body that this node knows"));
            default -> dispatchToGroup(request, weight);
        }
    }

    private static boolean maintainsSession(ClientRequest request) {
        return GroupService.hasPriority(request)
                || (request instanceof ClientRequest.General general
                        && general.message().getWrite().getCommand().hasOpenSession());
    }

    /** A connection without calls counts as a standby, unless its last request is a resolve, which calls will follow. */
    private void updateEvictability(ClientRequest request) {
        if (!hasCarriedCalls) {
            hasCarriedCalls = !(request.getBodyCase() == Request.BodyCase.PING
                    || request.getBodyCase() == Request.BodyCase.RESOLVE
                    || request.getBodyCase() == Request.BodyCase.LOCATE_PRIMARY);
            channel.setEvictable(request.getBodyCase() == Request.BodyCase.PING
                    || request.getBodyCase() == Request.BodyCase.LOCATE_PRIMARY);
        }
    }

    @Override
    public boolean tryReserveFrame(int frameBytes) {
        return requests.tryReserveFrame(frameBytes);
    }

    @Override
    public void onOversizedFrame(byte[] prefix, long frameBytes) throws IOException {
        boolean refused = frameBytes <= Limits.MAX_REQUEST_BYTES;
        String message = refused
                ? context.budget().getBuffers().describeRefusal()
                : "a request of " + frameBytes + " bytes exceeds the limit of " + Limits.MAX_REQUEST_BYTES;
        if (frameBytes > MAX_SKIPPED_FRAME_BYTES) {
            throw new IOException(message);
        }
        long requestId = readRequestId(CodedInputStream.newInstance(prefix), message);
        send(
                refused
                        ? createBufferRefusal(requestId)
                        : Failures.createFailure(requestId, FailureCode.LIMIT_EXCEEDED, message));
    }

    private Response createBufferRefusal(long requestId) {
        int delayMillis =
                replicaLoops.get(loop.getIndex()).getRequestScheduler().drawRetryDelayMillis();
        return Response.newBuilder()
                .setId(requestId)
                .setFailure(context.budget().getBuffers().createRefusal().toBuilder()
                        .setRetryDelayMillis(delayMillis))
                .build();
    }

    /** Reads the id of a request that is refused without being parsed. */
    private static long readRequestId(CodedInputStream input, String refusal) throws IOException {
        if (input.readTag() != REQUEST_ID_TAG) {
            throw new IOException(refusal);
        }
        return input.readUInt64();
    }

    private void dispatchToGroup(ClientRequest request, int weight) {
        long groupId = request.groupId();
        if (groupId == 0 || ControlPlane.isCatalogGroup(groupId)) {
            send(Failures.createFailure(
                    request.id(), FailureCode.INVALID_ARGUMENT, "group_id=" + groupId + " is not a namespace's"));
            return;
        }
        Response refusal = access.needsGroupCheck(request) ? checkGroupAccess(request) : null;
        if (refusal != null) {
            send(refusal);
        } else if (request instanceof ClientRequest.Get get && featureLevel >= FeatureLevel.ROUTE_NOTICES) {
            // Any member serves a batch of gets, so those of a client without route notices take the general path.
            gets.addGet(get, weight);
        } else {
            postToGroup(request, weight);
        }
    }

    private void postToGroup(ClientRequest request, int weight) {
        LoopSource source = getSource(context.transport().getLoopIndex(request.groupId()));
        ReplicaLoop target = source.replicaLoop;
        long arrivalNanos = replicaLoops.get(loop.getIndex()).estimateArrivalNanos();
        if (source.local) {
            target.onRequest(request, weight, arrivalNanos, source);
            return;
        }
        boolean streamControl = GroupService.isStreamControl(request);
        long maxWeight = context.options().maxOpenRequests()
                * (streamControl || request.getBodyCase() == Request.BodyCase.RENEW_SESSIONS ? 4L : 2L);
        if (loop.tryPost(
                target.getLoop(), weight, maxWeight, () -> target.onRequest(request, weight, arrivalNanos, source))) {
            return;
        }
        if (streamControl) {
            channel.abort(
                    "cannot queue a stream control request: the group's event loop has reached maxWeight=" + maxWeight);
        } else {
            send(Response.newBuilder()
                    .setId(request.id())
                    .setFailure(target.checkStall(Failures.createOverloaded("node " + context.nodeName()
                            + " has its limit of " + maxWeight + " requests queued for the event loop of the group")))
                    .build());
        }
    }

    /** A group whose name this node has not learned is not served, even if the node hosts it. */
    private @Nullable Response checkGroupAccess(ClientRequest request) {
        Route route = context.routes().find(request.groupId());
        if (route == null) {
            return createUnknownGroupFailure(request);
        }
        Response refusal = access.checkGroupRequest(request, route.getNamespace());
        if (refusal != null) {
            audit.onRequestDenied(request, route.getNamespace());
        }
        return refusal;
    }

    private Response createUnknownGroupFailure(ClientRequest request) {
        return Failures.createFailure(
                request.id(),
                context.routes().isDeleted(request.groupId())
                        ? FailureCode.NAMESPACE_NOT_FOUND
                        : FailureCode.NOT_PRIMARY,
                "node " + context.nodeName() + " knows no namespace with group_id=" + request.groupId());
    }

    private void attachToGroup(long groupId) {
        LoopSource source = getSource(context.transport().getLoopIndex(groupId));
        loop.post(source.replicaLoop.getLoop(), () -> source.replicaLoop.attachSource(groupId, source));
    }

    private LoopSource getSource(int loopIndex) {
        LoopSource source = sources[loopIndex];
        if (source == null) {
            source = new LoopSource(replicaLoops.get(loopIndex));
            sources[loopIndex] = source;
        }
        return source;
    }

    private void dispatchToControlPlane(ClientRequest request, int weight) {
        Response refusal = access.checkControlRequest(request.toMessage(), context.routes()::find);
        if (refusal != null) {
            send(refusal);
            return;
        }
        Loop controlLoop = context.transport().getControlLoop();
        Runnable task = () -> context.controlPlane().accept(plane -> handleOnControlLoop(plane, request, weight));
        if (controlWeight < MAX_CONTROL_WEIGHT && loop.tryPost(controlLoop, weight, 2L * MAX_CONTROL_WEIGHT, task)) {
            controlWeight += weight;
        } else {
            send(Failures.createOverloaded(request.id(), "the node has too many open administrative requests"));
        }
    }

    private void handleOnControlLoop(ControlPlane controlPlane, ClientRequest request, int weight) {
        Loop controlLoop = context.transport().getControlLoop();
        try {
            controlPlane.onRequest(request.toMessage(), builder -> {
                access.filterResponse(builder);
                Response response = builder.setId(request.id()).build();
                controlLoop.post(loop, () -> {
                    controlWeight -= weight;
                    send(response);
                });
            });
        } catch (RuntimeException e) {
            if (context.transport().getLogThrottle().tryAcquire("control request", controlLoop.getNanoTime())) {
                LOG.error("Cannot handle a {} request", request.getBodyCase(), e);
            }
            controlLoop.post(loop, () -> channel.abort(e.toString()));
        }
    }

    /** Returns the number of requests since the previous call. Callable from any thread. */
    long pollRequestCount() {
        return requestCount.getAndSet(0);
    }

    ClientRate describeRate(long requestsPerSecond) {
        return ClientRate.newBuilder()
                .setName(principalName)
                .setAddress(remoteAddress)
                .setRequestsPerSecond(requestsPerSecond)
                .build();
    }

    /** Callable from any thread. */
    boolean acceptsNodeNotices() {
        return featureLevel >= FeatureLevel.NODE_NOTICES;
    }

    /** Control loop. A client that does not read misses the notice, which keeps the backlog bounded. */
    void postNotice(Response notice) {
        context.transport().getControlLoop().post(loop, () -> {
            if (!responses.isBacklogFull()) {
                send(notice);
            }
        });
    }

    /** Control loop. See {@link StalledLoopMonitor}. */
    void onLoopStalled(int loopIndex) {
        context.transport().getControlLoop().post(loop, () -> {
            if (loopIndex != loop.getIndex() && sources[loopIndex] != null) {
                channel.abort("it uses the stalled event loop " + loopIndex);
            }
        });
    }

    private void sendFromGroup(ClientResponse response) {
        if (response.getId() == 0) {
            gets.sendRouteNotice(response.toMessage());
        } else {
            send(response);
        }
    }

    private void send(Response response) {
        send(ClientResponse.fromMessage(response));
    }

    private void send(ClientResponse response) {
        requests.onResponse(response.getId());
        audit.onResponse(response);
        if (timer != null) {
            timer.onResponse(response, loop.getNanoTime());
        }
        responses.send(
                featureLevel < FeatureLevel.CURRENT && response.getFailureCode() != null
                        ? clearUnknownReason(response)
                        : response);
    }

    private ClientResponse clearUnknownReason(ClientResponse response) {
        Response.Builder message = response.toMessage().toBuilder();
        if (FeatureGate.getRequiredLevel(message.getFailure().getReason()) <= featureLevel) {
            return response;
        }
        message.getFailureBuilder().clearReason();
        return ClientResponse.fromMessage(message.build());
    }

    @Override
    public void onWritable() {
        responses.drainBacklog();
    }

    private void grantWithheldCredits() {
        withheldCredits.forEach(Runnable::run);
        withheldCredits.clear();
    }

    @Override
    public void onClosed(CloseCause cause, String detail) {

        for (LoopSource source : sources) {
            if (source != null) {
                loop.post(source.replicaLoop.getLoop(), source::notifyClosed);
            }
        }
    }

    /**
     * This connection on one replica loop. That loop cannot look at the send buffer, so it has a window of bytes, and
     * gets them credited back once they have entered the buffer.
     */
    private final class LoopSource extends RequestSource {
        private final ReplicaLoop replicaLoop;
        private final boolean local;
        private long windowBytes = SEND_WINDOW_BYTES;
        private long uncreditedBytes;
        private long unreportedBytes;
        /** A stream may have paused. The window can also reopen because it grows, so no credit need cross its limit. */
        private boolean isNotificationDue;

        LoopSource(ReplicaLoop replicaLoop) {
            this.replicaLoop = replicaLoop;
            this.local = replicaLoop.getLoop().equals(loop);
        }

        @Override
        public void send(ClientResponse response) {
            int responseBytes = response.getSerializedSize();
            if (local) {
                sendFromGroup(response);
            } else {
                replicaLoop.getLoop().post(loop, () -> sendFromGroup(response));
            }
            uncreditedBytes += responseBytes;
            unreportedBytes += responseBytes;
            windowBytes =
                    context.budget().getBuffers().isAboveHighWatermark() ? MIN_SEND_WINDOW_BYTES : SEND_WINDOW_BYTES;
            if (unreportedBytes >= windowBytes / 4) {
                long reportedBytes = unreportedBytes;
                unreportedBytes = 0;
                replicaLoop.getLoop().post(loop, () -> grantCreditWhenWritable(reportedBytes));
            }
        }

        /** Runs on the connection's loop. */
        private void grantCreditWhenWritable(long creditBytes) {
            Runnable grant = () -> loop.post(replicaLoop.getLoop(), () -> onCredit(creditBytes));
            if (responses.isWritable()) {
                grant.run();
            } else {
                withheldCredits.add(grant);
            }
        }

        private void onCredit(long creditBytes) {
            uncreditedBytes -= creditBytes;
            if (isNotificationDue && isWritable()) {
                isNotificationDue = false;
                notifyWritable();
            }
        }

        @Override
        public boolean isWritable() {
            isNotificationDue |= uncreditedBytes >= windowBytes;
            return uncreditedBytes < windowBytes;
        }

        @Override
        public boolean hasBufferCapacity() {
            return context.budget().getBuffers().getUsed()
                    <= context.budget().getBuffers().getLimit();
        }

        @Override
        public boolean acceptsAnyMember() {
            return featureLevel >= FeatureLevel.ROUTE_NOTICES;
        }

        @Override
        public boolean isNode() {
            return false;
        }

        @Override
        public void abort(String detail) {
            replicaLoop.getLoop().post(loop, () -> channel.abort(detail));
        }
    }
}
