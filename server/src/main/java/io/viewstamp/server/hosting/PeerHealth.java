package io.viewstamp.server.hosting;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The failure detector's verdicts, as one loop has received them. */
final class PeerHealth {
    private final Set<String> unreachableNodes = new HashSet<>();
    private Set<String> impairedNodes = Set.of();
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
        return impairedNodes.contains(node);
    }

    void setImpairedNodes(Set<String> nodes) {
        impairedNodes = nodes;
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
