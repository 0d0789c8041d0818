package io.viewstamp.server.control.status;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.Member;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.server.api.DataPlane.HostedReplica;
import io.viewstamp.server.api.LocalReports;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.Call;
import io.viewstamp.server.control.rpc.ControlProto.ReplicaState;
import io.viewstamp.server.control.rpc.ControlProto.Reply;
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
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** What the nodes that replied in time report about their replicas. One call to each node covers all its groups. */
public final class ClusterStatusQuery {
    private static final long REACHABILITY_INTERVAL_MILLIS = 100;

    private final NavigableMap<String, SurveyReply> repliesByNode = new TreeMap<>();
    private final Map<Long, NavigableMap<String, ReplicaState>> replicasByGroupId = new HashMap<>();

    /** Asks every reachable node about {@code groupIds}, or about all its replicas if that is empty. */
    public static CompletableFuture<ClusterStatusQuery> collect(ControlContext context, List<Long> groupIds) {
        return collect(
                context, context.getReachableNodeNames(), Survey.newBuilder().addAllGroupIds(groupIds));
    }

    public static CompletableFuture<ClusterStatusQuery> collect(
            ControlContext context, List<String> nodes, Survey.Builder request) {
        return collect(context, nodes, _ -> request);
    }

    static CompletableFuture<ClusterStatusQuery> collect(
            ControlContext context, List<String> nodes, Function<String, Survey.Builder> requestFactory) {
        return collectReplies(
                nodes, node -> callNode(context, node, requestFactory.apply(node), NodeRpc.QUERY_TIMEOUT_MILLIS));
    }

    /** Like {@link #collect}, but waits up to {@code timeoutMillis} for a node that the failure detector still trusts. */
    static CompletableFuture<ClusterStatusQuery> collectFromSlowNodes(
            ControlContext context, List<Long> groupIds, long timeoutMillis) {
        Survey.Builder request = Survey.newBuilder().addAllGroupIds(groupIds);
        List<String> nodes = context.directory().getMembers().stream()
                .map(Member::name)
                .filter(context.directory()::isResponding)
                .toList();
        return collectReplies(nodes, node -> {
            CompletableFuture<Optional<Reply>> reply = callNodeWithRetry(context, node, request, timeoutMillis);
            context.scheduler()
                    .schedule(NodeRpc.QUERY_TIMEOUT_MILLIS, () -> abandonIfUnreachable(context, node, reply));
            return reply;
        });
    }

    /**
     * Repeats an unanswered call after a third of {@code timeoutMillis}. A call is lost with its connection, as happens when
     * this node resumes from a pause, and its target's primaries would then be reported as missing.
     */
    private static CompletableFuture<Optional<Reply>> callNodeWithRetry(
            ControlContext context, String node, Survey.Builder request, long timeoutMillis) {
        CompletableFuture<Optional<Reply>> result = new CompletableFuture<>();
        long delayMillis = timeoutMillis / 3;
        CompletableFuture<Empty> retryTime = context.scheduler().sleep(delayMillis);
        var _ = callNode(context, node, request, timeoutMillis).thenAccept(reply -> {
            if (reply.isPresent() || !retryTime.isDone()) {
                result.complete(reply);
            }
        });
        var _ = retryTime
                .thenCompose(
                        _ -> result.isDone() ? result : callNode(context, node, request, timeoutMillis - delayMillis))
                .thenAccept(result::complete);
        return result;
    }

    private static void abandonIfUnreachable(
            ControlContext context, String node, CompletableFuture<Optional<Reply>> reply) {
        if (!context.directory().isResponding(node)) {
            reply.complete(Optional.empty());
        } else if (!reply.isDone()) {
            context.scheduler()
                    .schedule(REACHABILITY_INTERVAL_MILLIS, () -> abandonIfUnreachable(context, node, reply));
        }
    }

    private static CompletableFuture<Optional<Reply>> callNode(
            ControlContext context, String node, Survey.Builder request, long timeoutMillis) {
        return Futures.ignoreFailure(context.rpc().call(node, Call.newBuilder().setSurvey(request), timeoutMillis));
    }

    private static CompletableFuture<ClusterStatusQuery> collectReplies(
            List<String> nodes, Function<String, CompletableFuture<Optional<Reply>>> caller) {
        ClusterStatusQuery survey = new ClusterStatusQuery();
        return Futures.runAll(nodes, caller).thenApply(replies -> {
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
        CompletableFuture<Empty> stored = Futures.completeEmpty();
        if (!request.getGossipEntries().isEmpty()) {
            context.directory().mergeGossip(request.getGossipEntries());
            stored = context.awaitGossipDurable();
        }
        SurveyReply.Builder reply = SurveyReply.newBuilder();
        if (!request.getGossipSummary().isEmpty()) {
            reply.setGossipSummary(context.directory().summarizeGossip())
                    .setGossipEntries(context.directory().encodeGossipDifferences(request.getGossipSummary()));
        }
        CompletableFuture<List<HostedReplica>> reports = new CompletableFuture<>();
        Set<Long> groupIds = new HashSet<>(request.getGroupIdsList());
        if (groupIds.isEmpty()) {
            localReports.collectReports(reports::complete);
        } else {
            localReports.collectReports(groupIds, reports::complete);
        }
        return reports.thenCombine(stored, (replicas, _) -> {
            reply.setHttpAddress(context.identity().httpAddress())
                    .addAllResources(localReports.getLedger().describeResources());

            if (groupIds.isEmpty()) {
                reply.addAllBusiestClients(localReports.getBusiestClients());
            }
            replicas.forEach(replica -> reply.addReplicas(describeReplica(replica)));
            for (long groupId : request.getGroupIdsList()) {
                GroupDescriptor descriptor = context.directory().findDescriptor(groupId);
                if (descriptor != null) {
                    reply.addKnownEpochsBuilder()
                            .setGroupId(groupId)
                            .setEpoch(descriptor.deleted() ? Long.MAX_VALUE : descriptor.epoch());
                }
            }
            String subject = request.getSubjectNode();
            boolean isKnown = context.directory().findMember(subject) != null;
            return reply.setSubjectReachable(isKnown && context.directory().isReachable(subject))
                    .setSubjectRunning(isKnown && context.directory().isRunning(subject))
                    .setStalled(context.directory().isOwnNodeStalled())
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
                .setLacksEpochStart(
                        report.commitNumber() < report.configuration().startOpNumber())
                .setStateLost(report.stateLost())
                .addAllDeclaredLost(report.declaredLost())
                .addAllCaughtUpBackups(report.caughtUpBackups())
                .setLoading(replica.loading())
                .setLacksCapacity(replica.capacity().cannotStoreLog())
                .setIsUnloaded(replica.capacity().isUnloaded())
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

    List<Long> getConfirmedGroupIds(String node) {
        return getRunningReplicas(node).stream()
                .filter(replica -> !replica.getUnconfirmed())
                .map(ReplicaState::getGroupId)
                .toList();
    }

    /** Returns the replies by node name. */
    public NavigableMap<String, SurveyReply> getReplies() {
        return repliesByNode;
    }

    /** Fails with UNAVAILABLE if any node considers {@code subject}, the survey's subject, reachable. */
    public void requireUnreachable(String subject) {
        repliesByNode.forEach((observer, reply) -> {
            if (reply.getSubjectReachable()) {
                throw new ControlException(
                        FailureCode.UNAVAILABLE, "node " + observer + " still considers " + subject + " alive");
            }
        });
    }

    /** Like {@link #requireUnreachable}, but also fails while {@code subject} runs with a stall, because it still has its state. */
    public void requireStopped(String subject) {
        if (repliesByNode.values().stream()
                .anyMatch(reply -> reply.getSubjectRunning() && !reply.getSubjectReachable())) {
            throw createStallFailure(subject);
        }
        requireUnreachable(subject);
    }

    /** Fails with UNAVAILABLE if one of {@code nodes} has replied that it is stalled. */
    public void requireNoStall(List<String> nodes) {
        List<String> stalledNodes = selectStalledNodes(nodes);
        if (!stalledNodes.isEmpty()) {
            throw createStallFailure(stalledNodes.getFirst());
        }
    }

    List<String> selectStalledNodes(List<String> nodes) {
        return nodes.stream()
                .filter(node -> repliesByNode
                        .getOrDefault(node, SurveyReply.getDefaultInstance())
                        .getStalled())
                .toList();
    }

    private static ControlException createStallFailure(String node) {
        return new ControlException(
                FailureCode.UNAVAILABLE,
                "node " + node
                        + " still runs, with a stalled disk or event loop; repair it, or stop it to continue without its state");
    }

    /** Returns the nodes from which a rebuilt catalog has yet to hear. */
    List<String> getAwaitedNodes() {
        return repliesByNode.values().stream()
                .flatMap(reply -> reply.getAwaitedNodesList().stream())
                .distinct()
                .toList();
    }

    /** Returns the ids of all reported replicas, in order. */
    public List<Long> getGroupIds() {
        return replicasByGroupId.keySet().stream().sorted().toList();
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
        return requireMajority(nodes, operation, FailureCode.FAILED_PRECONDITION);
    }

    public boolean hasMajority(List<String> nodes) {
        return 2 * nodes.stream().filter(this::hasReplied).count() > nodes.size();
    }

    public List<String> requireMajority(List<String> nodes, String operation, FailureCode failureCode) {
        List<String> replied = nodes.stream().filter(this::hasReplied).toList();
        if (!hasMajority(nodes)) {
            throw new ControlException(
                    failureCode,
                    operation + " needs replies from a majority of the " + nodes.size() + " known nodes, but only "
                            + replied.size() + " replied; the others may be running on the other side of a partition");
        }
        return replied;
    }
}
