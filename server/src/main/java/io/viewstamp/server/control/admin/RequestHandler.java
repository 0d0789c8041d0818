package io.viewstamp.server.control.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.PlacementControl;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.AdminResponse;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FinishRestoreRequest;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.MoveNamespaceRequest;
import io.viewstamp.protocol.RemoveNodeRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ResizeNamespaceRequest;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.protocol.TransferPrimaryRequest;
import io.viewstamp.server.control.catalog.CatalogAcceptor;
import io.viewstamp.server.control.catalog.CatalogClient;
import io.viewstamp.server.control.catalog.CatalogProposer;
import io.viewstamp.server.control.catalog.CatalogRecovery;
import io.viewstamp.server.control.catalog.ClusterInitializer;
import io.viewstamp.server.control.catalog.GroupStarter;
import io.viewstamp.server.control.cluster.Arguments;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.Descriptors;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.Reply;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.status.StatusReporter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Validates clients' resolve and administrative requests, and dispatches them to their workflows. */
public final class RequestHandler {
    private static final long DEFAULT_TIMEOUT_MILLIS = 10_000;
    private static final long MAX_TIMEOUT_MILLIS = TimeUnit.DAYS.toMillis(1);
    private static final int MAX_RUNNING_REQUESTS = 8_192;

    private final ControlContext context;
    private final PlacementControl placement;
    private final CatalogClient catalog;
    private final ClusterInitializer initializer;
    private final CatalogRecovery catalogRecovery;
    private final StatusReporter statusReporter;
    private final PlacementCommands placementCommands;
    private final NodeCommands nodeCommands;
    private int runningRequestCount;

    public RequestHandler(
            ControlContext context, PlacementControl placement, CatalogAcceptor acceptor, GroupStarter starter) {
        CatalogProposer proposer = new CatalogProposer(context, acceptor, starter);
        this.context = context;
        this.placement = placement;
        this.catalog = new CatalogClient(context);
        this.initializer = new ClusterInitializer(context, proposer, catalog);
        this.catalogRecovery = new CatalogRecovery(context, proposer, starter);
        this.statusReporter = new StatusReporter(context);
        this.placementCommands = new PlacementCommands(context, placement, starter);
        this.nodeCommands = new NodeCommands(context, placement);
    }

    public void handle(Request request, Consumer<Response.Builder> responder) {
        Consumer<Response.Builder> respond = response -> {
            runningRequestCount--;
            responder.accept(response.setId(request.getId()));
        };
        runningRequestCount++;
        context.scheduler()
                .consume(
                        Futures.invoke(() -> dispatch(request)),
                        respond,
                        failure -> respond.accept(Response.newBuilder().setFailure(failure.getFailure())));
    }

    private CompletableFuture<Response.Builder> dispatch(Request request) {
        if (runningRequestCount > MAX_RUNNING_REQUESTS) {
            throw new ControlException(
                    FailureCode.OVERLOADED,
                    "node " + context.identity().name() + " has " + MAX_RUNNING_REQUESTS
                            + " control requests in progress");
        }
        return switch (request.getBodyCase()) {
            case RESOLVE ->
                catalog.resolve(request.getResolve().getNamespace())
                        .thenApply(group ->
                                Response.newBuilder().setRoute(Descriptors.createRoute(context.directory(), group)));
            case ADMIN -> dispatchAdmin(request.getAdmin()).thenApply(Response.newBuilder()::setAdmin);
            default -> throw Arguments.reject("request " + request.getBodyCase() + " needs a group_id");
        };
    }

    private CompletableFuture<AdminResponse> dispatchAdmin(AdminRequest request) {
        long timeoutMillis = Integer.toUnsignedLong(request.getTimeoutMillis());
        long deadlineNanos = context.scheduler()
                .computeDeadline(
                        timeoutMillis == 0 ? DEFAULT_TIMEOUT_MILLIS : Math.min(timeoutMillis, MAX_TIMEOUT_MILLIS));
        return switch (request.getBodyCase()) {
            case INIT -> respondDone(initializer.initialize(request.getInit(), deadlineNanos));
            case STATUS ->
                getStatus(request.getStatus())
                        .thenApply(status ->
                                AdminResponse.newBuilder().setStatus(status).build());
            case LIST_NAMESPACES ->
                // The catalog's primary knows of every finished creation and deletion; gossip may lag.
                Futures.recover(
                                catalog.listNamespaces(request, deadlineNanos),
                                _ -> completedFuture(statusReporter.listNamespaces()))
                        .thenApply(list ->
                                AdminResponse.newBuilder().setNamespaces(list).build());
            case CREATE_NAMESPACE -> respondRoute(create(request, deadlineNanos));
            case DELETE_NAMESPACE -> respondDone(delete(request, deadlineNanos));
            case IMPORT_KEYS -> {
                for (KeyValue keyValue : request.getImportKeys().getKeys().getKeyValuesList()) {
                    Arguments.checkRestoredRevision("mod_revision", keyValue.getModRevision());
                    Arguments.checkRestoredRevision("version", keyValue.getVersion());
                }
                yield respondDone(catalog.call(request, deadlineNanos));
            }
            case FINISH_RESTORE -> respondRoute(finishRestore(request, deadlineNanos));
            case FORCE_RECOVERY -> respondRoute(forceRecovery(request, deadlineNanos));
            case RESIZE_NAMESPACE -> {
                ResizeNamespaceRequest resize = request.getResizeNamespace();
                Arguments.checkReplicaCount(resize.getReplicaCount());
                yield respondDone(catalog.resolveGroup(resize.getNamespace())
                        .thenCompose(
                                group -> placementCommands.resize(group, resize.getReplicaCount(), deadlineNanos)));
            }
            case MOVE_NAMESPACE -> {
                MoveNamespaceRequest move = request.getMoveNamespace();
                yield respondDone(catalog.resolveGroup(move.getNamespace())
                        .thenCompose(group -> placementCommands.move(group, move.getNodesList(), deadlineNanos)));
            }
            case TRANSFER_PRIMARY -> {
                TransferPrimaryRequest transfer = request.getTransferPrimary();
                yield respondDone(catalog.resolveGroup(transfer.getNamespace())
                        .thenCompose(
                                group -> placementCommands.transferPrimary(group, transfer.getNode(), deadlineNanos)));
            }
            case DRAIN_NODE ->
                respondDone(nodeCommands.drain(request.getDrainNode().getNode(), deadlineNanos));
            case RESUME_NODE ->
                respondDone(nodeCommands.resume(request.getResumeNode().getNode()));
            case REMOVE_NODE -> {
                RemoveNodeRequest remove = request.getRemoveNode();
                yield respondDone(
                        remove.getLost()
                                ? nodeCommands.removeLost(remove.getNode(), deadlineNanos)
                                : nodeCommands.remove(remove.getNode()));
            }
            case SET_BALANCER -> {
                placement.setBalancerPaused(request.getSetBalancer().getPaused());
                yield respondDone(context.awaitGossipDurable());
            }
            case BODY_NOT_SET -> throw Arguments.reject("the admin request has no body that this release knows");
        };
    }

    private CompletableFuture<ClusterStatus> getStatus(StatusRequest request) {
        return request.getNamespace().isEmpty()
                ? statusReporter.getStatus(null, request.getLocalOnly())
                : catalog.resolveGroup(request.getNamespace())
                        .thenCompose(group -> statusReporter.getStatus(group, request.getLocalOnly()));
    }

    private CompletableFuture<GroupDescriptor> create(AdminRequest request, long deadlineNanos) {
        CreateNamespaceRequest create = request.getCreateNamespace();
        Arguments.checkNamespace(create.getNamespace());
        if (create.getReplicaCount() != 0) {
            Arguments.checkReplicaCount(create.getReplicaCount());
        }
        if (create.getQuotaBytes() < 0) {
            throw Arguments.reject("quota_bytes=" + create.getQuotaBytes() + " must not be negative");
        }
        if (create.getNodesCount() > 0) {
            if (create.getReplicaCount() != 0 && create.getReplicaCount() != create.getNodesCount()) {
                throw Arguments.reject("nodes has " + create.getNodesCount() + " names, but replica_count="
                        + create.getReplicaCount());
            }
            Arguments.checkMembers(context, create.getNodesList());
        }
        context.requireCatalog();
        // A group that is being restored has no descriptor until the catalog commits it.
        return create.getRestore()
                ? catalog.call(request, deadlineNanos).thenApply(reply -> Descriptors.fromGroupState(reply.getGroup()))
                : catalog.callForGroup(request, deadlineNanos);
    }

    private CompletableFuture<Reply> delete(AdminRequest request, long deadlineNanos) {
        String namespace = request.getDeleteNamespace().getNamespace();
        Arguments.checkNamespace(namespace);
        context.requireCatalog();
        return catalog.call(request, deadlineNanos).thenApply(reply -> {
            // The caller's next request to this node must not find the group, however slow gossip is.
            GroupDescriptor known = context.directory().findDescriptor(reply.getDeletedGroupId());
            if (known != null) {
                context.directory().publishDescriptor(known.toDeleted());
            }
            return reply;
        });
    }

    private CompletableFuture<GroupDescriptor> finishRestore(AdminRequest request, long deadlineNanos) {
        FinishRestoreRequest finish = request.getFinishRestore();
        Arguments.checkNamespace(finish.getNamespace());
        if (finish.getGroupId() == 0) {
            throw Arguments.reject("group_id must not be 0");
        }
        Arguments.checkRestoredRevision("backup_revision", finish.getBackupRevision());
        return catalog.callForGroup(request, deadlineNanos);
    }

    private CompletableFuture<GroupDescriptor> forceRecovery(AdminRequest request, long deadlineNanos) {
        String namespace = request.getForceRecovery().getNamespace();
        if (namespace.equals(Descriptors.CATALOG_DISPLAY_NAME)) {
            return catalogRecovery.recover(deadlineNanos);
        }
        Arguments.checkNamespace(namespace);
        return catalogRecovery
                .recoverIfLost(deadlineNanos)
                .thenCompose(_ -> catalog.callForGroup(request, deadlineNanos));
    }

    private static CompletableFuture<AdminResponse> respondDone(CompletableFuture<?> workflow) {
        return workflow.thenApply(_ ->
                AdminResponse.newBuilder().setDone(Empty.getDefaultInstance()).build());
    }

    private CompletableFuture<AdminResponse> respondRoute(CompletableFuture<GroupDescriptor> workflow) {
        return workflow.thenApply(group -> AdminResponse.newBuilder()
                .setRoute(Descriptors.createRoute(context.directory(), group))
                .build());
    }
}
