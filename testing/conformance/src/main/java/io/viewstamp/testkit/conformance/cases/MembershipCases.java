package io.viewstamp.testkit.conformance.cases;

import static io.viewstamp.testkit.conformance.fixture.Checks.checkEqual;
import static io.viewstamp.testkit.conformance.fixture.Checks.checkTrue;
import static io.viewstamp.testkit.conformance.fixture.Checks.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.testkit.conformance.fixture.CaseContext;
import io.viewstamp.testkit.conformance.fixture.Invocation;
import io.viewstamp.testkit.conformance.fixture.RecordingClient;
import io.viewstamp.testkit.conformance.fixture.RemoteCandidate;
import io.viewstamp.testkit.conformance.fixture.RemoteWorker;
import io.viewstamp.testkit.conformance.proxy.Interceptor;
import io.viewstamp.testkit.conformance.proxy.ProxiedConnection;
import io.viewstamp.testkit.history.Call;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/** A membership beside the elections of its session, and beside the other memberships of its process. */
final class MembershipCases {
    private static final int ALL_SHARDS = RemoteWorker.SHARD_COUNT;
    private static final String INSTANCE_ID = "pod-1";

    private MembershipCases() {}

    static void checkCloseWithElection(CaseContext context) {
        RecordingClient client = context.connect();
        Invocation session = client.openSession();
        RemoteWorker worker = new RemoteWorker(client, session, hasType("released"), "release_timeout_ms", 600_000);
        worker.awaitShardCount(ALL_SHARDS);
        client.startCampaign(session, "e").awaitToken();
        RecordingClient other = context.connect();
        RemoteCandidate successor = other.startCampaign(other.openSession(), "e");
        ElectionCases.awaitCandidateCount(context, 1);

        Invocation close = session.send("close");

        waitUntil("the successor's election during the releases", successor.getHandle()::isDone);
        checkTrue(successor.sampleLeadership(), "the successor does not lead");
        checkTrue(!close.isDone(), "the close has returned before the release callbacks");
        finishAllCallbacks(worker, close);
    }

    static void checkElectionNames(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        Invocation session = client.openSession();
        RemoteWorker worker = new RemoteWorker(client, session);
        worker.awaitShardCount(ALL_SHARDS);
        Map<Integer, Long> tokens = worker.sampleOwnedShards();

        RemoteCandidate leader = client.startCampaign(session, ShardCases.getElection(20_270_108));
        leader.awaitToken();
        checkRefused(client.startCampaign(session, ShardCases.getElection(3)));
        checkEqual("the worker's tokens", worker.sampleOwnedShards(), tokens);
        checkTrue(leader.sampleLeadership(), "an election with a shard's prefix has lost its leader");

        // A client may give its session up after this, but must not resign the campaign, which would end the shard's
        // grant.
        AtomicBoolean isFirstAttempt = new AtomicBoolean(true);
        client.getProxy().restartWith(new Interceptor() {
            @Override
            public void onRequest(ProxiedConnection connection, Request request) {
                if (request.getWrite().getCommand().hasCampaign()) {
                    FailureCode code = isFirstAttempt.getAndSet(false)
                            ? FailureCode.OUTCOME_UNKNOWN
                            : FailureCode.PERMISSION_DENIED;
                    connection.sendFailure(
                            request.getId(), Failure.newBuilder().setCode(code).setMessage("scripted"));
                } else {
                    connection.sendToNode(request);
                }
            }
        });
        Invocation campaign =
                client.startCampaign(session, ShardCases.getElection(4)).getHandle();
        checkTrue(campaign.awaitResponse().has("error"), "a refused campaign has succeeded");

        for (int shard = 0; shard < ALL_SHARDS; shard++) {
            client.call(Call.put("k/" + shard, "v")
                    .withFence(ShardCases.getElection(shard), tokens.getOrDefault(shard, 0L)));
        }
        checkEqual("the acquisitions", worker.getHandle().listEvents("acquired").size(), ALL_SHARDS);
    }

    static void checkReleaseAfterMove(CaseContext context) {
        RecordingClient client = context.connect();
        RemoteWorker slow =
                new RemoteWorker(client, client.openSession(), hasType("acquired"), "release_timeout_ms", 1000);
        slow.awaitShardCount(ALL_SHARDS);
        RecordingClient other = context.connect();
        RemoteWorker successor = new RemoteWorker(other, other.openSession());
        successor.awaitShardCount(ALL_SHARDS / 2);

        slow.holdCallbacks(_ -> false);
        slow.finishHeldCallbacks();

        for (int shard : successor.sampleOwnedShards().keySet()) {
            JsonNode release = slow.getHandle()
                    .awaitEvent("released", event -> event.path("shard").asInt() == shard);
            checkEqual("the reason after the move", release.path("reason").asText(), "deadline_passed");
        }
    }

    /** Neither a refused nor an unanswered first join decides the order of two processes. */
    static void checkFailedFirstJoins(CaseContext context) {
        RecordingClient oldClient = context.connect();
        RemoteWorker predecessor = new RemoteWorker(oldClient, oldClient.openSession(), "instance_id", INSTANCE_ID);
        predecessor.awaitShardCount(ALL_SHARDS);
        RecordingClient client = context.connectThroughProxy();
        Invocation session = client.openSession();
        checkTrue(
                sendJoin(session, RemoteWorker.SHARD_SET, ALL_SHARDS + 1)
                        .awaitResponse()
                        .has("error"),
                "a join with another shard count has succeeded");
        checkEqual("the replacements", predecessor.getHandle().listEvents("replaced"), List.of());

        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onResponse(ProxiedConnection connection, Request request, Response response) {
                if (!request.getWrite().getCommand().hasJoinShardSet()) {
                    connection.sendToClient(response);
                }
            }
        });
        Invocation unanswered = sendJoin(session, RemoteWorker.SHARD_SET, ALL_SHARDS);
        finishAutomatically(unanswered);
        predecessor.getHandle().awaitEvent("replaced");
        context.getReferenceNamespace()
                .revokeSession(session.awaitResult().path("session_id").asLong());
        session.awaitEvent("ended");
        client.getProxy().restartWith(Interceptor.FORWARD);

        RemoteWorker successor = new RemoteWorker(client, client.openSession(), "instance_id", INSTANCE_ID);
        RemoteWorker returned = new RemoteWorker(oldClient, oldClient.openSession(), "instance_id", INSTANCE_ID);
        returned.getHandle().awaitEvent("replaced");
        checkEqual("the successor's replacements", successor.getHandle().listEvents("replaced"), List.of());
        checkEqual(
                "the members",
                context.getReferenceNamespace().getShardSet(RemoteWorker.SHARD_SET).getMembersList().stream()
                        .map(member -> member.getValue().toStringUtf8())
                        .toList(),
                List.of(successor.getName()));
    }

    /** The predecessor joins a further set only after its successor, and before it can know of its replacement. */
    static void checkSecondSet(CaseContext context) {
        RecordingClient oldClient = context.connect();
        Invocation oldSession = oldClient.openSession();
        new RemoteWorker(oldClient, oldSession, "instance_id", INSTANCE_ID).awaitShardCount(ALL_SHARDS);
        Invocation successor = sendJoin(context.connect().openSession(), "second", 1);
        finishAutomatically(successor);
        successor.awaitEvent("acquired");

        sendJoin(oldSession, "second", 1).awaitEvent("replaced");

        checkEqual(
                "the successor's shards",
                successor.call("get_owned_shards").path("shards").size(),
                1);
        checkEqual("the successor's releases", successor.listEvents("released"), List.of());
    }

    private static void checkRefused(RemoteCandidate candidate) {
        checkTrue(candidate.getHandle().awaitResponse().has("error"), "a campaign for a shard has succeeded");
    }

    private static Invocation sendJoin(Invocation session, String shardSet, int shardCount) {
        return session.send(
                "join_shard_set",
                "shard_set",
                shardSet,
                "shard_count",
                shardCount,
                "worker",
                "worker-" + session.getId(),
                "instance_id",
                INSTANCE_ID);
    }

    private static void finishAutomatically(Invocation membership) {
        membership.setEventListener(event -> {
            if (event.has("callback")) {
                membership.send(
                        "finish_callback", "callback", event.path("callback").asInt(), "fail", false);
            }
        });
    }

    /** Finishes the callbacks of {@code worker} until {@code close} has succeeded. */
    static void finishAllCallbacks(RemoteWorker worker, Invocation close) {
        worker.holdCallbacks(_ -> false);
        waitUntil("the close of the session", () -> {
            worker.finishHeldCallbacks();
            return close.isDone();
        });
        close.awaitResult();
    }

    static Predicate<JsonNode> hasType(String type) {
        return event -> event.path("type").asText().equals(type);
    }
}
