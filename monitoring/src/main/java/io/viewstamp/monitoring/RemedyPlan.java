package io.viewstamp.monitoring;

import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The remedies of several groups, in an order in which each step meets the preconditions of the next. {@code status} and the status
 * page print it.
 *
 * @param newNodeCount the number of empty nodes to start first
 * @param outdatedNodes the running nodes to restart with this release first
 * @param forcesNamespaces whether a command is the forced recovery of a namespace
 */
public record RemedyPlan(
        int newNodeCount, List<String> outdatedNodes, boolean forcesNamespaces, List<String> commands) {
    private static final int RECOVERED_REPLICA_COUNT = 3;
    private static final String CONFIRMATION_COMMAND = "viewstamp confirm-restart";
    private static final String REMOVAL_COMMAND = "viewstamp node remove ";

    /** Also includes the remedy of the catalog if one of {@code groups} needs a forced recovery. */
    public static RemedyPlan create(ClusterStatus status, List<NamespaceStatus> groups) {
        NamespaceStatus catalog = status.getCatalog();
        List<NamespaceStatus> remedied = Stream.concat(
                        groups.stream().anyMatch(RemedyPlan::needsForce) ? Stream.of(catalog) : Stream.empty(),
                        groups.stream())
                .filter(group -> !group.getRemedy().isEmpty())
                .distinct()
                .toList();
        List<NamespaceStatus> forcedNamespaces = remedied.stream()
                .filter(group -> needsForce(group) && !group.equals(catalog))
                .toList();
        boolean recoversCatalog = needsForce(catalog) && remedied.contains(catalog);
        List<String> declarations = remedied.stream()
                .filter(group -> !needsForce(group))
                .flatMap(group -> Stream.of(group.getRemedy().split(" && ", -1)))
                .filter(command -> !command.equals(CONFIRMATION_COMMAND))
                .distinct()
                .toList();
        List<String> removals = selectRemovedNodes(status, recoversCatalog, forcedNamespaces).stream()
                .map(node -> REMOVAL_COMMAND + node)
                .filter(removal -> !declarations.contains(removal + " --lost"))
                .toList();

        List<String> commands = new ArrayList<>();
        if (remedied.stream().anyMatch(RemedyPlan::needsConfirmation)) {
            commands.add(CONFIRMATION_COMMAND);
        }
        commands.addAll(declarations);
        if (recoversCatalog) {
            commands.add(catalog.getRemedy());
        }
        commands.addAll(removals);
        forcedNamespaces.forEach(group -> commands.add(group.getRemedy()));
        return new RemedyPlan(
                countNewNodes(status, remedied, recoversCatalog || !declarations.isEmpty() || !removals.isEmpty()),
                forcedNamespaces.isEmpty() ? List.of() : listOutdatedNodes(status, "alive", "draining"),
                !forcedNamespaces.isEmpty(),
                List.copyOf(commands));
    }

    /** Returns a clause in the imperative that introduces {@link #commands}. */
    public String describeSteps() {
        List<String> steps = new ArrayList<>();
        if (newNodeCount > 0) {
            steps.add("start " + Html.formatCount(newNodeCount, "new node"));
        }
        if (!outdatedNodes.isEmpty()) {
            steps.add("restart " + String.join(", ", outdatedNodes) + " with this release, one at a time");
        }
        steps.add("run these commands in order"
                + (forcesNamespaces
                        ? " (force-recover can ask for --allow-stale-survivor and --keep-uncommitted)"
                        : ""));
        return String.join(", then ", steps);
    }

    private static Set<String> selectRemovedNodes(
            ClusterStatus status, boolean recoversCatalog, List<NamespaceStatus> forcedNamespaces) {
        Set<String> absentNodes = new TreeSet<>(listNodes(status, "dead", "suspect"));
        // A recovered catalog waits for every node that is not removed.
        boolean awaitsNodes = forcedNamespaces.stream()
                .anyMatch(group -> group.getWaitingFor().contains("until you start or remove"));
        if (recoversCatalog || awaitsNodes) {
            return absentNodes;
        }
        if (forcedNamespaces.isEmpty()) {
            return Set.of();
        }
        Set<String> nodes = new TreeSet<>(listOutdatedNodes(status, "dead", "suspect"));
        // A group without a survivor is recovered only after the removal of its absent members.
        forcedNamespaces.stream()
                .filter(group -> group.getMembersList().stream().allMatch(member -> member.getOpNumber() == 0))
                .flatMap(group -> group.getMembersList().stream().map(MemberStatus::getNode))
                .filter(absentNodes::contains)
                .forEach(nodes::add);
        return nodes;
    }

    /** @param needsMajority true if a command needs replies from a majority of the nodes that are not removed */
    private static int countNewNodes(ClusterStatus status, List<NamespaceStatus> remedied, boolean needsMajority) {
        int replicaCount = remedied.stream()
                .filter(RemedyPlan::needsForce)
                .mapToInt(group -> Math.min(group.getMembersCount(), RECOVERED_REPLICA_COUNT))
                .max()
                .orElse(0);
        int majorityShortage = listNodes(status, "dead", "suspect").size()
                + 1
                - listNodes(status, "alive", "draining").size();
        return Math.max(
                Math.max(0, replicaCount - listNodes(status, "alive").size()), needsMajority ? majorityShortage : 0);
    }

    /** Returns the nodes that make the forced recovery of any namespace fail. */
    private static List<String> listOutdatedNodes(ClusterStatus status, String... states) {
        return selectNodes(status, states)
                .filter(node -> node.getFeatureLevel() != 0 && node.getFeatureLevel() < FeatureLevel.STATED_LOCK_WAIT)
                .map(NodeStatus::getName)
                .toList();
    }

    private static List<String> listNodes(ClusterStatus status, String... states) {
        return selectNodes(status, states).map(NodeStatus::getName).toList();
    }

    private static Stream<NodeStatus> selectNodes(ClusterStatus status, String... states) {
        return status.getNodesList().stream().filter(node -> List.of(states).contains(node.getState()));
    }

    static boolean needsConfirmation(NamespaceStatus group) {
        return group.getRemedy().startsWith(CONFIRMATION_COMMAND);
    }

    static boolean needsForce(NamespaceStatus group) {
        return group.getRemedy().startsWith("viewstamp namespace force-recover ");
    }
}
