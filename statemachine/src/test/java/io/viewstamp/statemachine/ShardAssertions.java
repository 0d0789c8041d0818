package io.viewstamp.statemachine;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.ShardSetInfo;
import java.util.List;

/** Checks a shard set against definitions that compare every pair of workers. */
public final class ShardAssertions {
    private ShardAssertions() {}

    /** No shard is in transit, pins hold, and no worker could take an unowned shard or improve the spread by a move. */
    public static void assertBalanced(ShardSetInfo info) {
        assertThat(info.getShardsList()).hasSize(info.getShardCount());
        for (int index = 0; index < info.getShardCount(); index++) {
            ShardSetInfo.Shard shard = info.getShards(index);
            assertThat(shard.getState()).isIn(ShardSetInfo.Shard.State.OWNED, ShardSetInfo.Shard.State.UNASSIGNED);
            if (shard.hasPinnedWorkerIndex()
                    && shard.hasAssignedWorkerIndex()
                    && shard.getPinnedWorkerIndex() == shard.getAssignedWorkerIndex()) {
                continue;
            }
            for (int memberIndex = 0; memberIndex < info.getMembersCount(); memberIndex++) {
                ShardSetInfo.Member other = info.getMembers(memberIndex);
                if (canReceive(other, index)) {
                    assertThat(shard.getState()).isEqualTo(ShardSetInfo.Shard.State.OWNED);
                    assertThat(shard.hasPinnedWorkerIndex() && shard.getPinnedWorkerIndex() == memberIndex)
                            .as("shard %d is away from its pinned worker", index)
                            .isFalse();
                    ShardSetInfo.Member owner = info.getMembers(shard.getAssignedWorkerIndex());
                    assertThat(owner.getSessionId()).isEqualTo(shard.getSessionId());
                    assertThat(computeCost(owner, -1) + computeCost(other, 1))
                            .isGreaterThan(computeCost(owner, 0) + computeCost(other, 0) - 1e-9);
                }
            }
        }
    }

    /**
     * No preparation is incomplete or in excess. An owned shard lacks a standby, or has one in its owner's zone, only if
     * every better worker is at its maximum once it has taken over its other standbys of that owner.
     */
    public static void assertStandbysComplete(ShardSetInfo info) {
        int standbyCount = info.getSettings().getStandbyCount();
        for (int index = 0; index < info.getShardCount(); index++) {
            ShardSetInfo.Shard shard = info.getShards(index);
            assertThat(shard.getPreparationsList())
                    .as("the preparations of shard %d", index)
                    .hasSizeLessThanOrEqualTo(standbyCount)
                    .allMatch(ShardSetInfo.Shard.Preparation::getComplete);
            if (shard.getState() != ShardSetInfo.Shard.State.OWNED) {
                continue;
            }
            String zone = info.getMembers(shard.getAssignedWorkerIndex()).getZone();
            List<Integer> standbys = listStandbys(shard);
            assertThat(standbys).doesNotContain(shard.getAssignedWorkerIndex());
            assertThat(standbys)
                    .as("the drained standbys of shard %d", index)
                    .noneMatch(standby -> info.getMembers(standby).getState() == ShardSetInfo.Member.State.DRAINED);
            for (int memberIndex = 0; memberIndex < info.getMembersCount(); memberIndex++) {
                if (memberIndex != shard.getAssignedWorkerIndex()
                        && !standbys.contains(memberIndex)
                        && canBeStandby(info, memberIndex, index)) {
                    assertThat(standbys).as("the standbys of shard %d", index).hasSize(standbyCount);
                    if (!info.getMembers(memberIndex).getZone().equals(zone)) {
                        assertThat(standbys)
                                .as("the zones of the standbys of shard %d", index)
                                .noneMatch(standby ->
                                        info.getMembers(standby).getZone().equals(zone));
                    }
                }
            }
        }
    }

    private static List<Integer> listStandbys(ShardSetInfo.Shard shard) {
        return shard.getPreparationsList().stream()
                .map(ShardSetInfo.Shard.Preparation::getWorkerIndex)
                .toList();
    }

    private static boolean canBeStandby(ShardSetInfo info, int memberIndex, int index) {
        ShardSetInfo.Member member = info.getMembers(memberIndex);
        long sharedCount = info.getShardsList().stream()
                .filter(other -> other.getSessionId() == info.getShards(index).getSessionId()
                        && listStandbys(other).contains(memberIndex))
                .count();
        return member.getPrepares()
                && canReceive(member, index)
                && (member.getMaxShards() == 0 || member.getOwnedShardCount() + sharedCount < member.getMaxShards());
    }

    private static boolean canReceive(ShardSetInfo.Member member, int index) {
        return member.getState() == ShardSetInfo.Member.State.ACTIVE
                && (member.getMaxShards() == 0 || member.getOwnedShardCount() < member.getMaxShards())
                && (member.getAcceptedShardCount() == 0 || index < member.getAcceptedShardCount());
    }

    private static double computeCost(ShardSetInfo.Member member, int addedCount) {
        return Math.pow(member.getOwnedShardCount() + addedCount, 2) / member.getWeight();
    }
}
