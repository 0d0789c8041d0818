package io.viewstamp.simulator.workload;

import io.viewstamp.client.ShardOwner;
import io.viewstamp.client.ShardOwners;
import io.viewstamp.client.ShardSetStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks that the tables of observers and of status reads belong to one history, so that no resumption has missed a change. */
final class OwnerTableChecker {
    private final int maxShardCount;

    /** The token of each shard, or 0, by revision. */
    private final NavigableMap<Long, long[]> tables = new TreeMap<>();

    private final List<String> violations = new ArrayList<>();

    OwnerTableChecker(int maxShardCount) {
        this.maxShardCount = maxShardCount;
    }

    void addTable(ShardOwners owners) {
        long[] tokens = new long[maxShardCount];
        Arrays.setAll(
                tokens, shard -> owners.getOwner(shard).map(ShardOwner::token).orElse(0L));
        addTokens(owners.getRevision(), tokens);
    }

    void addStatus(ShardSetStatus status) {
        long[] tokens = new long[maxShardCount];
        status.shards().forEach(shard -> tokens[shard.index()] = shard.token());
        addTokens(status.revision(), tokens);
    }

    List<String> getViolations() {
        return violations;
    }

    private void addTokens(long revision, long[] tokens) {
        tables.headMap(revision, true)
                .forEach((earlierRevision, earlier) -> checkOrder(earlierRevision, earlier, revision, tokens));
        tables.tailMap(revision, true)
                .forEach((laterRevision, later) -> checkOrder(revision, tokens, laterRevision, later));
        tables.put(revision, tokens);
    }

    /** A token is the revision of its grant, so a grant of the later table that is old enough is in the earlier one too. */
    private void checkOrder(long earlierRevision, long[] earlier, long laterRevision, long[] later) {
        for (int shard = 0; shard < maxShardCount && violations.isEmpty(); shard++) {
            if (later[shard] != 0 && later[shard] <= earlierRevision && later[shard] != earlier[shard]) {
                violations.add("consistent tables: shard=" + shard + " has token=" + earlier[shard] + " at revision="
                        + earlierRevision + " and token=" + later[shard] + " at revision=" + laterRevision);
            }
        }
    }
}
