package io.viewstamp.server.control.rpc;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.server.api.ControlNetwork;
import io.viewstamp.server.control.rpc.ControlProto.Call;
import io.viewstamp.server.control.rpc.ControlProto.ControlMessage;
import io.viewstamp.server.control.rpc.ControlProto.ProbeReply;
import io.viewstamp.server.control.rpc.ControlProto.Reply;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Calls between the control planes of nodes, multiplexed with gossip over control messages. A call is sent once. If no
 * reply arrives, it fails with OUTCOME_UNKNOWN and may still execute later.
 */
public final class NodeRpc {
    /** The timeout of a call that needs neither a disk nor a third node. */
    public static final long QUERY_TIMEOUT_MILLIS = 1_000;

    /** The timeout of a call that waits for a sync or a quorum. */
    public static final long UPDATE_TIMEOUT_MILLIS = 3_000;

    private static final int MAX_CALLS = 16_384;

    private final String localNode;
    private final ControlNetwork network;
    private final Scheduler scheduler;
    private final Receiver receiver;
    private final Map<Long, PendingCall> pendingCalls = new LinkedHashMap<>();
    private int runningCallCount;
    // Starts at a random value, so that a reply to an earlier process matches no call.
    private long lastCallId;

    /** The receiver of incoming messages. */
    public interface Receiver {
        long getClusterId();

        void onGossip(String sender, byte[] message);

        CompletableFuture<Reply.Builder> onCall(Call call);
    }

    private record PendingCall(String target, CompletableFuture<Reply> result) {}

    public NodeRpc(String localNode, ControlNetwork network, Scheduler scheduler, Receiver receiver) {
        this.localNode = localNode;
        this.network = network;
        this.scheduler = scheduler;
        this.receiver = receiver;
        this.lastCallId = scheduler.getRandom().nextLong();
    }

    /** Calls {@code node}, which may be this node. */
    public CompletableFuture<Reply> call(String node, Call.Builder call, long timeoutMillis) {
        return startCall(node, call, timeoutMillis, message -> send(node, message));
    }

    /** Asks whichever node listens on {@code address} for its identity. */
    public CompletableFuture<ProbeReply> probeAddress(String address) {
        return startCall(address, createProbe(), QUERY_TIMEOUT_MILLIS, message -> sendToAddress(address, message))
                .thenApply(Reply::getProbe);
    }

    public CompletableFuture<ProbeReply> probeNode(String node) {
        return call(node, createProbe(), QUERY_TIMEOUT_MILLIS).thenApply(Reply::getProbe);
    }

    private static Call.Builder createProbe() {
        return Call.newBuilder().setProbe(Empty.getDefaultInstance());
    }

    public void sendGossip(String node, byte[] message) {
        send(node, ControlMessage.newBuilder().setGossip(ByteString.copyFrom(message)));
    }

    public void sendGossipToAddress(String address, byte[] message) {
        sendToAddress(address, ControlMessage.newBuilder().setGossip(ByteString.copyFrom(message)));
    }

    /** Fails the pending calls to {@code node} without waiting for their timeouts. */
    public void failCalls(String node) {
        pendingCalls.entrySet().stream()
                .filter(entry -> entry.getValue().target().equals(node))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(callId -> failCall(callId, " refused the connection"));
    }

    /**
     * Handles a control message.
     *
     * @throws IllegalArgumentException if the message is malformed, of an unknown version or of another cluster
     */
    public void onMessage(String sender, byte[] bytes) {
        ControlMessage message = Formats.parse(
                ControlMessage.parser(),
                ByteString.copyFrom(bytes),
                ControlMessage::getFormatVersion,
                "control message");
        // The handshake cannot check this for a connection that is older than either cluster id.
        long clusterId = receiver.getClusterId();
        if (clusterId != 0 && message.getClusterId() != 0 && message.getClusterId() != clusterId) {
            throw new IllegalArgumentException("node %s has cluster_id=%016x, but this node has cluster_id=%016x"
                    .formatted(sender, message.getClusterId(), clusterId));
        }
        switch (message.getBodyCase()) {
            case GOSSIP -> receiver.onGossip(sender, message.getGossip().toByteArray());
            case CALL -> runCall(sender, message.getCallId(), message.getCall());
            case REPLY -> completeCall(message.getCallId(), message.getReply());
            case BODY_NOT_SET -> throw new IllegalArgumentException("control message from " + sender + " has no body");
        }
    }

    private CompletableFuture<Reply> startCall(
            String target, Call.Builder call, long timeoutMillis, Consumer<ControlMessage.Builder> sender) {
        if (pendingCalls.size() >= MAX_CALLS) {
            return CompletableFuture.failedFuture(createOverloadFailure());
        }
        long callId = ++lastCallId;
        CompletableFuture<Reply> result = new CompletableFuture<>();
        pendingCalls.put(callId, new PendingCall(target, result));
        scheduler.schedule(timeoutMillis, () -> failCall(callId, " did not reply within " + timeoutMillis + " ms"));
        sender.accept(ControlMessage.newBuilder().setCallId(callId).setCall(call));
        return result;
    }

    private void failCall(long callId, String reason) {
        PendingCall call = pendingCalls.remove(callId);
        if (call != null) {
            call.result()
                    .completeExceptionally(
                            new ControlException(FailureCode.OUTCOME_UNKNOWN, "node " + call.target() + reason));
        }
    }

    private void completeCall(long callId, Reply reply) {
        PendingCall call = pendingCalls.remove(callId);
        if (call == null) {
            return;
        }
        if (reply.hasFailure()) {
            call.result().completeExceptionally(new ControlException(reply.getFailure()));
        } else {
            call.result().complete(reply);
        }
    }

    private void runCall(String sender, long callId, Call call) {
        CompletableFuture<Reply.Builder> result = runningCallCount >= MAX_CALLS
                ? CompletableFuture.failedFuture(createOverloadFailure())
                : Futures.invoke(() -> receiver.onCall(call));
        runningCallCount++;
        Consumer<Reply.Builder> respond = reply -> {
            runningCallCount--;
            send(sender, ControlMessage.newBuilder().setCallId(callId).setReply(reply));
        };
        scheduler.consume(
                result, respond, e -> respond.accept(Reply.newBuilder().setFailure(e.getFailure())));
    }

    private ControlException createOverloadFailure() {
        return new ControlException(
                FailureCode.OVERLOADED, "node " + localNode + " has " + MAX_CALLS + " control calls in progress");
    }

    private void send(String node, ControlMessage.Builder message) {
        byte[] bytes = encode(message);
        if (node.equals(localNode)) {
            scheduler.schedule(0, () -> onMessage(localNode, bytes));
        } else {
            network.sendControlMessage(node, bytes);
        }
    }

    private void sendToAddress(String address, ControlMessage.Builder message) {
        network.sendControlMessageToAddress(address, encode(message));
    }

    private byte[] encode(ControlMessage.Builder message) {
        return message.setFormatVersion(Formats.VERSION)
                .setClusterId(receiver.getClusterId())
                .build()
                .toByteArray();
    }
}
