package io.viewstamp.simulator.cluster;

import io.viewstamp.replication.Replica;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * No member of one group executes an entry that the holder of a read lease has not committed. The clients' history shows
 * a breach only if a read reaches that holder in the rest of its lease.
 */
final class ReadLeaseInvariant {
    private final Map<String, Replica> replicasByNode = new TreeMap<>();

    void setReplica(String node, Replica replica) {
        replicasByNode.put(node, replica);
    }

    void removeReplica(String node) {
        replicasByNode.remove(node);
    }

    /** Returns a node that would answer a read without the entry at {@code opNumber}, or null. */
    @Nullable
    String findStaleHolder(long opNumber) {
        for (Map.Entry<String, Replica> entry : replicasByNode.entrySet()) {
            if (entry.getValue().getCommitNumber() < opNumber
                    && entry.getValue().holdsReadLease()) {
                return entry.getKey();
            }
        }
        return null;
    }
}
