package io.viewstamp.management.gossip;

import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.management.wire.BalancerEntry;
import io.viewstamp.management.wire.Entry;
import io.viewstamp.management.wire.NodeIntentEntry;
import io.viewstamp.management.wire.TargetEntry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What operators have asked for. The last writer wins; a lost intent delays a move but endangers no data. */
public final class Intents {
    private final ManagerHost host;
    private final EntryStore store;
    private final Map<String, NodeIntentEntry> nodeIntents = new HashMap<>();
    private final Map<Long, TargetEntry> targets = new HashMap<>();
    private final Map<Long, Long> replacedIdsBySuccessorId = new TreeMap<>();
    private final Map<String, Long> sealedGroupIdsByNamespace = new HashMap<>();
    private BalancerEntry balancer = BalancerEntry.getDefaultInstance();

    public Intents(ManagerHost host, EntryStore store) {
        this.host = host;
        this.store = store;
    }

    public void applyEntry(NodeIntentEntry entry) {
        nodeIntents.put(entry.getNode(), entry);
    }

    public void applyEntry(TargetEntry entry) {
        targets.put(entry.getGroupId(), entry);
        if (!entry.getDeletedNamespace().isEmpty()) {
            sealedGroupIdsByNamespace.merge(entry.getDeletedNamespace(), entry.getGroupId(), Math::max);
        }
        replacedIdsBySuccessorId.compute(
                entry.getGroupId(), (_, _) -> entry.getReplacedGroupId() == 0 ? null : entry.getReplacedGroupId());
    }

    public void applyEntry(BalancerEntry entry) {
        balancer = entry;
    }

    public boolean isBalancerPaused() {
        return balancer.getPaused();
    }

    public long getBalancerVersion() {
        return balancer.getVersion();
    }

    public long getNodeIntentVersion(String node) {
        return getNodeEntry(node).getVersion();
    }

    public long getTargetVersion(long groupId) {
        return getTargetEntry(groupId).getVersion();
    }

    public void setBalancerPaused(boolean paused, long version) {
        store.publishEntry(Entry.newBuilder()
                .setBalancer(BalancerEntry.newBuilder().setVersion(version).setPaused(paused)));
    }

    public NodeIntent getNodeIntent(String node) {
        NodeIntentEntry entry = getNodeEntry(node);
        if (entry.getRemoved()) {
            return NodeIntent.REMOVED;
        }
        return entry.getDraining() ? NodeIntent.DRAINING : NodeIntent.ACTIVE;
    }

    public void setNodeIntent(String node, NodeIntent intent, long version, long processId) {
        if (version <= getNodeIntentVersion(node)) {
            return;
        }
        store.publishEntry(Entry.newBuilder()
                .setNodeIntent(NodeIntentEntry.newBuilder()
                        .setNode(node)
                        .setProcessId(processId)
                        .setVersion(version)
                        .setDraining(intent == NodeIntent.DRAINING)
                        .setRemoved(intent == NodeIntent.REMOVED)));
    }

    /** Keeps the draining flag, which applies again when the node returns. */
    public void setAutomaticRemoval(String node, boolean removed, long processId) {
        NodeIntentEntry previous = getNodeEntry(node);
        store.publishEntry(Entry.newBuilder()
                .setNodeIntent(previous.toBuilder()
                        .setNode(node)
                        .setProcessId(processId)
                        // The next version only, so that an operator's concurrent command prevails.
                        .setVersion(previous.getVersion() + 1)
                        .setRemoved(removed)
                        .setRemovalIsAutomatic(removed)));
    }

    public List<String> getTargetMembers(long groupId) {
        return getTargetEntry(groupId).getMembersList();
    }

    public void setTargetMembers(long groupId, List<String> members, long version) {
        int size = members.size();
        if ((size != 0 && size != 3 && size != 5) || new HashSet<>(members).size() != size) {
            throw new IllegalArgumentException("members=" + members + " must be 3 or 5 distinct nodes");
        }
        publishTarget(groupId, version, members);
    }

    public List<Long> getSuccessorIds(long groupId) {
        return replacedIdsBySuccessorId.entrySet().stream()
                .filter(entry -> entry.getValue() == groupId)
                .map(Map.Entry::getKey)
                .toList();
    }

    public void setReplacedGroup(long successorId, long replacedId) {
        store.publishEntry(
                Entry.newBuilder().setTarget(createNextEntry(successorId).setReplacedGroupId(replacedId)));
    }

    public void deleteEarlierGroups(String namespace, long sealedGroupId) {
        store.publishEntry(
                Entry.newBuilder().setTarget(createNextEntry(sealedGroupId).setDeletedNamespace(namespace)));
    }

    public boolean isDeletedWithLaterGroup(String namespace, long groupId) {
        Long sealedGroupId = sealedGroupIdsByNamespace.get(namespace);
        return sealedGroupId != null && groupId < sealedGroupId;
    }

    private TargetEntry.Builder createNextEntry(long groupId) {
        return getTargetEntry(groupId).toBuilder()
                .setGroupId(groupId)
                .setVersion(createVersion(getTargetVersion(groupId)));
    }

    public long getReplacedGroupId(long successorId) {
        return getTargetEntry(successorId).getReplacedGroupId();
    }

    /** Ends the known target with the next version, so that a later target that is still spreading prevails. */
    public void clearTarget(long groupId) {
        publishTarget(groupId, getTargetEntry(groupId).getVersion() + 1, List.of());
    }

    private void publishTarget(long groupId, long version, List<String> members) {
        store.publishEntry(Entry.newBuilder()
                .setTarget(getTargetEntry(groupId).toBuilder()
                        .setGroupId(groupId)
                        .setVersion(version)
                        .clearMembers()
                        .addAllMembers(members)));
    }

    private NodeIntentEntry getNodeEntry(String node) {
        return nodeIntents.getOrDefault(node, NodeIntentEntry.getDefaultInstance());
    }

    private TargetEntry getTargetEntry(long groupId) {
        return targets.getOrDefault(groupId, TargetEntry.getDefaultInstance());
    }

    /** Leaves one version free for {@link #clearTarget}. */
    public long createVersion(long previousVersion) {
        return Math.max(host.getWallClockMicros(), previousVersion + 2);
    }
}
