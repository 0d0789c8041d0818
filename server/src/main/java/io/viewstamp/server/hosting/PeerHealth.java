package io.viewstamp.server.hosting;

import io.viewstamp.server.api.HealthVerdicts;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The verdicts of the failure detector and of the health model, as one loop has received them. */
final class PeerHealth {
    private final Set<String> unreachableNodes = new HashSet<>();
    private HealthVerdicts verdicts = HealthVerdicts.NONE;
    private Set<String> slowDiskNodes = Set.of();

    boolean isReachable(String node) {
        return !unreachableNodes.contains(node);
    }

    /** Returns true if the verdict has changed. */
    boolean setReachable(String node, boolean reachable) {
        return reachable ? unreachableNodes.remove(node) : unreachableNodes.add(node);
    }

    boolean hasSlowDisk(String node) {
        return slowDiskNodes.contains(node);
    }

    void setSlowDiskNodes(Set<String> nodes) {
        slowDiskNodes = nodes;
    }

    boolean isImpaired(String node) {
        return verdicts.impairedNodes().contains(node);
    }

    /** Returns true if the change can affect a group at once, and not only its next view change. */
    boolean setVerdicts(HealthVerdicts next) {
        boolean relevant = !next.equals(verdicts) && (verdicts.hasFault() || next.hasFault());
        verdicts = next;
        return relevant;
    }

    /**
     * Returns true if the backup {@code self} has a healthy quorum and {@code primary} has none. The successor must not be
     * impaired, so a fault that follows the primary stops it after at most one view on each member.
     */
    boolean shouldReplacePrimary(String self, String primary, List<String> members) {
        return verdicts.hasFault()
                && !hasHealthyQuorum(primary, members)
                && hasHealthyQuorum(self, members)
                && members.stream().anyMatch(member -> !isImpaired(member) && hasHealthyQuorum(member, members));
    }

    /** Returns true if the backup {@code self} would serve clients slowly, and {@code primary} would not. */
    boolean shouldRedirectClients(String self, String primary, List<String> members) {
        return verdicts.hasFault()
                && (verdicts.sickNodes().contains(self) || verdicts.isLinkFaulty(self, primary))
                && hasHealthyQuorum(primary, members);
    }

    /** Returns true if {@code node} is healthy, and has sound links to enough healthy members for a quorum. */
    private boolean hasHealthyQuorum(String node, List<String> members) {
        long healthyCount = members.stream()
                .filter(member -> isHealthy(member) && !verdicts.isLinkFaulty(node, member))
                .count();
        return isHealthy(node) && healthyCount > members.size() / 2;
    }

    private boolean isHealthy(String node) {
        return isReachable(node) && !verdicts.sickNodes().contains(node);
    }

    /** A member with a slow disk counts as reachable unless a quorum has fast disks: a view change would only add syncs. */
    boolean isReachableInGroup(String node, List<String> members) {
        return isReachable(node) || (hasSlowDisk(node) && !hasFastQuorum(members));
    }

    private boolean hasFastQuorum(List<String> members) {
        long fastCount = members.stream()
                .filter(member -> isReachable(member) && !hasSlowDisk(member))
                .count();
        return fastCount > members.size() / 2;
    }
}
