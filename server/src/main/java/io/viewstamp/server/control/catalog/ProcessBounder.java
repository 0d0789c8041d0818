package io.viewstamp.server.control.catalog;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.BoundProcessesRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.NamespaceName;
import io.viewstamp.server.api.DataPlane.HostedReplica;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.GroupClient;
import io.viewstamp.server.control.rpc.Futures;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Fetches a process number for the local primaries in which a process has joined without one, as soon as the catalog answers. */
public final class ProcessBounder {
    private static final long TIMEOUT_MILLIS = 1000;
    private static final long RETRY_DELAY_MILLIS = 250;

    private final ControlContext context;

    /** The latest {@code unbounded_join_id} of each local primary that has one. */
    private final Map<Long, Long> joinIdsByGroupId = new TreeMap<>();

    private boolean isRunning;

    public ProcessBounder(ControlContext context) {
        this.context = context;
    }

    public void onReplicaChanged(HostedReplica replica) {
        long joinId = replica.info().getUnboundedJoinId();
        if (joinId == 0 || !replica.report().serving()) {
            onReplicaRemoved(replica.groupId());
            return;
        }
        joinIdsByGroupId.put(replica.groupId(), joinId);
        if (!isRunning) {
            isRunning = true;
            context.scheduler().schedule(0, this::runRound);
        }
    }

    public void onReplicaRemoved(long groupId) {
        joinIdsByGroupId.remove(groupId);
    }

    private void runRound() {
        if (joinIdsByGroupId.isEmpty()) {
            isRunning = false;
            return;
        }
        // The number is a bound only for the joins that precede its allocation.
        Map<Long, Long> joinIds = new TreeMap<>(joinIdsByGroupId);
        Runnable scheduleRound = () -> context.scheduler().schedule(RETRY_DELAY_MILLIS, this::runRound);
        context.scheduler()
                .consume(
                        Futures.invoke(this::allocateNumber)
                                .thenCompose(number -> Futures.runAll(
                                        List.copyOf(joinIds.entrySet()),
                                        join -> Futures.ignoreFailure(Futures.invoke(
                                                () -> writeBound(join.getKey(), join.getValue(), number))))),
                        _ -> scheduleRound.run(),
                        _ -> scheduleRound.run());
    }

    private CompletableFuture<Long> allocateNumber() {
        AdminRequest request = AdminRequest.newBuilder()
                .setAllocateProcessNumber(NamespaceName.getDefaultInstance())
                .build();
        return new CatalogClient(context)
                .call(request, context.scheduler().computeDeadline(TIMEOUT_MILLIS))
                .thenApply(reply -> reply.getProcessNumber());
    }

    private CompletableFuture<CommandResult> writeBound(long groupId, long joinId, long number) {
        Command.Builder command = Command.newBuilder()
                .setBoundProcesses(
                        BoundProcessesRequest.newBuilder().setJoinId(joinId).setNumber(number));
        return new GroupClient(context, context.requireGroup(groupId))
                .write(command, context.scheduler().computeDeadline(TIMEOUT_MILLIS));
    }
}
