package io.viewstamp.server.serving;

import io.viewstamp.server.transport.Loop;
import io.viewstamp.server.transport.ServingMessage;
import io.viewstamp.server.transport.Transport;

/** Sends the serving messages of one group to its other members. */
public final class MemberChannel {
    private final Transport transport;
    private final Loop loop;
    private final long groupId;

    public MemberChannel(Transport transport, Loop loop, long groupId) {
        this.transport = transport;
        this.loop = loop;
        this.groupId = groupId;
    }

    long getGroupId() {
        return groupId;
    }

    String getNodeName() {
        return transport.getNodeName();
    }

    /** Returns the feature level that both this node and {@code node} support. */
    int getCommonLevel(String node) {
        return Math.min(transport.getFeatureLevel(getNodeName()), transport.getFeatureLevel(node));
    }

    /** See {@link Transport#isBacklogged}. */
    boolean isBacklogged(String node) {
        return transport.isBacklogged(loop, node);
    }

    void sendMessage(String node, ServingMessage.Builder message) {
        transport.sendServingMessage(loop, node, groupId, message.build());
    }

    /** See {@link Transport#tryDivertRenewals}. */
    boolean tryDivertRenewals(String node, long sentNanos) {
        return transport.tryDivertRenewals(loop, node, sentNanos);
    }

    /** Asks the failure detector to check {@code node} unless a message from it arrives soon. */
    void expectMessageFrom(String node) {
        transport.getActivity(node).markAwaited();
    }
}
