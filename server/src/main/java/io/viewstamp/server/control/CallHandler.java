package io.viewstamp.server.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SetAsideReplica;
import io.viewstamp.server.api.DataPlane;
import io.viewstamp.server.control.catalog.CatalogAcceptor;
import io.viewstamp.server.control.catalog.CatalogHost;
import io.viewstamp.server.control.catalog.GroupStarter;
import io.viewstamp.server.control.catalog.KeyExporter;
import io.viewstamp.server.control.cluster.Arguments;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.Call;
import io.viewstamp.server.control.rpc.ControlProto.DeclareLost;
import io.viewstamp.server.control.rpc.ControlProto.DigestLog;
import io.viewstamp.server.control.rpc.ControlProto.DigestLogReply;
import io.viewstamp.server.control.rpc.ControlProto.ProbeReply;
import io.viewstamp.server.control.rpc.ControlProto.Reply;
import io.viewstamp.server.control.rpc.ControlProto.Survey;
import io.viewstamp.server.control.rpc.ControlProto.SurveyReply;
import io.viewstamp.server.control.rpc.ControlProto.TransferPrimary;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.status.ClusterStatusQuery;
import io.viewstamp.server.control.status.GroupSuspensions;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs the calls of other nodes' control planes. */
final class CallHandler {
    private final ControlContext context;
    private final DataPlane dataPlane;
    private final CatalogAcceptor acceptor;
    private final GroupStarter starter;
    private final CatalogHost catalogHost;
    private final GroupSuspensions suspensions;
    private final KeyExporter exporter;
    private final SetAsideReplicas setAsideReplicas;

    CallHandler(
            ControlContext context,
            DataPlane dataPlane,
            CatalogAcceptor acceptor,
            GroupStarter starter,
            CatalogHost catalogHost,
            GroupSuspensions suspensions) {
        this.suspensions = suspensions;
        this.context = context;
        this.dataPlane = dataPlane;
        this.acceptor = acceptor;
        this.starter = starter;
        this.catalogHost = catalogHost;
        this.setAsideReplicas = new SetAsideReplicas(context, dataPlane);
        this.exporter = new KeyExporter(context, dataPlane, dataPlane);
    }

    CompletableFuture<Reply.Builder> handle(Call call) {
        Reply.Builder reply = Reply.newBuilder();
        return switch (call.getBodyCase()) {
            case PROBE ->
                completedFuture(reply.setProbe(ProbeReply.newBuilder()
                        .setNode(context.identity().name())
                        .setProcessId(context.directory().getProcessId())
                        .setClusterId(context.directory().getClusterId())));
            case PREPARE_CATALOG -> acceptor.onPrepare(call.getPrepareCatalog()).thenApply(reply::setAccepted);
            case ACCEPT_CATALOG -> acceptor.onAccept(call.getAcceptCatalog()).thenApply(reply::setDone);
            case COMMIT_CATALOG -> acceptor.onCommit(call.getCommitCatalog()).thenApply(reply::setDone);
            case START_GROUP ->
                starter.onStartGroup(call.getStartGroup(), suspensions::onGroupCreated)
                        .thenApply(reply::setDone);
            case GROUP_REQUEST -> {
                CompletableFuture<Response> response = new CompletableFuture<>();
                dataPlane.callLocalGroup(call.getGroupRequest(), response::complete);
                yield response.thenApply(reply::setGroupResponse);
            }
            case CATALOG_REQUEST -> catalogHost.handle(call.getCatalogRequest()).thenApply(reply::mergeFrom);
            case SURVEY ->
                ClusterStatusQuery.answer(context, dataPlane, call.getSurvey())
                        .thenCombine(
                                call.getSurvey().getGroupIdsCount() == 0
                                        ? setAsideReplicas.listReplicas()
                                        : completedFuture(List.<SetAsideReplica>of()),
                                (survey, setAside) -> reply.setSurvey(addControlState(call.getSurvey(), survey)
                                        .addAllSetAsideReplicas(setAside)));
            case LIST_UNCOMMITTED_CHANGES ->
                exporter.listUncommittedChanges(call.getListUncommittedChanges())
                        .thenApply(reply::setUncommittedChanges);
            case EXPORT_REPLICA ->
                setAsideReplicas
                        .getReplica(call.getExportReplica().getReplica().getGroupId())
                        .thenCompose(replica -> exporter.exportReplicaPage(call.getExportReplica(), replica))
                        .thenApply(reply::setExportedPage);
            case DELETE_SET_ASIDE_GROUP_ID ->
                setAsideReplicas.deleteReplica(call.getDeleteSetAsideGroupId()).thenApply(reply::setDone);
            case EXPORT_KEYS ->
                exporter.exportPage(call.getExportKeys())
                        .thenApply(page -> (page.hasSettings() ? reply.setSettings(page.getSettings()) : reply)
                                .setKeys(page.getKeys()));
            case DESCRIBE_GROUP_ID ->
                exporter.describeCopy(call.getDescribeGroupId()).thenApply(reply::setGroupInfo);
            case DIGEST_LOG -> digestLog(call.getDigestLog()).thenApply(reply::setLogDigest);
            case DECLARE_LOST -> declareLost(call.getDeclareLost()).thenApply(reply::setDone);
            case CONFIRM_PROCESS_ID -> {
                if (call.getConfirmProcessId() != context.directory().getProcessId()) {
                    throw new ControlException(
                            FailureCode.FAILED_PRECONDITION,
                            "node " + context.identity().name() + " has restarted since this request began");
                }
                suspensions.confirmAllGroups();
                yield Futures.completeEmpty().thenApply(reply::setDone);
            }
            case TRANSFER_PRIMARY -> {
                TransferPrimary transfer = call.getTransferPrimary();
                if (transfer.hasExpectedState()) {
                    dataPlane.transferPrimary(transfer.getGroupId(), transfer.getNode(), transfer.getExpectedState());
                } else {
                    dataPlane.transferPrimary(transfer.getGroupId(), transfer.getNode());
                }
                yield Futures.completeEmpty().thenApply(reply::setDone);
            }
            case BODY_NOT_SET -> throw Arguments.reject("the call has no body that this release knows");
        };
    }

    private CompletableFuture<Empty> declareLost(DeclareLost request) {
        suspensions.onNodeLost(request.getNode());
        return Futures.runAll(
                        request.getGroupsList(),
                        group -> Futures.awaitCallback(done ->
                                dataPlane.declareLost(group.getGroupId(), group.getEpoch(), request.getNode(), done)))
                .thenApply(_ -> Empty.getDefaultInstance());
    }

    private CompletableFuture<DigestLogReply> digestLog(DigestLog request) {
        CompletableFuture<DigestLogReply> reply = new CompletableFuture<>();
        dataPlane.digestLog(
                request.getGroupId(),
                request.getFirstOpNumber(),
                request.getLastOpNumber(),
                found -> reply.complete(
                        found == null
                                ? DigestLogReply.getDefaultInstance()
                                : DigestLogReply.newBuilder()
                                        .setFirstOpNumber(found.firstOpNumber())
                                        .setDigest(found.digest())
                                        .build()));
        return reply;
    }

    private SurveyReply.Builder addControlState(Survey request, SurveyReply survey) {
        SurveyReply.Builder reply = survey.toBuilder()
                .setDiskId(dataPlane.getDiskId())
                .addAllAwaitedNodes(catalogHost.getAwaitedNodes())
                .addAllFrozenNodes(suspensions.exportFrozenNodes(request.getUnfrozenGroupIdsList()));
        reply.getReplicasBuilderList()
                .forEach(replica -> replica.setUnconfirmed(suspensions.isUnconfirmed(replica.getGroupId()))
                        .setConfirmationOverdue(suspensions.isConfirmationOverdue(replica.getGroupId())));
        return reply;
    }
}
