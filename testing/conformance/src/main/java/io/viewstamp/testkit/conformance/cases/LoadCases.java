package io.viewstamp.testkit.conformance.cases;

import static io.viewstamp.testkit.conformance.fixture.Checks.checkEqual;
import static io.viewstamp.testkit.conformance.fixture.Checks.checkTrue;
import static io.viewstamp.testkit.conformance.fixture.Checks.waitUntil;

import io.viewstamp.client.ShardSetStatus;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ShardLoadReport;
import io.viewstamp.testkit.conformance.fixture.CaseContext;
import io.viewstamp.testkit.conformance.fixture.Invocation;
import io.viewstamp.testkit.conformance.fixture.RecordingClient;
import io.viewstamp.testkit.conformance.fixture.RemoteWorker;
import io.viewstamp.testkit.conformance.proxy.Interceptor;
import io.viewstamp.testkit.conformance.proxy.ProxiedConnection;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/** Load reports, and the declarations about key hashing. */
final class LoadCases {
    /** More than one renewal holds. */
    private static final int SHARD_COUNT = 600;

    private static final int MAX_RENEWAL_BYTES = 4096;

    private LoadCases() {}

    static void checkLoads(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        Queue<Request> renewals = new ConcurrentLinkedQueue<>();
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onRequest(ProxiedConnection connection, Request request) {
                if (request.hasRenewSessions()) {
                    renewals.add(request);
                }
                connection.sendToNode(request);
            }
        });
        RemoteWorker worker = new RemoteWorker(
                client, client.openSession(Duration.ofSeconds(12)), "shard_count", SHARD_COUNT, "key_hashing", true);
        worker.awaitShardCount(SHARD_COUNT);
        checkTrue(readStatus(context).keyHashing(), "the join has not set hashes_keys");
        client.openSession(Duration.ofSeconds(12))
                .send(
                        "join_shard_set",
                        "shard_set",
                        RemoteWorker.SHARD_SET,
                        "shard_count",
                        SHARD_COUNT,
                        "worker",
                        "both",
                        "key_hashing",
                        true,
                        "no_key_hashing",
                        true)
                .awaitError("invalid_argument", "hashing");
        for (String load : List.of("-1", "NaN", "Infinity")) {
            reportLoad(worker, 0, load).awaitError("invalid_argument", "load");
        }
        // The load of the last shard, which does not exist, must be ignored.
        IntStream.rangeClosed(0, SHARD_COUNT)
                .mapToObj(shard -> reportLoad(worker, shard, shard + ".5"))
                .toList()
                .forEach(Invocation::awaitResult);
        waitUntil(
                "the set to have every load",
                () -> readStatus(context).shards().stream()
                        .allMatch(shard -> shard.load().orElse(-1) == shard.index() + 0.5));

        for (Request renewal : renewals) {
            checkTrue(
                    renewal.getSerializedSize() <= MAX_RENEWAL_BYTES,
                    "a renewal has " + renewal.getSerializedSize() + " bytes");
        }
        renewals.clear();
        waitUntil(
                "unchanged loads to be sent again",
                () -> listReportedShards(renewals).size() >= SHARD_COUNT);
        checkEqual(
                "the reported shards",
                listReportedShards(renewals),
                IntStream.range(0, SHARD_COUNT).boxed().toList());
    }

    private static Invocation reportLoad(RemoteWorker worker, int shard, String load) {
        return worker.getHandle().send("report_load", "shard", shard, "load", load);
    }

    private static ShardSetStatus readStatus(CaseContext context) {
        return context.getReferenceNamespace().getShardSetStatus(RemoteWorker.SHARD_SET);
    }

    private static List<Integer> listReportedShards(Queue<Request> renewals) {
        return renewals.stream()
                .flatMap(renewal -> renewal.getRenewSessions().getShardLoadsList().stream())
                .map(ShardLoadReport::getShardsList)
                .flatMap(List::stream)
                .distinct()
                .sorted()
                .toList();
    }
}
