package io.viewstamp.simulator.failures;

import static io.viewstamp.simulator.failures.ScriptedClient.ELECTION;
import static io.viewstamp.simulator.failures.ScriptedClient.NAMESPACE;
import static io.viewstamp.simulator.failures.ScriptedClient.TTL_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.client.FencedException;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.LossReason;
import io.viewstamp.client.Session;
import io.viewstamp.client.SessionEndedException;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.statemachine.NamespaceOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionFailureTest extends ScriptedFailureTest {
    /** Queues a second worker, which fails the run if it is granted the election while {@code owner} leads. */
    private CompletableFuture<Leadership> queueSuccessor(Session session, Leadership owner) {
        CompletableFuture<Leadership> grant = session.campaignAsync(ELECTION, "successor");
        var _ = grant.thenRun(() -> {
            if (owner.isLeader()) {
                cluster.scheduler.reportFailure(new AssertionError("two workers lead at once"));
            }
        });
        cluster.runForMillis(500);
        assertThat(grant).isNotDone();
        return grant;
    }

    private CompletableFuture<Leadership> queueSuccessor(Leadership owner) {
        return queueSuccessor(new ScriptedClient(cluster, "successor").openSession(), owner);
    }

    /** A campaign is a logged command that needs the session, so the cluster confirms that it exists. */
    private void assertAlive(Session session) {
        assertThat(client.await(session.campaignAsync("probe-" + session.getId(), ""))
                        .isLeader())
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"kill", "power loss", "pause", "partition"})
    void outageLongerThanTheTtlEndsNoSessionAndOverlapsNoLeadership(String outage) {
        startCluster();
        Session ownerSession = client.openSession();
        Leadership owner = client.await(ownerSession.campaignAsync(ELECTION, "owner"));
        Session successorSession = new ScriptedClient(cluster, "successor").openSession();
        CompletableFuture<Leadership> successor = queueSuccessor(successorSession, owner);
        long outageMillis = 3 * TTL_MILLIS;

        for (String name : cluster.getNodeNames()) {
            switch (outage) {
                case "pause" -> cluster.getNode(name).pause(outageMillis);
                case "partition" ->
                    cluster.getNodeNames()
                            .forEach(other ->
                                    cluster.network.blockLink(name, other, outageMillis * Scheduler.MILLISECOND));
                default -> {
                    cluster.getNode(name).kill();
                    if (outage.equals("power loss")) {
                        cluster.getNode(name).disk.losePower();
                    }
                    cluster.scheduler.schedule(outageMillis * Scheduler.MILLISECOND, cluster.getNode(name)::start);
                }
            }
        }
        cluster.runForMillis(TTL_MILLIS);
        assertThat(owner.isLeader()).isFalse();
        cluster.runForMillis(outageMillis + 3 * TTL_MILLIS);

        assertThat(client.await(successor).getToken()).isGreaterThan(owner.getToken());
        assertAlive(ownerSession);
        assertAlive(successorSession);
    }

    @Test
    void isolatedOwnerReportsTheLossBeforeItsSuccessorIsGranted() {
        startCluster();
        Leadership owner = client.becomeLeader();
        List<Object> events = new ArrayList<>();
        owner.onLost(events::add);
        CompletableFuture<Leadership> successor =
                new ScriptedClient(cluster, "successor").openSession().campaignAsync(ELECTION, "successor");
        var _ = successor.thenRun(() -> events.add("grant"));

        client.disconnectFrom(cluster.getNodeNames(), 60_000);
        cluster.runForMillis(TTL_MILLIS);
        assertThat(events).startsWith(LossReason.DEADLINE_PASSED);
        cluster.runForMillis(TTL_MILLIS);

        assertThat(events).containsExactly(LossReason.DEADLINE_PASSED, "grant");
    }

    @Test
    void candidateWhoseSessionExpiredGetsAnErrorAfterTheLeaderResigns() {
        startCluster();
        Leadership owner = client.becomeLeader();
        ScriptedClient candidate = new ScriptedClient(cluster, "candidate");
        CompletableFuture<Leadership> grant = queueSuccessor(candidate.openSession(), owner);

        candidate.disconnectFrom(cluster.getNodeNames(), 3 * TTL_MILLIS);
        cluster.runForMillis(2 * TTL_MILLIS);
        client.await(owner.resignAsync());

        assertThat(client.await(client.namespace.getLeaderAsync(ELECTION))).isEmpty();
        assertThatThrownBy(() -> candidate.await(grant)).hasCauseInstanceOf(SessionEndedException.class);
    }

    @Test
    void ownerThatResumesAfterItsTtlIsFenced() {
        startCluster();
        Leadership owner = client.becomeLeader();
        CompletableFuture<Leadership> successor = queueSuccessor(owner);

        client.process.pause(2 * TTL_MILLIS * Scheduler.MILLISECOND);
        CompletableFuture<Long> write =
                client.namespace.withFence(owner.getFencingToken()).putAsync("load", "stale");

        assertThat(client.await(successor).getToken()).isGreaterThan(owner.getToken());
        assertThatThrownBy(() -> client.await(write)).hasCauseInstanceOf(FencedException.class);
        assertThat(client.getValue("load")).isNull();
    }

    @Test
    void stalledDiskOfThePrimaryCausesAFailoverAndEndsNoSession() {
        startCluster();
        Session session = client.openSession();
        long stallMillis = 10 * TTL_MILLIS;

        cluster.getNode(primary).stallDisk(stallMillis);
        List<CompletableFuture<Long>> writes = client.startCalls(100, 200, _ -> client.namespace.putAsync("key", "v"));

        assertThat(writes).allMatch(write -> write.state() == CompletableFuture.State.SUCCESS);
        assertThat(client.findPrimary()).isIn(backups);
        cluster.runForMillis(stallMillis);
        cluster.waitUntilHealthy(NAMESPACE);
        assertAlive(session);
    }

    @Test
    void deadOwnerExpiresAlthoughTheViewChangesEveryHalfTtl() {
        startCluster();
        ScriptedClient dead = new ScriptedClient(cluster, "dead");
        CompletableFuture<Leadership> successor = queueSuccessor(dead.becomeLeader());
        Session liveSession = client.openSession();
        long deathMillis = cluster.getNowMillis();
        CompletableFuture<Long> grantMillis = successor.thenApply(_ -> cluster.getNowMillis());

        dead.process.terminate(false);
        for (int view = 1; view <= 8; view++) {
            String next = cluster.getNodeNames().get((cluster.getNodeNames().indexOf(primary) + view) % 3);
            cluster.runForMillis(deathMillis + view * TTL_MILLIS / 2 - cluster.getNowMillis());
            cluster.run(next, Requests.transferPrimary(NAMESPACE, next));
        }

        assertThat(grantMillis).isCompleted();
        assertThat(grantMillis.join() - deathMillis).isLessThan(2 * TTL_MILLIS);
        assertAlive(liveSession);
    }

    /** The writes exceed the admission limit, so the renewals compete with rejected and retried requests. */
    @Test
    void reconnectOfAllClientsUnderOverloadEndsNoSession() {
        startCluster(createOptions(NamespaceOptions.DEFAULT, 1 << 20, 1 << 20, 64));
        List<ScriptedClient> workers = IntStream.range(0, 100)
                .mapToObj(index -> new ScriptedClient(cluster, "worker-" + index))
                .toList();
        List<Session> sessions =
                workers.stream().map(ScriptedClient::openSession).toList();

        for (int round = 0; round < 12; round++) {
            workers.forEach(worker -> worker.process.resetConnections(100));
            workers.forEach(worker -> worker.startCalls(5, 0, _ -> worker.namespace.putAsync(worker.host, "value")));
            cluster.runForMillis(TTL_MILLIS / 4);
        }
        cluster.runForMillis(TTL_MILLIS);

        sessions.forEach(this::assertAlive);
    }

    @Test
    void clientsThatReturnOneByOneAfterARestartKeepTheirSessions() {
        startCluster();
        List<ScriptedClient> workers = IntStream.range(0, 100)
                .mapToObj(index -> new ScriptedClient(cluster, "worker-" + index))
                .toList();
        List<Session> sessions =
                workers.stream().map(ScriptedClient::openSession).toList();

        cluster.getNodeNames().forEach(node -> cluster.getNode(node).reboot());
        for (int index = 0; index < workers.size(); index++) {
            workers.get(index).disconnectFrom(cluster.getNodeNames(), 2 * TTL_MILLIS + index * 100L);
        }
        cluster.runForMillis(8 * TTL_MILLIS);

        sessions.forEach(this::assertAlive);
    }
}
