package io.viewstamp.testkit.conformance.cases;

import static io.viewstamp.testkit.conformance.fixture.Checks.checkEqual;
import static io.viewstamp.testkit.conformance.fixture.Checks.checkTrue;
import static io.viewstamp.testkit.conformance.fixture.Checks.waitUntil;

import io.viewstamp.client.Leader;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.GetLeaderRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.testkit.conformance.fixture.CaseContext;
import io.viewstamp.testkit.conformance.fixture.Invocation;
import io.viewstamp.testkit.conformance.fixture.RecordingClient;
import io.viewstamp.testkit.conformance.fixture.RemoteCandidate;
import io.viewstamp.testkit.conformance.proxy.Interceptor;
import io.viewstamp.testkit.conformance.proxy.ProxiedConnection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** Sessions, ephemeral keys, elections and fenced writes without faults. */
final class ElectionCases {
    private ElectionCases() {}

    static void checkSessions(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        Invocation handle = client.getHandle();
        Invocation session = client.openSession(Duration.ofSeconds(9));
        int sessionHandle = (int) session.getId();
        handle.call("put", "key", "e/put", "value", "v", "session", sessionHandle);
        handle.call("compare_and_set", "key", "e/cas", "value", "v", "expected_revision", 0L, "session", sessionHandle);
        handle.call(
                "commit", "then", List.of(Map.of("op", "put", "key", "e/txn", "value", "v")), "session", sessionHandle);
        AtomicInteger renewalCount = new AtomicInteger();
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onResponse(ProxiedConnection connection, Request request, Response response) {
                renewalCount.addAndGet(response.hasRenewSessions() ? 1 : 0);
                connection.sendToClient(response);
            }
        });
        waitUntil("4 renewals", () -> renewalCount.get() >= 4);
        long sessionId = session.awaitResult().path("session_id").asLong();
        checkEqual(
                "the sessions of the ephemeral keys",
                handle.call("list", "prefix", "e/")
                        .path("entries")
                        .valueStream()
                        .map(entry -> entry.path("session_id").asLong())
                        .toList(),
                List.of(sessionId, sessionId, sessionId));
        session.call("close");
        checkEqual("the keys after the close", KeyCases.listKeys(handle.call("list", "prefix", "e/")), List.of());
        session.awaitEvent("ended");
        handle.send("put", "key", "e/late", "value", "v", "session", sessionHandle)
                .awaitError("session_ended", "");

        Invocation revoked = client.openSession();
        RemoteCandidate leader = client.startCampaign(revoked, "e");
        leader.awaitToken();
        context.getReferenceNamespace()
                .revokeSession(revoked.awaitResult().path("session_id").asLong());
        checkEqual("the loss reason", leader.awaitLossReason(), "session_ended");
        checkEqual("is_leader", leader.sampleLeadership(), false);
        revoked.awaitEvent("ended");
        revoked.send("campaign", "election", "other", "value", "v").awaitError("session_ended", "");
    }

    static void checkRefusedGrantStream(CaseContext context, FailureCode code) {
        RecordingClient client = context.connectThroughProxy();
        AtomicInteger remainingRefusalCount = new AtomicInteger(1);
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onRequest(ProxiedConnection connection, Request request) {
                if (request.hasWatchGrants() && remainingRefusalCount.getAndDecrement() > 0) {
                    connection.sendFailure(
                            request.getId(), Failure.newBuilder().setCode(code).setMessage("scripted refusal"));
                } else {
                    connection.sendToNode(request);
                }
            }
        });
        RecordingClient other = context.connect();
        RemoteCandidate leader = other.startCampaign(other.openSession(), "e");
        leader.awaitToken();
        RemoteCandidate successor = client.startCampaign(client.openSession(Duration.ofSeconds(9)), "e");
        // A candidate that wins with the result of its campaign needs no stream, so the leader stays until now.
        waitUntil("another attempt to open the refused stream", () -> remainingRefusalCount.get() < 0);
        leader.getHandle().call("close");
        successor.awaitToken();
        checkTrue(successor.sampleLeadership(), "one refusal of the stream of grants has ended the leadership");

        remainingRefusalCount.set(Integer.MAX_VALUE);
        Invocation session = client.openSession(Duration.ofSeconds(6));
        client.startCampaign(session, "e");
        session.awaitEvent("ended");
    }

    static void checkElections(CaseContext context) {
        RecordingClient first = context.connect();
        RecordingClient second = context.connect();
        Invocation observer = second.getHandle().open("observe_leader", "election", "e");
        checkEqual(
                "the first observed token",
                observer.awaitEvent("leader").path("token").asLong(),
                0L);
        Invocation firstSession = first.openSession();
        RemoteCandidate leader = first.startCampaign(firstSession, "e");
        checkEqual("is_leader", leader.sampleLeadership(), true);
        first.call(leader.createFencedPut("k", "first"));
        leader.getHandle().call("proclaim", "value", "proclaimed");
        observer.awaitEvent("leader", event -> event.path("value").asText().equals("proclaimed"));
        checkEqual(
                "the token",
                second.getHandle()
                        .call("get_leader", "election", "e")
                        .path("token")
                        .asLong(),
                leader.awaitToken());

        // A withdrawn candidate is ahead in the queue, and must not keep a grant.
        RemoteCandidate withdrawn = second.startCampaign(second.openSession(), "e");
        awaitCandidateCount(context, 1);
        RemoteCandidate successor = second.startCampaign(second.openSession(), "e");
        awaitCandidateCount(context, 2);
        withdrawn.getHandle().call("close");
        withdrawn.getHandle().awaitError("cancelled", "");
        checkEqual("is_leader", leader.sampleLeadership(), true);
        checkTrue(!successor.getHandle().isDone(), "a campaign has returned while another session leads");

        leader.getHandle().call("close");
        checkEqual("is_leader after the resignation", leader.sampleLeadership(), false);
        checkEqual("the loss reason", leader.awaitLossReason(), "resigned");
        checkTrue(successor.awaitToken() > leader.awaitToken(), "the successor's token is not greater");
        first.start(leader.createFencedPut("k", "stale")).awaitError("fenced", "");
        second.call(successor.createFencedPut("k", "second"));
        observer.awaitEvent("leader", event -> event.path("token").asLong() == successor.awaitToken());

        // A session can campaign again, and the close of a client ends its grants before it returns.
        RemoteCandidate again = first.startCampaign(firstSession, "e");
        awaitCandidateCount(context, 1);
        second.getHandle().call("close");
        checkEqual("is_leader after the close", successor.sampleLeadership(), false);
        long currentToken = context.getReferenceNamespace()
                .getLeader("e")
                .map(Leader::token)
                .orElse(0L);
        checkTrue(currentToken != successor.awaitToken(), "a closed client still holds its grant");
        checkTrue(again.awaitToken() > successor.awaitToken(), "a second campaign has returned an earlier token");
        first.call(again.createFencedPut("k", "third"));
    }

    static void awaitCandidateCount(CaseContext context, int candidateCount) {
        Request request = Request.newBuilder()
                .setGetLeader(GetLeaderRequest.newBuilder().setElection("e"))
                .build();
        waitUntil(
                candidateCount + " waiting candidates",
                () -> context.getReferenceNamespace()
                                .getRaw()
                                .call(request)
                                .join()
                                .getLeader()
                                .getWaitingCandidateCount()
                        == candidateCount);
    }
}
