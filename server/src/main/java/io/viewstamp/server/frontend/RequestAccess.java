package io.viewstamp.server.frontend;

import static io.viewstamp.security.Principal.ALL_NAMESPACES;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.AdminResponse;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.NamespaceLists;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.security.Principal;
import io.viewstamp.security.Right;
import io.viewstamp.server.admission.Failures;
import io.viewstamp.server.api.ControlPlane;
import io.viewstamp.server.transport.RemoteText;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.commands.CommandHandlers;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The right that each request needs, applied to one client. A check returns the refusal, or null. */
final class RequestAccess {
    private final Principal principal;
    private final boolean mayUseAllGroups;

    RequestAccess(Principal principal) {
        this.principal = principal;
        this.mayUseAllGroups = principal.hasRight(ALL_NAMESPACES, Right.WRITE);
    }

    /** Returns false if the answer does not depend on the group's namespace, and is yes. */
    boolean needsGroupCheck(ClientRequest request) {
        // Stream control affects only a stream of this connection, which was checked when it opened.
        return (!mayUseAllGroups || isOperatorCommand(request)) && !GroupService.isStreamControl(request);
    }

    private static boolean isOperatorCommand(ClientRequest request) {
        if (!(request instanceof ClientRequest.General general)) {
            return false;
        }
        Command command = general.message().getWrite().getCommand();
        return CommandHandlers.getHandler(command).isAdministrative(command);
    }

    /** {@code namespace} is the name that the cluster has published for the request's group id. */
    @Nullable
    Response checkGroupRequest(ClientRequest request, String namespace) {
        // The secret authorizes a report. Failures and notices contain the group's name, so the client must know both.
        if (request.getBodyCase() == Request.BodyCase.REPORT_EXIT
                && request.toMessage().getReportExit().getGroupId() == request.groupId()
                && request.toMessage().getReportExit().getNamespace().equals(namespace)) {
            return null;
        }
        Right required = switch (request.getBodyCase()) {
            case RANGE,
                    READ_TXN,
                    GET_SESSION,
                    LIST_SESSIONS,
                    GET_LEADER,
                    GET_SHARD_SET,
                    LIST_SHARD_SETS,
                    GET_SETTINGS,
                    LIST_ELECTIONS,
                    WATCH,
                    OBSERVE_LEADER,
                    OBSERVE_SHARD_SET,
                    WATCH_GRANTS,
                    GET_NAMESPACE_INFO,
                    LOCATE_PRIMARY -> Right.READ;
            default -> isOperatorCommand(request) ? Right.ADMIN : Right.WRITE;
        };
        if (principal.hasRight(namespace, required)) {
            return null;
        }
        // A client without any right must not learn the name of a group.
        return createRefusal(
                request.id(),
                required,
                principal.hasRight(namespace, Right.READ) ? "namespace " + namespace : "group " + request.groupId());
    }

    /** Checks a resolve or admin request. The refusal does not depend on whether the namespace exists. */
    @Nullable
    Response checkControlRequest(Request request, LongFunction<@Nullable Route> findRoute) {
        if (request.hasResolve()) {
            String namespace = request.getResolve().getNamespace();
            long knownGroupId = request.getResolve().getKnownGroupId();
            Route known = knownGroupId == 0 || ControlPlane.isCatalogGroup(knownGroupId)
                    ? null
                    : findRoute.apply(knownGroupId);
            return known != null && known.getNamespace().equals(namespace)
                    ? null
                    : checkRight(request, namespace, Right.READ);
        }
        AdminRequest admin = request.getAdmin();
        if (admin.hasStatus() && !admin.getStatus().getNamespace().isEmpty()) {
            return checkRight(request, admin.getStatus().getNamespace(), Right.READ);
        }
        if (admin.hasStatus() || admin.hasListNamespaces()) {
            return principal.rights().isEmpty() ? createRefusal(request.getId(), Right.READ, "any namespace") : null;
        }
        if (admin.hasAllocateProcessNumber()) {
            return checkRight(request, admin.getAllocateProcessNumber().getNamespace(), Right.WRITE);
        }
        return checkRight(request, getAdministeredNamespace(admin), Right.ADMIN);
    }

    /** Forced recovery is the cluster's matter, because it can also rebuild the catalog. */
    private static String getAdministeredNamespace(AdminRequest admin) {
        return switch (admin.getBodyCase()) {
            case CREATE_NAMESPACE -> admin.getCreateNamespace().getNamespace();
            case DELETE_NAMESPACE -> admin.getDeleteNamespace().getNamespace();
            case RESIZE_NAMESPACE -> admin.getResizeNamespace().getNamespace();
            case MOVE_NAMESPACE -> admin.getMoveNamespace().getNamespace();
            case TRANSFER_PRIMARY -> admin.getTransferPrimary().getNamespace();
            case IMPORT_KEYS -> admin.getImportKeys().getNamespace();
            case FINISH_RESTORE -> admin.getFinishRestore().getNamespace();
            default -> ALL_NAMESPACES;
        };
    }

    /** Removes what the client may not read from a status or a list of namespaces. */
    void filterResponse(Response.Builder response) {
        if (!response.hasAdmin() || principal.hasRight(ALL_NAMESPACES, Right.READ)) {
            return;
        }
        AdminResponse.Builder admin = response.getAdminBuilder();
        if (admin.hasNamespaces()) {
            List<Route> routes = admin.getNamespaces().getNamespacesList().stream()
                    .filter(route -> principal.hasRight(route.getNamespace(), Right.READ))
                    .toList();
            if (routes.size() < admin.getNamespaces().getNamespacesCount()) {
                admin.getNamespacesBuilder().setIncompleteReason(NamespaceLists.describeFiltering(principal.name()));
            }
            admin.getNamespacesBuilder().clearNamespaces().addAllNamespaces(routes);
        } else if (admin.hasStatus()) {
            ClusterStatus.Builder status = admin.getStatusBuilder();
            List<NamespaceStatus> namespaces = selectReadableGroups(status.getNamespacesList());
            List<NamespaceStatus> pendingGroups = selectReadableGroups(status.getPendingGroupsList());
            status.clearNamespaces()
                    .addAllNamespaces(namespaces)
                    .clearPendingGroups()
                    .addAllPendingGroups(pendingGroups);
            status.getNodesBuilderList()
                    .forEach(node -> node.clearBusiestClients().clearSetAsideReplicas());
        }
    }

    private List<NamespaceStatus> selectReadableGroups(List<NamespaceStatus> groups) {
        return groups.stream()
                .filter(group -> principal.hasRight(group.getName(), Right.READ))
                .toList();
    }

    private @Nullable Response checkRight(Request request, String namespace, Right required) {
        if (principal.hasRight(namespace, required)) {
            return null;
        }
        return createRefusal(
                request.getId(),
                required,
                namespace.equals(ALL_NAMESPACES)
                        ? "the cluster (\"*\")"
                        : "namespace " + RemoteText.sanitize(namespace));
    }

    private Response createRefusal(long requestId, Right required, String target) {
        return Failures.createFailure(
                requestId,
                FailureCode.PERMISSION_DENIED,
                "client " + principal.name() + " has no " + required.getKey() + " right on " + target);
    }
}
