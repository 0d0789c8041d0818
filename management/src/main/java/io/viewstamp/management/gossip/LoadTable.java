package io.viewstamp.management.gossip;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sums over the groups of each node, maintained incrementally. */
public final class LoadTable {
    private static final NodeLoad NO_LOAD = new NodeLoad();

    private final Map<String, NodeLoad> loads = new HashMap<>();

    /** The load of one node. */
    public static final class NodeLoad {
        private final Map<String, Integer> sharedGroupCounts = new HashMap<>();
        private int replicaCount;
        private int primaryCount;
        private long storedBytes;
        private long requestRate;

        public int getReplicaCount() {
            return replicaCount;
        }

        public int getPrimaryCount() {
            return primaryCount;
        }

        public long getStoredBytes() {
            return storedBytes;
        }

        /** Returns the requests per second of the groups whose primary is on this node. */
        public long getRequestRate() {
            return requestRate;
        }

        /** Returns the number of distinct nodes that share a group with this one. */
        public int getPeerCount() {
            return sharedGroupCounts.size();
        }

        public boolean hasPeer(String node) {
            return sharedGroupCounts.containsKey(node);
        }
    }

    public NodeLoad getLoad(String node) {
        return loads.getOrDefault(node, NO_LOAD);
    }

    public void addGroup(List<String> members, String primary, long storedBytes, long requestRate) {
        updateLoads(members, primary, storedBytes, requestRate, 1);
    }

    /** Reverses {@link #addGroup} with the same arguments. */
    public void removeGroup(List<String> members, String primary, long storedBytes, long requestRate) {
        updateLoads(members, primary, storedBytes, requestRate, -1);
    }

    private void updateLoads(List<String> members, String primary, long storedBytes, long requestRate, int sign) {
        for (String member : members) {
            NodeLoad load = loads.computeIfAbsent(member, _ -> new NodeLoad());
            load.replicaCount += sign;
            load.primaryCount += member.equals(primary) ? sign : 0;
            load.storedBytes += sign * storedBytes;
            load.requestRate += member.equals(primary) ? sign * requestRate : 0;
            for (String peer : members) {
                if (!peer.equals(member) && load.sharedGroupCounts.merge(peer, sign, Integer::sum) == 0) {
                    load.sharedGroupCounts.remove(peer);
                }
            }
        }
    }
}
