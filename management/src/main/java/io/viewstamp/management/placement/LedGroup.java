package io.viewstamp.management.placement;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.LocalReplica;
import io.viewstamp.management.PlacementConstraints;
import java.util.List;
import java.util.stream.Stream;

/** A group whose serving primary is on this node, in the epoch of the latest descriptor. */
public record LedGroup(GroupDescriptor descriptor, LocalReplica replica) {
    long getGroupId() {
        return descriptor.groupId();
    }

    List<String> getMembers() {
        return descriptor.members();
    }

    long getCopyBytes() {
        return replica.copyBytes();
    }

    int getFeatureLevel() {
        return replica.featureLevel();
    }

    PlacementConstraints getConstraints() {
        return descriptor.isPending() ? descriptor.getPendingConstraints() : replica.constraints();
    }

    ReplicaRequirements getRequirements() {
        return new ReplicaRequirements(getCopyBytes(), getFeatureLevel(), getConstraints());
    }

    List<String> getBackups() {
        return getMembersExcept(replica.primary());
    }

    List<String> getMembersExcept(String node) {
        return getMembers().stream().filter(member -> !member.equals(node)).toList();
    }

    List<String> swapMember(String removed, String added) {
        return Stream.concat(getMembersExcept(removed).stream(), Stream.of(added))
                .toList();
    }

    /** Returns true for the primary, and for a backup that is reachable and caught up. */
    boolean isHealthy(String member, ClusterView cluster) {
        return member.equals(replica.primary())
                || (cluster.isReachable(member) && replica.caughtUpBackups().contains(member));
    }

    /** Returns true if {@code nextMembers} omits a member that is caught up but keeps one that is not. */
    boolean risksFaultTolerance(List<String> nextMembers) {
        return getMembers().stream().anyMatch(member -> !nextMembers.contains(member) && isCaughtUp(member))
                && getMembers().stream().anyMatch(member -> nextMembers.contains(member) && !isCaughtUp(member));
    }

    private boolean isCaughtUp(String member) {
        return member.equals(replica.primary()) || replica.caughtUpBackups().contains(member);
    }
}
