package io.viewstamp.server.control.status;

import io.viewstamp.management.ClusterDirectory;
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
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers status and list requests, without the catalog. */
public final class StatusReporter {
    private final ControlContext context;

    public StatusReporter(ControlContext context) {
        this.context = context;
    }

    public NamespaceList listNamespaces() {
        context.requireCatalog();
        NamespaceList.Builder list = NamespaceList.newBuilder();
        getGroups().stream()
                .filter(group -> !group.isCatalog())
                .forEach(group -> list.addNamespaces(Descriptors.createRoute(context.directory(), group)));
        return list.build();
    }

    /**
     * Surveys the nodes and describes the cluster.
     *
     * @param selected the only namespace to report, or null for all
     */
    public CompletableFuture<ClusterStatus> getStatus(@Nullable GroupDescriptor selected, boolean localOnly) {
        GroupDescriptor catalog = context.findCatalog();
        List<GroupDescriptor> groups = selected == null
                ? getGroups()
                : Stream.of(selected, catalog)
                        .filter(Objects::nonNull)
                        .distinct()
                        .toList();
        if (localOnly) {
            return ClusterSurvey.collect(context, List.of(context.identity().name()), Survey.newBuilder())
                    .thenApply(survey -> describeCluster(groups, survey, group -> describeFromGossip(group, survey)));
        }
        List<Long> groupIds = selected == null
                ? List.of()
                : groups.stream().map(GroupDescriptor::groupId).toList();
        return ClusterSurvey.collect(context, groupIds)
                .thenApply(survey ->
                        describeCluster(groups, survey, group -> new GroupHealth(context, group, survey).describe()));
    }

    /** Returns the current group of each name, ordered by name. */
    private List<GroupDescriptor> getGroups() {
        NavigableMap<String, GroupDescriptor> groupsByName = new TreeMap<>();
        context.directory().getDescriptors().forEach(group -> groupsByName.put(group.namespace(), group));
        return List.copyOf(groupsByName.values());
    }

    private ClusterStatus describeCluster(
            List<GroupDescriptor> groups,
            ClusterSurvey survey,
            Function<GroupDescriptor, NamespaceStatus> describeGroup) {
        ClusterDirectory directory = context.directory();
        ClusterStatus.Builder status = ClusterStatus.newBuilder()
                .setClusterId(directory.getClusterId())
                .setReportingNode(context.identity().name())
                .setBalancerPaused(directory.isBalancerPaused());
        directory.getMembers().forEach(member -> status.addNodes(describeNode(member, survey)));
        for (GroupDescriptor group : groups) {
            if (group.isCatalog()) {
                status.setCatalog(describeGroup.apply(group));
            } else {
                status.addNamespaces(describeGroup.apply(group));
            }
        }
        return status.build();
    }

    /** Reports the hinted primary, and no status of other nodes' replicas. */
    private NamespaceStatus describeFromGossip(GroupDescriptor group, ClusterSurvey localSurvey) {
        NamespaceStatus.Builder status = new GroupHealth(context, group, localSurvey).describeReplicas("");
        PrimaryHint hint = context.directory().findPrimaryHint(group.groupId());
        if (status.getPrimary().isEmpty() && hint != null) {
            status.setView(hint.view()).setPrimary(hint.node());
        }
        return status.build();
    }

    private NodeStatus.Builder describeNode(Member member, ClusterSurvey survey) {
        SurveyReply reply = survey.getReplies().getOrDefault(member.name(), SurveyReply.getDefaultInstance());
        NodeStatus.Builder status = NodeStatus.newBuilder()
                .setName(member.name())
                .setAddress(member.address())
                .setZone(member.zone())
                .setFeatureLevel(member.featureLevel())
                .addAllEtcdAddresses(member.serviceAddresses())
                .setState(describeState(member))
                .addAllResources(reply.getResourcesList())
                .addAllBusiestClients(reply.getBusiestClientsList())
                .setReplicaCount(member.replicaCount())
                .setHttpAddress(reply.getHttpAddress())
                // Gossip keeps the last primary of a group that cannot elect another.
                .setPrimaryCount(context.directory().isReachable(member.name()) ? member.primaryCount() : 0);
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
