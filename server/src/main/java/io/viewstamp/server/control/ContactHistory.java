package io.viewstamp.server.control;

import io.viewstamp.replication.ReplicaStatus;
import io.viewstamp.server.api.DataPlane.HostedReplica;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.rpc.ControlProto.SurveyReply;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Tells a forced recovery whether this process may have missed changes of a group, by its own downtime or behind a partition. */
final class ContactHistory {
    /** A node that returns connects in both directions, and may count as dead until gossip has revived it. */
    private static final long RETURN_MILLIS = 3_000;

    private final ControlContext context;

    /** The groups whose replicas this process has loaded from disk, and that have not been normal since. */
    private final Set<Long> inactiveGroupIds = new HashSet<>();

    /** By node that has refused no connection since: when a further connection no longer belongs to its return. */
    private final Map<String, Long> returnDeadlineNanosByNode = new TreeMap<>();

    /** By stopped node that has ceased to refuse connections: when a slow start no longer explains that. */
    private final Map<String, Long> silenceDeadlineNanosByNode = new TreeMap<>();

    /**
     * The nodes that already counted as dead when they returned or first refused a connection, and the stopped ones that then fell
     * silent.
     */
    private final Set<String> silentNodes = new TreeSet<>();

    ContactHistory(ControlContext context) {
        this.context = context;
    }

    void onReplicaLoaded(HostedReplica replica) {
        inactiveGroupIds.add(replica.groupId());
    }

    void onReplicaChanged(HostedReplica replica) {
        if (replica.report().status() == ReplicaStatus.NORMAL) {
            inactiveGroupIds.remove(replica.groupId());
        }
    }

    void onPeerConnected(String node) {
        silenceDeadlineNanosByNode.remove(node);
        Long deadlineNanos =
                returnDeadlineNanosByNode.put(node, context.scheduler().computeDeadline(RETURN_MILLIS));
        if (deadlineNanos != null && context.scheduler().isExpired(deadlineNanos) && isDead(node)) {
            silentNodes.add(node);
        }
    }

    void onPeerRefused(String node) {
        silenceDeadlineNanosByNode.remove(node);
        if (returnDeadlineNanosByNode.remove(node) == null) {
            return;
        }
        if (isDead(node)) {
            silentNodes.add(node);
        } else {
            silentNodes.remove(node);
        }
    }

    /** A stopped node can start again behind a partition. */
    void onPeerUnanswered(String node) {
        if (returnDeadlineNanosByNode.containsKey(node)) {
            return;
        }
        long deadlineNanos = silenceDeadlineNanosByNode.computeIfAbsent(
                node, _ -> context.scheduler().computeDeadline(RETURN_MILLIS));
        if (context.scheduler().isExpired(deadlineNanos)) {
            silentNodes.add(node);
        }
    }

    private boolean isDead(String node) {
        return context.directory().isDeadFor(node, Duration.ZERO);
    }

    void addTo(SurveyReply.Builder reply) {
        Set<String> nodes = new TreeSet<>(silentNodes);
        returnDeadlineNanosByNode.keySet().stream()
                .filter(node -> !context.directory().isReachable(node))
                .forEach(nodes::add);
        reply.addAllSilentNodes(nodes)
                .getReplicasBuilderList()
                .forEach(replica -> replica.setIsInactiveSinceStart(inactiveGroupIds.contains(replica.getGroupId())));
    }
}
