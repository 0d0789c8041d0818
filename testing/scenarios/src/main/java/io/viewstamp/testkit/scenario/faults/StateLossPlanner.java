package io.viewstamp.testkit.scenario.faults;

import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.scenario.run.ScenarioRun;
import io.viewstamp.testkit.status.Groups;
import java.util.ArrayList;
import java.util.List;

/**
 * Chooses the nodes that may lose their state in a round, so that no configuration, current or retired, has more than
 * f of them. Two nodes require that every group has five members and is never resized.
 */
final class StateLossPlanner {
    private final int nodeCount;
    private final List<List<String>> retiredMemberLists = new ArrayList<>();

    /** {@code nodeCount} is 1 or 2. */
    StateLossPlanner(int nodeCount) {
        this.nodeCount = nodeCount;
    }

    int getMinReplicaCount() {
        return 2 * nodeCount + 1;
    }

    boolean isResizeAllowed() {
        return nodeCount == 1;
    }

    /** Resizes the groups that are too small. A new cluster has two such groups: the catalog and its first namespace. */
    void resizeSmallGroups(ScenarioRun run) {
        for (NamespaceStatus group : Groups.listGroups(run.cluster.getStatus())) {
            if (group.getMembersCount() < getMinReplicaCount()) {
                retiredMemberLists.add(Groups.listMembers(group));
                run.cluster.getAdmin().resizeNamespace(group.getName(), getMinReplicaCount());
            }
        }
    }

    List<LocalNode> chooseTargets(ScenarioRun run) {
        if (nodeCount == 1) {
            return List.of(run.chooseElement(run.cluster.getNodes()));
        }
        List<LocalNode> nodes = run.cluster.getNodes();
        List<List<LocalNode>> pairs = new ArrayList<>();
        for (int second = 1; second < nodes.size(); second++) {
            for (int first = 0; first < second; first++) {
                List<LocalNode> pair = List.of(nodes.get(first), nodes.get(second));
                List<String> names = pair.stream().map(LocalNode::getName).toList();
                if (retiredMemberLists.stream().noneMatch(members -> members.containsAll(names))) {
                    pairs.add(pair);
                }
            }
        }
        return run.chooseElement(pairs);
    }
}
