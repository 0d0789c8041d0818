package io.viewstamp.server.control;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.ImportRequest;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.server.control.ControlProto.ExportKeys;
import io.viewstamp.statemachine.GroupService;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Serves the keys of a local replica to a forced recovery, page by page from one private copy of its state. */
final class KeyExporter {
    private static final int PAGE_BYTES = 256 * 1024;
    private static final int MAX_EXPORTS = 4;
    private static final long IDLE_TIMEOUT_MILLIS = 30_000;

    private final ControlContext context;
    private final Map<Long, Export> exportsByTargetId = new HashMap<>();

    private static final class Export {
        final CompletableFuture<Optional<GroupService>> state = new CompletableFuture<>();
        int pageCount;
    }

    KeyExporter(ControlContext context) {
        this.context = context;
    }

    /** Returns the page that begins at {@code from_key}. The first request takes the copy, and an empty page ends it. */
    CompletableFuture<ImportRequest> exportPage(ExportKeys request) {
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
            List<KeyValue> page = state.orElseThrow(
                            () -> createFailure("has no loaded replica of group " + request.getGroupId()))
                    .exportKeys(request.getFromKey(), PAGE_BYTES);
            if (page.isEmpty()) {
                exportsByTargetId.remove(targetId);
            }
            return ImportRequest.newBuilder().addAllKeyValues(page).build();
        });
    }

    private void startExport(ExportKeys request) {
        if (exportsByTargetId.size() >= MAX_EXPORTS) {
            throw createFailure("already has " + MAX_EXPORTS + " exports in progress");
        }
        Export export = new Export();
        exportsByTargetId.put(request.getTargetGroupId(), export);
        context.dataPlane().copyState(request.getGroupId(), state -> export.state.complete(Optional.ofNullable(state)));
    }

    private void releaseIfIdle(long targetId, int pageCount) {
        Export export = exportsByTargetId.get(targetId);
        if (export != null && export.pageCount == pageCount) {
            exportsByTargetId.remove(targetId);
        }
    }

    private ControlException createFailure(String reason) {
        return new ControlException(
                FailureCode.UNAVAILABLE, "node " + context.identity().name() + " " + reason);
    }
}
