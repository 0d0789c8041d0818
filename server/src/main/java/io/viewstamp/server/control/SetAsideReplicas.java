package io.viewstamp.server.control;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.SetAsideReplica;
import io.viewstamp.server.api.DataPlane;
import io.viewstamp.server.api.DataPlane.HostedReplica;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The local replicas whose namespace has a later group. They may hold acknowledged writes that it lacks. */
final class SetAsideReplicas {
    private final ControlContext context;
    private final DataPlane dataPlane;

    SetAsideReplicas(ControlContext context, DataPlane dataPlane) {
        this.context = context;
        this.dataPlane = dataPlane;
    }

    CompletableFuture<List<SetAsideReplica>> listReplicas() {
        CompletableFuture<List<SetAsideReplica>> stopped = new CompletableFuture<>();
        CompletableFuture<List<HostedReplica>> running = new CompletableFuture<>();
        dataPlane.collectSetAsideReplicas(stopped::complete);
        // Only a lost catalog leaves earlier groups, so most calls need no report of the running replicas.
        if (context.directory().getDescriptors().stream().allMatch(this::isLatestGroup)) {
            return stopped;
        }
        dataPlane.collectReports(running::complete);
        return stopped.thenCombine(
                running,
                (stoppedReplicas, runningReplicas) -> Stream.concat(
                                stoppedReplicas.stream(),
                                runningReplicas.stream().flatMap(replica -> describeIfEarlier(replica).stream()))
                        .toList());
    }

    private boolean isLatestGroup(GroupDescriptor group) {
        return group.isCatalog() || group.equals(context.directory().findDescriptor(group.namespace()));
    }

    private Optional<SetAsideReplica> describeIfEarlier(HostedReplica replica) {
        return Optional.ofNullable(context.directory().findDescriptor(replica.groupId()))
                .filter(group -> !group.deleted()
                        && !isLatestGroup(group)
                        && replica.report().opNumber() > 0)
                .map(group -> SetAsideReplica.newBuilder()
                        .setGroupId(group.groupId())
                        .setNamespace(group.namespace())
                        .setEpoch(replica.report().configuration().epoch())
                        .setOpNumber(replica.report().opNumber())
                        .setSizeBytes(replica.copyBytes())
                        .setIsRunning(true)
                        .build());
    }

    CompletableFuture<SetAsideReplica> getReplica(long groupId) {
        return findReplica(groupId)
                .thenApply(replica -> replica.orElseThrow(() -> new ControlException(
                        FailureCode.NOT_FOUND,
                        "node " + context.identity().name() + " has no set-aside replica of group " + groupId)));
    }

    private CompletableFuture<Optional<SetAsideReplica>> findReplica(long groupId) {
        return listReplicas()
                .thenApply(replicas -> replicas.stream()
                        .filter(replica -> replica.getGroupId() == groupId)
                        .findFirst());
    }

    /** Succeeds without a replica, so that a retry does. */
    CompletableFuture<Empty> deleteReplica(long groupId) {
        return findReplica(groupId).thenCompose(replica -> {
            if (replica.isPresent() && replica.get().getIsRunning()) {
                throw new ControlException(
                        FailureCode.FAILED_PRECONDITION,
                        "group " + groupId + " still runs, and is deleted only with namespace "
                                + replica.get().getNamespace());
            }
            return Futures.awaitCallback(done -> dataPlane.deleteSetAsideGroup(groupId, done));
        });
    }
}
