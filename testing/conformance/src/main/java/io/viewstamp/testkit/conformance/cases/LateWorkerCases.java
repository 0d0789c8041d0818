package io.viewstamp.testkit.conformance.cases;

import static io.viewstamp.protocol.ShardResignReason.SHARD_RESIGN_REASON_ACQUIRE_FAILED;
import static io.viewstamp.protocol.ShardResignReason.SHARD_RESIGN_REASON_DEADLINE_PASSED;
import static io.viewstamp.testkit.conformance.fixture.Checks.checkEqual;
import static io.viewstamp.testkit.conformance.fixture.Checks.checkTrue;
import static io.viewstamp.testkit.conformance.fixture.Checks.sleepFor;
import static io.viewstamp.testkit.conformance.fixture.RemoteWorker.SHARD_COUNT;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.ShardResignReason;
import io.viewstamp.testkit.conformance.fixture.CaseContext;
import io.viewstamp.testkit.conformance.fixture.RecordingClient;
import io.viewstamp.testkit.conformance.fixture.RemoteWorker;
import io.viewstamp.testkit.conformance.fixture.Resignations;
import io.viewstamp.testkit.conformance.proxy.Interceptor;
import io.viewstamp.testkit.conformance.proxy.ProxiedConnection;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A worker's renewals reach the group, but their responses come after its deadline. */
final class LateWorkerCases {
    private static final Duration TTL = DeadlineCases.TTL;

    /** An acknowledgement after this time is never timely, however long the client stalls. */
    private static final Duration LATE_DELAY = TTL.multipliedBy(2).dividedBy(3);

    private LateWorkerCases() {}

    /** Delays the responses to renewals, and records the commands that resign grants. */
    private static final class LateRenewals implements Interceptor {
        private final Map<Long, Command> resignationsByNumber = new ConcurrentHashMap<>();
        private volatile boolean isLate = true;

        @Override
        public void onRequest(ProxiedConnection connection, Request request) {
            Command command = request.getWrite().getCommand();
            if (!Resignations.listTokens(command).isEmpty()) {
                resignationsByNumber.put(request.getWrite().getRequestNumber(), command);
            }
            connection.sendToNode(request);
        }

        @Override
        public void onResponse(ProxiedConnection connection, Request request, Response response) {
            if (isLate && response.hasRenewSessions()) {
                connection.sendToClientAfter(LATE_DELAY, response);
            } else {
                connection.sendToClient(response);
            }
        }

        /** Returns the reasons of each command that resigns one of {@code tokens}. */
        List<List<ShardResignReason>> listReasons(Map<Integer, Long> tokens) {
            return resignationsByNumber.values().stream()
                    .filter(command -> !Collections.disjoint(Resignations.listTokens(command), tokens.values()))
                    .map(Resignations::listReasons)
                    .toList();
        }

        void checkNoFailedAcquisition() {
            checkTrue(
                    resignationsByNumber.values().stream()
                            .flatMap(command -> Resignations.listReasons(command).stream())
                            .noneMatch(SHARD_RESIGN_REASON_ACQUIRE_FAILED::equals),
                    "the worker has reported late renewals as ACQUIRE_FAILED");
        }
    }

    /** The renewals are timely again before the worker gives its shards up. */
    static void checkPassedDeadline(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        RemoteWorker worker = new RemoteWorker(client, client.openSession(TTL));
        worker.awaitShardCount(SHARD_COUNT);
        Map<Integer, Long> oldTokens = worker.sampleOwnedShards();
        LateRenewals renewals = new LateRenewals();

        client.getProxy().setInterceptor(renewals);
        worker.awaitShardCount(0);
        sleepFor(TTL.dividedBy(2));
        checkEqual("the resignations before a timely renewal", renewals.listReasons(oldTokens), List.of());
        renewals.isLate = false;
        worker.awaitShardCount(SHARD_COUNT);

        checkEqual(
                "the resignations of the lost grants",
                renewals.listReasons(oldTokens),
                List.of(Collections.nCopies(SHARD_COUNT, SHARD_RESIGN_REASON_DEADLINE_PASSED)));
        worker.sampleOwnedShards()
                .forEach((shard, token) -> checkTrue(
                        token > oldTokens.getOrDefault(shard, 0L),
                        "shard=" + shard + " is owned again with its lost token"));
        renewals.checkNoFailedAcquisition();
    }

    /** The renewals stay late, so another worker must get all shards. The first gets its share back afterwards. */
    static void checkLastingLateness(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        RemoteWorker worker = new RemoteWorker(client, client.openSession(TTL));
        worker.awaitShardCount(SHARD_COUNT);
        LateRenewals renewals = new LateRenewals();
        client.getProxy().setInterceptor(renewals);
        worker.awaitShardCount(0);

        RecordingClient other = context.connect();
        new RemoteWorker(other, other.openSession()).awaitShardCount(SHARD_COUNT);
        renewals.isLate = false;

        worker.awaitShardCount(SHARD_COUNT / 2);
        renewals.checkNoFailedAcquisition();
    }
}
