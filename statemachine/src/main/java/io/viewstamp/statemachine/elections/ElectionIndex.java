package io.viewstamp.statemachine.elections;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds elections and shards by name, and keeps names unique. A shard is found through its set, and takes no heap here. */
final class ElectionIndex {
    /** Enough for every shard index, and too few to overflow. */
    private static final int MAX_INDEX_DIGITS = 9;

    private final Map<String, Election> plainElections = new HashMap<>();

    /** The sets that have at least one shard. */
    private final Map<String, ElectionGroup> shardSets = new HashMap<>();

    private int count;

    int getCount() {
        return count;
    }

    @Nullable
    Election findElection(String name) {
        Election election = plainElections.get(name);
        return election != null || shardSets.isEmpty() ? election : findShard(name);
    }

    private @Nullable Election findShard(String name) {
        int slashIndex = name.lastIndexOf('/');
        if (slashIndex < 0 || name.length() - slashIndex - 1 > MAX_INDEX_DIGITS) {
            return null;
        }
        int shardIndex = 0;
        for (int position = slashIndex + 1; position < name.length(); position++) {
            int digit = Character.digit(name.charAt(position), 10);
            if (digit < 0) {
                return null;
            }
            shardIndex = 10 * shardIndex + digit;
        }
        ElectionGroup shardSet = shardSets.get(name.substring(0, slashIndex));
        List<Election> shards = shardSet == null ? List.of() : shardSet.getShards();
        // The comparison excludes other spellings of the index, such as 07.
        return shardIndex < shards.size() && shards.get(shardIndex).name.equals(name) ? shards.get(shardIndex) : null;
    }

    /** The set of a shard must append it to its shards after this call. */
    void addElection(Election election) {
        if (findElection(election.name) != null) {
            throw new IllegalStateException("election=" + election.name + " exists already");
        }
        count++;
        if (election.shardSet == null) {
            plainElections.put(election.name, election);
        } else if (election.shardIndex == 0) {
            shardSets.put(election.shardSet.getName(), election.shardSet);
        }
    }

    void replaceShardSet(ElectionGroup shardSet) {
        shardSets.put(shardSet.getName(), shardSet);
    }

    /** A shard must have been the last of its set. */
    void removeElection(Election election) {
        if (election.shardSet == null) {
            count -= plainElections.remove(election.name) == null ? 0 : 1;
            return;
        }
        count--;
        if (election.shardIndex == 0) {
            shardSets.remove(election.shardSet.getName());
        }
    }

    Stream<Election> streamElections() {
        return Stream.concat(
                plainElections.values().stream(),
                shardSets.values().stream().flatMap(shardSet -> shardSet.getShards().stream()));
    }
}
