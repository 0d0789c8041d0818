package io.viewstamp.testkit.conformance.cases;

import static io.viewstamp.protocol.ShardResignReason.SHARD_RESIGN_REASON_ACQUIRE_FAILED;
import static io.viewstamp.testkit.conformance.fixture.Checks.checkEqual;
import static io.viewstamp.testkit.conformance.fixture.Checks.checkTrue;
import static io.viewstamp.testkit.conformance.fixture.Checks.sleepFor;
import static io.viewstamp.testkit.conformance.fixture.Checks.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import io.viewstamp.client.ShardSetConfiguration;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.testkit.conformance.fixture.CaseContext;
import io.viewstamp.testkit.conformance.fixture.Invocation;
import io.viewstamp.testkit.conformance.fixture.RecordingClient;
import io.viewstamp.testkit.conformance.fixture.RemoteWorker;
import io.viewstamp.testkit.conformance.fixture.Resignations;
import io.viewstamp.testkit.conformance.proxy.Interceptor;
import io.viewstamp.testkit.conformance.proxy.ProxiedConnection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Warm handoffs and standbys. {@link RemoteWorker} checks the order of each shard's callbacks. */
final class PreparationCases {
    private static final int ALL_SHARDS = RemoteWorker.SHARD_COUNT;

    private static final Duration PREPARATION_TIMEOUT = Duration.ofSeconds(20);

    private PreparationCases() {}

    static void checkPreparation(CaseContext context) {
        RemoteWorker owner = join(context.connect(), _ -> false);
        owner.awaitShardCount(ALL_SHARDS);
        Map<Integer, Long> tokens = owner.sampleOwnedShards();
        RecordingClient client = context.connectThroughProxy();
        RemoteWorker successor = join(client, PreparationCases::isPreparation);
        List<JsonNode> preparations = awaitEvents(successor, "prepare", ALL_SHARDS / 2);
        // The reopened stream lists every preparation again, which must cause no second callback.
        client.getProxy().restartWith(Interceptor.FORWARD);
        checkEqual("the tokens during the preparations", owner.sampleOwnedShards(), tokens);
        checkEqual("the shards of a worker that prepares", successor.sampleOwnedShards(), Map.of());

        for (int index = 1; index < preparations.size(); index++) {
            successor.finishCallback(preparations.get(index), false);
            successor.awaitShardCount(index);
        }
        checkEqual("the discarded shards", successor.getHandle().listEvents("discard"), List.of());
        checkEqual("the preparations", successor.getHandle().listEvents("prepare"), preparations);

        JsonNode failed = preparations.getFirst();
        successor.finishCallback(failed, true);
        successor.getHandle().awaitEvent("discard", event -> event.path("shard").equals(failed.path("shard")));
        int failedShard = failed.path("shard").asInt();
        checkEqual(
                "the token after a failed preparation",
                owner.sampleOwnedShards().getOrDefault(failedShard, 0L),
                tokens.getOrDefault(failedShard, -1L));
    }

    static void checkStandbys(CaseContext context) {
        setStandbyCount(context, 1);
        RemoteWorker owner = join(context.connect(), _ -> false, "zone", "a", "version", "1");
        RecordingClient client = context.connectThroughProxy();
        RemoteWorker standby = join(client, _ -> false, "zone", "b", "version", "1");
        standby.awaitShardCount(ALL_SHARDS / 2);
        awaitStandbyCount(standby, ALL_SHARDS / 2);
        checkEqual(
                "the zones and versions",
                readInfo(context).getMembersList().stream()
                        .map(member -> member.getZone() + member.getVersion())
                        .toList(),
                List.of("a1", "b1"));

        // The preparations end while the stream is interrupted, so only the new stream's complete list shows that.
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onResponse(ProxiedConnection connection, Request request, Response response) {}
        });
        setStandbyCount(context, 0);
        awaitStandbyCount(owner, 0);
        client.getProxy().restartWith(Interceptor.FORWARD);
        awaitStandbyCount(standby, 0);

        setStandbyCount(context, 1);
        awaitStandbyCount(standby, ALL_SHARDS / 2);
        awaitStandbyCount(owner, ALL_SHARDS / 2);
        int preparationCount = standby.getHandle().listEvents("prepare").size();
        owner.getHandle().call("close");
        standby.awaitShardCount(ALL_SHARDS);
        checkEqual("the preparations", standby.getHandle().listEvents("prepare").size(), preparationCount);
        awaitStandbyCount(owner, 0);
    }

    static void checkLeaveTimeout(CaseContext context) {
        RecordingClient client = context.connect();
        Invocation session = client.openSession();
        RemoteWorker leaving = new RemoteWorker(client, session, "prepare", true, "leave_timeout_ms", 600_000);
        leaving.awaitShardCount(ALL_SHARDS);
        RemoteWorker successor = join(context.connect(), PreparationCases::isPreparation, "leave_timeout_ms", 1000);
        Invocation close = session.send("close");
        List<JsonNode> preparations = awaitEvents(successor, "prepare", ALL_SHARDS);
        for (int index = 0; index < ALL_SHARDS; index++) {
            leaving.awaitShardCount(ALL_SHARDS - index);
            checkTrue(!close.isDone(), "the close has returned before the successor had prepared");
            successor.finishCallback(preparations.get(index), false);
            successor.awaitShardCount(index + 1);
        }
        close.awaitResult();

        // The set would end these preparations after 10 minutes, so only the leave timeout can end the leave.
        RemoteWorker hung = join(context.connect(), PreparationCases::isPreparation, "preparation_timeout_ms", 600_000);
        successor.getHandle().call("close");
        waitUntil(
                "the grants to the worker that still prepares",
                () -> readInfo(context).getMembers(0).getOwnedShardCount() == ALL_SHARDS);
        hung.holdCallbacks(_ -> false);
        hung.finishHeldCallbacks();
        hung.awaitShardCount(ALL_SHARDS);
    }

    static void checkFailedLeave(CaseContext context) {
        RemoteWorker leaving = join(context.connect(), _ -> false, "leave_timeout_ms", 600_000);
        leaving.awaitShardCount(ALL_SHARDS);
        RemoteWorker successor =
                join(context.connect(), PreparationCases::isPreparation, "preparation_timeout_ms", 600_000);
        Invocation leave = leaving.getHandle().send("close");
        awaitEvents(successor, "prepare", ALL_SHARDS);

        Invocation failedLeave = leaving.getHandle().send("leave_after_failure");

        leaving.awaitShardCount(0);
        failedLeave.awaitResult();
        leave.awaitResult();
        successor.holdCallbacks(_ -> false);
        successor.finishHeldCallbacks();
        successor.awaitShardCount(ALL_SHARDS);
    }

    /** No timeout elapses within the case, so only the reports of the new session can end the close of the old one. */
    static void checkRejoin(CaseContext context) {
        RecordingClient client = context.connect();
        Invocation session = client.openSession();
        RemoteWorker closing = new RemoteWorker(
                client, session, MembershipCases.hasType("released"), "prepare", true, "leave_timeout_ms", 600_000);
        closing.awaitShardCount(ALL_SHARDS);
        RemoteWorker next = join(client, _ -> false, "preparation_timeout_ms", 600_000);
        Invocation close = session.send("close");

        List<JsonNode> releases = awaitEvents(closing, "released", 1);
        JsonNode shard = releases.getFirst().path("shard");
        next.sampleOwnedShards();
        checkTrue(
                next.getHandle().listEvents("prepare").stream()
                        .noneMatch(event -> event.path("shard").equals(shard)),
                "the new session prepares shard=" + shard + " during its release");
        MembershipCases.finishAllCallbacks(closing, close);
        next.awaitShardCount(ALL_SHARDS);
    }

    /** The owner leaves half-way through the preparation timeout, so its shards are granted to a worker that still prepares. */
    static void checkHungPreparation(CaseContext context) {
        RemoteWorker owner = join(context.connect(), _ -> false, "leave_timeout_ms", 1);
        owner.awaitShardCount(ALL_SHARDS);
        RecordingClient client = context.connectThroughProxy();
        CompletableFuture<Long> resignationNanos = new CompletableFuture<>();
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onRequest(ProxiedConnection connection, Request request) {
                if (Resignations.listReasons(request.getWrite().getCommand())
                        .contains(SHARD_RESIGN_REASON_ACQUIRE_FAILED)) {
                    resignationNanos.complete(System.nanoTime());
                }
                connection.sendToNode(request);
            }
        });
        long timeoutNanos = PREPARATION_TIMEOUT.toNanos();
        long joinNanos = System.nanoTime();
        RemoteWorker hung = join(client, PreparationCases::isPreparation, "preparation_timeout_ms", (int)
                PREPARATION_TIMEOUT.toMillis());
        awaitEvents(hung, "prepare", ALL_SHARDS / 2);
        sleepFor(PREPARATION_TIMEOUT.dividedBy(2));
        long leaveNanos = System.nanoTime();
        owner.getHandle().call("close");

        // After a stall, the set may have ended the preparations before the grants.
        if (System.nanoTime() - joinNanos < timeoutNanos) {
            waitUntil("the resignation of a shard whose preparation hangs", resignationNanos::isDone);
            checkTrue(
                    resignationNanos.join() - joinNanos >= timeoutNanos,
                    "the worker has resigned before the preparation timeout");
            checkTrue(
                    resignationNanos.join() - leaveNanos < timeoutNanos,
                    "the worker has counted the preparation timeout from the grant");
        }
        hung.holdCallbacks(_ -> false);
        hung.finishHeldCallbacks();
        hung.awaitShardCount(ALL_SHARDS);
    }

    private static ShardSetInfo readInfo(CaseContext context) {
        return context.getReferenceNamespace().getShardSet(RemoteWorker.SHARD_SET);
    }

    private static void setStandbyCount(CaseContext context, int count) {
        context.getReferenceNamespace()
                .getShardSetAdmin(RemoteWorker.SHARD_SET)
                .configure(ShardSetConfiguration.empty().withStandbyCount(count));
    }

    private static void awaitStandbyCount(RemoteWorker worker, int count) {
        waitUntil("a worker to have " + count + " prepared shards", () -> worker.countPreparedShards() == count);
    }

    private static List<JsonNode> awaitEvents(RemoteWorker worker, String type, int count) {
        waitUntil(
                count + " events of type=" + type,
                () -> worker.getHandle().listEvents(type).size() >= count);
        return worker.getHandle().listEvents(type);
    }

    private static boolean isPreparation(JsonNode event) {
        return event.path("type").asText().equals("prepare");
    }

    private static RemoteWorker join(RecordingClient client, Predicate<JsonNode> isHeld, Object... options) {
        return new RemoteWorker(
                client,
                client.openSession(),
                isHeld,
                Stream.concat(Stream.of("prepare", true), Stream.of(options)).toArray());
    }
}
