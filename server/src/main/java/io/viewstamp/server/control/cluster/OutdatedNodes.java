package io.viewstamp.server.control.cluster;

import io.viewstamp.management.Member;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.LockWaits;
import io.viewstamp.server.control.rpc.ControlException;
import java.util.List;

/** Refuses the operations that nodes of an earlier release would make unsafe, and names those nodes. */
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

    /**
     * Returns true if every node that is not removed, and every member of the catalog, enforces a stated wait for locks. Release
     * 0.3.0 would guess one, and a removed member can return and become the catalog's primary.
     */
    public static boolean hasLockWaitSupport(ControlContext context) {
        return selectOutdatedNodes(context.directory().getMembers(), FeatureLevel.STATED_LOCK_WAIT).stream()
                .noneMatch(node -> node.intent() != NodeIntent.REMOVED
                        || context.requireCatalog().members().contains(node.name()));
    }

    /** Fails without {@link #hasLockWaitSupport}. */
    public static void requireLockWaitSupport(ControlContext context, FailureCode failureCode) {
        int minLevel = getLockWaitLevel(context);
        requireMinLevel(context, "a deletion, restore or forced recovery without --lock-wait 0", minLevel, failureCode);
        List<String> removedMembers = selectOutdatedNodes(context.directory().getMembers(), minLevel).stream()
                .map(Member::name)
                .filter(context.requireCatalog().members()::contains)
                .toList();
        if (!removedMembers.isEmpty()) {
            throw new ControlException(failureCode, LockWaits.describeOutdatedCatalogMembers(removedMembers));
        }
    }

    /** Fails if the nodes cannot safely run {@code request}, which deletes or replaces a group. */
    public static void requireReplacementSupport(ControlContext context, AdminRequest request) {
        if (LockWaits.isWaived(request)) {
            requireNoUnsupportedNode(context, "a deletion, restore or forced recovery");
        } else {
            requireLockWaitSupport(context, FailureCode.FAILED_PRECONDITION);
        }
    }

    /** Returns true if {@code node} runs release 0.3.0, unlike this node, and is not removed. */
    public static boolean lacksLockWaits(ControlContext context, String node) {
        Member member = context.directory().findMember(node);
        return member != null
                && member.intent() != NodeIntent.REMOVED
                && member.featureLevel() < getLockWaitLevel(context);
    }

    private static int getLockWaitLevel(ControlContext context) {
        return Math.min(
                FeatureLevel.STATED_LOCK_WAIT,
                context.requireMember(context.identity().name()).featureLevel());
    }

    /**
     * Fails while the last known level of a node is too low for a handshake with this node, unless that node is removed. Such
     * nodes still serve each other, and they neither stop a replaced group nor report how long its locks last.
     */
    public static void requireNoUnsupportedNode(ControlContext context, String operation) {
        int minLevel = FeatureLevel.getMinNodeLevel(
                context.requireMember(context.identity().name()).featureLevel());
        requireMinLevel(context, operation, minLevel, FailureCode.FAILED_PRECONDITION);
    }

    /** Returns true if {@code node} copies as much in a forced recovery as this node does. */
    public static boolean supportsCompleteRecovery(ControlContext context, String node) {
        Member member = context.directory().findMember(node);
        int ownLevel = context.requireMember(context.identity().name()).featureLevel();
        return member != null && member.featureLevel() >= Math.min(FeatureLevel.COMPLETE_RECOVERY, ownLevel);
    }

    /** Release 0.4.0 would list a pending group as a namespace, and could keep its pending name after the commit. */
    public static boolean hasPendingDescriptorSupport(ControlContext context) {
        return selectOutdatedNodes(context.directory().getMembers(), FeatureLevel.SEQUENCED_IMPORTS).stream()
                .allMatch(node -> node.intent() == NodeIntent.REMOVED);
    }

    public static void requireConfigurationSupport(ControlContext context) {
        requireMinLevel(
                context,
                "a namespace with a configuration",
                FeatureLevel.CONFIGURATIONS,
                FailureCode.FAILED_PRECONDITION);
    }

    private static void requireMinLevel(
            ControlContext context, String operation, int minLevel, FailureCode failureCode) {
        List<String> nodes = selectOutdatedNodes(context.directory().getMembers(), minLevel).stream()
                .filter(node -> node.intent() != NodeIntent.REMOVED)
                .map(Member::name)
                .toList();
        if (!nodes.isEmpty()) {
            throw new ControlException(
                    failureCode,
                    operation + " is refused while the nodes " + nodes + " have a feature_level below " + minLevel
                            + "; start them with this release, or erase their data directories and run:"
                            + " viewstamp node remove NAME");
        }
    }
}
