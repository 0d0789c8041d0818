package io.viewstamp.server.control.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.Member;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.LockWaits;
import io.viewstamp.protocol.NamespaceList;
import io.viewstamp.protocol.RequestBinding;
import io.viewstamp.server.control.cluster.Arguments;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.Descriptors;
import io.viewstamp.server.control.cluster.GroupClient;
import io.viewstamp.server.control.cluster.OutdatedNodes;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.Call;
import io.viewstamp.server.control.rpc.ControlProto.CatalogRequest;
import io.viewstamp.server.control.rpc.ControlProto.Reply;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.rpc.NodeRpc;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends requests to the catalog's primary, from any node. */
public final class CatalogClient {
    private static final long CONTACT_TIMEOUT_MILLIS = 2_000;

    /**
     * A deletion or forced recovery that is refused after this long returns to its client, which repeats it. The node does
     * not know whether the operator has interrupted the command.
     */
    private static final long REFUSAL_TIMEOUT_MILLIS = 1_000;

    private final ControlContext context;

    public CatalogClient(ControlContext context) {
        this.context = context;
    }

    /** Finds a namespace in gossip. An unknown name may have been created just now, so the catalog is asked. */
    public CompletableFuture<GroupDescriptor> resolve(String namespace) {
        return resolve(namespace, 0);
    }

    /** Also asks the catalog if gossip knows no later group than {@code retiredGroupId}, which is sealed or deleted. */
    public CompletableFuture<GroupDescriptor> resolve(String namespace, long retiredGroupId) {
        Arguments.checkNamespace(namespace);
        GroupDescriptor known = context.directory().findDescriptor(namespace);
        if (known != null && known.groupId() > retiredGroupId) {
            return completedFuture(known);
        }
        return Futures.explainFailure(
                        readRecord(
                                CatalogRequest.newBuilder().setResolve(namespace),
                                context.scheduler().computeDeadline(CONTACT_TIMEOUT_MILLIS)),
                        FailureCode.UNAVAILABLE,
                        "node " + context.identity().name() + " knows no namespace " + namespace
                                + ", and the catalog is unavailable")
                .thenApply(this::mergeDescriptor);
    }

    /** Returns a binding to the current state of {@code namespace}. */
    public CompletableFuture<RequestBinding> bindNamespace(String namespace, long deadlineNanos) {
        CompletableFuture<RequestBinding> binding = readRecord(
                        CatalogRequest.newBuilder().setResolve(namespace).setBind(true),
                        context.scheduler().limitDeadline(deadlineNanos, CONTACT_TIMEOUT_MILLIS))
                .thenApply(Reply::getBinding);
        return Futures.explainFailure(
                binding,
                FailureCode.UNAVAILABLE,
                "nothing was changed: the catalog is not serving; see: viewstamp status");
    }

    /** Returns those of {@code groupIds} that no forced recovery or deletion has begun to replace. */
    public CompletableFuture<List<Long>> confirmGroups(List<Long> groupIds) {
        return readRecord(
                        CatalogRequest.newBuilder().addAllConfirmGroupIds(groupIds),
                        context.scheduler().computeDeadline(CONTACT_TIMEOUT_MILLIS))
                .thenApply(reply -> reply.getConfirmedGroups().getGroupIdsList());
    }

    private CompletableFuture<Reply> readRecord(CatalogRequest.Builder request, long deadlineNanos) {
        Call.Builder call = Call.newBuilder().setCatalogRequest(request);
        return new GroupClient(context, context.requireCatalog())
                .callWithRetries(
                        deadlineNanos,
                        node -> context.rpc()
                                .call(
                                        node,
                                        call,
                                        Math.min(
                                                NodeRpc.QUERY_TIMEOUT_MILLIS,
                                                context.scheduler().getRemainingMillis(deadlineNanos))));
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
        private long refusalDeadlineNanos = context.scheduler().computeDeadline(REFUSAL_TIMEOUT_MILLIS);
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
                    .thenCompose(_ -> context.scheduler().retry(deadlineNanos, this::runAttempt))
                    .thenApply(result -> {
                        if (result.hasFailure()) {
                            throw new ControlException(result.getFailure());
                        }
                        return result;
                    });
            return Futures.recover(reply, failure -> {
                throw failure.explainIfRetryable(
                        outcomeUnknown ? FailureCode.OUTCOME_UNKNOWN : FailureCode.UNAVAILABLE,
                        outcomeUnknown
                                ? "the request has not finished, and may still take effect"
                                : "nothing was changed");
            });
        }

        /** A reply with a failure ends the retries. */
        private CompletableFuture<Reply> runAttempt() {
            if (!request.hasDeleteNamespace() && !request.hasForceRecovery()) {
                return findPrimary(deadlineNanos).thenCompose(this::sendRequest);
            }
            CompletableFuture<Reply> reply = findPrimary(
                            context.scheduler().limitDeadline(deadlineNanos, CONTACT_TIMEOUT_MILLIS))
                    .thenCompose(this::sendRequest);
            return Futures.recover(reply, failure -> {
                if (failure.getCode() != FailureCode.UNAVAILABLE) {
                    // A deletion can run for minutes, and a new primary of the catalog refuses it until it is ready.
                    refusalDeadlineNanos = context.scheduler().computeDeadline(REFUSAL_TIMEOUT_MILLIS);
                } else if (context.scheduler().isExpired(refusalDeadlineNanos)) {
                    return completedFuture(
                            Reply.newBuilder().setFailure(failure.getFailure()).build());
                }
                return CompletableFuture.failedFuture(failure);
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

        /** A catalog's primary of the previous release would ignore a stated wait, so this node applies the rule for it. */
        private void checkNodeLevels(String primary) {
            boolean replacesGroup = request.hasDeleteNamespace()
                    || request.hasForceRecovery()
                    || request.hasFinishRestore()
                    || request.getCreateNamespace().getRestore();
            if (!replacesGroup) {
                return;
            }
            Member member = context.directory().findMember(primary);
            if (member == null) {
                throw new ControlException(
                        FailureCode.UNAVAILABLE,
                        "the feature_level of the catalog's primary " + primary + " is not known yet");
            }
            if (member.featureLevel() < FeatureLevel.STATED_LOCK_WAIT && !LockWaits.isWaived(request)) {
                OutdatedNodes.requireLockWaitSupport(
                        context, outcomeUnknown ? FailureCode.OUTCOME_UNKNOWN : FailureCode.FAILED_PRECONDITION);
            }
            if (request.hasForceRecovery() && !OutdatedNodes.supportsCompleteRecovery(context, primary)) {
                // The client repeats the request, which then moves that role.
                throw new ControlException(
                        FailureCode.UNAVAILABLE, "the catalog's primary " + primary + " runs an earlier release");
            }
        }

        private CompletableFuture<Reply> sendRequest(String node) {
            checkNodeLevels(node);
            long remainingMillis = context.scheduler().getRemainingMillis(deadlineNanos);
            // The primary has a shorter timeout, so that its reason arrives before this node's deadline.
            long primaryTimeoutMillis = remainingMillis - Math.min(remainingMillis / 10, 250);
            Call.Builder call = Call.newBuilder()
                    .setCatalogRequest(CatalogRequest.newBuilder()
                            .setRequest(request.toBuilder().setTimeoutMillis((int) primaryTimeoutMillis)));
            // A call that times out makes the outcome unknown, so it must outlast the check with which a recovery
            // begins.
            long timeoutMillis = NodeRpc.UPDATE_TIMEOUT_MILLIS
                    + (request.hasForceRecovery() ? ForcedRecovery.SERVING_CHECK_MILLIS : 0);
            CompletableFuture<Reply> reply = context.rpc().call(node, call, Math.min(remainingMillis, timeoutMillis));
            return Futures.recover(reply, failure -> {
                outcomeUnknown |= failure.getCode() == FailureCode.OUTCOME_UNKNOWN;
                throw failure;
            });
        }
    }
}
