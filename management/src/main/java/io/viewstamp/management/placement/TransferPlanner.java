package io.viewstamp.management.placement;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.placement.Step.Claim;
import io.viewstamp.management.placement.Step.Reason;
import io.viewstamp.management.wire.PermitKind;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Plans the transfers that balance primaries. An underloaded node gets busy groups first, whatever the counts. Then the counts
 * are balanced, and then the remaining differences of the request rates. While a count is outside the tolerance, such a transfer
 * never raises the sum of squared counts, and afterwards it keeps all counts inside. So neither goal undoes the other.
 * See journal/decisions/primary-placement.md.
 */
final class TransferPlanner {
    /** In requests per second. Below it, a node gains nothing from a transfer. */
    private static final long MIN_SOURCE_RATE = 1000;

    /** No placement gets the busiest node below the mean rate or that of the busiest group, and only that node limits the cluster. */
    private static final double MIN_SOURCE_RATE_TO_BOUND = 1.15;

    /** The destination stays below this share of the source's rate, so that noise does not reverse a transfer. */
    private static final double MAX_DESTINATION_SHARE = 0.85;

    /** A group with a smaller share of its node's rate is not worth a view change. */
    private static final double MIN_GROUP_SHARE = 0.005;

    /** A group with a larger share stays, because moving the node's other groups disturbs fewer clients. */
    private static final double MAX_GROUP_SHARE = 0.5;

    /** For a source that stays saturated, every node below the mean is underloaded. */
    private static final double UNDERLOADED_RATE_TO_MEAN = 0.7;

    /** A node that is warming up gains at most half of its rate in a transfer, or else starts with this share of the source's. */
    private static final double FIRST_GROUP_SHARE = 0.02;

    /** {@code groupRate} is what the transfer takes from this node and adds to the destination. */
    private record Transfer(GroupDescriptor group, long groupRate, String destination) {}

    private final ClusterView cluster;
    private final Backoffs backoffs;
    private final ConvergenceDetector convergence;
    private double maxGroupRate;

    TransferPlanner(ManagerHost host, ClusterView cluster, Backoffs backoffs) {
        this.cluster = cluster;
        this.backoffs = backoffs;
        convergence = new ConvergenceDetector(host, cluster);
    }

    /** Returns true if {@link #planTransfer} may soon have another result without any gossip. */
    boolean isAwaitingRates() {
        return convergence.isSettling();
    }

    /**
     * Returns the next transfer among {@code groups}, all of whose members are healthy.
     *
     * @param onlyToUnderloadedNode excludes the transfers that can wait
     */
    @Nullable
    Step planTransfer(List<LedGroup> groups, boolean onlyToUnderloadedNode) {
        List<Transfer> transfers = groups.stream()
                .flatMap(group -> group.getBackups().stream()
                        .filter(node -> backoffs.isAvailable(node)
                                && cluster.isPreferredPrimary(node, group.getConstraints())
                                && cluster.canTakePrimary(node)
                                && cluster.health().isTrusted(node, group.getMembers()))
                        .map(node -> new Transfer(group.descriptor(), getMovedRate(group.getGroupId()), node)))
                .toList();
        Distribution counts = Distribution.measureNodes(cluster, this::getPrimaryCount);
        double meanRate = Distribution.measureNodes(cluster, this::getNodeRate).mean();
        maxGroupRate = Distribution.measureNodes(
                        cluster, node -> (double) cluster.getLoad(node).getMaxPrimaryRate())
                .max();
        boolean isSearchNeeded = convergence.checkSearchNeeded(meanRate);
        Optional<Step> step = isSearchNeeded ? planForUnderloadedNodes(transfers, meanRate) : Optional.empty();
        if (step.isPresent() || onlyToUnderloadedNode) {
            return step.orElse(null);
        }
        step = planForCounts(transfers, counts, meanRate);
        if (step.isEmpty() && isSearchNeeded) {
            step = planForRates(transfers, counts, meanRate);
            convergence.recordSearch(step.isPresent());
        }
        return step.orElse(null);
    }

    /**
     * Plans a transfer that may run beside others: that of a group without requests, to a backup with at least {@link
     * PermitIssuer#MIN_BULK_COUNT_GAP} fewer primaries. One transfer at a time would take an hour for 10,000 groups.
     */
    @Nullable
    Step planBulkTransfer(LedGroup group) {
        int countLimit = getPrimaryCount(cluster.getOwnName()) - 2;
        String destination = Collections.min(group.getMembers(), Comparator.comparingInt(this::getPrimaryCount));
        return cluster.directory().getRequestRate(group.getGroupId()) == 0
                        && getPrimaryCount(destination) + PermitIssuer.MIN_BULK_COUNT_GAP <= countLimit
                        && backoffs.isAvailable(destination)
                        && cluster.isPreferredPrimary(destination, group.getConstraints())
                        && cluster.canTakePrimary(destination)
                ? createStep(new Transfer(group.descriptor(), 0, destination), countLimit)
                : null;
    }

    private Optional<Step> planForUnderloadedNodes(List<Transfer> transfers, double meanRate) {
        double maxRate =
                cluster.health().needsRelief(cluster.getOwnName()) ? meanRate : UNDERLOADED_RATE_TO_MEAN * meanRate;
        List<Transfer> allowed = transfers.stream()
                .filter(transfer -> cluster.conditions().hasReport(transfer.destination())
                        && getNodeRate(transfer.destination()) < maxRate
                        && suitsWarmUp(transfer))
                .toList();
        return findLargestGain(allowed, meanRate).map(transfer -> createStep(transfer, Integer.MAX_VALUE));
    }

    private boolean suitsWarmUp(Transfer transfer) {
        double limit = Math.max(
                getNodeRate(transfer.destination()) / 2.0,
                FIRST_GROUP_SHARE * (double) getNodeRate(cluster.getOwnName()));
        return !cluster.conditions().isWarmingUp(transfer.destination())
                || cluster.health().needsRelief(cluster.getOwnName())
                || transfer.groupRate() <= limit;
    }

    private Optional<Transfer> findLargestGain(List<Transfer> transfers, double meanRate) {
        String ownName = cluster.getOwnName();
        return transfers.stream()
                .filter(transfer -> improvesRates(transfer.groupRate(), ownName, transfer.destination(), meanRate))
                // Half of the decrease in the sum of squared rates.
                .max(Comparator.comparingLong(transfer -> transfer.groupRate()
                        * (getNodeRate(ownName) - getNodeRate(transfer.destination()) - transfer.groupRate())));
    }

    /**
     * Gives the least busy group to the backup with the fewest primaries, if it has at least two fewer. A transfer that leaves that
     * backup busy comes last, and is omitted if it leaves this node underloaded, which would get the group back.
     */
    private Optional<Step> planForCounts(List<Transfer> transfers, Distribution counts, double meanRate) {
        if (counts.areAllNearMean()) {
            return Optional.empty();
        }
        int countLimit = getPrimaryCount(cluster.getOwnName()) - 2;
        long ownRate = getNodeRate(cluster.getOwnName());
        ToLongFunction<Transfer> excessRates = transfer -> getNodeRate(transfer.destination()) + transfer.groupRate()
                        >= getBusyRate(transfer.destination(), meanRate)
                ? transfer.groupRate()
                : 0;
        return transfers.stream()
                .filter(transfer -> getPrimaryCount(transfer.destination()) <= countLimit)
                .filter(transfer -> excessRates.applyAsLong(transfer) == 0
                        || ownRate - transfer.groupRate() >= UNDERLOADED_RATE_TO_MEAN * meanRate)
                .min(Comparator.comparingLong(excessRates)
                        .thenComparingInt(transfer -> getPrimaryCount(transfer.destination()))
                        .thenComparingLong(Transfer::groupRate))
                .map(transfer -> createStep(transfer, countLimit));
    }

    private Optional<Step> planForRates(List<Transfer> transfers, Distribution counts, double meanRate) {
        String ownName = cluster.getOwnName();
        List<Transfer> allowed = transfers.stream()
                .filter(transfer -> cluster.conditions().hasReport(transfer.destination())
                        && keepsCountsBalanced(ownName, transfer.destination(), counts))
                .toList();
        return findLargestGain(allowed, meanRate)
                .or(() -> allowed.stream()
                        .filter(transfer -> startsExchange(transfer, counts, meanRate))
                        .min(Comparator.comparingLong(Transfer::groupRate)))
                .map(transfer -> createStep(transfer, getPrimaryCount(transfer.destination())));
    }

    /**
     * Returns true if only the counts keep the destination from giving this node a busy group. The group of {@code
     * transfer} corrects the counts, and the exchange of the two gains as much as a transfer must.
     */
    private boolean startsExchange(Transfer transfer, Distribution counts, double meanRate) {
        String ownName = cluster.getOwnName();
        String peer = transfer.destination();
        return isBusy(peer, meanRate)
                && !keepsCountsBalanced(peer, ownName, counts)
                && cluster.directory().getOwnGroupIds().stream()
                        .map(cluster.directory()::findDescriptor)
                        .filter(Objects::nonNull)
                        .filter(group ->
                                cluster.directory().getPrimaryHint(group).node().equals(peer))
                        .mapToLong(group -> getMovedRate(group.groupId()))
                        .anyMatch(groupRate -> groupRate <= getNodeRate(peer) * MAX_GROUP_SHARE
                                && improvesRates(groupRate - transfer.groupRate(), peer, ownName, meanRate));
    }

    private boolean keepsCountsBalanced(String source, String destination, Distribution counts) {
        int sourceCount = getPrimaryCount(source);
        int destinationCount = getPrimaryCount(destination);
        return counts.areAllNearMean()
                ? counts.isNearMean(sourceCount - 1) && counts.isNearMean(destinationCount + 1)
                : sourceCount > destinationCount;
    }

    private boolean improvesRates(long groupRate, String source, String destination, double meanRate) {
        long sourceRate = getNodeRate(source);
        return isBusy(source, meanRate)
                && groupRate >= sourceRate * MIN_GROUP_SHARE
                && groupRate <= sourceRate * MAX_GROUP_SHARE
                && getNodeRate(destination) + groupRate <= sourceRate * MAX_DESTINATION_SHARE;
    }

    private boolean isBusy(String node, double meanRate) {
        return getNodeRate(node) >= getBusyRate(node, meanRate);
    }

    private double getBusyRate(String node, double meanRate) {
        double lowerBound = cluster.health().needsRelief(node) ? meanRate : Math.max(meanRate, maxGroupRate);
        return Math.max(MIN_SOURCE_RATE, lowerBound * MIN_SOURCE_RATE_TO_BOUND);
    }

    /** The former primary stays a backup, and keeps a backup's clients. */
    private long getMovedRate(long groupId) {
        return Math.max(
                0,
                cluster.directory().getRequestRate(groupId)
                        - cluster.directory().getBackupRequestRate(groupId));
    }

    private static Step createStep(Transfer transfer, int countLimit) {
        Claim claim = new Claim(transfer.destination(), PermitKind.ACCEPT_PRIMARY, countLimit);
        return Step.createTransfer(transfer.group(), Reason.BALANCE, transfer.destination(), List.of(claim));
    }

    private int getPrimaryCount(String node) {
        return cluster.getLoad(node).getPrimaryCount();
    }

    private long getNodeRate(String node) {
        return cluster.getLoad(node).getRequestRate();
    }
}
