package io.viewstamp.testkit.scenario.faults;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * An external database of load assignments, whose only protection is that it rejects a token below the highest one
 * that it has seen for the shard. It accepts a second assignment of a load, and reports it as a violation.
 */
final class AssignmentStore {
    static final int REJECTED = -1;

    private static final class Shard {
        long highestToken;
        final BitSet assignedLoads = new BitSet();
    }

    private final Consumer<String> violationHandler;
    private final Map<String, Shard> shards = new HashMap<>();
    private long assignedCount;
    private long rejectedCount;
    private long tokenCount;

    AssignmentStore(Consumer<String> violationHandler) {
        this.violationHandler = violationHandler;
    }

    /** Returns the number of the shard's first unassigned load, or {@link #REJECTED}. */
    synchronized int readNextLoad(String shardName, long token) {
        Shard shard = getShard(shardName);
        return acceptToken(shard, token) ? shard.assignedLoads.length() : REJECTED;
    }

    /** Returns {@code load + 1}, or {@link #REJECTED}. */
    synchronized int assignLoad(String shardName, long token, int load) {
        Shard shard = getShard(shardName);
        if (!acceptToken(shard, token)) {
            return REJECTED;
        }
        if (shard.assignedLoads.get(load)) {
            violationHandler.accept(
                    "load=" + load + " of shard " + shardName + " was assigned a second time, with token=" + token);
        }
        shard.assignedLoads.set(load);
        assignedCount++;
        return load + 1;
    }

    synchronized int countAssignedLoads(String shardName) {
        return getShard(shardName).assignedLoads.cardinality();
    }

    synchronized long getAssignedCount() {
        return assignedCount;
    }

    synchronized long getRejectedCount() {
        return rejectedCount;
    }

    /** Returns the number of distinct tokens that were accepted. */
    synchronized long getTokenCount() {
        return tokenCount;
    }

    private Shard getShard(String shardName) {
        return shards.computeIfAbsent(shardName, _ -> new Shard());
    }

    private boolean acceptToken(Shard shard, long token) {
        if (token < shard.highestToken) {
            rejectedCount++;
            return false;
        }
        if (token > shard.highestToken) {
            shard.highestToken = token;
            tokenCount++;
        }
        return true;
    }
}
