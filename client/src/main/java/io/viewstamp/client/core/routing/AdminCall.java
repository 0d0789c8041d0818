package io.viewstamp.client.core.routing;

import static io.viewstamp.client.core.runtime.Durations.MILLISECOND_NANOS;

import io.viewstamp.client.core.runtime.Completion;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;

/**
 * An administrative request. Every attempt carries the same tokens and binding, so that a repetition has no second effect
 * and a delayed attempt none on a later state.
 */
public final class AdminCall extends AnyNodeCall {
    private final AdminRequest.Builder request;
    private boolean requiresJoinedNode;

    public AdminCall(AnyNodeCalls calls, AdminRequest request, long deadlineNanos, Completion completion) {
        super(calls, deadlineNanos, completion);
        this.request = request.toBuilder();
        this.request.setReturnsBinding(true);
        if (request.getRequestToken() == 0) {
            this.request.setRequestToken(runtime.getRandom().nextLong(1, Long.MAX_VALUE));
        }
        if (request.hasInit() && request.getInit().getClusterId() == 0) {
            this.request.getInitBuilder().setClusterId(runtime.getRandom().nextLong(1, Long.MAX_VALUE));
        }
        if (request.hasInit() && request.getInit().getEndpointsCount() == 0) {
            this.request.getInitBuilder().addAllEndpoints(runtime.getSettings().endpoints());
        }
        if (request.hasCreateNamespace() && request.getCreateNamespace().getRequestToken() == 0) {
            this.request
                    .getCreateNamespaceBuilder()
                    .setRequestToken(runtime.getRandom().nextLong(1, Long.MAX_VALUE));
        }
    }

    /** Makes a status request skip the nodes that know no catalog, and so have yet to learn which nodes exist. */
    public AdminCall requireJoinedNode() {
        requiresJoinedNode = true;
        return this;
    }

    @Override
    Request.Builder createRequest(long nowNanos) {
        // The node times out first, so that its answer, which names the cause, arrives before the deadline.
        long remainingMillis = (deadlineNanos - nowNanos) / MILLISECOND_NANOS;
        long timeoutMillis = remainingMillis - Math.min(remainingMillis / 10, 500);
        request.setTimeoutMillis((int) Math.max(1, Math.min(timeoutMillis, Integer.MAX_VALUE)));
        return Request.newBuilder().setAdmin(request.build());
    }

    @Override
    boolean hasImmediateResponse() {
        return request.getStatus().getLocalOnly();
    }

    @Override
    boolean changesState() {
        return !request.hasStatus()
                && !request.hasListNamespaces()
                && !request.hasPreviewRecovery()
                && !request.hasExportReplica();
    }

    @Override
    void handleResponse(Response response, long nowNanos) {
        if (response.hasFailure()) {
            fail(response.getFailure());
        } else if (response.getAdmin().hasBinding()) {
            request.setBinding(response.getAdmin().getBinding());
            resend(nowNanos);
        } else if (requiresJoinedNode && !response.getAdmin().getStatus().hasCatalog()) {
            retry(
                    "node " + response.getAdmin().getStatus().getReportingNode()
                            + " has not joined an initialized cluster",
                    0,
                    nowNanos);
        } else {
            succeed(response);
        }
    }
}
