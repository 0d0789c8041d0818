package io.viewstamp.server.control;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.server.ControlPlane;
import io.viewstamp.server.DataPlane;
import io.viewstamp.server.DataPlane.HostedReplica;
import io.viewstamp.server.NodeIdentity;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The control plane of one node. */
public final class ClusterController implements ControlPlane {
    private final NodeIdentity identity;
    private final DataPlane dataPlane;

    public ClusterController(NodeIdentity identity, DataPlane dataPlane) {
        this.identity = identity;
        this.dataPlane = dataPlane;
    }

    @Override
    public void start(Map<String, byte[]> records, List<HostedReplica> replicas) {}

    @Override
    public void onControlMessage(String node, byte[] message) {}

    @Override
    public void onPeerConnected(String node, String address, long clusterId) {}

    @Override
    public void onPeerRefused(String node) {}

    @Override
    public void onReplicaChanged(HostedReplica replica) {}

    @Override
    public void onUnknownGroup(long groupId, String sender) {}

    @Override
    public void onRequest(Request request, Consumer<Response.Builder> responder) {
        responder.accept(Response.newBuilder()
                .setId(request.getId())
                .setFailure(Failure.newBuilder()
                        .setCode(FailureCode.UNAVAILABLE)
                        .setMessage("node " + identity.name() + " is not initialized")));
    }

    @Override
    public void handOver(Runnable onDone) {
        dataPlane.schedule(0, onDone);
    }
}
