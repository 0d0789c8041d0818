package io.viewstamp.simulator.failures;

import static io.viewstamp.simulator.failures.ScriptedClient.ELECTION;
import static io.viewstamp.simulator.failures.ScriptedClient.NAMESPACE;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Leadership;
import io.viewstamp.client.Session;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.server.budget.ResourceLimits;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.control.ScriptedCluster;
import io.viewstamp.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker falls silent, and a node fails before its session has expired. */
class SilentWorkerTest extends ScriptedFailureTest {
    private static final long TTL_MILLIS = 2_000;
    private static final long MAX_DELAY_MILLIS = 500;

    /** A client connects to a second member within this time, and learns of new views from it. */
    private static final long CONNECTION_DELAY_MILLIS = 22_000;

    static final List<String> FAULTS =
            List.of("kill", "restart", "short pause", "long pause", "isolation", "partition", "disk stall");

    /** An owner, and the time of its successor's grant. That future fails if the owner still leads then. */
    private record Succession(ScriptedClient ownerClient, Leadership owner, CompletableFuture<Long> grantMillis) {}

    private final List<ScriptedClient> liveWorkers = new ArrayList<>();
    private final List<Object> liveWorkerLosses = new ArrayList<>();

    static Stream<Arguments> listFaults() {
        return FAULTS.stream()
                .flatMap(fault -> Stream.of(
                        Arguments.of(3, false, fault, 0),
                        Arguments.of(3, false, fault, 900),
                        Arguments.of(3, false, fault, 1_950),
                        Arguments.of(3, true, fault, 1_500),
                        Arguments.of(5, false, fault, 1_200)));
    }

    /** Starts the nodes, and workers whose renewals are spread over the renewal interval. */
    private void startLiveWorkers(int memberCount, boolean spreadsClients) {
        cluster = ScriptedCluster.startInitialized(
                memberCount,
                seed,
                spreadsClients ? NodeOptions.DEFAULT.withSpreadConnectionCount(1) : NodeOptions.DEFAULT);
        if (memberCount > 3) {
            cluster.waitUntilHealthy(NAMESPACE);
            cluster.run("n1", Requests.move(NAMESPACE, cluster.getNodeNames().toArray(String[]::new)));
            cluster.waitUntil(
                    "the group has all nodes",
                    () -> cluster.getStatus("n1", NAMESPACE).getMembersCount() == memberCount);
        }
        cluster.runForMillis(10_000);
        connectClient();
        for (int index = 0; index < 10; index++) {
            ScriptedClient worker = new ScriptedClient(cluster, "live-" + index);
            liveWorkers.add(worker);
            worker.await(openSession(worker).campaignAsync(worker.host, "")).onLost(liveWorkerLosses::add);
            cluster.runForMillis(TTL_MILLIS / 30);
        }
    }

    private static Session openSession(ScriptedClient worker) {
        return worker.await(worker.namespace.openSessionAsync(Duration.ofMillis(TTL_MILLIS)));
    }

    private void injectFault(String fault, String node) {
        switch (fault) {
            case "kill" -> cluster.getNode(node).kill();
            case "restart" -> {
                cluster.getNode(node).kill();
                cluster.scheduler.schedule(500 * Scheduler.MILLISECOND, cluster.getNode(node)::start);
            }
            case "short pause" -> cluster.getNode(node).pause(800);
            case "long pause" -> cluster.getNode(node).pause(5_000);
            case "isolation" -> {
                cluster.partition(node);
                client.disconnectFrom(List.of(node), 60_000);
                liveWorkers.forEach(worker -> worker.disconnectFrom(List.of(node), 60_000));
            }
            case "partition" -> cluster.partition(node);
            case "disk stall" -> cluster.getNode(node).stallDisk(10_000);
            default -> throw new IllegalArgumentException("fault=" + fault);
        }
    }

    @ParameterizedTest
    @MethodSource("listFaults")
    void successorIsGrantedWithinTheTtlAndHalfASecond(
            int memberCount, boolean spreadsClients, String fault, long faultDelayMillis) {
        startLiveWorkers(memberCount, spreadsClients);
        Succession succession = startSuccession();
        long silenceMillis = silenceAfterRenewal(succession);

        cluster.runForMillis(faultDelayMillis);
        injectFault(fault, primary);

        assertGrantedInTime(succession, silenceMillis);
    }

    /** The successor renews too rarely to learn of the view from a late renewal. */
    @ParameterizedTest
    @ValueSource(strings = {"long pause", "isolation", "partition"})
    void successorThatHasJustStartedIsGrantedInTime(String fault) {
        startLiveWorkers(3, false);
        ScriptedClient successor = new ScriptedClient(cluster, "successor");
        liveWorkers.add(successor);
        Succession succession = startSuccession(successor, Duration.ofSeconds(30));
        long silenceMillis = silenceAfterRenewal(succession);

        cluster.runForMillis(1_900);
        injectFault(fault, primary);

        assertGrantedInTime(succession, silenceMillis);
    }

    @Test
    void lateEventLoopBeforeAKillDoesNotRestartTheTtl() {
        startLiveWorkers(3, false);
        Succession succession = startSuccession();
        long silenceMillis = silenceAfterRenewal(succession);

        cluster.runForMillis(900);
        cluster.getNode(primary).pause(120);
        cluster.runForMillis(200);
        injectFault("kill", primary);

        assertGrantedInTime(succession, silenceMillis);
    }

    /** One of the two backups becomes the primary, and needs the other's record. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void renewalThatOneBackupMissedIsNotShortened(int backupIndex) {
        startLiveWorkers(3, false);
        Succession succession = startSuccession();
        waitForRenewal(succession.owner());
        cluster.runForMillis(TTL_MILLIS / 3 - 50);
        cluster.network.blockLink(primary, backups.get(backupIndex), 60 * Scheduler.SECOND);
        long silenceMillis = silenceAfterRenewal(succession);

        injectFault("kill", primary);

        assertGrantedInTime(succession, silenceMillis);
    }

    /** With {@code missesLastRenewal}, only the unloaded backup knows of that renewal. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unloadedBackupDoesNotRestartTheTtl(boolean missesLastRenewal) {
        startLiveWorkers(3, false);
        IntStream.range(0, 20).forEach(index -> client.put("key" + index, "x".repeat(100_000)));
        cluster.restartWithLimits(new ResourceLimits(1 << 20, 1 << 24, 1 << 24, 1000), List.of(backups.getLast()));
        Succession succession = startSuccession();
        assertThat(cluster.getStatus(primary, NAMESPACE).getMembersList())
                .anyMatch(member -> member.getStatus().equals("unloaded"));
        if (missesLastRenewal) {
            waitForRenewal(succession.owner());
            cluster.runForMillis(TTL_MILLIS / 3 - 50);
            cluster.network.blockLink(primary, backups.getFirst(), 60 * Scheduler.SECOND);
        }
        long silenceMillis = silenceAfterRenewal(succession);

        cluster.runForMillis(missesLastRenewal ? 0 : 1_500);
        injectFault("kill", primary);

        assertGrantedInTime(succession, silenceMillis);
    }

    private Succession startSuccession() {
        Succession succession = startSuccession(client, Duration.ofMillis(TTL_MILLIS));
        cluster.runForMillis(CONNECTION_DELAY_MILLIS);
        return succession;
    }

    private Succession startSuccession(ScriptedClient successor, Duration successorTtl) {
        ScriptedClient silent = new ScriptedClient(cluster, "silent");
        Leadership owner = silent.await(openSession(silent).campaignAsync(ELECTION, "silent"));
        CompletableFuture<Long> grantMillis = successor
                .await(successor.namespace.openSessionAsync(successorTtl))
                .campaignAsync(ELECTION, "successor")
                .thenApply(_ -> {
                    assertThat(owner.isLeader()).isFalse();
                    return cluster.getNowMillis();
                });
        return new Succession(silent, owner, grantMillis);
    }

    private void waitForRenewal(Leadership owner) {
        long deadlineNanos = owner.getDeadlineNanos();
        cluster.scheduler.runUntil(() -> owner.getDeadlineNanos() != deadlineNanos, Scheduler.SECOND);
    }

    /** Returns the time at which the owner fell silent. The worst case is an owner that has just renewed. */
    private long silenceAfterRenewal(Succession succession) {
        waitForRenewal(succession.owner());
        succession.ownerClient().disconnectFrom(cluster.getNodeNames(), 60_000);
        return cluster.getNowMillis();
    }

    private void assertGrantedInTime(Succession succession, long silenceMillis) {
        long delayMillis = client.await(succession.grantMillis()) - silenceMillis - TTL_MILLIS;
        assertThat(delayMillis).isLessThan(MAX_DELAY_MILLIS);
        cluster.runForMillis(4 * TTL_MILLIS);
        assertThat(liveWorkerLosses).isEmpty();
    }

    @ParameterizedTest
    @FieldSource("FAULTS")
    void faultOfABackupCostsNoLiveWorkerItsGrant(String fault) {
        startLiveWorkers(3, true);
        cluster.runForMillis(CONNECTION_DELAY_MILLIS);
        injectFault(fault, backups.getFirst());
        cluster.runForMillis(4 * TTL_MILLIS);
        assertThat(liveWorkerLosses).isEmpty();
    }
}
