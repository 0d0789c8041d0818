package io.viewstamp.testkit.release;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.statemachine.format.ManagedSetState;
import io.viewstamp.statemachine.format.PreparationState;
import io.viewstamp.statemachine.format.ShardMemberState;
import io.viewstamp.statemachine.format.ShardSetState;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Draws the planner's decisions and the members' reports for one shard set, in protobuf's text format. */
final class RandomShardPlans {
    private final Random random;
    private final ShardSetState shardSet;
    private final ManagedSetState managed;

    RandomShardPlans(Random random, ShardSetState shardSet) throws InvalidProtocolBufferException {
        this.random = random;
        this.shardSet = shardSet;
        this.managed = ManagedSetState.parseFrom(shardSet.getManaged());
    }

    /** Returns a log entry, in which a few decisions name an outdated token. */
    String drawPlan() {
        StringBuilder decisions = new StringBuilder();
        for (int shard = 0; shard < shardSet.getShardsCount() && managed.getMembersCount() > 0; shard++) {
            long token = shardSet.getShards(shard).getToken();
            if (token == 0 || random.nextInt(3) == 0) {
                ShardMemberState member = drawMember();
                decisions.append(" decisions { shard: " + shard + " token: "
                        + (token + (random.nextInt(10) == 0 ? 1 : 0))
                        + " worker_id: " + member.getWorkerId() + " member_id: "
                        + (member.getWorkerId() == 0 ? 0 : member.getSettings().getId())
                        + " release: " + (token != 0 && random.nextBoolean()) + " grant: " + (random.nextInt(4) > 0)
                        + " former_worker_ids: " + drawMember().getWorkerId() + " preparing_worker_ids: "
                        + drawMember().getWorkerId() + " }");
            }
        }
        return "shard_plan { shard_sets { shard_set: '" + shardSet.getName() + "' has_loads: " + random.nextBoolean()
                + decisions + " } }";
    }

    /** Returns commands that complete or fail some of the preparations. */
    List<String> drawPreparationReports() {
        List<String> commands = new ArrayList<>();
        for (int shard = 0; shard < managed.getShardsCount(); shard++) {
            for (PreparationState preparation : managed.getShards(shard).getPreparationsList()) {
                if (random.nextInt(3) == 0) {
                    commands.add("report_preparations { shard_set: '" + shardSet.getName() + "' session { session_id: "
                            + preparation.getSessionId() + " } results { shard: " + shard + " id: "
                            + preparation.getId()
                            + " failed: " + (random.nextInt(4) == 0) + " } }");
                }
            }
        }
        return commands;
    }

    private ShardMemberState drawMember() {
        return managed.getMembers(random.nextInt(managed.getMembersCount()));
    }
}
