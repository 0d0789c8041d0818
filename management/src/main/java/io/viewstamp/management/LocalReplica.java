package io.viewstamp.management;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * A report of a replica on this node. {@code epoch}, {@code members}, {@code previousMembers} and {@code protocolBytes}
 * describe the latest committed configuration that it knows.
 *
 * @param primary the primary of {@code view}, whether or not that view has started
 * @param serving true on a primary that accepts requests
 * @param caughtUpBackups on a primary: the backups that could take over without a long state transfer or execution
 * @param unloadedBackups on a primary: the backups that vote without the state, for which they have no memory
 * @param copyBytes the room that another node needs for a new replica
 * @param loading true while the replica loads its state or recovers
 * @param requestCount the requests that this replica has received since its start
 * @param featureLevel the level that a node needs to join the group
 */
public record LocalReplica(
        long groupId,
        long epoch,
        List<String> members,
        List<String> previousMembers,
        ByteString protocolBytes,
        Phase phase,
        long view,
        String primary,
        boolean serving,
        List<String> caughtUpBackups,
        List<String> unloadedBackups,
        long storedBytes,
        long copyBytes,
        boolean loading,
        long requestCount,
        int featureLevel,
        PlacementConstraints constraints) {

    /** Returns how the member {@code ownName} watches another member. A group of five can lose its primary and the successor at once. */
    public Watch getWatch(String ownName, String member) {
        if (!members.contains(ownName)) {
            return Watch.SLOW;
        }
        if (member.equals(primary)) {
            return Watch.PRIMARY;
        }
        String successor = getSuccessor();
        boolean involvesSuccessor = members.size() > 3 && (member.equals(successor) || ownName.equals(successor));
        return ownName.equals(primary) || involvesSuccessor ? Watch.FAST : Watch.SLOW;
    }

    /** Returns the primary of the next view, to which clients hold their standby connections. */
    public String getSuccessor() {
        return members.get((members.indexOf(primary) + 1) % members.size());
    }

    /** The replica's status, reduced to what the manager distinguishes. */
    public enum Phase {
        /** A primary or backup in normal operation. */
        NORMAL,
        /** Exchanges state with other members: a view change, recovery, or entering or leaving an epoch. */
        CHANGING,
        LEARNER,
        /** A tombstone without state. */
        RETIRED
    }
}
