package io.viewstamp.testkit.scenario;

import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.load.WindowStatistics;
import io.viewstamp.testkit.proxy.LinkFault;
import io.viewstamp.testkit.scenario.run.ClusterObserver;
import io.viewstamp.testkit.scenario.run.Scenario;
import io.viewstamp.testkit.scenario.run.ScenarioRun;
import io.viewstamp.testkit.scenario.run.ScenarioSize;
import io.viewstamp.testkit.status.Groups;
import io.viewstamp.testkit.workload.Workload;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A backup of a large, busy namespace loses its memory or its disk, and recovers under worsening conditions. */
final class RecoveryUnderLoad implements Scenario {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryUnderLoad.class);
    private static final String NAMESPACE = "large";
    private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(5);
    private static final Duration BASELINE_DURATION = Duration.ofSeconds(5);
    private static final Duration REFUSAL_DURATION = Duration.ofMillis(1500);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final StatusRequest LOCAL_STATE =
            ClusterObserver.LOCAL_STATE.toBuilder().setNamespace(NAMESPACE).build();

    /** The roles in the group at the start of one step. */
    private record Roles(LocalNode primary, LocalNode recovering, LocalNode otherBackup) {}

    private static long getDataBytes(ScenarioSize size) {
        return size.choose(50_000_000L, 4_000_000L);
    }

    /** 40 Mbit/s at full size. */
    private static long getLinkBytesPerSecond(ScenarioSize size) {
        return size.choose(5_000_000L, 1_250_000L);
    }

    @Override
    public Workload adjustWorkload(Workload workload, ScenarioSize size) {
        double opsPerSecond = size.choose(500, 50);
        return workload.withExtraNamespaces(
                new Workload.ExtraNamespace(NAMESPACE, 3, getDataBytes(size), opsPerSecond, opsPerSecond));
    }

    @Override
    public void configureCluster(ClusterOptions options, ScenarioSize size) {
        // The replica must converge by recovery, not by its replacement.
        options.setProxied(true).setReplacementTimeout(Duration.ofHours(1));
    }

    @Override
    public void arrangeGroups(ScenarioRun run) {
        run.cluster.getAdmin().setBalancerPaused(true);
    }

    @Override
    public void injectFaults(ScenarioRun run) throws InterruptedException {
        long baselineNanos = System.nanoTime();
        Thread.sleep(run.size.choose(BASELINE_DURATION, Duration.ofSeconds(1)));
        reportLatency(run, "baseline", baselineNanos, System.nanoTime());
        long storedBytes =
                Groups.getGroup(run.observer.waitUntilHealthy(), NAMESPACE).getStoredBytes();
        run.report.addField("namespace_stored_bytes", storedBytes);
        run.checks.check(
                storedBytes >= getDataBytes(run.size) * run.size.choose(0.9, 0.7),
                NAMESPACE + " has only stored_bytes=" + storedBytes);

        LocalNode node = chooseRoles(run).recovering();
        measureRecovery(run, "reboot", node, false);
        measureRecovery(run, "wipe", node, true);
        checkNoVoteAfterReboot(run);
        recoverOverSlowLink(run);
        recoverWithRestartedSource(run);
        recoverWithDeadSource(run);
    }

    private static Roles chooseRoles(ScenarioRun run) throws InterruptedException {
        NamespaceStatus group = Groups.getGroup(run.observer.waitUntilHealthy(), NAMESPACE);
        List<String> backups = run.shuffleCopy(Groups.listBackups(group));
        return new Roles(
                run.cluster.getNode(group.getPrimary()),
                run.cluster.getNode(backups.getFirst()),
                run.cluster.getNode(backups.getLast()));
    }

    private static void stopAndEraseState(LocalNode node, boolean wipeDisk) {
        node.kill();
        node.deleteRuntimeDirectory();
        if (wipeDisk) {
            node.getDisk().wipe();
        }
    }

    /** The limit counts from the launch of the process; its node starts to recover when it accepts connections. */
    private static void measureRecovery(ScenarioRun run, String step, LocalNode node, boolean wipeDisk)
            throws InterruptedException {
        LOG.info("{} of {}", step, node);
        stopAndEraseState(node, wipeDisk);
        long launchNanos = System.nanoTime();
        node.start();
        long listeningNanos = System.nanoTime();
        long normalNanos = waitUntilNormal(run, node);
        run.report.addDecimal(step + "_recovery_ms", (normalNanos - listeningNanos) / 1e6);
        run.reportLimitedTime(step + "_launch_to_normal_ms", (normalNanos - launchNanos) / 1e6, RECOVERY_LIMIT);
        reportLatency(run, step, listeningNanos, normalNanos);
        run.expectNoFailedOperation("during the recovery from a " + step, launchNanos, NAMESPACE::equals);
        run.observer.waitUntilHealthy();
        run.report.addDecimal(step + "_launch_to_all_loaded_ms", ScenarioRun.getMillisSince(launchNanos));
    }

    /** Its disk is intact, so nothing but the recovery protocol keeps the replica from forming a quorum. */
    private static void checkNoVoteAfterReboot(ScenarioRun run) throws InterruptedException {
        Roles roles = chooseRoles(run);
        LOG.info("reboot of {}, which then is the only backup in reach of {}", roles.recovering(), roles.primary());
        List<String> otherBackup = List.of(roles.otherBackup().getName());
        stopAndEraseState(roles.recovering(), false);
        run.cluster.getProxy().partition(otherBackup, List.of(roles.recovering().getName()));
        roles.recovering().start();
        waitForMemberStatus(run, roles.recovering(), "recovering");
        run.cluster.getProxy().partition(otherBackup, List.of(roles.primary().getName()));
        run.expectRefusal("with only its primary and a rebooted backup", NAMESPACE, REFUSAL_DURATION);
        checkStillRecovering(run, roles.recovering(), "with answers from one member only");
        run.cluster.getProxy().heal();
        waitUntilNormal(run, roles.recovering());
    }

    private static void recoverOverSlowLink(ScenarioRun run) throws InterruptedException {
        Roles roles = chooseRoles(run);
        long startNanos = startSlowRecovery(run, roles);
        long normalNanos = finishSlowRecovery(run, "slow_link", roles, startNanos);
        reportLatency(run, "slow_link", startNanos, normalNanos);
        run.expectNoFailedOperation("during the recovery over a slow link", startNanos, NAMESPACE::equals);
    }

    /** With three members, no majority has the state until the source returns. */
    private static void recoverWithRestartedSource(ScenarioRun run) throws InterruptedException {
        Roles roles = chooseRoles(run);
        long startNanos = startSlowRecovery(run, roles);
        LocalNode source = killSourceDuringTransfer(run, roles);
        run.expectRefusal("with only a backup and a wiped replica", NAMESPACE, REFUSAL_DURATION);
        checkStillRecovering(run, roles.recovering(), "while its source was down");
        source.start();
        finishSlowRecovery(run, "restarted_source", roles, startNanos);
    }

    /** With five members, another one takes over as the source. */
    private static void recoverWithDeadSource(ScenarioRun run) throws InterruptedException {
        run.observer.waitUntilHealthy();
        run.cluster.getAdmin().resizeNamespace(NAMESPACE, 5);
        Roles roles = chooseRoles(run);
        long startNanos = startSlowRecovery(run, roles);
        LocalNode source = killSourceDuringTransfer(run, roles);
        finishSlowRecovery(run, "dead_source", roles, startNanos);
        run.expectNoFailedOperation("during the recovery with a dead source", startNanos, NAMESPACE::equals);
        source.start();
        run.observer.waitUntilHealthy();
    }

    /** Returns the time at which the wiped node accepted connections. */
    private static long startSlowRecovery(ScenarioRun run, Roles roles) {
        LOG.info("wipe of {} behind slow links; the primary is {}", roles.recovering(), roles.primary());
        stopAndEraseState(roles.recovering(), true);
        run.cluster
                .getProxy()
                .setFaultBothWays(
                        run.listNodes(),
                        List.of(roles.recovering().getName()),
                        LinkFault.ofBandwidth(getLinkBytesPerSecond(run.size)));
        roles.recovering().start();
        return System.nanoTime();
    }

    private static LocalNode killSourceDuringTransfer(ScenarioRun run, Roles roles) throws InterruptedException {
        waitForMemberStatus(run, roles.recovering(), "recovering");
        Thread.sleep(Duration.ofMillis(1000 * getDataBytes(run.size) / getLinkBytesPerSecond(run.size) / 3));
        LocalNode source = run.cluster.findPrimary(NAMESPACE);
        LOG.info("kill of the source {}", source);
        source.kill();
        run.checks.checkTiming(
                getMemberStatus(run, roles.recovering()).equals("recovering"),
                "the transfer to " + roles.recovering() + " had finished before its source was killed");
        return source;
    }

    private static long finishSlowRecovery(ScenarioRun run, String step, Roles roles, long startNanos)
            throws InterruptedException {
        long normalNanos = waitUntilNormal(run, roles.recovering());
        run.report.addDecimal(step + "_recovery_ms", (normalNanos - startNanos) / 1e6);
        run.cluster.getProxy().heal();
        return normalNanos;
    }

    private static void checkStillRecovering(ScenarioRun run, LocalNode node, String situation) {
        String status = getMemberStatus(run, node);
        run.checks.check(status.equals("recovering"), node + " has status=" + status + " " + situation);
    }

    private static String getMemberStatus(ScenarioRun run, LocalNode node) {
        return getMemberStatus(run.observer.getAdmin(node.getName()).getStatus(LOCAL_STATE), node);
    }

    private static String getMemberStatus(ClusterStatus status, LocalNode node) {
        return status.getNamespacesCount() == 0 ? "" : Groups.getMemberStatus(status.getNamespaces(0), node.getName());
    }

    private static long waitUntilNormal(ScenarioRun run, LocalNode node) throws InterruptedException {
        waitForMemberStatus(run, node, "normal");
        return System.nanoTime();
    }

    private static void waitForMemberStatus(ScenarioRun run, LocalNode node, String expected)
            throws InterruptedException {
        run.observer.waitForStatus(
                "the replica on " + node + " to be " + expected, node.getName(), LOCAL_STATE, POLL_INTERVAL, status -> {
                    String actual = getMemberStatus(status, node);
                    return actual.equals(expected) ? List.of() : List.of("status=" + actual);
                });
    }

    private static void reportLatency(ScenarioRun run, String step, long startNanos, long endNanos) {
        run.evaluateAfterLoad(() -> {
            WindowStatistics window = run.load.measureWindow(startNanos, endNanos, NAMESPACE::equals);
            run.report
                    .addDecimal(
                            step + "_group_p99_ms", window.getReadsAndWrites().getPercentileMillis(99))
                    .addField(
                            step + "_group_writes_per_s",
                            Math.round((window.getWrites().getCount()
                                            - window.getWrites().getFailedCount())
                                    * 1e9
                                    / (endNanos - startNanos)));
        });
    }
}
