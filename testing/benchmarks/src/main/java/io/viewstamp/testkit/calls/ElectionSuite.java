package io.viewstamp.testkit.calls;

import static io.viewstamp.testkit.calls.Responses.awaitResponse;
import static io.viewstamp.testkit.calls.Responses.callConcurrently;
import static io.viewstamp.testkit.calls.Responses.checkEqual;
import static io.viewstamp.testkit.calls.SessionSuite.TTL;
import static io.viewstamp.testkit.calls.SessionSuite.getLeaseId;
import static io.viewstamp.testkit.calls.SessionSuite.grantLease;

import com.google.protobuf.ByteString;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.Session;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.GetLeaderRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.testkit.cluster.Polling;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Elections with many candidates. */
final class ElectionSuite {
    private static final int HANDOFF_COUNT = 200;

    private ElectionSuite() {}

    static void runSuite(SuiteRun run) {
        int candidateCount = run.scaleSize(1000);
        int handoffCount = Math.min(HANDOFF_COUNT, candidateCount - 1);
        timeJavaElection(run, candidateCount, handoffCount);
        timeEtcdElection(run, candidateCount, handoffCount);
    }

    private static void timeJavaElection(SuiteRun run, int candidateCount, int handoffCount) {
        List<Session> sessions = callConcurrently(candidateCount, _ -> run.namespace.openSessionAsync(TTL));
        List<CompletableFuture<Leadership>> campaigns = new ArrayList<>();
        Request getLeader = Request.newBuilder()
                .setGetLeader(GetLeaderRequest.newBuilder().setElection("java"))
                .build();
        run.timeOnce("queue candidates", "java", candidateCount, () -> {
            sessions.forEach(session -> campaigns.add(session.campaignAsync("java", "candidate")));
            Polling.waitUntil(
                    "all candidates to wait",
                    SuiteRun.TIMEOUT,
                    () -> awaitResponse(run.namespace.getRaw().call(getLeader))
                                    .getLeader()
                                    .getWaitingCandidateCount()
                            == candidateCount - 1);
        });
        run.timeCall(
                "election handoff",
                "java",
                candidateCount,
                handoffCount,
                index -> {
                    awaitResponse(campaigns.get(index)).resign();
                    return awaitResponse(campaigns.get(index + 1));
                },
                (successor, index) -> {
                    checkEqual(
                            "whether the token grew",
                            true,
                            successor.getToken()
                                    > awaitResponse(campaigns.get(index)).getToken());
                    checkGrantCount(campaigns, index + 2L);
                });
    }

    private static void timeEtcdElection(SuiteRun run, int candidateCount, int handoffCount) {
        ByteString name = ByteString.copyFromUtf8("etcd");
        callConcurrently(candidateCount, index -> grantLease(run, index));
        List<CompletableFuture<Etcd.CampaignResponse>> campaigns = new ArrayList<>();
        run.timeOnce("queue candidates", "etcd", candidateCount, () -> {
            IntStream.range(0, candidateCount)
                    .forEach(index -> campaigns.add(run.etcd.callAsync(
                            EtcdMethods.CAMPAIGN,
                            Etcd.CampaignRequest.newBuilder()
                                    .setName(name)
                                    .setLease(getLeaseId(index))
                                    .build())));
            Polling.waitUntil(
                    "all candidates to wait",
                    SuiteRun.TIMEOUT,
                    () -> run.namespace.getInfo().getKeyCount() == candidateCount);
            // This read follows those with which the candidates find their predecessors.
            run.etcd.call(
                    EtcdMethods.LEADER,
                    Etcd.LeaderRequest.newBuilder().setName(name).build());
        });
        run.timeCall(
                "election handoff",
                "etcd",
                candidateCount,
                handoffCount,
                index -> {
                    run.etcd.call(
                            EtcdMethods.RESIGN,
                            Etcd.ResignRequest.newBuilder()
                                    .setLeader(
                                            awaitResponse(campaigns.get(index)).getLeader())
                                    .build());
                    return awaitResponse(campaigns.get(index + 1));
                },
                (successor, index) -> {
                    checkEqual(
                            "the leader's lease",
                            getLeaseId(index + 1),
                            successor.getLeader().getLease());
                    checkGrantCount(campaigns, index + 2L);
                });
    }

    private static void checkGrantCount(List<? extends CompletableFuture<?>> campaigns, long expectedCount) {
        checkEqual(
                "the count of grants",
                expectedCount,
                campaigns.stream().filter(CompletableFuture::isDone).count());
    }
}
