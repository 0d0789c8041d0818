package io.viewstamp.server.control.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.PlacementConstraints;
import io.viewstamp.management.PlacementControl;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.AdminResponse;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.Configurations;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FinishRestoreRequest;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.NamespaceList;
import io.viewstamp.protocol.PrimaryState;
import io.viewstamp.protocol.ReplicaName;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.RequestBinding;
import io.viewstamp.protocol.ResizeNamespaceRequest;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.server.control.catalog.CatalogAcceptor;
import io.viewstamp.server.control.catalog.CatalogClient;
import io.viewstamp.server.control.catalog.CatalogProposer;
import io.viewstamp.server.control.catalog.CatalogRecovery;
import io.viewstamp.server.control.catalog.ClusterInitializer;
import io.viewstamp.server.control.catalog.GroupStarter;
import io.viewstamp.server.control.catalog.RecoveryPreviews;
import io.viewstamp.server.control.cluster.Arguments;
import io.viewstamp.server.control.cluster.Constraints;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.Descriptors;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.Call;
import io.viewstamp.server.control.rpc.ControlProto.Reply;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.rpc.QueryBatcher;
import io.viewstamp.server.control.status.GossipExchange;
import io.viewstamp.server.control.status.StatusReporter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Validates clients' resolve and administrative requests, and dispatches them to their workflows. */
public final class RequestHandler {
    private static final long DEFAULT_TIMEOUT_MILLIS = 10_000;
    private static final long MAX_TIMEOUT_MILLIS = TimeUnit.DAYS.toMillis(1);
    private static final long NODE_CALL_TIMEOUT_MILLIS = 20_000;
    private static final int MAX_RUNNING_REQUESTS = 8_192;

    private final ControlContext context;
    private final PlacementControl placement;
    private final CatalogClient catalog;
    private final ClusterInitializer initializer;
    private final CatalogRecovery catalogRecovery;
    private final StatusReporter statusReporter;
    private final PlacementCommands placementCommands;
    private final NodeCommands nodeCommands;
    private final RestartConfirmation restartConfirmation;
    private final QueryBatcher<Empty, NamespaceList> listQueries;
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
        this.listQueries = new QueryBatcher<>(context.scheduler());
        this.placementCommands = new PlacementCommands(context, placement, starter);
        this.restartConfirmation = new RestartConfirmation(context);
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
                catalog.resolve(
                                request.getResolve().getNamespace(),
                                request.getResolve().getRetiredGroupId())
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
        Arguments.checkLockWait(request.getLockWait().getWaitMillis());
        return switch (request.getBodyCase()) {
            case INIT -> respondDone(initializer.initialize(request.getInit(), deadlineNanos));
            case STATUS ->
                getStatus(request.getStatus(), deadlineNanos)
                        .thenApply(status ->
                                AdminResponse.newBuilder().setStatus(status).build());
            case LIST_NAMESPACES ->
                // The catalog's primary knows of every finished creation and deletion; gossip may lag.
                listQueries
                        .submitQuery(
                                request.getListNamespaces(),
                                () -> Futures.recover(
                                        catalog.listNamespaces(request, deadlineNanos),
                                        _ -> statusReporter.listNamespacesOfMajority()))
                        .thenApply(list ->
                                AdminResponse.newBuilder().setNamespaces(list).build());
            case CREATE_NAMESPACE -> {
                checkCreation(request.getCreateNamespace());
                yield runOnName(
                        request,
                        request.getCreateNamespace().getNamespace(),
                        deadlineNanos,
                        bound -> respondRoute(create(bound, deadlineNanos)));
            }
            case DELETE_NAMESPACE ->
                runOnName(
                        request,
                        request.getDeleteNamespace().getNamespace(),
                        deadlineNanos,
                        bound -> delete(bound, deadlineNanos));
            case IMPORT_KEYS -> {
                for (KeyValue keyValue : request.getImportKeys().getKeys().getKeyValuesList()) {
                    Arguments.checkRestoredRevision("mod_revision", keyValue.getModRevision());
                    Arguments.checkRestoredRevision("version", keyValue.getVersion());
                }
                yield respondDone(catalog.call(request, deadlineNanos));
            }
            case FINISH_RESTORE -> respondRoute(finishRestore(request, deadlineNanos));
            case FORCE_RECOVERY -> forceRecovery(request, deadlineNanos);
            case PREVIEW_RECOVERY ->
                previewRecovery(request.getPreviewRecovery().getNamespace());
            case EXPORT_REPLICA ->
                callNode(
                                request.getExportReplica().getReplica().getNode(),
                                Call.newBuilder().setExportReplica(request.getExportReplica()))
                        .thenApply(reply -> AdminResponse.newBuilder()
                                .setExportedPage(reply.getExportedPage())
                                .build());
            case DELETE_SET_ASIDE_REPLICA -> {
                ReplicaName replica = request.getDeleteSetAsideReplica();
                yield respondDone(
                        callNode(replica.getNode(), Call.newBuilder().setDeleteSetAsideGroupId(replica.getGroupId())));
            }
            case RESIZE_NAMESPACE -> {
                ResizeNamespaceRequest resize = request.getResizeNamespace();
                Arguments.checkReplicaCount(resize.getReplicaCount());
                yield runOnGroup(
                        request,
                        resize.getNamespace(),
                        deadlineNanos,
                        (group, binding) -> respondDone(
                                placementCommands.resize(group, resize.getReplicaCount(), binding, deadlineNanos)));
            }
            case MOVE_NAMESPACE ->
                runOnGroup(
                        request,
                        request.getMoveNamespace().getNamespace(),
                        deadlineNanos,
                        (group, binding) -> new NamespaceMove(
                                        context, placement, placementCommands, request, binding, deadlineNanos)
                                .moveGroup(group));
            case TRANSFER_PRIMARY ->
                runOnGroup(
                        request,
                        request.getTransferPrimary().getNamespace(),
                        deadlineNanos,
                        (group, binding) -> transferPrimary(request, group, binding, deadlineNanos));
            case DRAIN_NODE -> {
                String node = request.getDrainNode().getNode();
                yield runOnNode(request, node, binding -> nodeCommands.drain(node, binding, deadlineNanos));
            }
            case RESUME_NODE -> {
                String node = request.getResumeNode().getNode();
                yield runOnNode(request, node, binding -> nodeCommands.resume(node, binding));
            }
            case ALLOCATE_PROCESS_NUMBER ->
                catalog.call(request, deadlineNanos)
                        .thenApply(reply -> AdminResponse.newBuilder()
                                .setProcessNumber(reply.getProcessNumber())
                                .build());
            case REMOVE_NODE -> removeNode(request, deadlineNanos);
            case CONFIRM_RESTART -> {
                context.requireCatalog();
                yield runBound(
                        request,
                        restartConfirmation::createBinding,
                        binding -> respondDone(restartConfirmation.confirmReplicas(binding)));
            }
            case SET_BALANCER -> setBalancer(request);
            case BODY_NOT_SET -> throw Arguments.reject("the admin request has no body that this release knows");
        };
    }

    /** Runs {@code command} with the request's binding or a new one, unless the client has asked for the new one. */
    private static CompletableFuture<AdminResponse> runBound(
            AdminRequest request,
            Supplier<CompletableFuture<RequestBinding>> binder,
            Function<RequestBinding, CompletableFuture<AdminResponse>> command) {
        if (request.hasBinding()) {
            return command.apply(request.getBinding());
        }
        return binder.get()
                .thenCompose(binding -> request.getReturnsBinding()
                        ? completedFuture(
                                AdminResponse.newBuilder().setBinding(binding).build())
                        : command.apply(binding));
    }

    /** {@code command} receives the request with its binding, which the catalog checks. */
    private CompletableFuture<AdminResponse> runOnName(
            AdminRequest request,
            String namespace,
            long deadlineNanos,
            Function<AdminRequest, CompletableFuture<AdminResponse>> command) {
        Arguments.checkNamespace(namespace);
        context.requireCatalog();
        return runBound(
                request,
                () -> catalog.bindNamespace(namespace, deadlineNanos),
                binding -> command.apply(request.toBuilder().setBinding(binding).build()));
    }

    private CompletableFuture<AdminResponse> runOnGroup(
            AdminRequest request,
            String name,
            long deadlineNanos,
            BiFunction<PlacementCommands.ServingGroup, RequestBinding, CompletableFuture<AdminResponse>> command) {
        return catalog.resolveGroup(name)
                .thenCompose(known -> confirmCurrentGroup(known, deadlineNanos))
                .thenCompose(group ->
                        runBound(request, () -> completedFuture(placementCommands.createBinding(group)), binding -> {
                            if (binding.getGroupId() != group.descriptor().groupId()) {
                                throw new ControlException(
                                        FailureCode.FAILED_PRECONDITION,
                                        "namespace " + name + " was replaced after this request began");
                            }
                            return command.apply(group, binding);
                        }));
    }

    /** Only a client that still waits continues in a later state: it repeats its request with the new binding. */
    private CompletableFuture<AdminResponse> transferPrimary(
            AdminRequest request, PlacementCommands.ServingGroup group, RequestBinding binding, long deadlineNanos) {
        // A node of the previous release creates bindings without that state.
        PrimaryState boundState = binding.hasPrimaryState() ? binding.getPrimaryState() : group.getPrimaryState();
        return new PrimaryTransfer(
                        context,
                        placementCommands,
                        group.descriptor(),
                        request.getTransferPrimary().getNode(),
                        deadlineNanos)
                .transferFrom(boundState)
                .thenCompose(newBinding -> {
                    if (newBinding.isEmpty()) {
                        return respondDone(Futures.completeEmpty());
                    }
                    if (!request.getReturnsBinding()) {
                        throw new ControlException(
                                FailureCode.OUTCOME_UNKNOWN,
                                "another change of the group has interrupted the transfer");
                    }
                    return completedFuture(AdminResponse.newBuilder()
                            .setBinding(newBinding.get())
                            .build());
                });
    }

    /** If {@code known} has ended, its name may have a successor that gossip has not brought yet. */
    private CompletableFuture<PlacementCommands.ServingGroup> confirmCurrentGroup(
            GroupDescriptor known, long deadlineNanos) {
        return Futures.recover(placementCommands.confirmServing(known, deadlineNanos), failure -> {
            if (failure.getCode() != FailureCode.NAMESPACE_NOT_FOUND) {
                throw failure;
            }
            if (known.isCatalog()) {
                throw new ControlException(FailureCode.UNAVAILABLE, "the catalog has just been replaced");
            }
            return catalog.resolve(known.namespace(), known.groupId())
                    .thenCompose(current -> placementCommands.confirmServing(current, deadlineNanos));
        });
    }

    private CompletableFuture<AdminResponse> runOnNode(
            AdminRequest request, String node, Function<RequestBinding, CompletableFuture<Empty>> command) {
        // A node that has not joined is a majority of the nodes that it knows.
        context.requireCatalog();
        return nodeCommands
                .surveyNode(node, "a command for a node")
                .thenCompose(_ -> runBoundToNode(request, node, command));
    }

    private CompletableFuture<AdminResponse> runBoundToNode(
            AdminRequest request, String node, Function<RequestBinding, CompletableFuture<Empty>> command) {
        context.requireMember(node);
        return runBound(
                request,
                () -> completedFuture(nodeCommands.createBinding(node)),
                binding -> respondDone(command.apply(binding)));
    }

    private CompletableFuture<AdminResponse> removeNode(AdminRequest request, long deadlineNanos) {
        context.requireCatalog();
        String node = request.getRemoveNode().getNode();
        if (!request.getRemoveNode().getLost()) {
            boolean withoutMajority = request.getRemoveNode().getWithoutMajority();
            return nodeCommands
                    .surveyForRemoval(node, withoutMajority)
                    .thenCompose(_ -> runBoundToNode(
                            request,
                            node,
                            binding -> nodeCommands.remove(node, withoutMajority, binding, deadlineNanos)));
        }
        return GossipExchange.pullState(context, GossipExchange.createEmptySurvey())
                .thenCompose(survey -> {
                    // The declaration of a known node requires its majority by itself.
                    if (context.directory().findMember(node) == null) {
                        survey.requireMajority(context.getNodeNames(), "finding a node", FailureCode.UNAVAILABLE);
                    }
                    return runBoundToNode(
                            request, node, binding -> nodeCommands.removeLost(node, binding, deadlineNanos));
                });
    }

    private CompletableFuture<AdminResponse> setBalancer(AdminRequest request) {
        context.requireCatalog();
        String operation = "a change of the balancer";
        Supplier<CompletableFuture<RequestBinding>> binder = () -> completedFuture(RequestBinding.newBuilder()
                .setIntentVersion(placement.createIntentVersion(placement.getBalancerVersion()))
                .build());
        return GossipExchange.pullFromMajority(context, GossipExchange.createEmptySurvey(), operation)
                .thenCompose(_ -> runBound(request, binder, binding -> {
                    placement.setBalancerPaused(request.getSetBalancer().getPaused(), binding.getIntentVersion());
                    return respondDone(GossipExchange.pushToMajority(context, operation));
                }));
    }

    private CompletableFuture<ClusterStatus> getStatus(StatusRequest request, long deadlineNanos) {
        long timeoutMillis = context.scheduler().getRemainingMillis(deadlineNanos);
        return request.getNamespace().isEmpty()
                ? statusReporter.getStatus(null, request.getLocalOnly(), timeoutMillis)
                : catalog.resolveGroup(request.getNamespace())
                        .thenCompose(group -> statusReporter.getStatus(group, request.getLocalOnly(), timeoutMillis));
    }

    private static void checkCreation(CreateNamespaceRequest create) {
        if (create.getReplicaCount() != 0) {
            Arguments.checkReplicaCount(create.getReplicaCount());
        }
        Configurations.findError(create.getConfiguration()).ifPresent(error -> {
            throw Arguments.reject(error);
        });
        if (create.getQuotaBytes() < 0) {
            throw Arguments.reject("quota_bytes=" + create.getQuotaBytes() + " must not be negative");
        }
        if (create.getNodesCount() > 0
                && create.getReplicaCount() != 0
                && create.getReplicaCount() != create.getNodesCount()) {
            throw Arguments.reject(
                    "nodes has " + create.getNodesCount() + " names, but replica_count=" + create.getReplicaCount());
        }
    }

    private CompletableFuture<GroupDescriptor> create(AdminRequest request, long deadlineNanos) {
        CreateNamespaceRequest create = request.getCreateNamespace();
        if (create.getNodesCount() > 0) {
            Arguments.checkMembers(context, create.getNodesList());
            PlacementConstraints constraints = Constraints.toConstraints(create.getConfiguration());
            Constraints.checkLabels(context, constraints, create.getNodesList());
            Constraints.checkChosenNodes(constraints, create.getNodesList());
        }
        // A group that is being restored must not be published under its name until the catalog commits it.
        return create.getRestore()
                ? catalog.call(request, deadlineNanos).thenApply(reply -> Descriptors.fromGroupState(reply.getGroup()))
                : catalog.callForGroup(request, deadlineNanos);
    }

    private CompletableFuture<AdminResponse> delete(AdminRequest request, long deadlineNanos) {

        return catalog.call(request, deadlineNanos).thenApply(reply -> {
            // The caller's next request to this node must not find the group, however slow gossip is.
            GroupDescriptor known = context.directory().findDescriptor(reply.getDeletedGroupId());
            if (known != null) {
                context.directory().publishDescriptor(known.toDeleted());
            }
            AdminResponse.Builder response = AdminResponse.newBuilder().setDone(Empty.getDefaultInstance());
            return (reply.hasLockWait() ? response.setLockWait(reply.getLockWait()) : response).build();
        });
    }

    private CompletableFuture<GroupDescriptor> finishRestore(AdminRequest request, long deadlineNanos) {
        FinishRestoreRequest finish = request.getFinishRestore();
        Arguments.checkNamespace(finish.getNamespace());
        if (finish.getGroupId() == 0) {
            throw Arguments.reject("group_id must not be 0");
        }
        Arguments.checkRestoredRevision("backup_revision", finish.getBackupRevision());
        if (finish.getSource().getLongestTtlMillis() < 0) {
            throw Arguments.reject(
                    "longest_ttl_millis=" + finish.getSource().getLongestTtlMillis() + " must not be negative");
        }
        return catalog.callForGroup(request, deadlineNanos);
    }

    private CompletableFuture<AdminResponse> forceRecovery(AdminRequest request, long deadlineNanos) {
        String namespace = request.getForceRecovery().getNamespace();
        if (namespace.equals(Descriptors.CATALOG_DISPLAY_NAME)) {
            return GossipExchange.pullState(context, GossipExchange.createEmptySurvey())
                    .thenCompose(_ -> runBound(
                            request,
                            () -> completedFuture(RequestBinding.newBuilder()
                                    .setGroupId(context.requireCatalog().groupId())
                                    .build()),
                            binding -> respondRoute(catalogRecovery.recover(binding.getGroupId(), deadlineNanos))));
        }
        Arguments.checkNamespace(namespace);
        return catalogRecovery
                .recoverIfLost(deadlineNanos)
                .thenCompose(
                        _ -> CatalogHandover.ensureUpgradedPrimary(context, placementCommands, request, deadlineNanos))
                .thenCompose(_ -> runOnName(
                        request,
                        namespace,
                        deadlineNanos,
                        bound -> respondRoute(catalog.callForGroup(bound, deadlineNanos))));
    }

    private CompletableFuture<AdminResponse> previewRecovery(String namespace) {
        context.requireCatalog();
        return GossipExchange.pullState(context, GossipExchange.createEmptySurvey())
                .thenCompose(_ -> catalog.resolve(namespace))
                .thenCompose(group -> RecoveryPreviews.createPreview(context, group))
                .thenApply(preview ->
                        AdminResponse.newBuilder().setRecoveryPreview(preview).build());
    }

    private CompletableFuture<Reply> callNode(String node, Call.Builder call) {
        context.requireCatalog();
        return context.rpc().call(context.requireMember(node).name(), call, NODE_CALL_TIMEOUT_MILLIS);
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
