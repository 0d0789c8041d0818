package io.viewstamp.server.control.status;

import io.viewstamp.management.ClusterDirectory;
import io.viewstamp.management.ClusterHealth;
import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.Member;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.management.PrimaryHint;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.NamespaceList;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.NodeStatus;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.Descriptors;
import io.viewstamp.server.control.rpc.ControlProto.ReplicaState;
import io.viewstamp.server.control.rpc.ControlProto.Survey;
import io.viewstamp.server.control.rpc.ControlProto.SurveyReply;
import io.viewstamp.server.control.rpc.NodeRpc;
import io.viewstamp.server.control.rpc.QueryBatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers status and list requests, without the catalog. */
public final class StatusReporter {
    private static final int MAX_GROUPS_PER_SLICE = 1024;

    /** Below the 5 s for which the status page waits. */
    private static final long MAX_SURVEY_TIMEOUT_MILLIS = 3_000;

    /** Lets requests with similar timeouts share a survey. */
    private static final long SURVEY_TIMEOUT_STEP_MILLIS = 500;

    /** {@code groupId} is 0 for all groups, and {@code surveyTimeoutMillis} is 0 if no other node is asked. */
    private record StatusQuery(long groupId, long surveyTimeoutMillis) {}

    private final ControlContext context;
    private final QueryBatcher<StatusQuery, ClusterStatus> statusQueries;

    public StatusReporter(ControlContext context) {
        this.context = context;
        this.statusQueries = new QueryBatcher<>(context.scheduler());
    }

    public NamespaceList listNamespaces() {
        context.requireCatalog();
        NamespaceList.Builder list = NamespaceList.newBuilder();
        getGroups().stream()
                .filter(group -> !group.isCatalog() && !group.isPending())
                .forEach(group -> list.addNamespaces(Descriptors.createRoute(context.directory(), group)));
        return list.build();
    }

    /** Lists what a majority of the nodes knows. A node that is cut off fails, so that the client asks another one. */
    public CompletableFuture<NamespaceList> listNamespacesOfMajority() {
        context.requireCatalog();
        return GossipExchange.pullFromMajority(context, Survey.newBuilder(), "a list of namespaces without the catalog")
                .thenApply(survey -> listNamespaces().toBuilder()
                        .setIncompleteReason(explainIncompleteList(survey))
                        .build());
    }

    /**
     * A single absent node can be the only one that knows a group, because the other members may have returned empty, which leaves no
     * trace of that group on them.
     */
    private String explainIncompleteList(ClusterStatusQuery survey) {
        if (!survey.getAwaitedNodes().isEmpty()) {
            return "the catalog " + describeAwaitedNodes(survey.getAwaitedNodes());
        }
        List<String> unresponsiveNodes = context.getNodeNames().stream()
                .filter(node -> !survey.hasReplied(node))
                .toList();
        return unresponsiveNodes.isEmpty() ? "" : "neither the catalog nor the nodes " + unresponsiveNodes + " replied";
    }

    /** Continues a sentence whose subject is a rebuilt catalog. */
    public static String describeAwaitedNodes(List<String> nodes) {
        return "has not heard from " + nodes
                + " since its forced recovery, so it may lack namespaces and accepts no new name;"
                + " start each of these nodes, or run: viewstamp node remove NAME";
    }

    /**
     * Surveys the nodes and describes the cluster.
     *
     * @param selected the only namespace to report, or null for all
     * @param timeoutMillis the time for which the caller waits
     */
    public CompletableFuture<ClusterStatus> getStatus(
            @Nullable GroupDescriptor selected, boolean localOnly, long timeoutMillis) {
        long surveyTimeoutMillis = Math.clamp(
                timeoutMillis / 2 / SURVEY_TIMEOUT_STEP_MILLIS * SURVEY_TIMEOUT_STEP_MILLIS,
                NodeRpc.QUERY_TIMEOUT_MILLIS,
                MAX_SURVEY_TIMEOUT_MILLIS);
        return statusQueries.submitQuery(
                new StatusQuery(selected == null ? 0 : selected.groupId(), localOnly ? 0 : surveyTimeoutMillis),
                () -> surveyCluster(selected, localOnly, surveyTimeoutMillis));
    }

    private CompletableFuture<ClusterStatus> surveyCluster(
            @Nullable GroupDescriptor selected, boolean localOnly, long surveyTimeoutMillis) {
        GroupDescriptor catalog = context.findCatalog();
        List<GroupDescriptor> groups = selected == null
                ? getGroups()
                : Stream.of(selected, catalog)
                        .filter(Objects::nonNull)
                        .distinct()
                        .toList();
        List<Long> groupIds = selected == null
                ? List.of()
                : groups.stream().map(GroupDescriptor::groupId).toList();
        if (localOnly) {
            return ClusterStatusQuery.collect(
                            context,
                            List.of(context.identity().name()),
                            Survey.newBuilder().addAllGroupIds(groupIds))
                    .thenCompose(survey -> describeCluster(groups, survey, group -> describeFromGossip(group, survey)));
        }
        return ClusterStatusQuery.collectFromSlowNodes(context, groupIds, surveyTimeoutMillis)
                .thenCompose(survey ->
                        describeCluster(groups, survey, group -> new GroupHealth(context, group, survey).describe()));
    }

    /** Returns the current group of each name, ordered by name. */
    private List<GroupDescriptor> getGroups() {
        NavigableMap<String, GroupDescriptor> groupsByName = new TreeMap<>();
        context.directory().getDescriptors().forEach(group -> groupsByName.put(group.namespace(), group));
        return List.copyOf(groupsByName.values());
    }

    private CompletableFuture<ClusterStatus> describeCluster(
            List<GroupDescriptor> groups,
            ClusterStatusQuery survey,
            Function<GroupDescriptor, NamespaceStatus> describeGroup) {
        ClusterDirectory directory = context.directory();
        ClusterStatus.Builder status = ClusterStatus.newBuilder()
                .setClusterId(directory.getClusterId())
                .setReportingNode(context.identity().name())
                .setBalancerPaused(directory.isBalancerPaused());
        directory.getMembers().forEach(member -> status.addNodes(describeNode(member, survey)));
        return addGroups(status, groups, survey, describeGroup);
    }

    /** Yields between slices, because a control loop that misses its heartbeats loses all primaries of its node. */
    private CompletableFuture<ClusterStatus> addGroups(
            ClusterStatus.Builder status,
            List<GroupDescriptor> groups,
            ClusterStatusQuery survey,
            Function<GroupDescriptor, NamespaceStatus> describeGroup) {
        int sliceCount = Math.min(groups.size(), MAX_GROUPS_PER_SLICE);
        for (GroupDescriptor group : groups.subList(0, sliceCount)) {
            NamespaceStatus.Builder description =
                    describeGroup.apply(group).toBuilder().addAllNotices(listNotices(group, survey));
            if (group.isCatalog()) {
                status.setCatalog(description);
            } else if (group.isPending()) {
                status.addPendingGroups(description);
            } else {
                status.addNamespaces(description);
            }
        }
        List<GroupDescriptor> remainingGroups = groups.subList(sliceCount, groups.size());
        return remainingGroups.isEmpty()
                ? CompletableFuture.completedFuture(status.build())
                : context.scheduler()
                        .sleep(1)
                        .thenCompose(_ -> addGroups(status, remainingGroups, survey, describeGroup));
    }

    private List<String> listNotices(GroupDescriptor group, ClusterStatusQuery survey) {
        List<String> notices = new ArrayList<>();
        List<String> target = context.directory().getTargetMembers(group.groupId());
        if (!target.isEmpty() && !Set.copyOf(target).equals(Set.copyOf(group.members()))) {
            notices.add("has an unfinished move to " + target);
        }
        if (!group.isCatalog()) {
            for (GroupDescriptor earlier : context.directory().getEarlierGroups(group)) {
                notices.add("also has the earlier group " + earlier.groupId() + " on " + earlier.members()
                        + ", which keeps its data until the namespace is deleted; see: viewstamp set-aside list");
            }
        } else if (!survey.getAwaitedNodes().isEmpty()) {
            notices.add(describeAwaitedNodes(survey.getAwaitedNodes()));
        }
        return notices;
    }

    /** Reports the hinted primary, and no status of other nodes' replicas. */
    private NamespaceStatus describeFromGossip(GroupDescriptor group, ClusterStatusQuery localSurvey) {
        NamespaceStatus.Builder status = new GroupHealth(context, group, localSurvey).describeReplicas("");
        PrimaryHint hint = context.directory().findPrimaryHint(group.groupId());
        if (status.getPrimary().isEmpty() && hint != null) {
            status.setView(hint.view()).setPrimary(hint.node());
        }
        return status.build();
    }

    private NodeStatus.Builder describeNode(Member member, ClusterStatusQuery survey) {
        SurveyReply reply = survey.getReplies().getOrDefault(member.name(), SurveyReply.getDefaultInstance());
        NodeStatus.Builder status = NodeStatus.newBuilder()
                .setName(member.name())
                .setAddress(member.address())
                .setZone(member.zone())
                .addAllLabels(member.labels())
                .setFeatureLevel(member.featureLevel())
                .addAllEtcdAddresses(member.serviceAddresses())
                .setState(describeState(member))
                .addAllSetAsideReplicas(reply.getSetAsideReplicasList())
                .addAllResources(reply.getResourcesList())
                .addAllBusiestClients(reply.getBusiestClientsList())
                .setReplicaCount(member.replicaCount())
                .setHttpAddress(reply.getHttpAddress())
                // Gossip keeps the last primary of a group that cannot elect another.
                .setPrimaryCount(context.directory().isReachable(member.name()) ? member.primaryCount() : 0);
        ClusterHealth health = context.directory().getHealth();
        status.setSickReason(health.sickNodes().getOrDefault(member.name(), ""));
        health.getFaultyLinks(member.name())
                .forEach((peer, reason) ->
                        status.addFaultyLinksBuilder().setPeer(peer).setReason(reason));
        for (ReplicaState replica : survey.getRunningReplicas(member.name())) {
            GroupDescriptor group = context.directory().findDescriptor(replica.getGroupId());
            if (group != null
                    && (group.deleted()
                            || (replica.getEpoch() <= group.epoch()
                                    && !group.members().contains(member.name())))) {
                status.addStaleGroupIds(replica.getGroupId());
            }
        }
        return status;
    }

    String describeState(Member member) {
        if (member.intent() == NodeIntent.REMOVED) {
            return "removed";
        }
        if (member.state() == Member.State.DEAD) {
            return "dead";
        }
        if (member.state() == Member.State.SUSPECT || !context.directory().isReachable(member.name())) {
            return "suspect";
        }
        return member.intent() == NodeIntent.DRAINING ? "draining" : "alive";
    }
}
