package io.viewstamp.client;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.AdminResponse;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.InitRequest;
import io.viewstamp.protocol.MoveNamespaceRequest;
import io.viewstamp.protocol.NamespaceName;
import io.viewstamp.protocol.NodeName;
import io.viewstamp.protocol.RemoveNodeRequest;
import io.viewstamp.protocol.ResizeNamespaceRequest;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.SetBalancerRequest;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.protocol.TransferPrimaryRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Cluster administration. Any node serves these calls, and the client retries them on other nodes. */
public interface Admin {
    Admin withTimeout(Duration timeout);

    /**
     * The asynchronous form of every call below. The client fills in the timeout, and an unset {@code cluster_id} or
     * {@code request_token}; an init without endpoints gets the client's.
     */
    CompletableFuture<AdminResponse> callAsync(AdminRequest request);

    default AdminResponse call(AdminRequest.Builder request) {
        return Blocking.call(() -> callAsync(request.build()));
    }

    /** Initializes the cluster of the client's endpoints; fails with ALREADY_EXISTS if that was done before. */
    default void initCluster() {
        call(AdminRequest.newBuilder().setInit(InitRequest.getDefaultInstance()));
    }

    /** Returns the main parts of {@link #getStatus}, without wire messages. */
    default ClusterOverview getOverview() {
        return ClusterOverview.from(getStatus());
    }

    default ClusterStatus getStatus() {
        return getStatus(StatusRequest.getDefaultInstance());
    }

    default ClusterStatus getStatus(StatusRequest request) {
        return call(AdminRequest.newBuilder().setStatus(request)).getStatus();
    }

    default Route createNamespace(String namespace, int replicaCount) {
        return createNamespace(CreateNamespaceRequest.newBuilder()
                .setNamespace(namespace)
                .setReplicaCount(replicaCount)
                .build());
    }

    default Route createNamespace(CreateNamespaceRequest request) {
        return call(AdminRequest.newBuilder().setCreateNamespace(request)).getRoute();
    }

    default List<Route> listNamespaces() {
        return call(AdminRequest.newBuilder().setListNamespaces(Empty.getDefaultInstance()))
                .getNamespaces()
                .getNamespacesList();
    }

    /** Returns once the name is free. */
    default void deleteNamespace(String namespace) {
        call(AdminRequest.newBuilder()
                .setDeleteNamespace(NamespaceName.newBuilder().setNamespace(namespace)));
    }

    default void resizeNamespace(String namespace, int replicaCount) {
        call(AdminRequest.newBuilder()
                .setResizeNamespace(ResizeNamespaceRequest.newBuilder()
                        .setNamespace(namespace)
                        .setReplicaCount(replicaCount)));
    }

    /** A {@code quotaBytes} below the stored bytes deletes nothing, and refuses the writes that add to them. */
    void setQuota(String namespace, long quotaBytes);

    default void moveNamespace(String namespace, List<String> nodes) {
        call(AdminRequest.newBuilder()
                .setMoveNamespace(MoveNamespaceRequest.newBuilder()
                        .setNamespace(namespace)
                        .addAllNodes(nodes)));
    }

    default void transferPrimary(String namespace, String node) {
        call(AdminRequest.newBuilder()
                .setTransferPrimary(TransferPrimaryRequest.newBuilder()
                        .setNamespace(namespace)
                        .setNode(node)));
    }

    default void drainNode(String node) {
        call(AdminRequest.newBuilder().setDrainNode(NodeName.newBuilder().setNode(node)));
    }

    /** Removes {@code node}; {@code lost} declares that its data is permanently gone. */
    default void removeNode(String node, boolean lost) {
        call(AdminRequest.newBuilder()
                .setRemoveNode(RemoveNodeRequest.newBuilder().setNode(node).setLost(lost)));
    }

    default void setBalancerPaused(boolean paused) {
        call(AdminRequest.newBuilder()
                .setSetBalancer(SetBalancerRequest.newBuilder().setPaused(paused)));
    }

    /** Continues {@code namespace} as a new group from a surviving replica. Acknowledged writes may be lost. */
    default Route forceRecovery(String namespace) {
        return call(AdminRequest.newBuilder()
                        .setForceRecovery(NamespaceName.newBuilder().setNamespace(namespace)))
                .getRoute();
    }

    /** Writes all keys except ephemeral ones, read at one revision. Blocks; flushes but does not close {@code output}. */
    BackupProgress backupNamespace(String namespace, OutputStream output, Consumer<BackupProgress> progress)
            throws IOException;

    /** As {@link #backupNamespace}, for a replica that {@code node} has set aside after a forced recovery. */
    BackupProgress exportSetAsideReplica(
            String node, long groupId, OutputStream output, Consumer<BackupProgress> progress) throws IOException;

    /** Reads all of {@code file} and returns its totals. A damaged file fails with {@link InvalidArgumentException}. */
    BackupProgress verifyBackup(Path file) throws IOException;

    /**
     * Verifies all of {@code file}, then creates {@code namespace} from it. Blocks. A damaged file fails with
     * {@link InvalidArgumentException} before anything changes, and an existing namespace with ALREADY_EXISTS.
     */
    BackupProgress restoreNamespace(String namespace, int replicaCount, Path file, Consumer<BackupProgress> progress)
            throws IOException;
}
