package io.viewstamp.server.hosting;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.server.admission.RequestSource;
import io.viewstamp.server.transport.ServingMessage;
import io.viewstamp.statemachine.codec.ClientResponse;

/** The requests that one backup forwards. They come from clients, so they never have a node's rights. */
final class ForwardingMember extends RequestSource {
    private final HostedGroup group;
    private final String node;

    ForwardingMember(HostedGroup group, String node) {
        this.group = group;
        this.node = node;
    }

    @Override
    public void send(ClientResponse response) {
        group.sendServingMessage(node, ServingMessage.newBuilder().setResponse(response.toMessage()));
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
    public int getFeatureLevel() {
        return FeatureLevel.CURRENT;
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
