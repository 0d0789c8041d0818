package io.viewstamp.server.control;

import io.viewstamp.management.Member;
import io.viewstamp.protocol.FailureCode;
import java.util.List;

/** Explains why nodes of an earlier release cannot join a group. */
final class OutdatedNodes {
    private OutdatedNodes() {}

    static List<Member> selectOutdatedNodes(List<Member> nodes, int groupLevel) {
        return nodes.stream().filter(node -> node.featureLevel() < groupLevel).toList();
    }

    static String describeUpgrade(List<Member> outdatedNodes, int groupLevel) {
        return "the namespace has feature_level=" + groupLevel + "; upgrade node "
                + outdatedNodes.getFirst().name()
                + (outdatedNodes.size() > 1 ? " and " + (outdatedNodes.size() - 1) + " more" : "");
    }

    static void requireLevel(List<Member> nodes, int groupLevel) {
        List<Member> outdatedNodes = selectOutdatedNodes(nodes, groupLevel);
        if (!outdatedNodes.isEmpty()) {
            throw new ControlException(FailureCode.FAILED_PRECONDITION, describeUpgrade(outdatedNodes, groupLevel));
        }
    }
}
