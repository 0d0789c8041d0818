package io.viewstamp.server.control.catalog;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.ImportRequest;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.server.api.LocalGroups;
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

/** Serves the keys of a local replica to a forced recovery, page by page from one private copy of its state. */
public final class KeyExporter {
    private static final int PAGE_BYTES = 256 * 1024;
    private static final int MAX_EXPORTS = 4;
    private static final long IDLE_TIMEOUT_MILLIS = 30_000;

    private final ControlContext context;
    private final LocalGroups localGroups;
    private final LocalReports reports;
    private final Map<Long, Export> exportsByTargetId = new HashMap<>();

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
    public CompletableFuture<ImportRequest> exportPage(ExportKeys request) {
        long targetId = request.getTargetGroupId();
        if (request.getFromKey().isEmpty() && !exportsByTargetId.containsKey(targetId)) {
            startExport(request);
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
            return ImportRequest.newBuilder().addAllKeyValues(page).build();
        });
    }

    /** Describes the state that an export would have. A repeated call shares a copy that is still being built. */
    public CompletableFuture<NamespaceInfo> describeCopy(long groupId) {
        // No export has its own group as the target.
        if (!exportsByTargetId.containsKey(groupId)) {
            startExport(ExportKeys.newBuilder()
                    .setGroupId(groupId)
                    .setTargetGroupId(groupId)
                    .build());
        }
        Export export = Objects.requireNonNull(exportsByTargetId.get(groupId));
        return export.state.thenApply(state -> {
            releaseExport(groupId);
            return state.orElseThrow(() -> createFailure("has no loaded replica of group " + groupId))
                    .getInfo();
        });
    }

    private void startExport(ExportKeys request) {
        // A group has one recovery at a time, so an export for another target has been aborted.
        Map.copyOf(exportsByTargetId).forEach((targetId, previous) -> {
            if (previous.groupId == request.getGroupId()) {
                releaseExport(targetId);
            }
        });
        if (exportsByTargetId.size() >= MAX_EXPORTS) {
            throw createFailure("already has " + MAX_EXPORTS + " exports in progress");
        }
        String shortage = reports.getLedger()
                .reserveCopy(
                        request.getTargetGroupId(),
                        request.getGroupId(),
                        context.scheduler().getNanoTime());
        if (shortage != null) {
            throw new ControlException(
                    FailureCode.QUOTA_EXCEEDED,
                    "a forced recovery cannot copy the surviving replica: " + shortage
                            + "; delete keys of other namespaces, or restart the node with a larger -Xmx");
        }
        Export export = new Export(request.getGroupId());
        exportsByTargetId.put(request.getTargetGroupId(), export);
        localGroups.copyState(request.getGroupId(), state -> export.state.complete(Optional.ofNullable(state)));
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
