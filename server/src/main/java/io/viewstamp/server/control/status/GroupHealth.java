package io.viewstamp.server.control.status;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.Member;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.management.PlacementConstraints;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.server.api.ControlPlane;
import io.viewstamp.server.control.cluster.Capacities;
import io.viewstamp.server.control.cluster.Constraints;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.Descriptors;
import io.viewstamp.server.control.cluster.GroupIds;
import io.viewstamp.server.control.cluster.OutdatedNodes;
import io.viewstamp.server.control.rpc.ControlProto.ReplicaState;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Derives from a survey whether a group serves and, if it does not, what it waits for. */
public final class GroupHealth {
    private static final String CONFIRMATION_COMMAND = "viewstamp confirm-restart";
    private static final String CONFIRMATION_CONDITION =
            "only if nobody has run a forced recovery since these members stopped";
    private static final Comparator<ReplicaState> VIEW_ORDER =
            Comparator.comparingLong(ReplicaState::getEpoch).thenComparingLong(ReplicaState::getView);

    private final ControlContext context;
    private final GroupDescriptor descriptor;
    private final ClusterStatusQuery survey;
    private final NavigableMap<String, ReplicaState> replicas;
    private final long epoch;
    private final List<String> members;

    public GroupHealth(ControlContext context, GroupDescriptor descriptor, ClusterStatusQuery survey) {
        this.context = context;
        this.descriptor = descriptor;
        this.survey = survey;
        this.replicas = survey.getReplicas(descriptor.groupId());
        // A replica can know an epoch that gossip has not brought to this node yet.
        Optional<ReplicaState> later =
                replicas.values().stream().max(VIEW_ORDER).filter(replica -> replica.getEpoch() > descriptor.epoch());
        this.epoch = later.map(ReplicaState::getEpoch).orElse(descriptor.epoch());
        this.members = later.<List<String>>map(ReplicaState::getMembersList).orElse(descriptor.members());
    }

    /**
     * Returns true if more than f members report that they have lost their state, so that recovery cannot finish. A loss
     * declaration does not count, because its member may have returned behind a partition.
     */
    public boolean isLost() {
        return getLostMembers().size() > members.size() / 2;
    }

    public NamespaceStatus describe() {
        NamespaceStatus.Builder status = describeReplicas("unreachable");
        status.getMembersBuilderList().stream()
                .filter(member -> isUnresponsive(member.getNode()))
                .forEach(member -> member.setStatus("unresponsive"));
        GroupDescriptor catalog = context.findCatalog();
        if (descriptor.isPending()
                && catalog != null
                && descriptor.groupId() < GroupIds.getFirstNamespaceId(catalog.groupId())) {
            status.setWaitingFor(
                    "the catalog to discard it, because its import or restore has ended with an earlier catalog;"
                            + " start or remove the absent nodes");
        } else if (status.getPrimary().isEmpty()) {
            explainOutage(status);
        } else {
            PlacementConstraints constraints = descriptor.isPending()
                    ? descriptor.getPendingConstraints()
                    : Constraints.toConstraints(Objects.requireNonNull(replicas.get(status.getPrimary()))
                            .getInfo()
                            .getConfiguration());
            explainBlockedRepair(status, constraints);
            status.addAllNotices(Constraints.explainViolations(context, constraints, members, status.getPrimary()));
        }
        explainMissingCapacity(status);
        return status.build();
    }

    /** @param absentStatus the status of a member whose node is not in the survey */
    NamespaceStatus.Builder describeReplicas(String absentStatus) {
        NamespaceStatus.Builder status = NamespaceStatus.newBuilder()
                .setName(Descriptors.getDisplayName(descriptor))
                .setGroupId(descriptor.groupId())
                .setEpoch(epoch)
                .setRequestsPerSecond(context.directory().getRequestRate(descriptor.groupId()))
                .setStoredBytes(context.directory().getStoredBytes(descriptor.groupId()));
        ReplicaState primary = null;
        for (String node : members) {
            ReplicaState replica = replicas.get(node);
            status.addMembers(describeMember(node, replica, absentStatus));
            if (replica != null && replica.getEpoch() == epoch) {
                status.setView(Math.max(status.getView(), replica.getView()));
                if (replica.getServing() && (primary == null || replica.getView() > primary.getView())) {
                    primary = replica;
                    status.setPrimary(node);
                }
            }
        }
        if (primary == null) {
            replicas.values().stream()
                    .map(ReplicaState::getInfo)
                    .filter(info -> info.getQuotaBytes() > 0)
                    .max(Comparator.comparingLong(NamespaceInfo::getRevision))
                    .ifPresent(
                            info -> status.setStoredBytes(info.getStoredBytes()).setQuotaBytes(info.getQuotaBytes()));
            return status;
        }
        status.setFeatureLevel(Math.max(FeatureLevel.INITIAL, primary.getInfo().getFeatureLevel()));
        status.setView(primary.getView())
                .setStoredBytes(primary.getInfo().getStoredBytes())
                .setQuotaBytes(primary.getInfo().getQuotaBytes())
                .setUnownedShardCount(primary.getInfo().getShardTotals().getUnownedShardCount());
        if (primary.getInfo().hasLockWait() && primary.getInfo().getLifecycle() == NamespaceInfo.Lifecycle.ACTIVE) {
            status.setLockWait(primary.getInfo().getLockWait().toBuilder().setNamespace(status.getName()));
        }
        switch (primary.getInfo().getLifecycle()) {
            case CREATED ->
                status.setWaitingFor(
                        descriptor.isPending()
                                ? "the end of its import or restore"
                                : "its activation by the catalog's primary");
            case SEALED ->
                status.setDeleting(true)
                        .setWaitingFor("its grants to expire, because it is being deleted; their longest TTL is "
                                + primary.getInfo().getLongestGrantTtlMillis() + " ms");
            default -> {
                if (primary.getUnconfirmed()) {
                    status.setWaitingFor(
                                    "a reply from every node: its members have restarted, and must learn whether a forced"
                                            + " recovery has replaced it; start the absent nodes or heal the network; run the remedy "
                                            + CONFIRMATION_CONDITION)
                            .setRemedy(primary.getConfirmationOverdue() ? CONFIRMATION_COMMAND : "");
                } else if (!context.directory()
                        .getSuccessorIds(descriptor.groupId())
                        .isEmpty()) {
                    status.setWaitingFor("the catalog to commit or abort its forced recovery");
                } else {
                    status.setServing(true);
                }
            }
        }
        return status;
    }

    private MemberStatus.Builder describeMember(String node, @Nullable ReplicaState replica, String absentStatus) {
        MemberStatus.Builder member = MemberStatus.newBuilder().setNode(node);
        if (replica == null) {
            // A live member without a replica starts one in recovery mode.
            return member.setStatus(survey.hasReplied(node) ? "recovering" : absentStatus);
        }
        String status = switch (replica.getStatus()) {
            case NORMAL -> replica.getIsUnloaded() ? "unloaded" : "normal";
            case VIEW_CHANGE -> "view_change";
            case RECOVERING -> "recovering";
            case LEARNER -> "learner";
            case TRANSITIONING, RETIRING, RETIRED, UNRECOGNIZED -> "transitioning";
        };
        return member.setStatus(status)
                .setLoading(replica.getLoading())
                .setOpNumber(replica.getOpNumber())
                .setCommitNumber(replica.getCommitNumber())
                .setEpoch(replica.getEpoch())
                .setView(replica.getView());
    }

    private void explainBlockedRepair(NamespaceStatus.Builder status, PlacementConstraints constraints) {
        boolean needsReplacement = members.stream()
                .map(context.directory()::findMember)
                .anyMatch(node ->
                        node != null && (node.state() == Member.State.DEAD || node.intent() != NodeIntent.ACTIVE));
        if (!needsReplacement
                || replicas.values().stream().anyMatch(replica -> replica.getStatus() == ReplicaState.Status.LEARNER)) {
            return;
        }
        long replicaBytes =
                Objects.requireNonNull(replicas.get(status.getPrimary())).getCopyBytes();
        List<Member> candidates = Capacities.listCandidates(context, members).stream()
                .filter(constraints::permitsMember)
                .toList();
        if (candidates.isEmpty() && !constraints.requiredLabels().isEmpty()) {
            status.setRepairBlockedBy("no other live node has the labels " + constraints.requiredLabels());
        }
        List<Member> fullNodes = Capacities.selectFullNodes(candidates, replicaBytes);
        List<Member> outdatedNodes = OutdatedNodes.selectOutdatedNodes(candidates, status.getFeatureLevel());
        if (!candidates.isEmpty()
                && candidates.stream().allMatch(node -> fullNodes.contains(node) || outdatedNodes.contains(node))) {
            status.setRepairBlockedBy(
                    outdatedNodes.isEmpty()
                            ? Capacities.describeShortage(candidates, replicaBytes)
                            : OutdatedNodes.describeUpgrade(outdatedNodes, status.getFeatureLevel()));
        }
    }

    /** No entry commits if every quorum includes a member that cannot store it. A primary may still serve reads. */
    private void explainMissingCapacity(NamespaceStatus.Builder status) {
        List<String> full = members.stream()
                .filter(node -> replicas.containsKey(node) && replicas.get(node).getLacksCapacity())
                .toList();
        long absentCount =
                members.stream().filter(node -> !survey.hasReplied(node)).count();
        if (!full.isEmpty()
                && full.size() + absentCount > members.size() / 2
                && status.getRemedy().isEmpty()) {
            status.setWaitingFor("memory or disk space on " + String.join(", ", full)
                    + ": no majority can store writes; raise -Xmx or free the disk there"
                    + (absentCount > 0 ? ", or start the absent members" : ""));
        } else if (!replicas.isEmpty()
                && replicas.values().stream().allMatch(ReplicaState::getIsUnloaded)
                && status.getRemedy().isEmpty()) {
            status.setWaitingFor("memory on " + String.join(", ", new TreeSet<>(replicas.keySet()))
                    + ": no member can load the state; raise -Xmx there"
                    + (absentCount > 0 ? ", or start the absent members" : ""));
        }
    }

    private void explainOutage(NamespaceStatus.Builder status) {
        // The source of a pending group still has its data.
        String forceCommand =
                "viewstamp namespace " + (descriptor.isPending() ? "delete " : "force-recover ") + status.getName();
        int toleratedCount = members.size() / 2;
        List<String> lost = getLostMembers();
        boolean isRecoverable = members.stream()
                        .filter(node -> lost.contains(node) || !survey.hasReplied(node))
                        .count()
                <= toleratedCount;
        List<String> absent = members.stream()
                .filter(node -> !survey.hasReplied(node) && !(isRecoverable && isDeclaredOnAllMembers(node)))
                .toList();
        String absentNames = String.join(", ", absent);
        List<String> unresponsive = absent.stream().filter(this::isUnresponsive).toList();
        List<String> stalled = survey.selectStalledNodes(members);
        if (!stalled.isEmpty() && unresponsive.isEmpty()) {
            status.setWaitingFor("the stalled disk or event loop of " + String.join(", ", stalled)
                    + "; stop a node that cannot be repaired" + (absent.isEmpty() ? "" : ", and start " + absentNames));
        } else if (isLost() && unresponsive.isEmpty()) {
            status.setWaitingFor("an operator: " + String.join(", ", lost) + " have lost their state, and only "
                            + toleratedCount + " of " + members.size() + " members may")
                    .setRemedy(forceCommand);
        } else if (countMembers(ReplicaState.Status.NORMAL) + countMembers(ReplicaState.Status.VIEW_CHANGE)
                > toleratedCount) {
            status.setWaitingFor("a view change");
        } else if (absent.isEmpty()) {
            status.setWaitingFor(
                    countMembers(ReplicaState.Status.RECOVERING) > 0
                            ? "the recovery of its members"
                            : "the state transfer into epoch " + epoch);
        } else if (!unresponsive.isEmpty()) {
            // Either remedy would discard the state of a member that still has it.
            status.setWaitingFor(
                    absentNames + " to reply: the process still appears to run on " + String.join(", ", unresponsive)
                            + "; check the disk and the load there, and stop a node that cannot be repaired");
        } else if (isRecoverable) {
            status.setWaitingFor(absentNames + " to return: too few members have recovered to continue without "
                            + (absent.size() == 1 ? "it" : "them")
                            + "; run the remedy only if that data is permanently lost")
                    .setRemedy(absent.stream()
                            .map(node -> "viewstamp node remove " + node + " --lost")
                            .collect(Collectors.joining(" && ")));
            addCatalogConfirmation(status);
        } else {
            status.setWaitingFor(
                            absentNames + " to return: no majority with state is reachable; the remedy may lose writes,"
                                    + " so run it only if that data is permanently lost")
                    .setRemedy(forceCommand);
        }
        List<String> awaitedNodes = survey.getAwaitedNodes().stream()
                .filter(node -> !members.contains(node))
                .toList();
        if (status.getRemedy().equals(forceCommand) && !awaitedNodes.isEmpty()) {
            status.setWaitingFor(
                    status.getWaitingFor() + "; the recovered catalog can refuse the remedy until you start or remove "
                            + String.join(", ", awaitedNodes));
        }
        if (status.getRemedy().equals(forceCommand)) {
            explainMissingLabels(status);
        }
    }

    private void explainMissingLabels(NamespaceStatus.Builder status) {
        PlacementConstraints constraints = replicas.values().stream()
                .filter(replica -> replica.getInfo().getQuotaBytes() > 0)
                .max(Comparator.comparingLong(ReplicaState::getCommitNumber))
                .map(replica -> Constraints.toConstraints(replica.getInfo().getConfiguration()))
                .orElse(PlacementConstraints.NONE);
        int missingCount = Math.min(members.size(), 3)
                - Constraints.listRecoveryCandidates(context, constraints, members)
                        .size();
        if (!constraints.requiredLabels().isEmpty() && missingCount > 0) {
            status.setWaitingFor(status.getWaitingFor() + "; too few live nodes have its labels, so before the remedy "
                    + Constraints.describeLabelRemedy(constraints, missingCount));
        }
    }

    /** The loss declarations replace only the replies of members, and a restarted catalog waits for the other nodes too. */
    private void addCatalogConfirmation(NamespaceStatus.Builder status) {
        List<String> absentNodes = context.getNodeNames().stream()
                .filter(node -> !members.contains(node) && !survey.hasReplied(node))
                .toList();
        if (ControlPlane.isCatalogGroup(descriptor.groupId())
                && !absentNodes.isEmpty()
                && members.stream()
                        .map(replicas::get)
                        .filter(Objects::nonNull)
                        .allMatch(ReplicaState::getConfirmationOverdue)) {
            status.setWaitingFor(status.getWaitingFor() + "; its restarted members also wait for a reply from "
                            + String.join(", ", absentNodes) + ", so run it " + CONFIRMATION_CONDITION)
                    .setRemedy(CONFIRMATION_COMMAND + " && " + status.getRemedy());
        }
    }

    private boolean isUnresponsive(String node) {
        return !survey.hasReplied(node) && context.directory().isRunning(node);
    }

    /** A member that was down during {@code node remove --lost} keeps waiting until the command is repeated. */
    private boolean isDeclaredOnAllMembers(String node) {
        List<ReplicaState> reports =
                members.stream().map(replicas::get).filter(Objects::nonNull).toList();
        return reports.stream().anyMatch(replica -> replica.getEpoch() == epoch)
                && reports.stream()
                        .allMatch(replica -> replica.getDeclaredLostList().contains(node));
    }

    private long countMembers(ReplicaState.Status status) {
        return members.stream()
                .map(replicas::get)
                .filter(replica -> replica != null && replica.getEpoch() == epoch && replica.getStatus() == status)
                .count();
    }

    private List<String> getLostMembers() {
        return members.stream()
                .filter(node -> replicas.containsKey(node) && replicas.get(node).getStateLost())
                .toList();
    }
}
