package io.viewstamp.simulator.workload;

import io.viewstamp.client.LockWait;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.AdminResponse;
import io.viewstamp.protocol.BackupSource;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.LockWaitInfo;
import io.viewstamp.protocol.LockWaitStatement;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.replication.Configuration;
import io.viewstamp.simulator.cluster.Cluster;
import io.viewstamp.simulator.cluster.FaultInjector;
import io.viewstamp.simulator.runtime.Randomness;
import io.viewstamp.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Replaces one namespace repeatedly, by deletion, restore and forced recovery, while clients contend for a lock in it. The
 * operator states a true wait with the command, later, or only after a further replacement. No two holders may overlap.
 */
public final class ReplacementWorkload {
    private static final String NAMESPACE = "replaced";
    private static final long STEP_TIMEOUT_NANOS = 150 * Scheduler.SECOND;
    private static final LockWaitStatement STATEMENT =
            new LockWait(Duration.ofMillis(LockContender.MAX_TTL_MILLIS), true).toStatement();

    private final Cluster cluster;
    private final FaultInjector faults;
    private final SplittableRandom random;
    private final Scheduler scheduler;
    private final ClientProcess operator;
    private final Namespace namespace;
    private final List<BackupSource> backups = new ArrayList<>();
    private long heldUntilNanos;
    private int acquisitionCount;

    public ReplacementWorkload(Cluster cluster, FaultInjector faults, SplittableRandom random) {
        this.cluster = cluster;
        this.faults = faults;
        this.random = random;
        scheduler = cluster.getScheduler();
        operator = new ClientProcess(cluster, "operator", Workload.ADMIN_TIMEOUT, random.split());
        namespace = operator.client.getNamespace(NAMESPACE);
    }

    public void run() {
        createNamespace(false);
        for (int index = 0; index < 2; index++) {
            ClientProcess process =
                    new ClientProcess(cluster, "contender" + index, Duration.ofSeconds(2), random.split());
            new LockContender(process, NAMESPACE, this::recordAcquisition).scheduleAttempt();
        }
        for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
            takeBackup();
            if (Randomness.drawPercent(random, 70)) {
                awaitAcquisition();
            }
            scheduler.runFor(Randomness.drawMillisAsNanos(random, 1, 3000));
            replaceNamespace();
        }
        awaitAcquisition();
    }

    private void recordAcquisition(long deadlineNanos) {
        if (scheduler.getNowNanos() < heldUntilNanos) {
            throw new AssertionError("a lock in " + NAMESPACE + " has a second holder for "
                    + (heldUntilNanos - scheduler.getNowNanos()) / Scheduler.MILLISECOND + " ms");
        }
        heldUntilNanos = deadlineNanos;
        acquisitionCount++;
    }

    private void takeBackup() {
        NamespaceInfo info = readInfo();
        AdminRequest status = AdminRequest.newBuilder()
                .setStatus(StatusRequest.getDefaultInstance())
                .build();
        backups.add(BackupSource.newBuilder()
                .setClusterId(
                        awaitSuccess("status", () -> operator.client.getAdmin().callAsync(status))
                                .getStatus()
                                .getClusterId())
                .setNamespace(NAMESPACE)
                .setGroupId(info.getGroupId())
                .setLongestTtlMillis(info.getLongestTtlMillis())
                .build());
    }

    private void awaitAcquisition() {
        awaitSuccess(
                "set-lock-wait",
                () -> requestInfo().thenCompose(info -> {
                    LockWaitInfo wait = info.getLockWait();
                    if (wait.getState() != LockWaitInfo.State.UNSTATED) {
                        return CompletableFuture.completedFuture(null);
                    }
                    Command.Builder command = Command.newBuilder();
                    command.getSetLockWaitBuilder()
                            .setStatement(STATEMENT)
                            .setGroupId(wait.getGroupId())
                            .setVersion(wait.getVersion());
                    return namespace.getRaw().execute(command.build());
                }));
        int initialCount = acquisitionCount;
        if (!scheduler.runUntil(() -> acquisitionCount > initialCount, STEP_TIMEOUT_NANOS)) {
            throw new AssertionError("no lock was granted in " + NAMESPACE + ": " + readInfo());
        }
        scheduler.incrementCounter("check.lock_across_replacement");
    }

    private void replaceNamespace() {
        boolean isLost = random.nextBoolean() && tryLoseGroup();
        if (isLost && Randomness.drawPercent(random, 70)) {
            AdminRequest.Builder recovery = drawStatement();
            recovery.getForceRecoveryBuilder().setNamespace(NAMESPACE);
            recovery.getRecoveryChoiceBuilder().setKeepUncommitted(true).setAllowStaleSurvivor(true);
            runCommand(recovery);
            return;
        }
        // Faults of the network and of processes would make a loss indistinguishable from an outage.
        if (!isLost && random.nextBoolean()) {
            faults.start(false);
            scheduler.schedule(Randomness.drawMillisAsNanos(random, 100, 5000), faults::stop);
        }
        AdminRequest.Builder deletion = drawStatement();
        deletion.getDeleteNamespaceBuilder().setNamespace(NAMESPACE);
        runCommand(deletion);
        if (random.nextBoolean()) {
            createNamespace(false);
            return;
        }
        AdminRequest.Builder finish = drawStatement();
        finish.getFinishRestoreBuilder()
                .setNamespace(NAMESPACE)
                .setGroupId(createNamespace(true))
                .setSource(Randomness.drawElement(random, backups));
        runCommand(finish);
    }

    /** Returns false if a reconfiguration has saved the group. Recovers the catalog if it is lost too. */
    private boolean tryLoseGroup() {
        long groupId = readInfo().getGroupId();
        scheduler.runFor(faults.stop());
        if (!scheduler.runUntil(
                () -> cluster.getMonitor().listUnrecoveredMembers(groupId).isEmpty(), STEP_TIMEOUT_NANOS)) {
            throw new AssertionError(
                    NAMESPACE + " has not recovered" + cluster.getMonitor().describeReplicas());
        }
        Configuration configuration = cluster.getMonitor().getLatestConfiguration(groupId);
        faults.wipeNodes(Randomness.drawElements(random, configuration.members(), configuration.getQuorumSize()));
        scheduler.runFor(5 * Scheduler.SECOND);
        AdminRequest.Builder recovery = AdminRequest.newBuilder();
        recovery.getForceRecoveryBuilder().setNamespace("_catalog");
        // A catalog that serves refuses this.
        runCommand(recovery, FailureCode.FAILED_PRECONDITION);
        return cluster.getMonitor().listServingNodes(groupId).isEmpty();
    }

    private AdminRequest.Builder drawStatement() {
        return random.nextBoolean() ? AdminRequest.newBuilder().setLockWait(STATEMENT) : AdminRequest.newBuilder();
    }

    private long createNamespace(boolean isRestore) {
        AdminRequest.Builder request = AdminRequest.newBuilder();
        request.getCreateNamespaceBuilder().setNamespace(NAMESPACE).setRestore(isRestore);
        return runCommand(request).getRoute().getGroupId();
    }

    /** Repeats {@code request} under one token until it succeeds, or fails with one of {@code acceptedCodes}. */
    private AdminResponse runCommand(AdminRequest.Builder request, FailureCode... acceptedCodes) {
        AdminRequest message = request.setRequestToken(random.nextLong() | 1).build();
        scheduler.incrementCounter("replacement." + message.getBodyCase());
        return awaitSuccess(
                message.toString().replaceAll("\\s+", " "),
                () -> operator.client
                        .getAdmin()
                        .callAsync(message)
                        .exceptionallyCompose(error -> error instanceof ViewstampException failure
                                        && List.of(acceptedCodes).contains(failure.getCode())
                                ? CompletableFuture.completedFuture(AdminResponse.getDefaultInstance())
                                : CompletableFuture.failedFuture(error)));
    }

    private NamespaceInfo readInfo() {
        return awaitSuccess("get_namespace_info", this::requestInfo);
    }

    private CompletableFuture<NamespaceInfo> requestInfo() {
        return namespace
                .getRaw()
                .call(Request.newBuilder()
                        .setGetNamespaceInfo(Empty.getDefaultInstance())
                        .build())
                .thenApply(response -> response.getGetNamespaceInfo());
    }

    private <T> T awaitSuccess(String description, Supplier<CompletableFuture<T>> call) {
        scheduler.printTrace("OPERATOR " + description);
        CompletableFuture<T> result = new CompletableFuture<>();
        List<Throwable> errors = new ArrayList<>();
        operator.retryCall(() -> call.get().whenComplete((_, error) -> errors.add(error)), result::complete);
        if (!scheduler.runUntil(result::isDone, STEP_TIMEOUT_NANOS)) {
            throw new AssertionError(description + " did not succeed: " + errors.getLast()
                    + cluster.getMonitor().describeReplicas());
        }
        return result.join();
    }
}
