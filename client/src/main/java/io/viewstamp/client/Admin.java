package io.viewstamp.client;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.AdminResponse;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.InitRequest;
import io.viewstamp.protocol.MoveNamespaceRequest;
import io.viewstamp.protocol.NamespaceConfiguration;
import io.viewstamp.protocol.NamespaceSettings;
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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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

    /** As {@link #deleteNamespace(String, LockWait)} without a statement. */
    default void deleteNamespace(String namespace) {
        deleteNamespace(namespace, null);
    }

    /**
     * Returns once the name is free.
     *
     * @param lockWait required if an ephemeral key has a TTL above 5 minutes
     * @return the wait that the next namespace of this name inherits, if it is unstated or longer than 5 minutes
     */
    Optional<LockWaitStatus> deleteNamespace(String namespace, @Nullable LockWait lockWait);

    /** Returns the wait after a restore, a forced recovery or a deletion, or empty if locks are granted. */
    Optional<LockWaitStatus> getLockWait(String namespace);

    /** Starts the namespace's unstated or running wait anew. Returns false, and has no effect, if it does not wait. */
    boolean setLockWait(String namespace, LockWait lockWait);

    default void resizeNamespace(String namespace, int replicaCount) {
        call(AdminRequest.newBuilder()
                .setResizeNamespace(ResizeNamespaceRequest.newBuilder()
                        .setNamespace(namespace)
                        .setReplicaCount(replicaCount)));
    }

    /** A {@code quotaBytes} below the stored bytes deletes nothing, and refuses the writes that add to them. */
    void setQuota(String namespace, long quotaBytes);

    /** Replaces the settings that are present in {@code change}. {@link #getSettings} returns the current ones. */
    void configureNamespace(String namespace, NamespaceConfiguration change);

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

    /** As {@link #forceRecovery(String, LockWait)} without a statement. */
    default Route forceRecovery(String namespace) {
        return forceRecovery(namespace, null);
    }

    /**
     * Continues {@code namespace} as a new group from a surviving replica. Acknowledged writes may be lost. Fails with
     * FAILED_PRECONDITION if that needs a decision, which a {@link #call} with a {@code RecoveryChoice} can state.
     *
     * @param lockWait without it, etcd leases and ephemeral keys are refused until {@link #setLockWait}
     */
    Route forceRecovery(String namespace, @Nullable LockWait lockWait);

    long getClusterId();

    /** Returns the quota, and what operators have configured in the shard sets. */
    NamespaceSettings getSettings(String namespace);

    /** As {@link #backupNamespace(String, long, OutputStream, Consumer)} at the current revision. */
    default BackupProgress backupNamespace(String namespace, OutputStream output, Consumer<BackupProgress> progress)
            throws IOException {
        return backupNamespace(namespace, 0, output, progress);
    }

    /**
     * Writes the current settings, and all keys of {@code revision} except ephemeral ones. Blocks; flushes but does not close
     * {@code output}.
     *
     * @param revision 0 for the current one
     */
    BackupProgress backupNamespace(
            String namespace, long revision, OutputStream output, Consumer<BackupProgress> progress) throws IOException;

    /** As {@link #backupNamespace}, for a replica that {@code node} has set aside after a forced recovery. */
    BackupProgress exportSetAsideReplica(
            String node, long groupId, OutputStream output, Consumer<BackupProgress> progress) throws IOException;

    /** Reads all of {@code file} and returns its totals. A damaged file fails with {@link InvalidArgumentException}. */
    BackupProgress verifyBackup(Path file) throws IOException;

    /** Fails if a restore of {@code file} would refuse {@code lockWait} as below the longest TTL that the backup knows. */
    void checkLockWait(Path file, LockWait lockWait) throws IOException;

    /** As {@link #restoreNamespace(String, int, Path, LockWait, Consumer)} without a statement. */
    default BackupProgress restoreNamespace(
            String namespace, int replicaCount, Path file, Consumer<BackupProgress> progress) throws IOException {
        return restoreNamespace(namespace, replicaCount, file, null, progress);
    }

    /**
     * Verifies all of {@code file}, then creates {@code namespace} from it. Blocks. A damaged file fails with
     * {@link InvalidArgumentException} before anything changes, and an existing namespace with ALREADY_EXISTS.
     *
     * @param lockWait without it, etcd leases and ephemeral keys are refused until {@link #setLockWait}, except in the
     *     first restore after this cluster has deleted the backup's source while that was serving
     */
    BackupProgress restoreNamespace(
            String namespace,
            int replicaCount,
            Path file,
            @Nullable LockWait lockWait,
            Consumer<BackupProgress> progress)
            throws IOException;
}
