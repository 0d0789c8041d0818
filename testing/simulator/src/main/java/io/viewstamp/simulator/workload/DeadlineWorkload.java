package io.viewstamp.simulator.workload;

import static io.viewstamp.simulator.runtime.Randomness.drawElement;
import static io.viewstamp.simulator.runtime.Randomness.drawElements;
import static io.viewstamp.simulator.runtime.Randomness.drawMillisAsNanos;
import static io.viewstamp.simulator.runtime.Randomness.drawPercent;

import io.viewstamp.client.Session;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.MoveNamespaceRequest;
import io.viewstamp.simulator.cluster.Cluster;
import io.viewstamp.simulator.cluster.FaultInjector;
import io.viewstamp.simulator.cluster.FaultInjector.Fault;
import io.viewstamp.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A client falls silent right after the opening of its session, or after a renewal that a minority has missed. The group then
 * changes its primary or its members. The session must last until the client's deadline. Random faults rarely align so closely.
 */
public final class DeadlineWorkload {
    private static final int ROUND_COUNT = 6;
    private static final Duration TIMEOUT = Duration.ofSeconds(40);
    private static final long POLL_INTERVAL_NANOS = 200 * Scheduler.MILLISECOND;

    /** The links to that minority are blocked from half this time before the renewal is due. */
    private static final long BLOCK_NANOS = 300 * Scheduler.MILLISECOND;

    private enum Change {
        PRIMARY_FAILURE,
        /** The backups that have recorded the renewal restart first. */
        BACKUP_RESTART,
        /** A group of five shrinks to its primary and the two backups that have missed the renewal. That primary then fails. */
        RECONFIGURATION
    }

    private final Cluster cluster;
    private final Scheduler scheduler;
    private final FaultInjector faults;
    private final SplittableRandom random;
    private final long groupId;
    private final ClientProcess operator;
    private final ProbeClient observer;

    /** {@code groupId} is the group of {@link Workload#FINAL_NAMESPACE}. */
    public DeadlineWorkload(Cluster cluster, FaultInjector faults, long groupId, SplittableRandom random) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.faults = faults;
        this.groupId = groupId;
        this.random = random;
        operator = new ClientProcess(cluster, "operator", TIMEOUT, random.split());
        observer = new ProbeClient(cluster, "observer", Workload.FINAL_NAMESPACE, random.split());
    }

    public void runRounds() {
        for (int round = 0; round < ROUND_COUNT; round++) {
            Change change = drawElement(random, List.of(Change.values()));
            if (change == Change.RECONFIGURATION && cluster.getNodeNames().size() >= 5) {
                waitUntilRecovered();
                moveGroup(drawElements(random, cluster.getNodeNames(), 5));
            }
            waitUntilRecovered();
            runRound(change);
        }
    }

    private void waitUntilRecovered() {
        scheduler.runUntil(
                () -> cluster.getMonitor().listUnrecoveredMembers(groupId).isEmpty(), TIMEOUT.toNanos());
    }

    private void runRound(Change change) {
        ClientProcess owner = new ClientProcess(cluster, "owner", TIMEOUT, random.split());
        Duration ttl = Duration.ofMillis(random.nextInt(3000, 9000));
        CompletableFuture<Session> opened = new CompletableFuture<>();
        owner.retryCall(
                () -> owner.client.getNamespace(Workload.FINAL_NAMESPACE).openSessionAsync(ttl), opened::complete);
        if (!scheduler.runUntil(opened::isDone, TIMEOUT.toNanos())) {
            throw new AssertionError("no session was opened in " + Workload.FINAL_NAMESPACE + " within " + TIMEOUT);
        }
        Session session = opened.join();
        List<String> primaries = cluster.getMonitor().listServingNodes(groupId);
        List<String> backups = new ArrayList<>(
                cluster.getMonitor().getLatestConfiguration(groupId).members());
        backups.removeAll(primaries);
        List<String> laggingBackups = drawElements(random, backups, backups.size() / 2);
        backups.removeAll(laggingBackups);
        if (drawPercent(random, 75)) {
            waitForRenewal(session, ttl);
            scheduler.runFor(ttl.toNanos() / 3 - BLOCK_NANOS / 2);
            for (String primary : primaries) {
                laggingBackups.forEach(backup -> cluster.getNetwork().blockLink(primary, backup, BLOCK_NANOS));
            }
            waitForRenewal(session, ttl);
            laggingBackups.forEach(faults::resetConnections);
        }
        long deadlineNanos = scheduler.getNowNanos() + session.getDeadlineNanos() - owner.getNanoTime();
        owner.process.terminate(false);

        scheduler.printTrace("DEADLINE " + change + " with laggingBackups=" + laggingBackups);
        switch (change) {
            case PRIMARY_FAILURE -> restartNodes(primaries);
            case BACKUP_RESTART -> {
                restartNodes(backups);
                scheduler.runFor(drawMillisAsNanos(random, 10, 1500));
                restartNodes(primaries);
            }
            case RECONFIGURATION -> {
                if (laggingBackups.size() == 2) {
                    moveGroup(Stream.concat(primaries.stream(), laggingBackups.stream())
                            .toList());
                    scheduler.incrementCounter("check.deadline_across_epochs");
                }
                restartNodes(primaries);
            }
        }
        checkSessionLasts(session.getId(), deadlineNanos, change);
    }

    private void waitForRenewal(Session session, Duration ttl) {
        long deadlineNanos = session.getDeadlineNanos();
        scheduler.runUntil(() -> session.getDeadlineNanos() != deadlineNanos, ttl.toNanos());
    }

    private void restartNodes(List<String> nodes) {
        nodes.forEach(node -> faults.injectFault(Fault.KILL, node, drawMillisAsNanos(random, 20, 1000)));
    }

    /** The move fails if it names a drained node. */
    private void moveGroup(List<String> members) {
        CompletableFuture<?> moved = operator.client
                .getAdmin()
                .callAsync(AdminRequest.newBuilder()
                        .setMoveNamespace(MoveNamespaceRequest.newBuilder()
                                .setNamespace(Workload.FINAL_NAMESPACE)
                                .addAllNodes(members))
                        .build());
        operator.ignoreOutcome(moved);
        scheduler.runUntil(moved::isDone, TIMEOUT.toNanos());
    }

    private void checkSessionLasts(long sessionId, long deadlineNanos, Change change) {
        scheduler.incrementCounter("check.deadline");
        while (scheduler.getNowNanos() < deadlineNanos) {
            if (!observer.hasSession(sessionId) && scheduler.getNowNanos() < deadlineNanos) {
                throw new AssertionError("session_id=" + sessionId + " ended "
                        + Duration.ofNanos(deadlineNanos - scheduler.getNowNanos())
                        + " before its client's deadline, after change=" + change);
            }
            scheduler.runFor(POLL_INTERVAL_NANOS);
        }
    }
}
