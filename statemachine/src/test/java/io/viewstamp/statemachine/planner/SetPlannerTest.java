package io.viewstamp.statemachine.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.ShardSetSettings;
import io.viewstamp.statemachine.format.ShardDecision;
import io.viewstamp.statemachine.shards.ShardSetViews.MemberOptions;
import io.viewstamp.statemachine.shards.ShardSetViews.OperatorRequest;
import io.viewstamp.statemachine.shards.ShardSetViews.SetView;
import io.viewstamp.statemachine.shards.ShardSetViews.ShardView;
import io.viewstamp.statemachine.shards.ShardSetViews.WorkerView;
import io.viewstamp.statemachine.shards.Worker.Availability;
import io.viewstamp.statemachine.shards.Worker.Capacity;
import io.viewstamp.testsupport.ExpectedFailure;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The planner alone, on views that no state machine has produced. */
class SetPlannerTest {
    private static final Capacity UNLIMITED = new Capacity(1, Limits.MAX_SHARD_COUNT, Limits.MAX_SHARD_COUNT);

    private static WorkerView createWorker(long id, boolean isPresent) {
        return new WorkerView(
                id,
                ByteString.copyFromUtf8("w" + id),
                new SplittableRandom(id).nextLong(),
                isPresent ? id : 0,
                isPresent ? id : 0,
                UNLIMITED,
                isPresent ? Availability.AVAILABLE : Availability.UNAVAILABLE,
                false,
                MemberOptions.NONE);
    }

    private static ShardView createShard(long workerId, boolean isOwned) {
        return new ShardView(
                isOwned ? 1 : 0,
                isOwned ? workerId : 0,
                false,
                workerId,
                0,
                List.of(),
                OperatorRequest.NONE,
                false,
                false,
                null);
    }

    /** Returns the new planner of a balanced set, in which worker {@code index % workerCount + 1} owns each shard. */
    private static SetPlanner restorePlanner(int shardCount, int workerCount) {
        SetPlanner planner = new SetPlanner(new NamespaceLoads());
        planner.updateSet(new SetView(shardCount, shardCount, workerCount, ShardSetSettings.getDefaultInstance()));
        for (int id = 1; id <= workerCount; id++) {
            planner.restoreWorker(createWorker(id, true), 0);
        }
        for (int index = 0; index < shardCount; index++) {
            planner.updateShard(index, createShard(index % workerCount + 1, true), 0);
        }
        return planner;
    }

    private static SetPlanner createPlanner(int shardCount, int workerCount) {
        SetPlanner planner = restorePlanner(shardCount, workerCount);
        do {
            assertThat(planner.plan(0, PlanScheduler.MAX_PENDING_DECISIONS, false))
                    .isEmpty();
        } while (planner.getNextPlanMillis() != SetPlanner.NEVER);
        return planner;
    }

    private static List<ShardDecision> failWorker(SetPlanner planner, int id, int shardCount, int workerCount) {
        planner.updateWorker(createWorker(id, false), 0);
        for (int index = id - 1; index < shardCount; index += workerCount) {
            planner.updateShard(index, createShard(id, false), 0);
        }
        return planner.plan(0, PlanScheduler.MAX_PENDING_DECISIONS, false);
    }

    @Test
    void equalInputsGiveEqualDecisions() {
        List<List<ShardDecision>> runs = new ArrayList<>();
        for (int run = 0; run < 2; run++) {
            SetPlanner planner = createPlanner(1000, 50);
            List<ShardDecision> decisions = new ArrayList<>();
            new SplittableRandom(1)
                    .ints(1, 51)
                    .distinct()
                    .limit(20)
                    .forEach(id -> decisions.addAll(failWorker(planner, id, 1000, 50)));
            runs.add(decisions);
        }
        assertThat(runs.getFirst()).hasSizeGreaterThanOrEqualTo(400).isEqualTo(runs.getLast());
    }

    @Test
    void newPlannerRanksItsWorkersInBoundedSteps() {
        SetPlanner planner = new SetPlanner(new NamespaceLoads());
        planner.updateSet(new SetView(1, 1, 20_000, ShardSetSettings.getDefaultInstance()));
        for (int id = 1; id <= 20_000; id++) {
            planner.restoreWorker(createWorker(id, true), 0);
        }
        int emptyPlanCount = 0;
        while (planner.plan(0, PlanScheduler.MAX_PENDING_DECISIONS, false).isEmpty()) {
            assertThat(planner.getNextPlanMillis()).isZero();
            emptyPlanCount++;
        }
        assertThat(emptyPlanCount).isEqualTo(20_000 / SetPlanner.MAX_RANKS_PER_CALL);
    }

    /** A new primary passes the shards to its planner only after all workers, and plans only once it has ranked them. */
    @Test
    @ExpectedFailure("The primary of a set with 65,536 shards and 20,000 workers changes")
    void newPlannerOfTheLargestSetGrantsAFreeShardInItsFirstStep() {
        int shardCount = Limits.MAX_SHARD_COUNT;
        int workerCount = 20_000;
        SetPlanner planner = restorePlanner(shardCount, workerCount);

        assertThat(failWorker(planner, 1, shardCount, workerCount)).isNotEmpty();
    }

    /** Allocated bytes measure the work independently of the machine's load. */
    @Test
    void failureInTheLargestSetCostsAsLittleAsInASmallOne() {
        // The first run in a JVM also allocates for loading classes and linking lambdas.
        measureFailureBytes(2048, 512);

        assertThat(measureFailureBytes(Limits.MAX_SHARD_COUNT, 16_384)).isLessThan(3 * measureFailureBytes(2048, 512));
    }

    private static long measureFailureBytes(int shardCount, int workerCount) {
        SetPlanner planner = createPlanner(shardCount, workerCount);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long initialBytes = threads.getCurrentThreadAllocatedBytes();
        int decisionCount = 0;
        for (int id = 1; id <= 50; id++) {
            decisionCount += failWorker(planner, id, shardCount, workerCount).size();
        }
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - initialBytes;
        // A worker has 4 shards, and at most one more from an earlier failure.
        assertThat(decisionCount).isBetween(200, 250);
        return allocatedBytes;
    }
}
