package io.viewstamp.server.admission;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Response;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.codec.ClientResponse;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The open requests and streams of one connection to one group. A response to any other id is discarded. */
public final class GroupCaller implements Caller {

    /** A shorter delay changes nothing in the client. */
    private static final long MIN_REPORTED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Covers the requests that a client has in flight when it receives the first redirect. */
    private static final long REDIRECT_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** Below the time for which clients avoid a member that has redirected them. */
    private static final long REDIRECT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

    private final RequestSource source;
    private final CallerListener listener;
    private final Supplier<@Nullable Response> routeNotice;
    private final RequestLimit.GroupShare limit;
    private final DeliveryWindow deliveryWindow;
    private final Loop loop;
    private final Long2ObjectOpenHashMap<OpenRequest> openRequests = new Long2ObjectOpenHashMap<>(4);
    private long openWeight;
    private long priorityWeight;
    private int streamCount;
    private long lastDeliveryIteration = -1;
    private long redirectStartNanos;
    private @Nullable Response sentRouteNotice;

    public GroupCaller(
            RequestSource source,
            CallerListener listener,
            Supplier<@Nullable Response> routeNotice,
            RequestLimit.GroupShare limit,
            DeliveryWindow deliveryWindow,
            Loop loop) {
        this.deliveryWindow = deliveryWindow;
        this.routeNotice = routeNotice;
        this.source = source;
        this.listener = listener;
        this.limit = limit;
        this.loop = loop;
        this.redirectStartNanos = loop.getNanoTime() - REDIRECT_INTERVAL_NANOS;
    }

    public RequestSource getSource() {
        return source;
    }

    public CallerListener getListener() {
        return listener;
    }

    /** Returns true if a sick member may redirect this client now. One that persists reaches no other member, and is served. */
    public boolean tryRedirect() {
        long nowNanos = loop.getNanoTime();
        if (nowNanos - redirectStartNanos >= REDIRECT_INTERVAL_NANOS) {
            redirectStartNanos = nowNanos;
        }
        return nowNanos - redirectStartNanos < REDIRECT_PERIOD_NANOS;
    }

    @Nullable
    public OpenRequest findRequest(long requestId) {
        return openRequests.get(requestId);
    }

    /** Returns null after it has sent a refusal. */
    @Nullable
    public OpenRequest tryOpen(ClientRequest request, int weight, long arrivalNanos) {
        boolean stream = GroupService.opensStream(request);

        if (!hasCapacity(request, weight)) {
            source.send(Response.newBuilder()
                    .setId(request.id())
                    .setFailure(limit.createRefusal(weight))
                    .build());
            return null;
        }
        OpenRequest opened = new OpenRequest(request, this, weight, arrivalNanos);
        openRequests.put(request.id(), opened);
        streamCount += stream ? 1 : 0;
        addWeight(request, weight);
        return opened;
    }

    /** A source with many clients has kept each within its share. */
    private boolean hasCapacity(ClientRequest request, int weight) {
        boolean isShared = source.hasManyClients();
        return source.isNode()
                || (GroupService.hasPriority(request)
                        ? limit.hasPriorityCapacity(isShared ? 0 : priorityWeight)
                        : limit.hasCapacity(isShared ? 0 : openWeight, weight));
    }

    private void addWeight(ClientRequest request, int weight) {
        priorityWeight += GroupService.hasPriority(request) ? weight : 0;
        limit.onCallerWeightChanged(openWeight, openWeight + weight);
        openWeight += weight;
    }

    public void finish(OpenRequest request) {
        request.open = false;
        openRequests.remove(request.request.id());
        streamCount -= GroupService.opensStream(request.request) ? 1 : 0;
        addWeight(request.request, -request.weight);
        if (request.inFlightLimit != null) {
            request.inFlightLimit.removeRequest(request);
        }
    }

    public List<OpenRequest> listOpenRequests() {
        return List.copyOf(openRequests.values());
    }

    /** Returns true for a spread client that has its streams here, and so needs no notice before its next response. */
    boolean staysAfterViewChange() {
        return streamCount > 0
                && sentRouteNotice != null
                && sentRouteNotice.getRouteChange().getSpreadClients();
    }

    /** Returns true if the client had not been sent the group's latest view. */
    @SuppressWarnings("ReferenceEquality")
    boolean sendRouteIfChanged() {
        Response notice = routeNotice.get();
        if (notice == sentRouteNotice || notice == null || !source.acceptsAnyMember() || !source.isWritable()) {
            return false;
        }
        sentRouteNotice = notice;
        source.send(notice);
        return true;
    }

    @Override
    public void send(Response response) {
        send(ClientResponse.fromMessage(response));
    }

    @Override
    public void send(ClientResponse response) {
        OpenRequest request = openRequests.get(response.getId());
        if (request == null) {
            return;
        }
        if (request.chargingThrottle != null && response.getFailureCode() == FailureCode.FENCED) {
            request.chargingThrottle.addRetryCredit();
        }
        boolean first = request.weight > 0;
        if (response.getFailureCode() != null || !GroupService.opensStream(request.request)) {
            finish(request);
        } else if (first) {
            addWeight(request.request, -request.weight);
            request.weight = 0;
        }
        sendRouteIfChanged();
        if (first) {
            addDelays(response, loop.getNanoTime() - request.arrivalNanos, request.queueDelayNanos);
        }
        if (GroupService.opensStream(request.request) && !GroupService.hasPriority(request.request)) {
            deliveryWindow.chargeResponse(
                    response.getSerializedSize(), lastDeliveryIteration != loop.getIterationNumber());
            lastDeliveryIteration = loop.getIterationNumber();
        }
        source.send(response);
    }

    /** Reports {@code delayNanos}, the time since the request's arrival, and its part {@code queueDelayNanos}. */
    public static void addDelays(ClientResponse response, long delayNanos, long queueDelayNanos) {
        if (delayNanos >= MIN_REPORTED_DELAY_NANOS) {
            response.addDelays((int) TimeUnit.NANOSECONDS.toMillis(delayNanos), (int)
                    TimeUnit.NANOSECONDS.toMillis(queueDelayNanos));
        }
    }

    @Override
    public boolean isWritable() {
        return source.isWritable();
    }

    @Override
    public boolean isRequestOpen(long requestId) {
        return openRequests.containsKey(requestId);
    }

    @Override
    public boolean hasBufferCapacity() {
        return source.hasBufferCapacity();
    }

    @Override
    public boolean isNode() {
        return source.isNode();
    }
}
