package io.viewstamp.management;

import java.util.List;

/** The part of the {@link Manager} through which an operator directs placement. */
public interface PlacementControl {
    /**
     * Chooses a list for {@link #setTargetMembers} that keeps as many current members as possible.
     *
     * @return a list of another size than {@code replicaCount} if the group is unknown or too few nodes accept replicas
     */
    List<String> chooseResizedMembers(
            long groupId, int replicaCount, int featureLevel, long replicaBytes, PlacementConstraints constraints);

    /** Returns the version of the latest {@link #setBalancerPaused}, or 0. */
    long getBalancerVersion();

    long getNodeIntentVersion(String node);

    long getTargetVersion(long groupId);

    /** Returns a version that replaces {@code previousVersion}. A setter ignores a version below the known one. */
    long createIntentVersion(long previousVersion);

    /** Stops or resumes balancing on all nodes. Repair, draining and explicit targets continue. */
    void setBalancerPaused(boolean paused, long version);

    default void setBalancerPaused(boolean paused) {
        setBalancerPaused(paused, createIntentVersion(getBalancerVersion()));
    }

    /** Sets what the operator intends for {@code node}. A removed node that rejoins with an empty disk is active. */
    void setNodeIntent(String node, NodeIntent intent, long version);

    default void setNodeIntent(String node, NodeIntent intent) {
        setNodeIntent(node, intent, createIntentVersion(getNodeIntentVersion(node)));
    }

    /** Removes {@code node} until it returns. */
    void removeDeadNode(String node);

    /**
     * Moves the group to {@code members}, one step per epoch. The target is cleared when it is reached, or when one of
     * its nodes has to be replaced or has no room; an empty list cancels it.
     *
     * @throws IllegalArgumentException unless {@code members} is empty or has 3 or 5 distinct nodes
     */
    void setTargetMembers(long groupId, List<String> members, long version);

    default void setTargetMembers(long groupId, List<String> members) {
        setTargetMembers(groupId, members, createIntentVersion(getTargetVersion(groupId)));
    }
}
