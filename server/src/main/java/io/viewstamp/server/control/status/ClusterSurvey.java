package io.viewstamp.server.control.status;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.Member;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.server.api.DataPlane.HostedReplica;
import io.viewstamp.server.api.LocalReports;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.Call;
import io.viewstamp.server.control.rpc.ControlProto.ReplicaState;
import io.viewstamp.server.control.rpc.ControlProto.Survey;
import io.viewstamp.server.control.rpc.ControlProto.SurveyReply;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.rpc.NodeRpc;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** What the nodes that replied in time report about their replicas. One call to each node covers all its groups. */
public final class ClusterSurvey {
    private final NavigableMap<String, SurveyReply> repliesByNode = new TreeMap<>();
    private final Map<Long, NavigableMap<String, ReplicaState>> replicasByGroupId = new HashMap<>();

    /** Asks every reachable node about {@code groupIds}, or about all its replicas if that is empty. */
    public static CompletableFuture<ClusterSurvey> collect(ControlContext context, List<Long> groupIds) {
        List<String> nodes = context.directory().getMembers().stream()
                .map(Member::name)
                .filter(context.directory()::isReachable)
                .toList();
        return collect(context, nodes, Survey.newBuilder().addAllGroupIds(groupIds));
    }

    public static CompletableFuture<ClusterSurvey> collect(
            ControlContext context, List<String> nodes, Survey.Builder request) {
        ClusterSurvey survey = new ClusterSurvey();
        Call.Builder call = Call.newBuilder().setSurvey(request);
        return Futures.runAll(
                        nodes,
                        node -> Futures.ignoreFailure(context.rpc().call(node, call, NodeRpc.QUERY_TIMEOUT_MILLIS)))
                .thenApply(replies -> {
                    for (int index = 0; index < nodes.size(); index++) {
                        String node = nodes.get(index);
                        replies.get(index).ifPresent(reply -> survey.addReply(node, reply.getSurvey()));
                    }
                    return survey;
                });
    }

    /** Builds this node's reply. */
    public static CompletableFuture<SurveyReply> answer(
            ControlContext context, LocalReports localReports, Survey request) {
        CompletableFuture<List<HostedReplica>> reports = new CompletableFuture<>();
        localReports.collectReports(reports::complete);
        return reports.thenApply(replicas -> {
            SurveyReply.Builder reply = SurveyReply.newBuilder()
                    .setHttpAddress(context.identity().httpAddress())
                    .addAllResources(localReports.getLedger().describeResources());
            Set<Long> groupIds = new HashSet<>(request.getGroupIdsList());
            if (groupIds.isEmpty()) {
                reply.addAllBusiestClients(localReports.getBusiestClients());
            }
            for (HostedReplica replica : replicas) {
                if (groupIds.isEmpty() || groupIds.contains(replica.groupId())) {
                    reply.addReplicas(describeReplica(replica));
                }
            }
            for (long groupId : request.getGroupIdsList()) {
                GroupDescriptor descriptor = context.directory().findDescriptor(groupId);
                if (descriptor != null) {
                    reply.addKnownEpochsBuilder()
                            .setGroupId(groupId)
                            .setEpoch(descriptor.deleted() ? Long.MAX_VALUE : descriptor.epoch());
                }
            }
            String subject = request.getSubjectNode();
            return reply.setSubjectReachable(context.directory().findMember(subject) != null
                            && context.directory().isReachable(subject))
                    .build();
        });
    }

    private static ReplicaState describeReplica(HostedReplica replica) {
        ReplicaReport report = replica.report();
        return ReplicaState.newBuilder()
                .setGroupId(replica.groupId())
                .setStatus(ReplicaState.Status.valueOf(report.status().name()))
                .setEpoch(report.configuration().epoch())
                .addAllMembers(report.configuration().members())
                .setView(report.view())
                .setLastNormalView(report.lastNormalView())
                .setServing(report.serving())
                .setOpNumber(report.opNumber())
                .setCommitNumber(report.commitNumber())
                .setStateLost(report.stateLost())
                .addAllDeclaredLost(report.declaredLost())
                .addAllCaughtUpBackups(report.caughtUpBackups())
                .setLoading(replica.loading())
                .setCopyBytes(replica.copyBytes())
                .setInfo(replica.info())
                .build();
    }

    private void addReply(String node, SurveyReply reply) {
        repliesByNode.put(node, reply);
        for (ReplicaState replica : reply.getReplicasList()) {
            replicasByGroupId
                    .computeIfAbsent(replica.getGroupId(), _ -> new TreeMap<>())
                    .put(node, replica);
        }
    }

    public boolean hasReplied(String node) {
        return repliesByNode.containsKey(node);
    }

    /** Returns the replies by node name. */
    public NavigableMap<String, SurveyReply> getReplies() {
        return repliesByNode;
    }

    /** Returns the replicas on {@code node}, without tombstones. */
    public List<ReplicaState> getRunningReplicas(String node) {
        return repliesByNode.getOrDefault(node, SurveyReply.getDefaultInstance()).getReplicasList().stream()
                .filter(replica -> replica.getStatus() != ReplicaState.Status.RETIRED)
                .toList();
    }

    /** Returns a group's replicas by node name. */
    public NavigableMap<String, ReplicaState> getReplicas(long groupId) {
        return replicasByGroupId.getOrDefault(groupId, Collections.emptyNavigableMap());
    }

    /** Returns the latest epoch of a surveyed group in any replica or gossip state; the maximum if it is deleted. */
    public long getLatestEpoch(long groupId) {
        return Stream.concat(
                        repliesByNode.values().stream()
                                .flatMap(reply -> reply.getKnownEpochsList().stream())
                                .filter(known -> known.getGroupId() == groupId)
                                .map(SurveyReply.KnownEpoch::getEpoch),
                        getReplicas(groupId).values().stream().map(ReplicaState::getEpoch))
                .reduce(0L, Math::max);
    }

    /** Returns those of {@code nodes} that replied, and fails unless they are a majority. */
    public List<String> requireMajority(List<String> nodes, String operation) {
        List<String> replied = nodes.stream().filter(this::hasReplied).toList();
        if (2 * replied.size() <= nodes.size()) {
            throw new ControlException(
                    FailureCode.FAILED_PRECONDITION,
                    operation + " needs replies from a majority of the " + nodes.size() + " known nodes, but only "
                            + replied.size() + " replied; the others may be running on the other side of a partition");
        }
        return replied;
    }
}
