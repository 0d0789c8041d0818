package io.viewstamp.statemachine.shards;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.format.JoinCount;
import io.viewstamp.statemachine.format.MemberSettings;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps workers with different shard counts apart, unless all have declared that they hash no keys. Otherwise one key could
 * map to two shards, each with a valid owner. Has no effect below {@link FeatureLevel#SINGLE_JOIN_COUNT}. See
 * journal/decisions/key-hashing.md.
 */
final class JoinCounts {
    /** Of a member that has joined below feature level 4. */
    private static final int UNKNOWN_COUNT = 0;

    private final ManagedShardSet shardSet;

    /** Of the revoked owners of held shards, which may still work. Empty once no shard is held. */
    List<JoinCount> heldCounts = List.of();

    JoinCounts(ManagedShardSet shardSet) {
        this.shardSet = shardSet;
    }

    private boolean isEnabled() {
        return shardSet.table.hasFeatureLevel(FeatureLevel.SINGLE_JOIN_COUNT);
    }

    /** Throws {@code RequestException} if the worker of {@code request} must not hold grants beside the present ones. */
    void checkJoin(JoinShardSetRequest request) {
        if (!isEnabled() || shardSet.formerShardCounts.isEmpty()) {
            return;
        }
        shardSet.table.replayCost.chargeScan(shardSet.getMembers().size());
        Set<JoinCount> counts = new LinkedHashSet<>(heldCounts);
        shardSet.getMembers().forEach(member -> counts.add(getJoinCount(member.settings)));
        // Such a join adds no count, also in a set whose counts were mixed below this level.
        if (counts.contains(createUndeclaredCount(request.getShardCount()))) {
            return;
        }
        for (JoinCount other : counts) {
            boolean differs =
                    other.getShardCount() != UNKNOWN_COUNT && other.getShardCount() != request.getShardCount();
            if (differs && !(other.getHashesNoKeys() && request.getHashesNoKeys())) {
                throw new RequestException(
                        FailureCode.FAILED_PRECONDITION,
                        "shard_count=" + request.getShardCount()
                                + " is refused while workers that have joined shard_set="
                                + shardSet.name + " with shard_count=" + other.getShardCount()
                                + " may own shards, because a hashed key would have two owners; stop those workers"
                                + " first, or let all workers declare no key hashing before the count changes");
            }
        }
    }

    MemberSettings addDeclaration(MemberSettings settings, JoinShardSetRequest request) {
        return settings.toBuilder()
                .setHashesNoKeys(isEnabled() && request.getHashesNoKeys())
                .build();
    }

    /** Until its first resize a set has had one count, which is therefore that of the joins that have recorded none. */
    void beforeResize() {
        if (!isEnabled() || !shardSet.formerShardCounts.isEmpty()) {
            return;
        }
        int shardCount = shardSet.getShardCount();
        for (ShardMember member : shardSet.getMembers()) {
            member.settings =
                    member.settings.toBuilder().setShardCount(shardCount).build();
        }
        JoinCount unknown = createUndeclaredCount(UNKNOWN_COUNT);
        if (heldCounts.contains(unknown) || (heldCounts.isEmpty() && shardSet.heldShardCount > 0)) {
            heldCounts =
                    heldCounts.stream().filter(count -> !count.equals(unknown)).toList();
            addHeldCount(createUndeclaredCount(shardCount));
        }
    }

    void onShardHeld(ShardMember owner) {
        if (isEnabled()) {
            addHeldCount(getJoinCount(owner.settings));
        }
    }

    private void addHeldCount(JoinCount count) {
        heldCounts =
                Stream.concat(heldCounts.stream(), Stream.of(count)).distinct().toList();
    }

    private static JoinCount getJoinCount(MemberSettings settings) {
        return JoinCount.newBuilder()
                .setShardCount(settings.getShardCount())
                .setHashesNoKeys(settings.getHashesNoKeys())
                .build();
    }

    private static JoinCount createUndeclaredCount(int shardCount) {
        return JoinCount.newBuilder().setShardCount(shardCount).build();
    }
}
