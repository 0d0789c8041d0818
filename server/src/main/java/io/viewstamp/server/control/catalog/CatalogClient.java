package io.viewstamp.server.control.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.NamespaceList;
import io.viewstamp.server.control.cluster.Arguments;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.Descriptors;
import io.viewstamp.server.control.cluster.GroupClient;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.Call;
import io.viewstamp.server.control.rpc.ControlProto.CatalogRequest;
import io.viewstamp.server.control.rpc.ControlProto.Reply;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.rpc.NodeRpc;
import java.util.concurrent.CompletableFuture;

/** Sends requests to the catalog's primary, from any node. */
public final class CatalogClient {
    private static final long CONTACT_TIMEOUT_MILLIS = 2_000;

    private final ControlContext context;

    public CatalogClient(ControlContext context) {
        this.context = context;
    }

    /** Finds a namespace in gossip. An unknown name may have been created just now, so the catalog is asked. */
    public CompletableFuture<GroupDescriptor> resolve(String namespace) {
        Arguments.checkNamespace(namespace);
        GroupDescriptor known = context.directory().findDescriptor(namespace);
        if (known != null) {
            return completedFuture(known);
        }
        Call.Builder call =
                Call.newBuilder().setCatalogRequest(CatalogRequest.newBuilder().setResolve(namespace));
        CompletableFuture<Reply> reply = new GroupClient(context, context.requireCatalog())
                .callWithRetries(
                        context.scheduler().computeDeadline(CONTACT_TIMEOUT_MILLIS),
                        node -> context.rpc().call(node, call, NodeRpc.QUERY_TIMEOUT_MILLIS));
        return Futures.explainFailure(
                        reply,
                        FailureCode.UNAVAILABLE,
                        "node " + context.identity().name() + " knows no namespace " + namespace
                                + ", and the catalog is unavailable")
                .thenApply(this::mergeDescriptor);
    }

    /** Like {@link #resolve}, but also accepts the catalog's display name. */
    public CompletableFuture<GroupDescriptor> resolveGroup(String name) {
        return name.equals(Descriptors.CATALOG_DISPLAY_NAME)
                ? completedFuture(context.requireCatalog())
                : resolve(name);
    }

    /** Times out early enough for the caller to answer from gossip. */
    public CompletableFuture<NamespaceList> listNamespaces(AdminRequest request, long deadlineNanos) {
        long timeoutMillis =
                Math.min(context.scheduler().getRemainingMillis(deadlineNanos) / 2, CONTACT_TIMEOUT_MILLIS);
        return call(request, context.scheduler().computeDeadline(timeoutMillis)).thenApply(Reply::getNamespaces);
    }

    /** Runs a request that activates a group, and makes that group known on this node. */
    public CompletableFuture<GroupDescriptor> callForGroup(AdminRequest request, long deadlineNanos) {
        return call(request, deadlineNanos).thenApply(this::mergeDescriptor);
    }

    /** Runs {@code request} on the catalog's primary. It fails with UNAVAILABLE only if it had no effect. */
    public CompletableFuture<Reply> call(AdminRequest request, long deadlineNanos) {
        return new ForwardedRequest(request, deadlineNanos).run();
    }

    private GroupDescriptor mergeDescriptor(Reply reply) {
        context.directory().publishDescriptor(Descriptors.fromGroupState(reply.getGroup()));
        return context.requireGroup(reply.getGroup().getGroupId());
    }

    private final class ForwardedRequest {
        private final AdminRequest request;
        private final long deadlineNanos;
        private boolean outcomeUnknown;

        ForwardedRequest(AdminRequest request, long deadlineNanos) {
            this.request = request.getRequestToken() != 0
                    ? request
                    : request.toBuilder()
                            .setRequestToken(context.scheduler().getRandom().nextLong() | 1)
                            .build();
            this.deadlineNanos = deadlineNanos;
        }

        /** A node that is cut off from the catalog refuses early, so that the client has time to ask another one. */
        CompletableFuture<Reply> run() {
            long timeoutMillis =
                    Math.min(context.scheduler().getRemainingMillis(deadlineNanos), CONTACT_TIMEOUT_MILLIS);
            CompletableFuture<Reply> reply = findPrimary(context.scheduler().computeDeadline(timeoutMillis))
                    .thenCompose(_ -> context.scheduler()
                            .retry(
                                    deadlineNanos,
                                    () -> findPrimary(deadlineNanos).thenCompose(this::sendRequest)));
            return Futures.recover(reply, failure -> {
                throw failure.explainIfRetryable(
                        outcomeUnknown ? FailureCode.OUTCOME_UNKNOWN : FailureCode.UNAVAILABLE,
                        outcomeUnknown
                                ? "the request has not finished, and may still take effect"
                                : "nothing was changed");
            });
        }

        /** A read comes before each attempt, so that a catalog without a quorum causes a definite failure. */
        private CompletableFuture<String> findPrimary(long readDeadlineNanos) {
            CompletableFuture<String> primary =
                    new GroupClient(context, context.requireCatalog()).confirmPrimary(readDeadlineNanos);
            return Futures.recover(primary, failure -> {
                throw new ControlException(
                        FailureCode.UNAVAILABLE,
                        "the catalog is not serving (" + failure.getFailure().getMessage()
                                + "); see: viewstamp status");
            });
        }

        private CompletableFuture<Reply> sendRequest(String node) {
            long remainingMillis = context.scheduler().getRemainingMillis(deadlineNanos);
            // The primary has a shorter timeout, so that its reason arrives before this node's deadline.
            long primaryTimeoutMillis = remainingMillis - Math.min(remainingMillis / 10, 250);
            Call.Builder call = Call.newBuilder()
                    .setCatalogRequest(CatalogRequest.newBuilder()
                            .setRequest(request.toBuilder().setTimeoutMillis((int) primaryTimeoutMillis)));
            CompletableFuture<Reply> reply =
                    context.rpc().call(node, call, Math.min(remainingMillis, NodeRpc.UPDATE_TIMEOUT_MILLIS));
            return Futures.recover(reply, failure -> {
                outcomeUnknown |= failure.getCode() == FailureCode.OUTCOME_UNKNOWN;
                throw failure;
            });
        }
    }
}
