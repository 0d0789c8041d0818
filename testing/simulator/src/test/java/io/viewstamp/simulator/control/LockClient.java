package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.BackupSource;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FinishRestoreRequest;
import io.viewstamp.protocol.LockWaitInfo;
import io.viewstamp.protocol.LockWaitStatement;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import java.util.concurrent.TimeUnit;

/** Takes locks in a {@link ScriptedCluster}, and runs the operator's commands that concern them. */
final class LockClient {
    /** Longer than any wait that an earlier release inferred for a lock that it did not know. */
    static final long TTL_MILLIS = 400_000;

    private final ScriptedCluster cluster;
    private long nextLeaseId = 0xabc0;

    LockClient(ScriptedCluster cluster) {
        this.cluster = cluster;
    }

    static LockWaitStatement.Builder createStatement(long waitMillis) {
        return LockWaitStatement.newBuilder().setWaitMillis(waitMillis);
    }

    /** Grants a lease and writes a key of no known recipe with a plain put. Returns the first failure or the put's result. */
    Response lock(long groupId, long ttlMillis) {
        long leaseId = nextLeaseId++;
        Command.Builder open = Command.newBuilder();
        open.getOpenSessionBuilder().setSessionId(leaseId).setTtlMillis(ttlMillis);
        Response lease = cluster.callGroup(groupId, Requests.write(open));
        Request.Builder put = Requests.put("truck", "holder");
        put.getWriteBuilder().getCommandBuilder().getPutBuilder().setSessionId(leaseId);
        return lease.hasFailure() ? lease : cluster.callGroup(groupId, put);
    }

    void requireLock(long groupId, long ttlMillis) {
        ScriptedCluster.requireSuccess(lock(groupId, ttlMillis));
    }

    NamespaceInfo getInfo(long groupId) {
        return cluster.callGroup(groupId, Request.newBuilder().setGetNamespaceInfo(Empty.getDefaultInstance()))
                .getGetNamespaceInfo();
    }

    Request.Builder createSetLockWait(long groupId, LockWaitStatement.Builder statement) {
        LockWaitInfo wait = getInfo(groupId).getLockWait();
        Command.Builder command = Command.newBuilder();
        command.getSetLockWaitBuilder()
                .setStatement(statement)
                .setGroupId(wait.getGroupId())
                .setVersion(wait.getVersion());
        return Requests.write(command);
    }

    /** Returns the header of a backup of the group, as the client writes it. */
    BackupSource describeSource(String namespace, long groupId) {
        NamespaceInfo info = getInfo(groupId);
        return BackupSource.newBuilder()
                .setClusterId(ScriptedCluster.CLUSTER_ID)
                .setNamespace(namespace)
                .setGroupId(info.getGroupId())
                .setLongestTtlMillis(info.getLongestTtlMillis())
                .build();
    }

    /** Starts the restore of an empty backup, and returns the request that finishes it. */
    AdminRequest.Builder startRestore(String namespace, BackupSource source, String... members) {
        long groupId = cluster.run("n1", Requests.startRestore(namespace, members))
                .getRoute()
                .getGroupId();
        return AdminRequest.newBuilder()
                .setFinishRestore(FinishRestoreRequest.newBuilder()
                        .setNamespace(namespace)
                        .setGroupId(groupId)
                        .setSource(source));
    }

    /** Runs a request that activates a group, and returns the group's id. */
    long activate(AdminRequest.Builder request) {
        return cluster.run("n1", request).getRoute().getGroupId();
    }

    /** Returns the wait that the deletion leaves to the next group. */
    LockWaitInfo delete(AdminRequest.Builder request) {
        var response = cluster.sendAdmin("n1", request.setTimeoutMillis(330_000));
        cluster.scheduler.runUntil(response::isDone, TimeUnit.SECONDS.toNanos(340));
        return ScriptedCluster.requireSuccess(cluster.await(response))
                .getAdmin()
                .getLockWait();
    }

    /** Checks that locks are refused now and until {@code waitMillis} from now, and granted soon after that. */
    void assertWait(long groupId, long waitMillis) {
        long startMillis = cluster.getNowMillis();
        assertThat(lock(groupId, 1_000).getFailure().getMessage()).contains("for a lock wait of");
        // The group's timer began a moment before this call.
        cluster.runForMillis(startMillis + waitMillis - 100 - cluster.getNowMillis());
        assertThat(lock(groupId, 1_000).getFailure().getMessage())
                .as("a second holder within the wait")
                .contains("for a lock wait of");
        cluster.runForMillis(waitMillis / 7 + 2_000);
        requireLock(groupId, 1_000);
    }

    /** Checks that no time ends the wait, that the refusal and the status name the remedy, and that a statement ends it. */
    void assertUnstated(long groupId, String namespace, long knownTtlMillis) {
        cluster.runForMillis(TTL_MILLIS);
        assertThat(lock(groupId, 1_000).getFailure().getMessage())
                .contains("until an operator states", "viewstamp namespace set-lock-wait " + namespace + " DURATION");
        LockWaitInfo reported = cluster.getStatus("n1", namespace).getLockWait();
        assertThat(reported.getState()).isEqualTo(LockWaitInfo.State.UNSTATED);
        assertThat(reported.getKnownTtlMillis()).isEqualTo(knownTtlMillis);
        ScriptedCluster.requireSuccess(cluster.callGroup(
                groupId, createSetLockWait(groupId, createStatement(10_000).setOverridesKnownTtl(true))));
        assertWait(groupId, 10_000);
    }
}
