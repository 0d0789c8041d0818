package io.viewstamp.server.control.cluster;

import io.viewstamp.management.Member;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.server.control.rpc.ControlException;
import java.util.List;

/** Explains why nodes of an earlier release cannot join a group. */
public final class OutdatedNodes {
    private OutdatedNodes() {}

    public static List<Member> selectOutdatedNodes(List<Member> nodes, int groupLevel) {
        return nodes.stream().filter(node -> node.featureLevel() < groupLevel).toList();
    }

    public static String describeUpgrade(List<Member> outdatedNodes, int groupLevel) {
        return "the namespace has feature_level=" + groupLevel + "; upgrade node "
                + outdatedNodes.getFirst().name()
                + (outdatedNodes.size() > 1 ? " and " + (outdatedNodes.size() - 1) + " more" : "");
    }

    public static void requireLevel(List<Member> nodes, int groupLevel) {
        List<Member> outdatedNodes = selectOutdatedNodes(nodes, groupLevel);
        if (!outdatedNodes.isEmpty()) {
            throw new ControlException(FailureCode.FAILED_PRECONDITION, describeUpgrade(outdatedNodes, groupLevel));
        }
    }
}
