package io.viewstamp.simulator.control;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Fence;
import io.viewstamp.protocol.MoveNamespaceRequest;
import io.viewstamp.protocol.NamespaceName;
import io.viewstamp.protocol.NodeName;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.RecoveryChoice;
import io.viewstamp.protocol.RemoveNodeRequest;
import io.viewstamp.protocol.ReplicaName;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ResizeNamespaceRequest;
import io.viewstamp.protocol.SetBalancerRequest;
import io.viewstamp.protocol.TransferPrimaryRequest;
import io.viewstamp.protocol.Write;
import java.util.List;

/** Builders of the requests that the control plane's tests send. */
public final class Requests {
    static final String ELECTION = "owner";

    private Requests() {}

    public static AdminRequest.Builder create(String namespace, String... nodes) {
        return AdminRequest.newBuilder()
                .setCreateNamespace(CreateNamespaceRequest.newBuilder()
                        .setNamespace(namespace)
                        .addAllNodes(List.of(nodes)));
    }

    static AdminRequest.Builder delete(String namespace) {
        return AdminRequest.newBuilder()
                .setDeleteNamespace(NamespaceName.newBuilder().setNamespace(namespace));
    }

    public static AdminRequest.Builder move(String namespace, String... nodes) {
        return AdminRequest.newBuilder()
                .setMoveNamespace(MoveNamespaceRequest.newBuilder()
                        .setNamespace(namespace)
                        .addAllNodes(List.of(nodes)));
    }

    static AdminRequest.Builder resize(String namespace, int replicaCount) {
        return AdminRequest.newBuilder()
                .setResizeNamespace(ResizeNamespaceRequest.newBuilder()
                        .setNamespace(namespace)
                        .setReplicaCount(replicaCount));
    }

    public static AdminRequest.Builder transferPrimary(String namespace, String node) {
        return AdminRequest.newBuilder()
                .setTransferPrimary(TransferPrimaryRequest.newBuilder()
                        .setNamespace(namespace)
                        .setNode(node));
    }

    static AdminRequest.Builder drain(String node) {
        return AdminRequest.newBuilder().setDrainNode(NodeName.newBuilder().setNode(node));
    }

    public static AdminRequest.Builder remove(String node, boolean lost) {
        return AdminRequest.newBuilder()
                .setRemoveNode(RemoveNodeRequest.newBuilder().setNode(node).setLost(lost));
    }

    static AdminRequest.Builder removeWithoutMajority(String node) {
        return AdminRequest.newBuilder()
                .setRemoveNode(RemoveNodeRequest.newBuilder().setNode(node).setWithoutMajority(true));
    }

    public static AdminRequest.Builder forceRecovery(String namespace) {
        return AdminRequest.newBuilder()
                .setForceRecovery(NamespaceName.newBuilder().setNamespace(namespace));
    }

    /** For a test that knows that no replica outside the cluster has a later state. */
    static AdminRequest.Builder forceStaleRecovery(String namespace) {
        return forceRecovery(namespace)
                .setRecoveryChoice(RecoveryChoice.newBuilder().setAllowStaleSurvivor(true));
    }

    /** For a test that knows that the survivor's whole log was acknowledged. */
    static AdminRequest.Builder forceRecoveryKeepingUncommitted(String namespace) {
        return forceRecovery(namespace)
                .setRecoveryChoice(RecoveryChoice.newBuilder().setKeepUncommitted(true));
    }

    /** As {@link #forceStaleRecovery}, for a test that also knows that the survivor's whole log was acknowledged. */
    static AdminRequest.Builder forceRecoveryOfWholeLog(String namespace) {
        AdminRequest.Builder request = forceStaleRecovery(namespace);
        request.getRecoveryChoiceBuilder().setKeepUncommitted(true);
        return request;
    }

    public static AdminRequest.Builder confirmRestart() {
        return AdminRequest.newBuilder().setConfirmRestart(Empty.getDefaultInstance());
    }

    static AdminRequest.Builder previewRecovery(String namespace) {
        return AdminRequest.newBuilder()
                .setPreviewRecovery(NamespaceName.newBuilder().setNamespace(namespace));
    }

    static AdminRequest.Builder deleteSetAsideReplica(String node, long groupId) {
        return AdminRequest.newBuilder()
                .setDeleteSetAsideReplica(ReplicaName.newBuilder().setNode(node).setGroupId(groupId));
    }

    static AdminRequest.Builder list() {
        return AdminRequest.newBuilder().setListNamespaces(Empty.getDefaultInstance());
    }

    static AdminRequest.Builder resume(String node) {
        return AdminRequest.newBuilder().setResumeNode(NodeName.newBuilder().setNode(node));
    }

    public static AdminRequest.Builder setBalancer(boolean paused) {
        return AdminRequest.newBuilder()
                .setSetBalancer(SetBalancerRequest.newBuilder().setPaused(paused));
    }

    static AdminRequest.Builder startRestore(String namespace, String... nodes) {
        AdminRequest.Builder request = create(namespace, nodes);
        request.getCreateNamespaceBuilder().setRestore(true);
        return request;
    }

    public static Request.Builder write(Command.Builder command) {
        return Request.newBuilder().setWrite(Write.newBuilder().setCommand(command));
    }

    static Request.Builder put(String key, String value) {
        return write(Command.newBuilder()
                .setPut(PutRequest.newBuilder()
                        .setKey(ByteString.copyFromUtf8(key))
                        .setValue(ByteString.copyFromUtf8(value))));
    }

    static Request.Builder putFenced(long token) {
        Request.Builder request = put("fenced", "value");
        request.getWriteBuilder()
                .getCommandBuilder()
                .setFence(Fence.newBuilder().setElection(ELECTION).setToken(token));
        return request;
    }

    public static Request.Builder get(String key) {
        return Request.newBuilder().setRange(RangeRequest.newBuilder().setKey(ByteString.copyFromUtf8(key)));
    }
}
