package io.viewstamp.management.gossip;

import io.viewstamp.management.wire.HintEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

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
        private final NavigableMap<Long, Integer> primaryCountsByRate = new TreeMap<>();

        public int getReplicaCount() {
            return replicaCount;
        }

        public int getPrimaryCount() {
            return primaryCount;
        }

        public long getStoredBytes() {
            return storedBytes;
        }

        /** Returns the requests per second that the primaries and the backups on this node receive. */
        public long getRequestRate() {
            return requestRate;
        }

        /** Returns the rate of the busiest primary on this node. */
        public long getMaxPrimaryRate() {
            return primaryCountsByRate.isEmpty() ? 0 : primaryCountsByRate.lastKey();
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

    public void addGroup(List<String> members, String primary, HintEntry hint) {
        updateLoads(members, primary, hint, 1);
    }

    /** Reverses {@link #addGroup} with the same arguments. */
    public void removeGroup(List<String> members, String primary, HintEntry hint) {
        updateLoads(members, primary, hint, -1);
    }

    private void updateLoads(List<String> members, String primary, HintEntry hint, int sign) {
        for (String member : members) {
            NodeLoad load = loads.computeIfAbsent(member, _ -> new NodeLoad());
            load.replicaCount += sign;
            load.primaryCount += member.equals(primary) ? sign : 0;
            load.storedBytes += sign * hint.getStoredBytes();
            load.requestRate += sign * (member.equals(primary) ? hint.getRequestRate() : hint.getBackupRequestRate());
            if (member.equals(primary)
                    && load.primaryCountsByRate.merge(hint.getRequestRate(), sign, Integer::sum) == 0) {
                load.primaryCountsByRate.remove(hint.getRequestRate());
            }
            for (String peer : members) {
                if (!peer.equals(member) && load.sharedGroupCounts.merge(peer, sign, Integer::sum) == 0) {
                    load.sharedGroupCounts.remove(peer);
                }
            }
        }
    }
}
