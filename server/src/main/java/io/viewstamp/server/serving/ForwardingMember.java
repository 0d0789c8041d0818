package io.viewstamp.server.serving;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.protocol.Route;
import io.viewstamp.server.admission.Failures;
import io.viewstamp.server.admission.RequestSource;
import io.viewstamp.server.runtime.Connection;
import io.viewstamp.server.transport.ServingMessage;
import io.viewstamp.statemachine.codec.ClientResponse;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.function.Supplier;

/** The requests that one backup forwards. They come from clients, so they never have a node's rights. */
final class ForwardingMember extends RequestSource {
    /** With its headers, below the largest frame that a peer accepts. */
    private static final int MAX_RESPONSE_BYTES = 63 * 1024 * 1024;

    private final MemberChannel channel;
    private final Supplier<Route> route;
    private final String node;
    private final ResourceBudget buffers;
    private final Long2LongOpenHashMap bytesByRequestId = new Long2LongOpenHashMap(0);

    ForwardingMember(MemberChannel channel, Supplier<Route> route, String node, ResourceBudget buffers) {
        this.buffers = buffers;
        this.channel = channel;
        this.route = route;
        this.node = node;
    }

    /** Charges a large request to the buffer budget until its response. Returns false after it has sent a refusal. */
    boolean tryChargeRequest(Request request) {
        int requestBytes = request.getSerializedSize();
        if (requestBytes <= Connection.INITIAL_MAX_FRAME_BYTES) {
            return true;
        }
        if (request.hasRenewSessions()) {
            buffers.acquire(requestBytes);
        } else if (!buffers.tryAcquire(requestBytes)) {
            send(Failures.createOverloaded(request.getId(), buffers.createRefusal()));
            return false;
        }
        bytesByRequestId.addTo(request.getId(), requestBytes);
        return true;
    }

    void releaseBuffers() {
        buffers.release(bytesByRequestId.values().longStream().sum());
        bytesByRequestId.clear();
    }

    @Override
    public void send(ClientResponse response) {
        if (response.getSerializedSize() > MAX_RESPONSE_BYTES) {
            // Only a read has such a response. The client repeats it on another member.
            send(Failures.createFailure(
                    response.getId(),
                    FailureCode.NOT_PRIMARY,
                    "a response of " + response.getSerializedSize() + " bytes exceeds the " + MAX_RESPONSE_BYTES
                            + " that a backup forwards; the client must reach the primary",
                    route.get()));
            return;
        }
        if (!bytesByRequestId.isEmpty()) {
            buffers.release(bytesByRequestId.remove(response.getId()));
        }
        channel.sendMessage(node, ServingMessage.newBuilder().setResponse(response.toMessage()));
    }

    @Override
    public boolean isWritable() {
        return true;
    }

    @Override
    public boolean isNode() {
        return false;
    }

    @Override
    public boolean acceptsAnyMember() {
        return false;
    }

    @Override
    public boolean isForwardingMember() {
        return true;
    }

    @Override
    public void abort(String detail) {
        throw new IllegalStateException("node " + node + " forwarded an invalid request: " + detail);
    }
}
