package io.viewstamp.server.serving;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.server.admission.Failures;
import io.viewstamp.server.admission.OpenRequest;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.server.transport.ServingMessage;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Passes the writes and renewals that reach a backup to the primary. Each attempt of the client is forwarded once, so the
 * primary's refusal means what it would mean to the client. An attempt without a response ends with an unknown outcome,
 * and the client sends it again.
 */
final class RequestForwarder {
    /** Only for a primary that is stuck; a view change, a reconnection or a reported loss ends the wait sooner. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Loop loop;
    private final MemberChannel channel;
    private final Supplier<Route> route;
    private final Long2ObjectLinkedOpenHashMap<OpenRequest> requestsById = new Long2ObjectLinkedOpenHashMap<>(0);

    /** Starts at random, so that no response to an earlier run of this node matches. */
    private long lastId;

    RequestForwarder(Loop loop, MemberChannel channel, Supplier<Route> route) {
        this.loop = loop;
        this.channel = channel;
        this.route = route;
        this.lastId = loop.getRandom().nextLong(Long.MAX_VALUE / 2);
    }

    void forward(OpenRequest request, String primary) {
        requestsById.put(++lastId, request);
        channel.expectMessageFrom(primary);
        channel.sendMessage(
                primary,
                ServingMessage.newBuilder()
                        .setForwardedRequest(
                                request.request.toMessage().toBuilder().setId(lastId)));
    }

    void onResponse(Response response) {
        OpenRequest request = requestsById.remove(response.getId());
        if (request != null && request.open) {
            request.caller.send(response.toBuilder().setId(request.request.id()).build());
        }
    }

    /** Returns true if the oldest request is overdue, so that the primary's replica may be stuck. */
    boolean checkTimeout() {
        if (requestsById.isEmpty()) {
            return false;
        }
        OpenRequest oldest = requestsById.get(requestsById.firstLongKey());
        long ageNanos = loop.getNanoTime() - oldest.arrivalNanos - oldest.queueDelayNanos;
        if (ageNanos > TIMEOUT_NANOS) {
            abandonRequests();
        }
        return ageNanos > OVERDUE_NANOS;
    }

    boolean isIdle() {
        return requestsById.isEmpty();
    }

    void abandonRequests() {
        while (!requestsById.isEmpty()) {
            OpenRequest request = requestsById.removeFirst();
            if (request.open) {
                request.caller.send(Failures.createFailure(
                        request.request.id(),
                        request.request.getBodyCase() == Request.BodyCase.WRITE
                                ? FailureCode.OUTCOME_UNKNOWN
                                : FailureCode.NOT_PRIMARY,
                        "node " + channel.getNodeName() + " has no response from the primary",
                        route.get()));
            }
        }
    }
}
