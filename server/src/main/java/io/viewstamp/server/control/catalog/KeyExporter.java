package io.viewstamp.server.control.catalog;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.BackupSource;
import io.viewstamp.protocol.ExportReplicaRequest;
import io.viewstamp.protocol.ExportedPage;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.ImportRequest;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.SetAsideReplica;
import io.viewstamp.protocol.SurvivingLog;
import io.viewstamp.protocol.UncommittedChanges;
import io.viewstamp.server.api.LocalGroups;
import io.viewstamp.server.api.LocalGroups.LogExecutor;
import io.viewstamp.server.api.LocalReports;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.ExportKeys;
import io.viewstamp.statemachine.GroupService;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/** Serves the keys and settings of a local replica to a forced recovery or an operator, page by page from one private copy of its state. */
public final class KeyExporter {
    private static final int PAGE_BYTES = 256 * 1024;
    private static final int MAX_EXPORTS = 4;
    private static final long IDLE_TIMEOUT_MILLIS = 30_000;

    private final ControlContext context;
    private final LocalGroups localGroups;
    private final LocalReports reports;
    private final Map<Long, Export> exportsByTargetId = new HashMap<>();

    private final Map<SurvivingLog, CompletableFuture<UncommittedChanges>> changesByLog = new HashMap<>();

    private static final class Export {
        final CompletableFuture<Optional<GroupService>> state = new CompletableFuture<>();
        final long groupId;
        ByteString firstKey = ByteString.EMPTY;
        int pageCount;

        Export(long groupId) {
            this.groupId = groupId;
        }
    }

    public KeyExporter(ControlContext context, LocalGroups localGroups, LocalReports reports) {
        this.context = context;
        this.localGroups = localGroups;
        this.reports = reports;
    }

    /** Returns the page that begins at {@code from_key}. The first request takes the copy, and an empty page ends it. */
    public CompletableFuture<ExportedPage> exportPage(ExportKeys request) {
        return readPage(request, 0);
    }

    /** As {@link #exportPage}, for an operator's backup of {@code replica}. */
    public CompletableFuture<ExportedPage> exportReplicaPage(ExportReplicaRequest request, SetAsideReplica replica) {
        return readPage(
                        ExportKeys.newBuilder()
                                .setGroupId(replica.getGroupId())
                                .setTargetGroupId(request.getExportId())
                                .setFromKey(request.getFromKey())
                                .build(),
                        replica.getSizeBytes())
                .thenApply(page -> page.toBuilder()
                        .setSource(page.getSource().toBuilder()
                                .setClusterId(context.directory().getClusterId())
                                .setNamespace(replica.getNamespace()))
                        .build());
    }

    private CompletableFuture<ExportedPage> readPage(ExportKeys request, long minCopyBytes) {
        long targetId = request.getTargetGroupId();
        if (request.getFromKey().isEmpty() && !exportsByTargetId.containsKey(targetId)) {
            long lastOpNumber = request.hasLastOpNumber() ? request.getLastOpNumber() : Long.MAX_VALUE;
            startExport(request, minCopyBytes, (copy, commands) -> copy.applyAll(commands.headMap(lastOpNumber, true)));
        }
        Export export = exportsByTargetId.get(targetId);
        if (export == null) {
            throw createFailure("has no export of group " + request.getGroupId() + " in progress");
        }
        int pageCount = ++export.pageCount;
        context.scheduler().schedule(IDLE_TIMEOUT_MILLIS, () -> releaseIfIdle(targetId, pageCount));
        return export.state.thenApply(state -> {
            GroupService copy =
                    state.orElseThrow(() -> createFailure("has no loaded replica of group " + request.getGroupId()));
            if (ByteString.unsignedLexicographicalComparator().compare(request.getFromKey(), export.firstKey) < 0) {
                throw createFailure("has freed the requested page of group " + request.getGroupId());
            }
            // The new group may have a replica on this node, which takes the place of the pages that it has imported.
            export.firstKey = request.getFromKey();
            reports.getLedger().shrinkCopy(targetId, copy.discardKeysBefore(export.firstKey));
            List<KeyValue> page = copy.exportKeys(export.firstKey, PAGE_BYTES);
            if (page.isEmpty()) {
                releaseExport(targetId);
            }
            NamespaceInfo info = copy.getInfo();
            ExportedPage.Builder exported = ExportedPage.newBuilder();
            if (request.getFromKey().isEmpty()) {
                exported.setSettings(copy.exportSettings());
            }
            return exported.setKeys(ImportRequest.newBuilder().addAllKeyValues(page))
                    .setRevision(info.getRevision())
                    .setSource(BackupSource.newBuilder().setLongestTtlMillis(info.getLongestTtlMillis()))
                    .build();
        });
    }

    /** Describes the state that an export would have. A repeated call shares a copy that is still being built. */
    public CompletableFuture<NamespaceInfo> describeCopy(long groupId) {
        // No export has its own group as the target.
        if (!exportsByTargetId.containsKey(groupId)) {
            startExport(
                    ExportKeys.newBuilder()
                            .setGroupId(groupId)
                            .setTargetGroupId(groupId)
                            .build(),
                    0,
                    GroupService::applyAll);
        }
        Export export = Objects.requireNonNull(exportsByTargetId.get(groupId));
        return export.state.thenApply(state -> {
            releaseExport(groupId);
            return state.orElseThrow(() -> createFailure("has no loaded replica of group " + groupId))
                    .getInfo();
        });
    }

    /** Lists what the entries after the commit number of {@code log} change. A repeated call shares a copy that is being built. */
    public CompletableFuture<UncommittedChanges> listUncommittedChanges(SurvivingLog log) {
        CompletableFuture<UncommittedChanges> running = changesByLog.get(log);
        if (running != null) {
            return running;
        }
        long copyId = context.scheduler().getRandom().nextLong();
        AtomicReference<UncommittedChanges> changes = new AtomicReference<>();
        reserveCopy(copyId, log.getGroupId(), 0);
        CompletableFuture<UncommittedChanges> result = new CompletableFuture<>();
        changesByLog.put(log, result);
        localGroups.copyState(
                log.getGroupId(),
                (copy, commands) -> {
                    copy.applyAll(commands.headMap(log.getCommitNumber(), true));
                    changes.set(copy.applyAndListChanges(commands.tailMap(log.getCommitNumber(), false)));
                },
                _ -> {
                    reports.getLedger().releaseCopy(copyId);
                    changesByLog.remove(log);
                    if (changes.get() == null) {
                        result.completeExceptionally(
                                createFailure("has no loaded replica of group " + log.getGroupId()));
                    } else {
                        result.complete(changes.get());
                    }
                });
        return result;
    }

    private void startExport(ExportKeys request, long minCopyBytes, LogExecutor executor) {
        // A group has one recovery at a time, so an export for another target has been aborted.
        Map.copyOf(exportsByTargetId).forEach((targetId, previous) -> {
            if (previous.groupId == request.getGroupId()) {
                releaseExport(targetId);
            }
        });
        if (exportsByTargetId.size() >= MAX_EXPORTS) {
            throw createFailure("already has " + MAX_EXPORTS + " exports in progress");
        }
        reserveCopy(request.getTargetGroupId(), request.getGroupId(), minCopyBytes);
        Export export = new Export(request.getGroupId());
        exportsByTargetId.put(request.getTargetGroupId(), export);
        localGroups.copyState(
                request.getGroupId(), executor, state -> export.state.complete(Optional.ofNullable(state)));
    }

    private void reserveCopy(long copyId, long groupId, long minBytes) {
        String shortage = reports.getLedger().reserveCopy(copyId, groupId, minBytes);
        if (shortage != null) {
            throw new ControlException(
                    FailureCode.QUOTA_EXCEEDED,
                    "cannot copy the replica of group " + groupId + ": " + shortage
                            + "; delete keys of other namespaces, or restart the node with a larger -Xmx");
        }
    }

    private void releaseIfIdle(long targetId, int pageCount) {
        Export export = exportsByTargetId.get(targetId);
        if (export != null && export.pageCount == pageCount) {
            releaseExport(targetId);
        }
    }

    /** A copy that is still being built keeps its reservation until it is complete. */
    private void releaseExport(long targetId) {
        Export export = exportsByTargetId.remove(targetId);
        if (export != null) {
            var _ = export.state.thenRun(() -> reports.getLedger().releaseCopy(targetId));
        }
    }

    private ControlException createFailure(String reason) {
        return new ControlException(
                FailureCode.UNAVAILABLE, "node " + context.identity().name() + " " + reason);
    }
}
