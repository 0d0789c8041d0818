package io.viewstamp.server.control.status;

import com.google.protobuf.ByteString;
import io.viewstamp.management.NodeDisk;
import io.viewstamp.server.api.DataPlane;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.rpc.ControlProto.ConfirmationRecord;
import io.viewstamp.server.control.rpc.ControlProto.ConfirmationRecord.FrozenNodes;
import io.viewstamp.server.control.rpc.ControlProto.ConfirmationRecord.KnownNode;
import io.viewstamp.server.control.rpc.Formats;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the replies of other nodes confirm a restarted replica. Any one node can run a forced recovery together with
 * new nodes, so all must reply. The first restart after its last confirmation durably freezes them, so no later removal ends the wait. A
 * replica that has never been confirmed, or has lost its state, adopts the frozen nodes of another member. See journal/decisions/restart-confirmation.md.
 */
final class ConfirmationQuorums {
    /** The prefix of all keys. The empty record with this key shows that the node stores confirmations. */
    private static final String RECORD_KEY = "control/confirmations";

    /** Each record covers one range of group ids, so that a change costs the same with any number of groups. */
    private static final int GROUP_IDS_PER_RECORD = 128;

    private final ControlContext context;
    private final DataPlane dataPlane;
    private final NavigableSet<Long> confirmedGroupIds = new TreeSet<>();
    private final NavigableMap<Long, Quorum> quorumsByGroupId = new TreeMap<>();

    /** The processes whose gossip state this process has merged, by node name. */
    private final Map<String, NodeReply> repliesByNode = new HashMap<>();

    /** The nodes whose data an operator has declared as permanently lost since this process started. */
    private final Set<String> lostNodes = new TreeSet<>();

    /** Replies to polls before {@code firstPollNumber} do not count, since they may precede the replica and a recovery. */
    private record Quorum(List<KnownNode> nodes, long firstPollNumber) {}

    private record NodeReply(KnownNode node, long pollNumber) {}

    ConfirmationQuorums(ControlContext context, DataPlane dataPlane) {
        this.context = context;
        this.dataPlane = dataPlane;
    }

    /**
     * Called once the stored gossip state is restored, and before any other is merged.
     *
     * @param intactGroupIds the stored replicas that have not lost their state
     */
    void start(Map<String, byte[]> records, Set<Long> intactGroupIds) {
        // Release 0.3.0 stores no record, and counts the nodes that it knows for every replica.
        Set<Long> lastConfirmedIds = new TreeSet<>(records.containsKey(RECORD_KEY) ? Set.of() : intactGroupIds);
        records.forEach((key, bytes) -> {
            if (key.startsWith(RECORD_KEY)) {
                ConfirmationRecord record = Formats.parse(
                        ConfirmationRecord.parser(),
                        ByteString.copyFrom(bytes),
                        ConfirmationRecord::getFormatVersion,
                        key);
                lastConfirmedIds.addAll(record.getConfirmedGroupIdsList());
                for (FrozenNodes frozen : record.getFrozenNodesList()) {
                    Quorum quorum = new Quorum(frozen.getNodesList(), 0);
                    frozen.getGroupIdsList().forEach(groupId -> quorumsByGroupId.put(groupId, quorum));
                }
            }
        });
        Quorum knownNodes = new Quorum(
                context.getNodeNames().stream().map(this::describeKnownNode).toList(), 0);
        lastConfirmedIds.forEach(groupId -> quorumsByGroupId.put(groupId, knownNodes));
        List<Long> storedGroupIds = List.copyOf(quorumsByGroupId.keySet());
        quorumsByGroupId.keySet().retainAll(intactGroupIds);
        addReply(context.identity().name(), dataPlane.getDiskId(), Long.MAX_VALUE);
        storeRecords(storedGroupIds);
        storeRecord(RECORD_KEY, ConfirmationRecord.newBuilder());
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

    void addReply(String node, long diskId, long pollNumber) {
        lostNodes.remove(node);
        if (context.directory().findMember(node) != null) {
            repliesByNode.put(node, new NodeReply(describeNode(node, diskId), pollNumber));
        }
    }

    void addLostNode(String node) {
        lostNodes.add(node);
    }

    boolean hasFrozenNodes(long groupId) {
        return quorumsByGroupId.containsKey(groupId);
    }

    /** Returns the frozen nodes of {@code groupIds} for another member, to which this node's disk id is not implied. */
    List<FrozenNodes> exportFrozenNodes(Collection<Long> groupIds) {
        List<FrozenNodes.Builder> exported = encodeFrozenNodes(groupIds);
        exported.stream()
                .flatMap(frozen -> frozen.getNodesBuilderList().stream())
                .filter(node -> node.getNode().equals(context.identity().name()) && node.getDiskId() == 0)
                .forEach(node -> node.setDiskId(dataPlane.getDiskId()));
        return exported.stream().map(FrozenNodes.Builder::build).toList();
    }

    /**
     * The replies that confirm this replica with the adopted nodes would also confirm the member that froze them.
     *
     * @param pollNumber the poll that returned {@code nodes}
     */
    void adoptFrozenNodes(List<Long> groupIds, List<KnownNode> nodes, long pollNumber) {
        List<Long> unfrozenIds =
                groupIds.stream().filter(groupId -> !hasFrozenNodes(groupId)).toList();
        if (!unfrozenIds.isEmpty()) {
            Quorum quorum = new Quorum(nodes, pollNumber);
            unfrozenIds.forEach(groupId -> quorumsByGroupId.put(groupId, quorum));
            storeRecords(unfrozenIds);
        }
    }

    /** Returns the nodes whose reply may still confirm a replica. */
    Set<String> listAwaitedNodes() {
        Set<String> nodes = new TreeSet<>();
        quorumsByGroupId.values().stream().distinct().forEach(quorum -> nodes.addAll(listAwaitedNodes(quorum)));
        return nodes;
    }

    /**
     * A node with another disk counts only at the old address, where it shows that the old disk is not running behind a partition.
     * Nodes that have joined since the freeze count too, because they may have run a forced recovery by themselves.
     */
    private List<String> listAwaitedNodes(Quorum quorum) {
        return Stream.concat(
                        quorum.nodes().stream()
                                .filter(node -> !hasRepliedWithDisk(quorum, node) && !hasRepliedAtAddress(quorum, node))
                                .map(KnownNode::getNode),
                        context.getNodeNames().stream().filter(node -> findReply(quorum, node) == null))
                .toList();
    }

    /** Returns the unconfirmed groups for which the replies suffice. */
    List<Long> listGroupsWithQuorum() {
        IdentityHashMap<Quorum, Boolean> verdicts = new IdentityHashMap<>();
        return quorumsByGroupId.entrySet().stream()
                .filter(entry -> verdicts.computeIfAbsent(entry.getValue(), this::isReached))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** A loss declaration replaces a reply only on the side that has a majority of the frozen disks. */
    private boolean isReached(Quorum quorum) {
        List<String> awaitedNodes = listAwaitedNodes(quorum);
        long diskCount = quorum.nodes().stream()
                .filter(node -> hasRepliedWithDisk(quorum, node))
                .count();
        return awaitedNodes.isEmpty()
                || (lostNodes.containsAll(awaitedNodes)
                        && 2 * diskCount > quorum.nodes().size());
    }

    private boolean hasRepliedWithDisk(Quorum quorum, KnownNode expected) {
        KnownNode reply = findReply(quorum, expected.getNode());
        // Release 0.3.0 neither publishes nor reports an id.
        return reply != null
                && (reply.getDiskId() == expected.getDiskId() || reply.getDiskId() == 0 || expected.getDiskId() == 0);
    }

    private boolean hasRepliedAtAddress(Quorum quorum, KnownNode expected) {
        KnownNode reply = findReply(quorum, expected.getNode());
        return reply != null && reply.getAddress().equals(expected.getAddress());
    }

    private @Nullable KnownNode findReply(Quorum quorum, String node) {
        NodeReply reply = repliesByNode.get(node);
        return reply == null || reply.pollNumber() < quorum.firstPollNumber() ? null : reply.node();
    }

    void markConfirmed(Collection<Long> groupIds) {
        if (confirmedGroupIds.addAll(groupIds)) {
            groupIds.forEach(quorumsByGroupId::remove);
            storeRecords(groupIds);
        }
    }

    /** The local replica has retired or been deleted. */
    void forgetGroup(long groupId) {
        if (confirmedGroupIds.remove(groupId) || quorumsByGroupId.remove(groupId) != null) {
            storeRecords(List.of(groupId));
        }
    }

    private List<FrozenNodes.Builder> encodeFrozenNodes(Collection<Long> groupIds) {
        Map<List<KnownNode>, FrozenNodes.Builder> builders = new LinkedHashMap<>();
        for (long groupId : groupIds) {
            Quorum quorum = quorumsByGroupId.get(groupId);
            if (quorum != null) {
                builders.computeIfAbsent(
                                quorum.nodes(),
                                nodes -> FrozenNodes.newBuilder().addAllNodes(nodes))
                        .addGroupIds(groupId);
            }
        }
        return List.copyOf(builders.values());
    }

    /** The WAL orders the records of {@code groupIds} before any gossip entry or replica that is stored later. */
    private void storeRecords(Collection<Long> groupIds) {
        groupIds.stream()
                .map(groupId -> groupId - Math.floorMod(groupId, GROUP_IDS_PER_RECORD))
                .distinct()
                .forEach(this::storeRange);
    }

    private void storeRange(long firstId) {
        long lastId = firstId + GROUP_IDS_PER_RECORD - 1;
        ConfirmationRecord.Builder record = ConfirmationRecord.newBuilder()
                .addAllConfirmedGroupIds(confirmedGroupIds.subSet(firstId, true, lastId, true));
        encodeFrozenNodes(quorumsByGroupId.subMap(firstId, true, lastId, true).keySet())
                .forEach(record::addFrozenNodes);
        storeRecord(RECORD_KEY + "/" + firstId, record);
    }

    private void storeRecord(String key, ConfirmationRecord.Builder record) {
        dataPlane.storeRecord(
                key, record.setFormatVersion(Formats.VERSION).build().toByteArray(), () -> {});
    }
}
