package io.viewstamp.server.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.ImportRequest;
import io.viewstamp.protocol.Response;
import io.viewstamp.server.control.ControlProto.Call;
import io.viewstamp.server.control.ControlProto.DeclareLost;
import io.viewstamp.server.control.ControlProto.ExportKeys;
import io.viewstamp.server.control.ControlProto.ProbeReply;
import io.viewstamp.server.control.ControlProto.Reply;
import io.viewstamp.server.control.ControlProto.TransferPrimary;
import java.util.concurrent.CompletableFuture;

/** Runs the calls of other nodes' control planes. */
final class CallHandler {
    private static final int EXPORT_PAGE_BYTES = 256 * 1024;

    private final ControlContext context;
    private final CatalogAcceptor acceptor;
    private final GroupStarter starter;
    private final CatalogHost catalogHost;

    CallHandler(ControlContext context, CatalogAcceptor acceptor, GroupStarter starter, CatalogHost catalogHost) {
        this.context = context;
        this.acceptor = acceptor;
        this.starter = starter;
        this.catalogHost = catalogHost;
    }

    CompletableFuture<Reply.Builder> handle(Call call) {
        Reply.Builder reply = Reply.newBuilder();
        return switch (call.getBodyCase()) {
            case PROBE ->
                completedFuture(reply.setProbe(ProbeReply.newBuilder()
                        .setNode(context.identity().name())
                        .setProcessId(context.manager().getProcessId())
                        .setClusterId(context.manager().getClusterId())));
            case PREPARE_CATALOG -> acceptor.onPrepare(call.getPrepareCatalog()).thenApply(reply::setAccepted);
            case ACCEPT_CATALOG -> acceptor.onAccept(call.getAcceptCatalog()).thenApply(reply::setDone);
            case COMMIT_CATALOG -> acceptor.onCommit(call.getCommitCatalog()).thenApply(reply::setDone);
            case START_GROUP -> starter.onStartGroup(call.getStartGroup()).thenApply(reply::setDone);
            case GROUP_REQUEST -> {
                CompletableFuture<Response> response = new CompletableFuture<>();
                context.dataPlane().callLocalGroup(call.getGroupRequest(), response::complete);
                yield response.thenApply(reply::setGroupResponse);
            }
            case CATALOG_REQUEST -> catalogHost.handle(call.getCatalogRequest()).thenApply(reply::mergeFrom);
            case SURVEY -> ClusterSurvey.answer(context, call.getSurvey()).thenApply(reply::setSurvey);
            case EXPORT_KEYS -> exportKeys(call.getExportKeys()).thenApply(reply::setKeys);
            case DECLARE_LOST -> declareLost(call.getDeclareLost()).thenApply(reply::setDone);
            case TRANSFER_PRIMARY -> {
                TransferPrimary transfer = call.getTransferPrimary();
                context.dataPlane().transferPrimary(transfer.getGroupId(), transfer.getNode());
                yield Futures.completeEmpty().thenApply(reply::setDone);
            }
            case BODY_NOT_SET -> throw Arguments.reject("the call has no body that this release knows");
        };
    }

    private CompletableFuture<ImportRequest> exportKeys(ExportKeys request) {
        CompletableFuture<ImportRequest> result = new CompletableFuture<>();
        context.dataPlane().exportKeys(request.getGroupId(), request.getFromKey(), EXPORT_PAGE_BYTES, keys -> {
            if (keys == null) {
                result.completeExceptionally(new ControlException(
                        FailureCode.UNAVAILABLE,
                        "node " + context.identity().name() + " has no replica of group " + request.getGroupId()));
            } else {
                result.complete(ImportRequest.newBuilder().addAllKeyValues(keys).build());
            }
        });
        return result;
    }

    private CompletableFuture<Empty> declareLost(DeclareLost request) {
        return Futures.runAll(
                        request.getGroupsList(),
                        group -> Futures.awaitCallback(done -> context.dataPlane()
                                .declareLost(group.getGroupId(), group.getEpoch(), request.getNode(), done)))
                .thenApply(_ -> Empty.getDefaultInstance());
    }
}
