package io.viewstamp.client.internal.session;

import io.viewstamp.client.SessionOverview;
import io.viewstamp.client.core.call.Call;
import io.viewstamp.client.core.runtime.Completion;
import io.viewstamp.client.core.runtime.Failures;
import io.viewstamp.client.internal.concurrent.ClientFuture;
import io.viewstamp.client.internal.request.DefaultRawNamespace;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.ListSessionsRequest;
import io.viewstamp.protocol.ListSessionsResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SessionSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads all pages of a namespace's sessions. */
public final class SessionListing implements Completion {
    private final DefaultRawNamespace namespace;
    private final ClientFuture<List<SessionOverview>> future;
    private final List<SessionOverview> sessions = new ArrayList<>();

    private SessionListing(DefaultRawNamespace namespace) {
        this.namespace = namespace;
        this.future = new ClientFuture<>(namespace.getContext().getResultExecutor());
    }

    public static CompletableFuture<List<SessionOverview>> listSessions(DefaultRawNamespace namespace) {
        SessionListing listing = new SessionListing(namespace);
        listing.readPage(0);
        return listing.future;
    }

    @Override
    public void onSuccess(Response response) {
        ListSessionsResponse page = response.getListSessions();
        if (page.getSessionIdsCount() > 0) {
            onFailure(Failures.create(
                    FailureCode.FAILED_PRECONDITION, "listing sessions needs feature level 2: upgrade all nodes"));
            return;
        }
        for (SessionSummary summary : page.getSessionsList()) {
            sessions.add(new SessionOverview(
                    summary.getSessionId(),
                    Duration.ofMillis(summary.getTtlMillis()),
                    summary.getValue().toStringUtf8(),
                    summary.getElectionCount(),
                    List.copyOf(summary.getShardSetsList())));
        }
        if (!page.getMore()) {
            future.succeed(List.copyOf(sessions));
        } else if (!future.isDone()) {
            readPage(page.getSessions(page.getSessionsCount() - 1).getGeneration());
        }
    }

    @Override
    public void onFailure(Failure failure) {
        future.fail(failure);
    }

    private void readPage(long afterGeneration) {
        ListSessionsRequest request = ListSessionsRequest.newBuilder()
                .setWithDetails(true)
                .setAfterGeneration(afterGeneration)
                .build();
        namespace.submitCall(
                Call.createRead(namespace.getChannel(), Request.newBuilder().setListSessions(request), this),
                request,
                this);
    }
}
