package io.viewstamp.simulator.cluster;

import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.statemachine.codec.LogEntries;
import io.viewstamp.statemachine.commands.LogExecutor;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.format.ShardDecision;
import io.viewstamp.statemachine.format.ShardSetPlan;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.shards.ManagedShardSet;
import io.viewstamp.statemachine.shards.ShardSetViews;
import io.viewstamp.statemachine.shards.ShardSetViews.ShardView;
import io.viewstamp.statemachine.work.WorkBudget;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks for one group that a decision which names an earlier grant changes nothing. The planner corrects the effect of such a
 * decision with its next one, so clients rarely see it. This class therefore executes the committed log on a state of its own.
 */
final class DecisionInvariant {
    private final Scheduler scheduler;
    private final NamespaceState state = new NamespaceState();
    private final LogExecutor executor = new LogExecutor(state);

    private record StaleDecision(ManagedShardSet shardSet, ShardDecision decision, ShardView formerView) {}

    DecisionInvariant(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Requires each committed command of the group once, in order. */
    void checkCommand(long opNumber, byte[] command) {
        if (command.length == 0) {
            return;
        }
        LogEntry entry = LogEntries.decode(command);
        List<StaleDecision> staleDecisions = listStaleDecisions(entry);
        do {
            executor.apply(opNumber, entry, new WorkBudget(Integer.MAX_VALUE));
        } while (state.isSuspended());
        for (StaleDecision stale : staleDecisions) {
            scheduler.incrementCounter("check.stale_decision");
            ShardView view = ShardSetViews.readShard(stale.shardSet, stale.decision.getShard());
            if (!view.equals(stale.formerView)) {
                scheduler.reportFailure(
                        new AssertionError("a decision with the stale token=" + stale.decision.getToken()
                                + " at opNumber=" + opNumber + " changed " + stale.formerView + " into " + view));
            }
        }
    }

    private List<StaleDecision> listStaleDecisions(LogEntry entry) {
        List<StaleDecision> staleDecisions = new ArrayList<>();
        for (ShardSetPlan plan : entry.getShardPlan().getShardSetsList()) {
            if (state.shardSets.findShardSet(plan.getShardSet()) instanceof ManagedShardSet shardSet) {
                for (ShardDecision decision : plan.getDecisionsList()) {
                    if (decision.getShard() < shardSet.getShardCount()) {
                        ShardView view = ShardSetViews.readShard(shardSet, decision.getShard());
                        if (view.token() != decision.getToken()) {
                            staleDecisions.add(new StaleDecision(shardSet, decision, view));
                        }
                    }
                }
            }
        }
        return staleDecisions;
    }
}
