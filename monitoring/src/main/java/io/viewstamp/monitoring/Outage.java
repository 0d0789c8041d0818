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
import java.util.stream.Stream;

/** Combines the remedies of the {@code groups} that do not serve into one problem, with steps in a working order. */
record Outage(ClusterStatus status, List<NamespaceStatus> groups) {
    private static final int RECOVERED_REPLICA_COUNT = 3;

    private static final String CONFIRMATION_COMMAND = "viewstamp confirm-restart";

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
        listNodes("removed").forEach(nodes::remove);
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
                .filter(group -> group.getRemedy().isEmpty() || needsOperator(group) || needsConfirmation(group))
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
        List<NamespaceStatus> remedied = listRemediedGroups();
        if (!remedied.isEmpty()) {
            int missingCount = countMissingNodes(remedied);
            sentences.add((waiting.getUnreachableNodes().isEmpty()
                            ? "To continue, "
                            : "Only if that data is permanently lost, and not merely cut off, ")
                    + (missingCount > 0 ? "start " + Html.formatCount(missingCount, "new node") + " and then " : "")
                    + "run these commands in order.");
            if (remedied.stream().anyMatch(Outage::needsForce)) {
                sentences.add(
                        "Forced recovery may lose acknowledged writes, and all keys of a namespace without a surviving replica.");
            }
        }
        return List.of(new Problem(
                true,
                "Not serving: " + Problem.formatGroupNames(groups),
                String.join(" ", sentences),
                listCommands(remedied)));
    }

    /** A forced recovery needs the catalog, which is therefore first. */
    private List<NamespaceStatus> listRemediedGroups() {
        return Stream.concat(
                        groups.stream().anyMatch(Outage::needsForce) ? Stream.of(status.getCatalog()) : Stream.empty(),
                        groups.stream())
                .filter(group -> !group.getRemedy().isEmpty())
                .distinct()
                .toList();
    }

    private int countMissingNodes(List<NamespaceStatus> remedied) {
        int requiredCount = remedied.stream()
                .filter(Outage::needsForce)
                .mapToInt(group -> Math.min(group.getMembersCount(), RECOVERED_REPLICA_COUNT))
                .max()
                .orElse(0);
        return Math.max(0, requiredCount - listNodes("alive").size());
    }

    private List<String> listCommands(List<NamespaceStatus> remedied) {
        List<NamespaceStatus> forced =
                remedied.stream().filter(Outage::needsForce).toList();
        List<String> declarations = remedied.stream()
                .filter(group -> !needsForce(group) && !needsConfirmation(group))
                .flatMap(group -> Stream.of(group.getRemedy().split(" && ", -1)))
                .distinct()
                .toList();
        // A group without a survivor is recovered only after the removal of its absent members.
        Set<String> removedNodes = new Outage(
                        status,
                        forced.stream().filter(group -> !hasSurvivor(group)).toList())
                .getAbsentNodes();
        // Both --lost and a new catalog need a majority of the nodes that are not removed.
        List<String> failedNodes = listNodes("dead", "suspect");
        if ((!declarations.isEmpty() || forced.contains(status.getCatalog()))
                && listNodes("alive", "draining").size() + countMissingNodes(remedied) <= failedNodes.size()) {
            removedNodes.addAll(failedNodes);
        }
        List<String> commands = new ArrayList<>();
        if (remedied.stream().anyMatch(Outage::needsConfirmation)) {
            commands.add(CONFIRMATION_COMMAND);
        }
        removedNodes.forEach(node -> commands.add("viewstamp node remove " + node));
        commands.addAll(declarations);
        forced.forEach(group -> commands.add(group.getRemedy()));
        return commands;
    }

    private List<String> listNodes(String... states) {
        return status.getNodesList().stream()
                .filter(node -> List.of(states).contains(node.getState()))
                .map(NodeStatus::getName)
                .toList();
    }

    private static boolean hasSurvivor(NamespaceStatus group) {
        return group.getMembersList().stream().anyMatch(member -> member.getOpNumber() > 0);
    }

    private static boolean needsConfirmation(NamespaceStatus group) {
        return group.getRemedy().equals(CONFIRMATION_COMMAND);
    }

    private static boolean needsForce(NamespaceStatus group) {
        return group.getRemedy().startsWith("viewstamp namespace force-recover ");
    }

    /** Returns true if the return of absent members would not help. */
    private static boolean needsOperator(NamespaceStatus group) {
        return group.getWaitingFor().startsWith("an operator");
    }
}
