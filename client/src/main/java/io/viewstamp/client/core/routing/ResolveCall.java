package io.viewstamp.client.core.routing;

import static io.viewstamp.client.core.runtime.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.runtime.Durations.SECOND_NANOS;

import io.viewstamp.client.core.runtime.Completion;
import io.viewstamp.client.core.runtime.Failures;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ResolveRequest;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;

/** Looks up a namespace's route. A node's gossip may lag, so only repeated denials mean that there is none. */
final class ResolveCall extends AnyNodeCall {
    /** {@link RouteTracker} starts a new call for as long as operations are waiting. */
    private static final long TIMEOUT_NANOS = 10 * SECOND_NANOS;

    private static final int REQUIRED_DENIAL_COUNT = 4;
    private static final long DENIAL_DELAY_NANOS = 50 * MILLISECOND_NANOS;

    private final String namespace;
    private final long retiredGroupId;
    private final long knownGroupId;

    /** True if a route is known, so that no call depends on this one alone. */
    private final boolean isRefresh;

    private int denialCount;

    ResolveCall(
            AnyNodeCalls calls,
            String namespace,
            long retiredGroupId,
            long knownGroupId,
            boolean isRefresh,
            Completion completion) {
        super(calls, calls.runtime.getNowNanos() + TIMEOUT_NANOS, completion);
        this.namespace = namespace;
        this.isRefresh = isRefresh;
        this.retiredGroupId = retiredGroupId;
        this.knownGroupId = knownGroupId;
    }

    @Override
    Request.Builder createRequest(long nowNanos) {
        return Request.newBuilder()
                .setResolve(ResolveRequest.newBuilder()
                        .setNamespace(namespace)
                        .setRetiredGroupId(retiredGroupId)
                        .setKnownGroupId(knownGroupId));
    }

    @Override
    boolean hasImmediateResponse() {
        return true;
    }

    @Override
    boolean changesState() {
        return false;
    }

    @Override
    boolean isSinglePass() {
        return isRefresh;
    }

    @Override
    void handleResponse(Response response, long nowNanos) {
        Route route = response.getRoute();
        if (route.getGroupId() > retiredGroupId && route.getNamespace().equals(namespace)) {
            succeed(response);
        } else if (response.hasFailure() && response.getFailure().getCode() != FailureCode.NAMESPACE_NOT_FOUND) {
            fail(response.getFailure());
        } else {
            String message = "namespace '" + namespace + "' does not exist";
            if (++denialCount < REQUIRED_DENIAL_COUNT) {
                retry(message, DENIAL_DELAY_NANOS, nowNanos);
            } else {
                fail(Failures.create(FailureCode.NAMESPACE_NOT_FOUND, message));
            }
        }
    }
}
