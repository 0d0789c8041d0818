package io.viewstamp.management.placement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.ReplicaController;
import io.viewstamp.management.gossip.EntryRules;
import io.viewstamp.management.placement.Step.Action;
import io.viewstamp.management.placement.Step.Claim;
import io.viewstamp.management.placement.Step.Reason;
import io.viewstamp.management.transport.Messenger;
import io.viewstamp.management.wire.Envelope;
import io.viewstamp.management.wire.PermitKind;
import io.viewstamp.management.wire.PermitRequest;
import io.viewstamp.management.wire.PermitResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the moves of the groups whose primary is on this node: it obtains a step's permits, then repeats the request to
 * the replica until the epoch or the primary changes. Nothing is persisted; a new primary plans again.
 */
public final class MoveCoordinator {
    private static final Logger LOG = LoggerFactory.getLogger(MoveCoordinator.class);
    private static final int MAX_REQUIRED_MOVE_COUNT = 8;

    /** Bounds the time for which one call of {@link #runMoves} occupies the control loop. */
    private static final int MAX_PLANNED_GROUP_COUNT = 1024;

    private static final long REPEAT_INTERVAL_NANOS = MILLISECONDS.toNanos(400);
    private static final long RESPONSE_TIMEOUT_NANOS = SECONDS.toNanos(3);
    private static final long TRANSFER_TIMEOUT_NANOS = SECONDS.toNanos(3);
    private static final long RECONFIGURATION_TIMEOUT_NANOS = MINUTES.toNanos(5);

    /** Balancing waits this long after a node arrives or a group is created or deleted, since more usually follow. */
    private static final long BALANCE_DELAY_NANOS = SECONDS.toNanos(10);

    /** A search that found no move is repeated after this time, or after any change of the gossiped state. */
    private static final long BALANCE_SEARCH_INTERVAL_NANOS = SECONDS.toNanos(30);

    private static final class Move {
        final long moveId;
        final Step step;
        final List<String> target;
        final long startNanos;
        int grantedCount;
        long lastSendNanos;
        long lastResponseNanos;

        Move(long moveId, Step step, List<String> target, long startNanos) {
            this.moveId = moveId;
            this.step = step;
            this.target = target;
            this.startNanos = startNanos;
            lastResponseNanos = startNanos;
        }

        boolean isGranted() {
            return grantedCount == step.claims().size();
        }

        /** Returns the granted claims and the next one. */
        List<Claim> getRequestedClaims() {
            return step.claims()
                    .subList(0, Math.min(grantedCount + 1, step.claims().size()));
        }
    }

    private final ManagerHost host;
    private final Messenger messenger;
    private final ReplicaController controller;
    private final ClusterView cluster;
    private final Backoffs replicaBackoffs;

    /** Separate, because a node that paces its new primaries still accepts replicas. */
    private final Backoffs transferBackoffs;

    private final RepairPlanner repairPlanner;
    private final ConstraintPlanner constraintPlanner;
    private final BalancePlanner balancePlanner;
    private final ReliefPlanner reliefPlanner;
    private final TransferPlanner transferPlanner;
    private final Map<Long, Move> moves = new LinkedHashMap<>();
    private Map<Long, LedGroup> ledGroups = Map.of();
    private long lastGroupSetChangeNanos;
    private long lastActivityNanos;
    private long nextBalanceSearchNanos;
    private long balanceCursor = Long.MIN_VALUE;
    private boolean isSearchCycleSettled = true;

    public MoveCoordinator(
            ManagerHost host,
            Messenger messenger,
            ReplicaController controller,
            ClusterView cluster,
            MemberSelector selector) {
        this.host = host;
        this.messenger = messenger;
        this.controller = controller;
        this.cluster = cluster;
        replicaBackoffs = new Backoffs(host);
        transferBackoffs = new Backoffs(host);
        repairPlanner = new RepairPlanner(host, cluster, selector, replicaBackoffs, this::countPrimaries);
        constraintPlanner = new ConstraintPlanner(cluster, selector, replicaBackoffs, transferBackoffs);
        balancePlanner = new BalancePlanner(cluster, selector, replicaBackoffs);
        reliefPlanner = new ReliefPlanner(cluster, selector, replicaBackoffs);
        transferPlanner = new TransferPlanner(host, cluster, transferBackoffs);
        lastGroupSetChangeNanos = host.getNanoTime();
        lastActivityNanos = lastGroupSetChangeNanos - BALANCE_DELAY_NANOS;
        nextBalanceSearchNanos = lastGroupSetChangeNanos;
    }

    /** Returns true while moves run or have just run, when {@link #runMoves} should be called more often. */
    public boolean isActive() {
        return !moves.isEmpty() || host.getNanoTime() - lastActivityNanos < SECONDS.toNanos(2);
    }

    public void onGroupCreatedOrDeleted() {
        lastGroupSetChangeNanos = host.getNanoTime();
    }

    public void onStateChanged() {
        isSearchCycleSettled = balanceCursor == Long.MIN_VALUE;
        nextBalanceSearchNanos = host.getNanoTime();
    }

    /** Continues, ends and starts moves. A group that is healthy and has no requests is visited only for balancing. */
    public void runMoves(LedGroups groups) {
        continueMoves(groups.getGroupsById());
        List<LedGroup> unsettledGroups = shuffleGroupsWithoutMove(
                groups.listUnsettledGroups(repairPlanner::mayRequireStep, constraintPlanner::isViolated));

        for (LedGroup group : unsettledGroups.subList(0, Math.min(unsettledGroups.size(), MAX_PLANNED_GROUP_COUNT))) {
            if (countMoves(Action.RECONFIGURE, false) < MAX_REQUIRED_MOVE_COUNT) {
                startMove(repairPlanner.planStep(group));
            }
            // The lower limit leaves capacity for repairs.
            if (moves.size() < MAX_REQUIRED_MOVE_COUNT / 2 && !moves.containsKey(group.getGroupId())) {
                startMove(constraintPlanner.planStep(group));
            }
        }
        if (host.getNanoTime() - nextBalanceSearchNanos >= 0 && isBalancingAllowed()) {
            continueBalanceSearch(groups);
        }
    }

    private List<LedGroup> shuffleGroupsWithoutMove(List<LedGroup> groups) {
        groups.removeIf(group -> moves.containsKey(group.getGroupId()));
        Collections.shuffle(groups, host.getRandom());
        return groups;
    }

    /** Searches the next groups in the order of their ids, and pauses once a whole cycle has found nothing to do. */
    private void continueBalanceSearch(LedGroups groups) {
        List<Long> groupIds = groups.getGroupsById().tailMap(balanceCursor, false).keySet().stream()
                .limit(MAX_PLANNED_GROUP_COUNT)
                .toList();
        boolean areAllEligible = startBalancingMoves(shuffleGroupsWithoutMove(groups.listBusyGroupsAnd(groupIds)));
        isSearchCycleSettled &= areAllEligible && !isActive();
        if (groupIds.size() == MAX_PLANNED_GROUP_COUNT) {
            balanceCursor = groupIds.getLast();
            return;
        }
        if (isSearchCycleSettled) {
            nextBalanceSearchNanos = host.getNanoTime() + BALANCE_SEARCH_INTERVAL_NANOS;
        }
        balanceCursor = Long.MIN_VALUE;
        isSearchCycleSettled = true;
    }

    /**
     * Replaces all other moves by primary transfers, and starts up to {@code maxStartCount} more, the busiest groups first.
     * Returns false if none is in progress or possible.
     */
    public boolean transferAllPrimaries(Map<Long, LedGroup> groups, int maxStartCount) {
        for (Move move : List.copyOf(moves.values())) {
            if (move.step.action() == Action.RECONFIGURE) {
                abandonMove(move);
            }
        }
        continueMoves(groups);
        int maxMoveCount = moves.size() + maxStartCount;
        List<LedGroup> busiestFirst = groups.values().stream()
                .sorted(Comparator.comparingLong(group -> -cluster.directory().getRequestRate(group.getGroupId())))
                .toList();
        for (LedGroup group : busiestFirst) {
            if (moves.size() < maxMoveCount && !moves.containsKey(group.getGroupId())) {
                startMove(repairPlanner.planTransfer(group, Reason.DRAIN, group.getBackups()));
            }
        }
        return !moves.isEmpty();
    }

    public void onPermitResponse(String sender, PermitResponse response) {
        Move move = moves.get(response.getGroupId());
        if (move == null || move.moveId != response.getMoveId()) {
            return;
        }
        if (!response.getGranted()) {
            switch (move.step.action()) {
                case RECONFIGURE -> replicaBackoffs.recordRefusal(sender);
                case TRANSFER_PRIMARY -> transferBackoffs.postponeNode(sender);
            }
            abandonMove(move);
        } else if (sender.equals(move.getRequestedClaims().getLast().node())) {
            move.lastResponseNanos = host.getNanoTime();
            if (!move.isGranted()) {
                getBackoffs(move.step).recordGrant(sender);
                move.grantedCount++;
                advanceMove(move);
            }
        }
    }

    private void continueMoves(Map<Long, LedGroup> groups) {
        ledGroups = groups;
        long nowNanos = host.getNanoTime();
        for (Move move : List.copyOf(moves.values())) {
            lastActivityNanos = nowNanos;
            Step step = move.step;
            LedGroup group = groups.get(step.group().groupId());
            boolean transfer = step.action() == Action.TRANSFER_PRIMARY;
            boolean timedOut = nowNanos - move.startNanos
                            >= (transfer ? TRANSFER_TIMEOUT_NANOS : RECONFIGURATION_TIMEOUT_NANOS)
                    || (!step.claims().isEmpty() && nowNanos - move.lastResponseNanos >= RESPONSE_TIMEOUT_NANOS);
            if (group == null || group.descriptor().epoch() != step.group().epoch()) {
                // The step may have succeeded, so its permits stay until their issuers see its effect or they expire.
                moves.remove(step.group().groupId());
            } else if (timedOut) {
                LOG.warn("Move of group {} to {} timed out", step.group().groupId(), step.members());
                if (!step.claims().isEmpty()) {
                    getBackoffs(step)
                            .excludeNode(move.getRequestedClaims().getLast().node());
                }
                abandonMove(move);
            } else if (isObsolete(move, group)) {
                abandonMove(move);
            } else if (nowNanos - move.lastSendNanos >= REPEAT_INTERVAL_NANOS) {
                sendPermitRequests(move, move.getRequestedClaims());
                requestStep(move);
            }
        }
    }

    private boolean isObsolete(Move move, LedGroup group) {
        Step step = move.step;
        if (step.action() == Action.TRANSFER_PRIMARY) {
            return !cluster.isReachable(step.members().getFirst());
        }
        boolean balancing = step.reason() == Reason.BALANCE;
        boolean blocksRepair = step.reason() != Reason.REPAIR
                && step.members().stream().anyMatch(cluster::needsReplacement)
                && step.reason() != Reason.TARGET;
        // The replica would hold such a step until it times out, while a new plan can remove the failed member first.
        boolean needsAllMembers =
                balancing || step.reason() == Reason.CONSTRAINT || group.risksFaultTolerance(step.members());
        return blocksRepair
                || !move.target.equals(repairPlanner.refreshTarget(group))
                || (balancing && cluster.intents().isBalancerPaused())
                || (needsAllMembers && !step.members().stream().allMatch(cluster::isReachable))
                || step.claims().stream()
                        .anyMatch(claim ->
                                claim.kind() == PermitKind.ACCEPT_REPLICA && !cluster.acceptsReplicas(claim.node()));
    }

    /** While a failed node may still return, any balance is temporary, and moves towards it would be reversed. */
    private boolean isBalancingAllowed() {
        return !cluster.intents().isBalancerPaused()
                && cluster.membership().getNanosSinceArrival() >= BALANCE_DELAY_NANOS
                && host.getNanoTime() - lastGroupSetChangeNanos >= BALANCE_DELAY_NANOS
                && cluster.membership().getFailedNodes().stream()
                        .allMatch(node -> cluster.needsReplacement(node)
                                || cluster.getLoad(node).getReplicaCount() == 0);
    }

    /** Returns false if a group may become eligible without any gossip. */
    private boolean startBalancingMoves(List<LedGroup> idleGroups) {
        List<LedGroup> groups = new ArrayList<>(idleGroups);
        groups.removeIf(group ->
                !cluster.intents().getTargetMembers(group.getGroupId()).isEmpty()
                        || !group.getMembers().stream()
                                .allMatch(node -> cluster.isActive(node) && group.isHealthy(node, cluster)));
        // No gossip announces that a member has caught up or is no longer impaired or saturated.
        boolean allEligible = groups.size() == idleGroups.size()
                && groups.stream().flatMap(group -> group.getBackups().stream()).allMatch(cluster::canTakePrimary);
        boolean isOverloaded = cluster.health().isOverloaded();
        if (!isOverloaded && countMoves(Action.RECONFIGURE, true) == 0) {
            Step relief = reliefPlanner.planStep(groups);
            startMove(relief != null ? relief : balancePlanner.planReplicaMove(groups));
            groups.removeIf(group -> moves.containsKey(group.getGroupId()));
        }
        if (!isTransferringBusyGroup()) {
            startMove(transferPlanner.planTransfer(
                    groups, isOverloaded || countMoves(Action.TRANSFER_PRIMARY, true) > 0));
            groups.removeIf(group -> moves.containsKey(group.getGroupId()));
        }
        if (!isOverloaded) {
            groups.stream()
                    .map(transferPlanner::planBulkTransfer)
                    .filter(Objects::nonNull)
                    .limit(Math.max(
                            0, PermitIssuer.MAX_BULK_TRANSFER_COUNT / 2 - countMoves(Action.TRANSFER_PRIMARY, true)))
                    .toList()
                    .forEach(this::startMove);
        }
        return allEligible && !transferPlanner.isAwaitingRates();
    }

    private boolean isTransferringBusyGroup() {
        return moves.values().stream()
                .anyMatch(move -> move.step.action() == Action.TRANSFER_PRIMARY
                        && cluster.directory().getRequestRate(move.step.group().groupId()) > 0);
    }

    private void startMove(@Nullable Step step) {
        if (step == null) {
            return;
        }
        long groupId = step.group().groupId();
        lastActivityNanos = host.getNanoTime();
        Move move = new Move(
                host.getRandom().nextLong(), step, cluster.intents().getTargetMembers(groupId), lastActivityNanos);
        moves.put(groupId, move);
        advanceMove(move);
    }

    /** Requests the next permit, or the step itself once all are granted. */
    private void advanceMove(Move move) {
        Step step = move.step;
        if (move.isGranted()) {
            GroupDescriptor group = step.group();
            LOG.info(
                    "{} of group {} in epoch {} for {}: {} -> {}",
                    step.action(),
                    group.groupId(),
                    group.epoch(),
                    step.reason(),
                    group.members(),
                    step.members());
            move.lastSendNanos = host.getNanoTime();
            requestStep(move);
        } else {
            sendPermitRequests(move, List.of(step.claims().get(move.grantedCount)));
        }
    }

    private void sendPermitRequests(Move move, List<Claim> claims) {
        move.lastSendNanos = host.getNanoTime();
        LedGroup group = ledGroups.get(move.step.group().groupId());
        for (Claim claim : claims) {
            PermitRequest.Builder request = PermitRequest.newBuilder()
                    .setMoveId(move.moveId)
                    .setGroup(EntryRules.toEntry(move.step.group()))
                    .setKind(claim.kind())
                    .setLimit(claim.limit())
                    .setReplicaBytes(group == null ? 0 : group.getCopyBytes())
                    .setRequired(move.step.reason() != Reason.BALANCE);
            messenger.send(claim.node(), Envelope.newBuilder().setPermitRequest(request));
        }
    }

    private void requestStep(Move move) {
        Step step = move.step;
        if (!move.isGranted()) {
            return;
        }
        switch (step.action()) {
            case RECONFIGURE ->
                controller.requestReconfiguration(
                        step.group().groupId(), step.group().epoch(), step.members());
            case TRANSFER_PRIMARY ->
                controller.transferPrimary(
                        step.group().groupId(), step.members().getFirst());
        }
    }

    private void abandonMove(Move move) {
        long groupId = move.step.group().groupId();
        moves.remove(groupId);
        List<String> issuers =
                move.getRequestedClaims().stream().map(Claim::node).toList();
        messenger.sendToAll(issuers, Envelope.newBuilder().setPermitRelease(groupId));
    }

    private Backoffs getBackoffs(Step step) {
        return step.action() == Action.TRANSFER_PRIMARY ? transferBackoffs : replicaBackoffs;
    }

    private long countMoves(Action action, boolean balancing) {
        return moves.values().stream()
                .filter(move -> move.step.action() == action && (move.step.reason() == Reason.BALANCE) == balancing)
                .count();
    }

    private int countPrimaries(String node) {
        long incomingCount = moves.values().stream()
                .filter(move -> move.step.action() == Action.TRANSFER_PRIMARY
                        && move.step.members().contains(node))
                .count();
        return cluster.getLoad(node).getPrimaryCount() + (int) incomingCount;
    }
}
