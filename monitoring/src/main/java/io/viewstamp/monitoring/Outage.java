package io.viewstamp.monitoring;

import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.NodeStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Combines the remedies of the {@code groups} that do not serve into one problem. */
record Outage(ClusterStatus status, List<NamespaceStatus> groups) {
    /** Selects those of {@code candidates} that should serve and do not. */
    static Outage of(ClusterStatus status, List<NamespaceStatus> candidates) {
        return new Outage(status, candidates.stream().filter(Outage::isAffected).toList());
    }

    static boolean isAffected(NamespaceStatus group) {
        return !group.getServing() && !group.getDeleting();
    }

    /** Returns the unreachable members that have not been removed. */
    Set<String> getAbsentNodes() {
        Set<String> nodes = getUnreachableNodes();
        status.getNodesList().stream()
                .filter(node -> node.getState().equals("removed"))
                .map(NodeStatus::getName)
                .forEach(nodes::remove);
        return nodes;
    }

    /** Includes removed nodes, which still vote in the groups that have not replaced them. */
    private Set<String> getUnreachableNodes() {
        return groups.stream()
                .flatMap(group -> group.getMembersList().stream())
                .filter(member -> member.getStatus().equals("unreachable"))
                .map(MemberStatus::getNode)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns at most one problem. */
    List<Problem> listProblems() {
        if (groups.isEmpty()) {
            return List.of();
        }
        List<String> sentences = new ArrayList<>();
        // Groups whose causes differ only in the details after the colon share one sentence.
        Set<String> causes = new HashSet<>();
        groups.stream()
                .filter(group ->
                        group.getRemedy().isEmpty() || needsOperator(group) || RemedyPlan.needsConfirmation(group))
                .filter(group -> causes.add(group.getWaitingFor().split(":", 2)[0]))
                .map(group -> "Waiting for " + group.getWaitingFor() + ".")
                .limit(3)
                .forEach(sentences::add);
        Outage waiting = new Outage(
                status, groups.stream().filter(group -> !needsOperator(group)).toList());
        Set<String> absentNodes = getAbsentNodes();
        absentNodes.addAll(waiting.getUnreachableNodes());
        if (!absentNodes.isEmpty()) {
            sentences.add("Restart or reconnect " + Problem.formatNames(List.copyOf(absentNodes)) + ".");
        }
        RemedyPlan plan = RemedyPlan.create(status, groups);
        if (!plan.commands().isEmpty()) {
            sentences.add((waiting.getUnreachableNodes().isEmpty()
                            ? "To continue, "
                            : "Only if that data is permanently lost, and not merely cut off, ")
                    + plan.describeSteps() + ".");
            if (groups.stream().anyMatch(RemedyPlan::needsForce)) {
                sentences.add(
                        "Forced recovery may lose acknowledged writes, and all keys of a namespace without a surviving replica.");
            }
        }
        return List.of(new Problem(
                true,
                "Not serving: " + Problem.formatGroupNames(groups),
                String.join(" ", sentences),
                plan.commands()));
    }

    /** Returns true if the return of absent members would not help. */
    private static boolean needsOperator(NamespaceStatus group) {
        return group.getWaitingFor().startsWith("an operator");
    }
}
