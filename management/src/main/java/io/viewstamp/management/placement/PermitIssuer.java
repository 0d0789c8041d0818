package io.viewstamp.management.placement;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.ReplicaController;
import io.viewstamp.management.StartMode;
import io.viewstamp.management.transport.Messenger;
import io.viewstamp.management.wire.Envelope;
import io.viewstamp.management.wire.PermitKind;
import io.viewstamp.management.wire.PermitRequest;
import io.viewstamp.management.wire.PermitResponse;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Admits the moves that change this node's load. The node knows its own load and all moves that involve it, which no
 * planner does, so this class limits the rate of moves and the concurrent moves to one node.
 */
public final class PermitIssuer {
    private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final int MAX_REQUIRED_MOVE_COUNT = 4;

    /** The move of such a replica consists of round trips and syncs, which concurrent moves share. */
    private static final long MAX_SMALL_REPLICA_BYTES = 1 << 20;

    /** This many required moves of small replicas count as one move. */
    private static final int SMALL_MOVES_PER_MOVE = 8;

    /** A node with this many fewer primaries than their source accepts several idle ones at once. */
    static final int MIN_BULK_COUNT_GAP = 128;

    static final int MAX_BULK_TRANSFER_COUNT = 64;

    private record Permit(String holder, PermitRequest request, long expiryNanos) {}

    private final ManagerHost host;
    private final Messenger messenger;
    private final ReplicaController controller;
    private final ClusterView cluster;
    private final Map<Long, Permit> permits = new LinkedHashMap<>();
    private final TransferPacer transferPacer;
    private boolean closed;

    public PermitIssuer(ManagerHost host, Messenger messenger, ReplicaController controller, ClusterView cluster) {
        this.host = host;
        this.messenger = messenger;
        this.controller = controller;
        this.cluster = cluster;
        transferPacer = new TransferPacer(host.getNanoTime());
    }

    /** Refuses all further requests, because the process is about to exit. */
    public void close() {
        closed = true;
    }

    /** The caller has merged the request's descriptor into the directory. */
    public void onPermitRequest(String sender, PermitRequest request) {
        permits.values().removeIf(this::isFinished);
        long groupId = request.getGroup().getGroupId();
        GroupDescriptor group = cluster.directory().findDescriptor(groupId);
        Permit previous = permits.remove(groupId);
        boolean renewal = previous != null
                && previous.holder().equals(sender)
                && previous.request().getMoveId() == request.getMoveId();
        boolean granted = group != null
                && isApplicable(request, group)
                && (renewal
                        || (!addsOptionalLoadToSaturatedNode(request)
                                && hasCapacity(request)
                                && tryAdmitPrimary(request)))
                && tryReserveRoom(request);
        if (group != null && granted) {
            permits.put(groupId, new Permit(sender, request, host.getNanoTime() + LEASE_NANOS));
            if (request.getKind() == PermitKind.ACCEPT_REPLICA) {
                controller.startReplica(group, StartMode.RECONFIGURATION);
            }
        }
        PermitResponse.Builder response = PermitResponse.newBuilder()
                .setMoveId(request.getMoveId())
                .setGroupId(groupId)
                .setGranted(granted);
        messenger.send(sender, Envelope.newBuilder().setPermitResponse(response));
    }

    public void onPermitRelease(String sender, long groupId) {
        Permit permit = permits.get(groupId);
        if (permit != null && permit.holder().equals(sender)) {
            permits.remove(groupId);
        }
    }

    private boolean isApplicable(PermitRequest request, GroupDescriptor group) {
        String ownName = cluster.getOwnName();
        boolean isMember = group.members().contains(ownName);
        boolean available =
                !closed && cluster.isActive(ownName) && !cluster.detector().isOwnNodeStalled();
        return !group.deleted()
                && group.epoch() == request.getGroup().getEpoch()
                && switch (request.getKind()) {
                    case RELEASE_REPLICA -> isMember;
                    case ACCEPT_REPLICA -> available && !isMember;
                    case ACCEPT_PRIMARY ->
                        available && isMember && !cluster.health().isImpaired(ownName);
                    case PERMIT_KIND_UNSPECIFIED, UNRECOGNIZED -> false;
                };
    }

    /** A planner knows the load only of the nodes that it shares a group with, and only from their last heartbeat. */
    private boolean addsOptionalLoadToSaturatedNode(PermitRequest request) {
        return !request.getRequired()
                && request.getKind() != PermitKind.RELEASE_REPLICA
                && cluster.health().isSaturated(cluster.getOwnName());
    }

    private boolean tryAdmitPrimary(PermitRequest request) {
        return request.getKind() != PermitKind.ACCEPT_PRIMARY
                || getRequestRate(request) == 0
                || transferPacer.tryAdmitTransfer(
                        getRequestRate(request), estimateSustainableRate(), host.getNanoTime());
    }

    /** A node that has compiled its code can take the mean rate as soon as its clients have followed. */
    private long estimateSustainableRate() {
        long ownRate = cluster.getLoad(cluster.getOwnName()).getRequestRate();
        if (cluster.conditions().isWarmingUp(cluster.getOwnName())) {
            return ownRate;
        }
        double meanRate = Distribution.measureNodes(
                        cluster, node -> (double) cluster.getLoad(node).getRequestRate())
                .mean();
        return Math.max(ownRate, (long) meanRate);
    }

    /** Planners choose by gossip, so several may count on the same free bytes. */
    private boolean tryReserveRoom(PermitRequest request) {
        if (request.getKind() != PermitKind.ACCEPT_REPLICA
                || controller.tryReserveReplica(request.getGroup().getGroupId(), request.getReplicaBytes())) {
            return true;
        }
        cluster.membership().publishFreeBytes(controller.getFreeBytes(), controller.getUsedBytes(), true);
        return false;
    }

    private boolean hasCapacity(PermitRequest request) {
        String ownName = cluster.getOwnName();
        boolean forPrimary = request.getKind() == PermitKind.ACCEPT_PRIMARY;
        List<PermitRequest> competing = permits.values().stream()
                .map(Permit::request)
                .filter(other -> (other.getKind() == PermitKind.ACCEPT_PRIMARY) == forPrimary)
                .toList();
        if (forPrimary && !request.getRequired() && isBulkTransfer(request)) {
            return competing.size() < MAX_BULK_TRANSFER_COUNT;
        }
        if (forPrimary && getRequestRate(request) > 0) {
            competing = competing.stream()
                    .filter(other -> getRequestRate(other) > 0)
                    .toList();
        }
        long smallCount = competing.stream()
                .filter(other -> !forPrimary && other.getReplicaBytes() <= MAX_SMALL_REPLICA_BYTES)
                .count();
        long moveCount = competing.size() - smallCount + smallCount / SMALL_MOVES_PER_MOVE;
        if (request.getRequired() ? moveCount >= MAX_REQUIRED_MOVE_COUNT : !competing.isEmpty()) {
            return false;
        }
        if (forPrimary) {
            return cluster.getLoad(ownName).getPrimaryCount() <= request.getLimit();
        }
        long weight = cluster.getNodeWeight(ownName);
        for (PermitRequest other : competing) {
            if (other.getKind() == PermitKind.ACCEPT_REPLICA) {
                weight += cluster.getReplicaWeight(other.getGroup().getGroupId());
            }
        }
        return request.getKind() == PermitKind.RELEASE_REPLICA
                ? weight >= request.getLimit()
                : weight <= request.getLimit();
    }

    private boolean isBulkTransfer(PermitRequest request) {
        return getRequestRate(request) == 0
                && cluster.getLoad(cluster.getOwnName()).getPrimaryCount() + MIN_BULK_COUNT_GAP <= request.getLimit();
    }

    private long getRequestRate(PermitRequest request) {
        return cluster.directory().getRequestRate(request.getGroup().getGroupId());
    }

    /** A permit ends at the moment at which its effect appears in this node's load, or when it is not renewed. */
    private boolean isFinished(Permit permit) {
        PermitRequest request = permit.request();
        GroupDescriptor group =
                cluster.directory().findDescriptor(request.getGroup().getGroupId());
        return host.getNanoTime() - permit.expiryNanos() >= 0
                || group == null
                || group.deleted()
                || group.epoch() > request.getGroup().getEpoch()
                || (request.getKind() == PermitKind.ACCEPT_PRIMARY
                        && cluster.directory().getPrimaryHint(group).node().equals(cluster.getOwnName()));
    }
}
