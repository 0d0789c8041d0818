package io.viewstamp.server.control.status;

import com.google.protobuf.ByteString;
import io.viewstamp.management.NodeDisk;
import io.viewstamp.server.api.LocalGroups;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.rpc.ControlProto.ConfirmationRecord;
import io.viewstamp.server.control.rpc.ControlProto.ConfirmationRecord.FrozenNodes;
import io.viewstamp.server.control.rpc.ControlProto.ConfirmationRecord.KnownNode;
import io.viewstamp.server.control.rpc.Formats;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Decides when the replies of other nodes confirm a restarted replica. The first restart after its last confirmation
 * durably freezes the nodes that count, so no later join or removal gives the members of a replaced group a majority. A
 * replica that has never been confirmed has no such nodes. See journal/decisions/restart-confirmation.md.
 */
final class ConfirmationQuorums {
    private static final String RECORD_KEY = "control/confirmations";

    private final ControlContext context;
    private final LocalGroups localGroups;
    private final Set<Long> confirmedGroupIds = new TreeSet<>();
    private final Map<Long, List<KnownNode>> frozenNodesByGroupId = new TreeMap<>();

    /** The processes whose gossip state this process has merged, by node name. */
    private final Map<String, KnownNode> repliesByNode = new HashMap<>();

    ConfirmationQuorums(ControlContext context, LocalGroups localGroups) {
        this.context = context;
        this.localGroups = localGroups;
    }

    /**
     * Called once the stored gossip state is restored, and before any other is merged.
     *
     * @param intactGroupIds the stored replicas that have not lost their state
     */
    void start(Map<String, byte[]> records, Set<Long> intactGroupIds) {
        // Release 0.3.0 stores no record, and counts the nodes that it knows for every replica.
        Collection<Long> lastConfirmedIds = intactGroupIds;
        byte[] bytes = records.get(RECORD_KEY);
        if (bytes != null) {
            ConfirmationRecord record = Formats.parse(
                    ConfirmationRecord.parser(),
                    ByteString.copyFrom(bytes),
                    ConfirmationRecord::getFormatVersion,
                    RECORD_KEY);
            lastConfirmedIds = record.getConfirmedGroupIdsList();
            for (FrozenNodes frozen : record.getFrozenNodesList()) {
                frozen.getGroupIdsList().forEach(groupId -> frozenNodesByGroupId.put(groupId, frozen.getNodesList()));
            }
        }
        List<KnownNode> knownNodes =
                context.getNodeNames().stream().map(this::describeKnownNode).toList();
        lastConfirmedIds.forEach(groupId -> frozenNodesByGroupId.put(groupId, knownNodes));
        frozenNodesByGroupId.keySet().retainAll(intactGroupIds);
        repliesByNode.put(
                context.identity().name(), describeKnownNode(context.identity().name()));
        storeRecord();
    }

    private KnownNode describeKnownNode(String node) {
        NodeDisk disk = context.directory().findDisk(node);
        // Whatever its id, the disk that holds this node's record is the one that the record means.
        return describeNode(node, disk == null || node.equals(context.identity().name()) ? 0 : disk.diskId());
    }

    private KnownNode describeNode(String node, long diskId) {
        return KnownNode.newBuilder()
                .setNode(node)
                .setDiskId(diskId)
                .setAddress(context.requireMember(node).address())
                .build();
    }

    void addReply(String node, long diskId) {
        if (context.directory().findMember(node) != null) {
            repliesByNode.put(node, describeNode(node, diskId));
        }
    }

    /** Returns the frozen nodes whose reply may still confirm a replica. */
    Set<String> listAwaitedNodes() {
        Set<String> nodes = new TreeSet<>();
        frozenNodesByGroupId.values().stream()
                .distinct()
                .flatMap(List::stream)
                .filter(node -> !hasRepliedWithDisk(node))
                .forEach(node -> nodes.add(node.getNode()));
        return nodes;
    }

    /** Returns the unconfirmed groups for which the replies suffice. */
    List<Long> listGroupsWithQuorum() {
        Map<List<KnownNode>, Boolean> verdicts = new HashMap<>();
        return frozenNodesByGroupId.entrySet().stream()
                .filter(entry -> verdicts.computeIfAbsent(entry.getValue(), this::hasQuorum))
                .map(Map.Entry::getKey)
                .toList();
    }

    /**
     * A node with another disk has forgotten any forced recovery, so it does not count toward the majority. If it has the
     * old address, it does show that the old disk is not running behind a partition.
     */
    private boolean hasQuorum(List<KnownNode> nodes) {
        return 2 * nodes.stream().filter(this::hasRepliedWithDisk).count() > nodes.size()
                || nodes.stream().allMatch(node -> hasRepliedWithDisk(node) || hasRepliedAtAddress(node));
    }

    private boolean hasRepliedWithDisk(KnownNode expected) {
        KnownNode reply = repliesByNode.get(expected.getNode());
        // Release 0.3.0 neither publishes nor reports an id.
        return reply != null
                && (reply.getDiskId() == expected.getDiskId() || reply.getDiskId() == 0 || expected.getDiskId() == 0);
    }

    private boolean hasRepliedAtAddress(KnownNode expected) {
        KnownNode reply = repliesByNode.get(expected.getNode());
        return reply != null && reply.getAddress().equals(expected.getAddress());
    }

    void markConfirmed(Collection<Long> groupIds) {
        if (confirmedGroupIds.addAll(groupIds)) {
            groupIds.forEach(frozenNodesByGroupId::remove);
            storeRecord();
        }
    }

    /** The local replica has retired or been deleted. */
    void forgetGroup(long groupId) {
        if (confirmedGroupIds.remove(groupId) || frozenNodesByGroupId.remove(groupId) != null) {
            storeRecord();
        }
    }

    /** The WAL orders this record before any gossip entry or replica that is stored later. */
    private void storeRecord() {
        Map<List<KnownNode>, FrozenNodes.Builder> builders = new LinkedHashMap<>();
        frozenNodesByGroupId.forEach((groupId, nodes) -> builders.computeIfAbsent(
                        nodes, _ -> FrozenNodes.newBuilder().addAllNodes(nodes))
                .addGroupIds(groupId));
        ConfirmationRecord.Builder record = ConfirmationRecord.newBuilder()
                .setFormatVersion(Formats.VERSION)
                .addAllConfirmedGroupIds(confirmedGroupIds);
        builders.values().forEach(record::addFrozenNodes);
        localGroups.storeRecord(RECORD_KEY, record.build().toByteArray(), () -> {});
    }
}
