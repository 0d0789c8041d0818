package io.viewstamp.testkit.conformance.cases;

import static io.viewstamp.testkit.conformance.fixture.Checks.checkEqual;
import static io.viewstamp.testkit.conformance.fixture.Checks.checkTrue;
import static io.viewstamp.testkit.conformance.fixture.Checks.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.testkit.conformance.fixture.CaseContext;
import io.viewstamp.testkit.conformance.fixture.Invocation;
import io.viewstamp.testkit.conformance.fixture.RecordingClient;
import io.viewstamp.testkit.conformance.fixture.RemoteWorker;
import io.viewstamp.testkit.conformance.proxy.Interceptor;
import io.viewstamp.testkit.conformance.proxy.ProxiedConnection;
import io.viewstamp.testkit.history.Call;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/** Shard sets and the observation of their owners. */
final class ShardCases {
    private static final int ALL_SHARDS = RemoteWorker.SHARD_COUNT;

    private ShardCases() {}

    static void checkHandoff(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        RemoteWorker first = new RemoteWorker(client, client.openSession(), ShardCases::isRelease);
        first.awaitShardCount(ALL_SHARDS);
        Map<Integer, Long> tokens = first.sampleOwnedShards();
        // The reopened stream lists every grant again, which must cause no second callback.
        client.getProxy().restartWith(Interceptor.FORWARD);
        RemoteWorker second = join(context);
        first.awaitShardCount(ALL_SHARDS / 2);

        for (JsonNode release : first.getHandle().listEvents("released")) {
            int shard = release.path("shard").asInt();
            checkEqual("the release reason", release.path("reason").asText(), "release_requested");
            client.call(
                    Call.put("checkpoint/" + shard, "v").withFence(getElection(shard), tokens.getOrDefault(shard, 0L)));
            checkTrue(
                    !second.sampleOwnedShards().containsKey(shard),
                    "shard=" + shard + " moved during its release callback");
            first.finishCallback(release, false);
        }
        second.awaitShardCount(ALL_SHARDS / 2);
        int movedShard = second.sampleOwnedShards().keySet().iterator().next();
        client.start(Call.put("stale", "v").withFence(getElection(movedShard), tokens.getOrDefault(movedShard, 0L)))
                .awaitError("fenced", "");

        // A leave moves each shard when its own callback returns, and completes after the last.
        Invocation leave = first.getHandle().send("close");
        first.awaitShardCount(0);
        List<JsonNode> releases = first.getHandle().listEvents("released").subList(ALL_SHARDS / 2, ALL_SHARDS);
        for (int index = 0; index < releases.size(); index++) {
            checkTrue(!leave.isDone(), "the leave has returned before a release callback");
            checkEqual("the release reason", releases.get(index).path("reason").asText(), "resigned");
            first.finishCallback(releases.get(index), false);
            second.awaitShardCount(ALL_SHARDS / 2 + index + 1);
        }
        leave.awaitResult();
    }

    static void checkCallbackFailures(CaseContext context) {
        RecordingClient client = context.connect();
        AtomicBoolean hasHeldAcquisition = new AtomicBoolean();
        RemoteWorker first = new RemoteWorker(
                client, client.openSession(), _ -> !hasHeldAcquisition.getAndSet(true), "release_timeout_ms", 1000);
        JsonNode failed = first.getHandle().awaitEvent("acquired");
        first.finishCallback(failed, true);
        first.getHandle().awaitEvent("released", event -> event.path("shard").equals(failed.path("shard")));
        first.getHandle()
                .awaitEvent(
                        "acquired",
                        event -> event.path("shard").equals(failed.path("shard"))
                                && event.path("token").asLong()
                                        > failed.path("token").asLong());
        first.awaitShardCount(ALL_SHARDS);

        // The shards move at the release timeout, and the worker gets shards again once its callbacks have returned.
        first.holdCallbacks(ShardCases::isRelease);
        int earlierReleaseCount = first.getHandle().listEvents("released").size();
        RemoteWorker second = join(context);
        second.awaitShardCount(ALL_SHARDS / 2);
        first.awaitShardCount(ALL_SHARDS / 2);
        first.holdCallbacks(_ -> false);
        first.getHandle().listEvents("released").stream()
                .skip(earlierReleaseCount)
                .forEach(event -> first.finishCallback(event, false));
        second.getHandle().call("close");
        first.awaitShardCount(ALL_SHARDS);
    }

    static void checkReplacement(CaseContext context) {
        RecordingClient oldClient = context.connect();
        Invocation oldSession = oldClient.openSession();
        RemoteWorker predecessor = new RemoteWorker(oldClient, oldSession, "instance_id", "pod-1");
        predecessor.awaitShardCount(ALL_SHARDS);
        RemoteWorker successor = join(context, "instance_id", "pod-1");
        successor.awaitShardCount(ALL_SHARDS);
        predecessor.getHandle().awaitEvent("replaced");
        predecessor.awaitShardCount(0);
        Map<Integer, Long> tokens = successor.sampleOwnedShards();

        // A predecessor never displaces its successor.
        oldSession.call("close");
        RemoteWorker returned = new RemoteWorker(oldClient, oldClient.openSession(), "instance_id", "pod-1");
        returned.getHandle().awaitEvent("replaced");
        checkEqual("the shards of the replaced process", returned.sampleOwnedShards(), Map.of());
        checkEqual("the successor's tokens", successor.sampleOwnedShards(), tokens);
    }

    static void checkObservation(CaseContext context) {
        RecordingClient router = context.connectThroughProxy();
        Invocation observer = router.getHandle().open("observe_shard_set", "shard_set", RemoteWorker.SHARD_SET);
        checkEqual(
                "the count of an absent set",
                observer.awaitEvent("owners").path("shard_count").asInt(),
                0);
        RemoteWorker light = join(context, "max_shards", 2);
        RemoteWorker heavy = join(context, "weight", 3);
        light.awaitShardCount(2);
        heavy.awaitShardCount(6);
        awaitOwners(observer, List.of(light, heavy));
        heavy.getHandle().call("close");
        awaitOwners(observer, List.of(light));
        RemoteWorker last = join(context);
        last.awaitShardCount(6);
        awaitOwners(observer, List.of(light, last));

        // An owner leaves while the stream is interrupted, so the new stream does not mention its shards.
        router.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onResponse(ProxiedConnection connection, Request request, Response response) {}
        });
        last.getHandle().call("close");
        router.getProxy().restartWith(Interceptor.FORWARD);
        awaitOwners(observer, List.of(light));
    }

    /** Waits until the observer's latest table has exactly the shards, tokens and names of {@code workers}. */
    static void awaitOwners(Invocation observer, List<RemoteWorker> workers) {
        waitUntil("the observed owners to match the workers", () -> {
            Map<Integer, String> expected = new HashMap<>();
            workers.forEach(worker -> worker.sampleOwnedShards()
                    .forEach((shard, token) -> expected.put(shard, worker.getName() + ":" + token)));
            Map<Integer, String> observed = new HashMap<>();
            for (JsonNode owner : observer.listEvents("owners").getLast().path("owners")) {
                observed.put(
                        owner.path("shard").asInt(),
                        owner.path("worker").asText() + ":"
                                + owner.path("token").asLong());
            }
            return observed.equals(expected);
        });
    }

    static String getElection(int shard) {
        return RemoteWorker.SHARD_SET + "/" + shard;
    }

    private static boolean isRelease(JsonNode event) {
        return event.path("type").asText().equals("released");
    }

    private static RemoteWorker join(CaseContext context, Object... options) {
        RecordingClient client = context.connect();
        return new RemoteWorker(client, client.openSession(), options);
    }
}
