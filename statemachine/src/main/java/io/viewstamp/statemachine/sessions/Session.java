package io.viewstamp.statemachine.sessions;

import io.viewstamp.statemachine.elections.Election;
import io.viewstamp.statemachine.shards.ShardSet;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The replicated state of one session. Its deadline is not replicated; see {@link SessionTimers}. */
public final class Session {
    static final long NOT_IDLE = -1;

    public final long id;
    public final long generation;
    public final long ttlMillis;

    /** By name, the elections and shards in which the session leads or waits. */
    public NavigableMap<String, Election> elections = Collections.emptyNavigableMap();

    public NavigableMap<String, ShardSet> shardSets = Collections.emptyNavigableMap();

    /** A reading of the serving clock that is later than the send of every acknowledged renewal, or NOT_IDLE. */
    long idleSinceMillis = NOT_IDLE;

    /** Of the last transaction or put with reacquires_lock that has rewritten one of the session's keys, or 0. */
    public long reacquisitionRevision;

    /** Of the last transaction that contained a put of one of the session's keys but did not execute it, or 0. */
    public long confirmationNumber;

    /** A Bloom filter of the keys of all such puts; see {@code AcquisitionLimit.computeKeyBits}. */
    public long confirmedKeyBits;

    boolean hasEnded;

    Session(long id, long generation, long ttlMillis) {
        this.id = id;
        this.generation = generation;
        this.ttlMillis = ttlMillis;
    }

    /** Most sessions need neither map, and two empty ones would be a third of their heap. */
    public void addElection(Election election) {
        if (elections.isEmpty()) {
            elections = new TreeMap<>();
        }
        elections.put(election.name, election);
    }

    public void addShardSet(ShardSet shardSet) {
        if (shardSets.isEmpty()) {
            shardSets = new TreeMap<>();
        }
        shardSets.put(shardSet.name, shardSet);
    }

    public List<Election> getOwnedShards(ShardSet shardSet) {
        // The character 0 follows the slash.
        return elections.subMap(shardSet.name + "/", shardSet.name + "0").values().stream()
                .filter(election -> shardSet.equals(election.shardSet))
                .toList();
    }

    boolean isIdle() {
        return idleSinceMillis != NOT_IDLE;
    }
}
