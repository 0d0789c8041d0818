package io.viewstamp.client.internal.admin;

import com.google.protobuf.ByteString;
import io.viewstamp.client.Admin;
import io.viewstamp.client.BackupProgress;
import io.viewstamp.client.Blocking;
import io.viewstamp.client.Entry;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.LockWait;
import io.viewstamp.client.LockWaitStatus;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.OutcomeUnknownException;
import io.viewstamp.client.Page;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.core.routing.AdminCall;
import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.client.core.runtime.Failures;
import io.viewstamp.client.internal.request.ClientContext;
import io.viewstamp.client.internal.request.DefaultRawNamespace;
import io.viewstamp.client.internal.request.ResponseFuture;
import io.viewstamp.client.spi.IoThreads;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.AdminResponse;
import io.viewstamp.protocol.BackupSource;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Configurations;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.ExportReplicaRequest;
import io.viewstamp.protocol.ExportedPage;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.FinishRestoreRequest;
import io.viewstamp.protocol.ImportKeysRequest;
import io.viewstamp.protocol.ImportRequest;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.LockWaits;
import io.viewstamp.protocol.NamespaceConfiguration;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.NamespaceName;
import io.viewstamp.protocol.NamespaceSettings;
import io.viewstamp.protocol.NodeStatus;
import io.viewstamp.protocol.ReplicaName;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.SetLockWaitRequest;
import io.viewstamp.protocol.SetQuotaRequest;
import io.viewstamp.protocol.SettingsImports;
import io.viewstamp.protocol.StatusRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends administrative requests, and composes backup and restore from them. Immutable. */
public final class DefaultAdmin implements Admin {

    private static final int BACKUP_PAGE_KEY_COUNT = 2000;
    private static final Duration ABORT_TIMEOUT = Duration.ofSeconds(5);

    private final ViewstampClient client;
    private final Function<String, DefaultRawNamespace> rawNamespaces;
    private final ClientContext context;
    private final long timeoutNanos;

    public DefaultAdmin(
            ViewstampClient client,
            Function<String, DefaultRawNamespace> rawNamespaces,
            ClientContext context,
            long timeoutNanos) {
        this.client = client;
        this.rawNamespaces = rawNamespaces;
        this.context = context;
        this.timeoutNanos = timeoutNanos;
    }

    @Override
    public Admin withTimeout(Duration timeout) {
        return new DefaultAdmin(client, rawNamespaces, context, Durations.toPositiveNanos("timeout", timeout));
    }

    @Override
    public CompletableFuture<AdminResponse> callAsync(AdminRequest request) {
        ResponseFuture<AdminResponse> future = new ResponseFuture<>(context, response -> {
            if (response.getAdmin().hasRoute()) {
                // The new namespace is usable at once, before gossip has spread its route.
                Route route = response.getAdmin().getRoute();
                rawNamespaces.apply(route.getNamespace()).getChannel().offerRoute(route);
            }
            return response.getAdmin();
        });
        Failure failure = Failures.checkRequestSize(request);
        if (failure != null) {
            future.fail(failure);
            return future;
        }
        long deadlineNanos = context.getNowNanos() + timeoutNanos;
        context.runOnLoop(
                () -> new AdminCall(context.getCore().getAnyNodeCalls(), request, deadlineNanos, future).start());
        return future;
    }

    @Override
    public void setQuota(String name, long quotaBytes) {
        changeSettings(
                name,
                Command.newBuilder().setSetQuota(SetQuotaRequest.newBuilder().setQuotaBytes(quotaBytes)));
    }

    @Override
    public void configureNamespace(String name, NamespaceConfiguration change) {
        changeSettings(name, Command.newBuilder().setConfigure(change));
    }

    private void changeSettings(String name, Command.Builder command) {
        DefaultRawNamespace namespace = rawNamespaces.apply(name).withTimeoutNanos(timeoutNanos);
        Blocking.call(() -> namespace.changeSettings(command.build()));
    }

    @Override
    public Optional<LockWaitStatus> deleteNamespace(String name, @Nullable LockWait lockWait) {
        AdminResponse response = call(createRequest(lockWait)
                .setDeleteNamespace(NamespaceName.newBuilder().setNamespace(name)));
        return LockWaitStatus.from(response.getLockWait());
    }

    @Override
    public Route forceRecovery(String name, @Nullable LockWait lockWait) {
        return call(createRequest(lockWait)
                        .setForceRecovery(NamespaceName.newBuilder().setNamespace(name)))
                .getRoute();
    }

    private static AdminRequest.Builder createRequest(@Nullable LockWait lockWait) {
        return lockWait == null
                ? AdminRequest.newBuilder()
                : AdminRequest.newBuilder().setLockWait(lockWait.toStatement());
    }

    @Override
    public AdminResponse call(AdminRequest.Builder request) {
        checkNodeLevels(request);
        return Admin.super.call(request);
    }

    private void checkNodeLevels(AdminRequest.Builder request) {
        if (request.hasLockWait() && !LockWaits.isWaived(request)) {
            requireLockWaitSupport();
        }
        if (!Configurations.isEmpty(request.getCreateNamespace().getConfiguration())) {
            requireNodeLevel(getLocalStatus(), "a namespace with a configuration", FeatureLevel.CONFIGURATIONS);
        }
    }

    /** The client checks the feature levels, because a node of an earlier release would ignore the new fields of a request. */
    private static void requireNodeLevel(ClusterStatus status, String feature, int level) {
        List<String> outdatedNodes = status.getNodesList().stream()
                .filter(node -> !node.getState().equals("removed") && node.getFeatureLevel() < level)
                .map(NodeStatus::getName)
                .toList();
        if (!outdatedNodes.isEmpty()) {
            throw ViewstampException.of(
                    FailureCode.FAILED_PRECONDITION,
                    feature + " is refused while the nodes " + outdatedNodes + " have a feature_level below " + level
                            + "; upgrade or remove them");
        }
    }

    private void requireLockWaitSupport() {
        ClusterStatus status = getLocalStatus();
        requireNodeLevel(status, "a lock wait above 0", FeatureLevel.STATED_LOCK_WAIT);
        List<String> removedMembers = status.getNodesList().stream()
                .filter(node -> node.getFeatureLevel() < FeatureLevel.STATED_LOCK_WAIT)
                .map(NodeStatus::getName)
                .filter(name -> status.getCatalog().getMembersList().stream()
                        .anyMatch(member -> member.getNode().equals(name)))
                .toList();
        if (!removedMembers.isEmpty()) {
            throw ViewstampException.of(
                    FailureCode.FAILED_PRECONDITION, LockWaits.describeOutdatedCatalogMembers(removedMembers));
        }
    }

    @Override
    public Optional<LockWaitStatus> getLockWait(String name) {
        return LockWaitStatus.from(getNamespace(name).getInfo().getLockWait());
    }

    @Override
    public boolean setLockWait(String name, LockWait lockWait) {
        Namespace namespace = getNamespace(name);
        NamespaceInfo info = namespace.getInfo();
        if (info.getLifecycle() == NamespaceInfo.Lifecycle.ACTIVE
                && info.getFeatureLevel() >= FeatureLevel.STATED_LOCK_WAIT
                && !info.hasLockWait()) {
            return false;
        }
        Command command = Command.newBuilder()
                .setSetLockWait(SetLockWaitRequest.newBuilder()
                        .setStatement(lockWait.toStatement())
                        .setGroupId(info.getLockWait().getGroupId())
                        .setVersion(info.getLockWait().getVersion()))
                .build();
        Blocking.call(() -> namespace.getRaw().execute(command));
        return true;
    }

    private Namespace getNamespace(String name) {
        return client.getNamespace(name).withTimeout(Duration.ofNanos(timeoutNanos));
    }

    @Override
    public BackupProgress backupNamespace(
            String name, long revision, OutputStream output, Consumer<BackupProgress> progress) throws IOException {
        Namespace namespace = getNamespace(name);
        BackupSource source = describeSource(namespace);
        NamespaceSettings settings = getSettings(name);
        Page page = (revision == 0 ? namespace : namespace.atRevision(revision))
                .getRange(KeyRange.all(), BACKUP_PAGE_KEY_COUNT);
        Namespace snapshot = namespace.atRevision(page.revision());
        BackupFile.Writer writer = new BackupFile.Writer(output, page.revision(), source, settings);
        while (true) {
            for (Entry entry : page.entries()) {
                if (entry.sessionId() == 0) {
                    writer.writeEntry(entry);
                }
            }
            progress.accept(writer.getProgress());
            if (!page.hasMore()) {
                return writer.finish();
            }
            ByteString lastKey = page.entries().get(page.entries().size() - 1).key();
            page = snapshot.getRange(KeyRange.all().startAfter(lastKey), BACKUP_PAGE_KEY_COUNT);
        }
    }

    @Override
    public long getClusterId() {
        return getLocalStatus().getClusterId();
    }

    @Override
    public NamespaceSettings getSettings(String name) {
        Namespace namespace = getNamespace(name);
        NamespaceInfo info = namespace.getInfo();
        if (info.getFeatureLevel() < FeatureLevel.STORED_SETTINGS) {
            return LegacySettings.readSettings(namespace, info);
        }
        Request request =
                Request.newBuilder().setGetSettings(Empty.getDefaultInstance()).build();
        return Blocking.call(() -> namespace.getRaw().call(request)).getGetSettings();
    }

    private BackupSource describeSource(Namespace namespace) {
        NamespaceInfo info = namespace.getInfo();
        return BackupSource.newBuilder()
                .setClusterId(getClusterId())
                .setNamespace(namespace.getName())
                .setGroupId(info.getGroupId())
                .setLongestTtlMillis(info.getLongestTtlMillis())
                .build();
    }

    @Override
    public BackupProgress exportSetAsideReplica(
            String node, long groupId, OutputStream output, Consumer<BackupProgress> progress) throws IOException {
        ExportReplicaRequest.Builder request = ExportReplicaRequest.newBuilder()
                .setReplica(ReplicaName.newBuilder().setNode(node).setGroupId(groupId))
                .setExportId(ThreadLocalRandom.current().nextLong());
        ExportedPage page =
                call(AdminRequest.newBuilder().setExportReplica(request)).getExportedPage();
        if (!page.hasSettings()) {
            throw ViewstampException.of(
                    FailureCode.FAILED_PRECONDITION,
                    "node " + node + " cannot export the settings of a namespace; restart it with this release");
        }
        BackupFile.Writer writer =
                new BackupFile.Writer(output, page.getRevision(), page.getSource(), page.getSettings());
        while (page.getKeys().getKeyValuesCount() > 0) {
            for (KeyValue keyValue : page.getKeys().getKeyValuesList()) {
                writer.writeKeyValue(keyValue);
                request.setFromKey(keyValue.getKey().concat(ByteString.copyFrom(new byte[1])));
            }
            progress.accept(writer.getProgress());
            page = call(AdminRequest.newBuilder().setExportReplica(request)).getExportedPage();
        }
        return writer.finish();
    }

    @Override
    public BackupProgress verifyBackup(Path file) throws IOException {
        return BackupFile.readBlocks(file, (block, blockProgress) -> {}).total();
    }

    @Override
    public void checkLockWait(Path file, LockWait lockWait) throws IOException {
        checkLockWait(
                file, BackupFile.readBlocks(file, (block, blockProgress) -> {}).source(), lockWait);
    }

    private static void checkLockWait(Path file, BackupSource source, LockWait lockWait) {
        LockWaits.findConflict(lockWait.toStatement(), source.getLongestTtlMillis())
                .ifPresent(reason -> {
                    throw ViewstampException.of(FailureCode.FAILED_PRECONDITION, "backup file " + file + ": " + reason);
                });
    }

    @Override
    public BackupProgress restoreNamespace(
            String name, int replicaCount, Path file, @Nullable LockWait lockWait, Consumer<BackupProgress> progress)
            throws IOException {
        BackupFile.Summary verified = BackupFile.readBlocks(file, (block, blockProgress) -> {});
        BackupProgress total = verified.total();
        AdminRequest.Builder finishRequest = createRequest(lockWait);
        if (lockWait != null) {
            // The catalog repeats this check after the import.
            checkLockWait(file, verified.source(), lockWait);
        }
        if (verified.settings().getShardSetsCount() > 0) {
            requireNodeLevel(getLocalStatus(), "a restore of shard sets", FeatureLevel.STORED_SETTINGS);
        }
        progress.accept(new BackupProgress(total.revision(), 0, 0));
        long groupId = createRestoredGroup(createRequest(lockWait)
                .setCreateNamespace(CreateNamespaceRequest.newBuilder()
                        .setNamespace(name)
                        .setReplicaCount(replicaCount)
                        .setQuotaBytes(chooseQuotaBytes(verified))
                        .setConfiguration(chooseConfiguration(verified))
                        .setRestore(true)
                        .setRestoredKeyCount(total.keyCount())
                        .setRestoredBytes(total.byteCount())));
        try {
            BackupFile.Summary imported = importKeys(name, groupId, file, total, progress);
            call(finishRequest.setFinishRestore(FinishRestoreRequest.newBuilder()
                    .setNamespace(name)
                    .setGroupId(groupId)
                    .setBackupRevision(total.revision())
                    .setSource(imported.source())));
        } catch (IOException | RuntimeException e) {
            // After an unknown outcome, the restore may still finish. An interrupt can precede the request to finish.
            if (!(e instanceof OutcomeUnknownException)
                    || !finishRequest.hasFinishRestore()
                    || Thread.currentThread().isInterrupted()) {
                abortRestore(name, groupId, e);
            }
            throw e;
        }
        return total;
    }

    /** Returns the id of the new group. An abort needs that id, so an interrupt does not cancel the creation at once. */
    private long createRestoredGroup(AdminRequest.Builder request) {
        checkNodeLevels(request);
        CompletableFuture<AdminResponse> creation = IoThreads.startBlockingCall(() -> callAsync(request.build()));
        try {
            return Blocking.call(creation::copy).getRoute().getGroupId();
        } catch (OutcomeUnknownException e) {
            if (Thread.currentThread().isInterrupted()) {
                try {
                    // Unlike get, join ignores the interrupt.
                    Route route = creation.orTimeout(ABORT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                            .join()
                            .getRoute();
                    abortRestore(request.getCreateNamespace().getNamespace(), route.getGroupId(), e);
                } catch (CompletionException failure) {
                    e.addSuppressed(failure);
                }
            }
            throw e;
        }
    }

    /** The chosen nodes belong to the backup's cluster. */
    private NamespaceConfiguration chooseConfiguration(BackupFile.Summary backup) {
        NamespaceConfiguration configuration = backup.settings().getConfiguration();
        return configuration.hasChosenNodes() && backup.source().getClusterId() != getClusterId()
                ? configuration.toBuilder().clearChosenNodes().build()
                : configuration;
    }

    /** Returns 0 for the default. A backup without a quota that nearly fills the default gets a margin for overhead and growth. */
    private static long chooseQuotaBytes(BackupFile.Summary backup) {
        if (backup.settings().getQuotaBytes() != 0) {
            return backup.settings().getQuotaBytes();
        }
        long requiredBytes =
                2 * backup.total().byteCount() + 256 * backup.total().keyCount();
        return requiredBytes > Limits.DEFAULT_QUOTA_BYTES ? requiredBytes : 0;
    }

    /** A node that has not joined would report only itself, and no cluster id. */
    private ClusterStatus getLocalStatus() {
        AdminRequest request = AdminRequest.newBuilder()
                .setStatus(StatusRequest.newBuilder().setLocalOnly(true))
                .build();
        return Blocking.call(() -> {
            ResponseFuture<ClusterStatus> future = new ResponseFuture<>(
                    context, response -> response.getAdmin().getStatus());
            long deadlineNanos = context.getNowNanos() + timeoutNanos;
            context.runOnLoop(() -> new AdminCall(context.getCore().getAnyNodeCalls(), request, deadlineNanos, future)
                    .requireJoinedNode()
                    .start());
            return future;
        });
    }

    private BackupFile.Summary importKeys(
            String name, long groupId, Path file, BackupProgress total, Consumer<BackupProgress> progress)
            throws IOException {
        BackupFile.Summary imported = BackupFile.readBlocks(file, (block, blockProgress) -> {
            importBlock(name, groupId, block);
            progress.accept(blockProgress);
        });
        if (!imported.total().equals(total)) {
            throw new IOException(
                    "backup file " + file + " changed during the restore: " + total + " became " + imported.total());
        }
        SettingsImports.createRequests(imported.settings()).forEach(part -> importBlock(name, groupId, part));
        return imported;
    }

    private void importBlock(String name, long groupId, ImportRequest block) {
        call(AdminRequest.newBuilder()
                .setImportKeys(ImportKeysRequest.newBuilder()
                        .setNamespace(name)
                        .setGroupId(groupId)
                        .setKeys(block)));
    }

    /** Frees the name and the imported keys. If this fails, the catalog does it once the restore has been idle for 60 s. */
    private void abortRestore(String name, long groupId, Exception cause) {
        // An interrupt may be the cause, and would cancel this call too.
        boolean wasInterrupted = Thread.interrupted();
        try {
            withTimeout(Duration.ofNanos(Math.min(timeoutNanos, ABORT_TIMEOUT.toNanos())))
                    .call(AdminRequest.newBuilder()
                            .setImportKeys(ImportKeysRequest.newBuilder()
                                    .setNamespace(name)
                                    .setGroupId(groupId)
                                    .setAbort(true)));
        } catch (RuntimeException e) {
            cause.addSuppressed(e);
        } finally {
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
