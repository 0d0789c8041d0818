package io.viewstamp.statemachine;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.ShardSetInfo;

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

    private static boolean canReceive(ShardSetInfo.Member member, int index) {
        return member.getState() == ShardSetInfo.Member.State.ACTIVE
                && (member.getMaxShards() == 0 || member.getOwnedShardCount() < member.getMaxShards())
                && (member.getAcceptedShardCount() == 0 || index < member.getAcceptedShardCount());
    }

    private static double computeCost(ShardSetInfo.Member member, int addedCount) {
        return Math.pow(member.getOwnedShardCount() + addedCount, 2) / member.getWeight();
    }
}
