package io.viewstamp.server.hosting;

import io.viewstamp.server.api.HealthVerdicts;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The verdicts of the failure detector and of the health model, as one loop has received them. */
final class PeerHealth {
    private final Set<String> unreachableNodes = new HashSet<>();
    private HealthVerdicts verdicts = HealthVerdicts.NONE;
    private Set<String> slowNodes = Set.of();

    boolean areAllReachable() {
        return unreachableNodes.isEmpty();
    }

    boolean isReachable(String node) {
        return !unreachableNodes.contains(node);
    }

    /** Returns true if the verdict has changed. */
    boolean setReachable(String node, boolean reachable) {
        return reachable ? unreachableNodes.remove(node) : unreachableNodes.add(node);
    }

    boolean isSlowNode(String node) {
        return slowNodes.contains(node);
    }

    void setSlowNodes(Set<String> nodes) {
        slowNodes = nodes;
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

    /** Returns the backups other than {@code self} that clients should leave. A starved one cannot tell them so in time. */
    List<String> listSickBackups(String self, String primary, List<String> members) {
        if (!verdicts.hasFault() && slowNodes.isEmpty()) {
            return List.of();
        }
        return members.stream()
                .filter(member -> !member.equals(self) && !member.equals(primary))
                .filter(member -> shouldRedirectClients(member, primary, members)
                        || (isSlowNode(member) && !isReachableInGroup(member, members)))
                .toList();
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

    /** A member with a slow disk or starved loops counts as reachable unless a quorum is fast: a view change would only add work. */
    boolean isReachableInGroup(String node, List<String> members) {
        return isReachable(node) || (isSlowNode(node) && !hasFastQuorum(members));
    }

    private boolean hasFastQuorum(List<String> members) {
        long fastCount = members.stream()
                .filter(member -> isReachable(member) && !isSlowNode(member))
                .count();
        return fastCount > members.size() / 2;
    }
}
